"""After a pause has lapsed, a StreamSession that seeks and stays paused gets no unit, no OnReadyToPlay and no
OnPositionDurable.

max_pause_s is 4 instead of 1,800. In one task, the player calls Seek, a durable SetPosition and SetPlayback(kPaused).
Expected: both events follow, and the stored position is that of the seek. --control: the pause has not lapsed.
"""
import time

from clients_support import LibraryPlayer, get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--gateways", 0, "--set", "headend.admission.max_pause_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    player = LibraryPlayer(cluster, "session")
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("opened")
    player.send_commands("seek 0")
    player.wait_for_event("ready")
    player.send_commands("playback 0 paused")
    if not IS_CONTROL:
        wait_until(lambda: get_stream_state(cluster, stream_id) == "stopped", 20, "end of the reservation")
    time.sleep(1)
    event_count = len(player.events)
    player.send_commands("seek 10 position 10 durable playback 20 paused")
    has_events = wait_until(
        lambda: {"ready", "durable"} <= {event["event"] for event in player.events[event_count:]}, 12
    )
    position_s = cluster.call_api("GET", f"/v1/streams/{stream_id}")[1]["position_s"]
    events = [event["event"] for event in player.events[event_count:]]
exit_with_result(has_events and position_s > 19, "ready, durable and position_s=20", f"{events} and {position_s=}")
