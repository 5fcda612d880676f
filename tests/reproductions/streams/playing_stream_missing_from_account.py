"""A playing stream leaves its account's list, and escapes max_streams, after a resume on another device.

A rebalance has put the title's renditions in two groups. The customer starts it on the gateway and continues with
`play --resume`, which uses one group. The other group's reservation lapses after 30 s.

Expected: the account's streams list the stream while it plays, and a later admission with max_streams=1 revokes it.
--control: both renditions stay in one group.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, exit_with_result, log_message
from streams_support import LinkPlayback, ingest_split_title, list_account, look_up_stream, sign_link

with LocalCluster("--spares", 8) as cluster:
    if IS_CONTROL:
        cluster.ingest_two_renditions("film", 120)
    else:
        ingest_split_title(cluster, "film", 120)
    link = sign_link(cluster, title="film", account="customer", max_streams=1)
    stream_id = LinkPlayback(cluster, link).report_position(10, "paused")
    player = Player(cluster, "--resume", stream_id)
    player.wait_for_event("unit")
    time.sleep(40)
    state = look_up_stream(cluster, stream_id)["state"]
    check_setup(state == "playing" and not player.list_events("error"), f"the resumed stream has state={state}")
    listed_ids = [stream["stream_id"] for stream in list_account(cluster, "customer", "streams")]
    log_message("positions:", list_account(cluster, "customer", "positions"))
    LinkPlayback(cluster, link).report_position(0, "playing")
    time.sleep(8)
    final_state = look_up_stream(cluster, stream_id)["state"]
exit_with_result(
    listed_ids == [stream_id] and final_state == "revoked",
    f"streams=['{stream_id}'], and state=revoked after a second admission",
    f"streams={listed_ids}, and state={final_state}",
)
