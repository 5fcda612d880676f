"""If its gateway restarts, a paused playback keeps its reservation only in the group of its highest rendition.

`groups rebalance` puts a title's two renditions in two groups. A player reports `paused`, and the gateway restarts.
After 40 s, the title is replaced, and the player continues.
Expected: it gets its next segment within 20 s, because a pause keeps the reservation for 30 minutes.
--control: the gateway does not restart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_responses, wait_until

SEGMENT_URI = "1/0/10.m4s"

with LocalCluster("--group-size", 3, "--spares", 3, "--link-mbit", 50) as cluster:
    cluster.ingest_two_renditions("film", 60)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "rebalance", "--wait", check=True)
    check_setup(cluster.list_replica_groups("film") == [0, 1], "the renditions are not in two groups")
    playback = Playback(cluster, "film")
    playback.fetch_required_file("1/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    time.sleep(40)
    cluster.ingest_two_renditions("film", 30, "--replace", seed=2)
    wait_until(lambda: playback.fetch_file(SEGMENT_URI)[0] == 200, 20, interval_s=2)
    responses = {SEGMENT_URI: playback.fetch_file(SEGMENT_URI)}
exit_with_responses(responses, "HTTP 200")
