"""Abandoning a lost group makes a stream that plays in a healthy group impossible to look up, resume or revoke.

A drain has moved the title, and the stream has been resumed in the other group. The emptied group then loses its nodes
before its removal, and is abandoned. The stream's record is intact in the healthy group.

Expected: a lookup of the playing stream succeeds, and its revocation ends the player.
--control: the emptied group is removed instead.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, exit_with_result, format_response, log_message
from local_cluster import wait_until
from streams_support import LinkPlayback, list_account, look_up_stream, sign_link

with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 4) as cluster:
    film = cluster.generate_film("film.mp4", 120, 0.2, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    title = next(title for title in "ab" if cluster.list_replica_groups(title) == [1])
    link = sign_link(cluster, title=title, account="customer")
    stream_id = LinkPlayback(cluster, link).report_position(11, "stopped")
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(3)
    time.sleep(2)
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    player = Player(cluster, "--resume", stream_id)
    player.wait_for_event("unit")
    check_setup(look_up_stream(cluster, stream_id)["group"] == 2, "the stream has not moved to group 2")
    if IS_CONTROL:
        cluster.run_cli("groups", "remove", 1, check=True)
    else:
        cluster.kill_processes(*cluster.list_group_nodes(1))
        wait_until(lambda: cluster.call_api("POST", "/v1/groups/1/abandon")[0] == 200, 30, "abandonment", 1)
    time.sleep(3)
    log_message("the account's streams:", list_account(cluster, "customer", "streams"))
    lookup = cluster.call_api("GET", f"/v1/streams/{stream_id}")
    revocation = cluster.call_api("DELETE", f"/v1/streams/{stream_id}")
    has_ended = bool(wait_until(lambda: player.list_events("error"), 8))
exit_with_result(
    lookup[0] == revocation[0] == 200 and has_ended,
    "HTTP 200 for the lookup and the revocation, and has_ended=True for the player",
    f"{format_response(*lookup)} and HTTP {revocation[0]}, and has_ended={has_ended}",
)
