"""A key is activated while viewers play, so they renew their tickets. Then one node restarts, and later it dies.

The viewers play on for 10 s and quit. They resume after the node's return. No other node is ever faulty.
Expected: each resume starts at the unit that was playing, or at the one before it.
--control: no key is activated. --outage: no key is activated; the viewers renew their tickets because their own network
is down for 13 s.
"""
import sys
import time

from delivery_support import TimedPlayer, ViewerNetwork, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result

NODE, VIEWER_COUNT, HAS_OUTAGE = "node-1", 3, "--outage" in sys.argv

group_id = None
if HAS_OUTAGE:
    enter_private_namespaces()
    network = ViewerNetwork()
    group_id = network.add_path()
with LocalCluster("--gateways", 0, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.2, 1))
    players = [TimedPlayer(cluster, "film", group_id=group_id) for _ in range(VIEWER_COUNT)]
    stream_ids = [player.wait_for_event("admitted")["stream_id"] for player in players]
    for player in players:
        player.wait_for_event("unit")
    if HAS_OUTAGE:
        network.set_blocked(group_id, True)
        time.sleep(13)
        network.set_blocked(group_id, False)
    else:
        cluster.run_cli("keys", "add", check=True)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_cli("keys", "activate", 2, check=True)
    time.sleep(11)
    cluster.kill_processes(NODE)
    cluster.start_processes(NODE)
    time.sleep(15)  # The viewers reconnect, and end their exclusion of the node.
    cluster.wait_for_redundancy(1)
    cluster.kill_processes(NODE)
    time.sleep(10)
    check_setup(all(player.process.poll() is None for player in players), summarize_stalls(players)[1])
    for player in players:
        player.process.terminate()
        player.process.wait()
    cluster.start_processes(NODE)
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    played_units = [player.list_events("unit")[-1]["index"] for player in players]
    resumed_units = [
        TimedPlayer(cluster, "--resume", stream_id).wait_for_event("unit")["index"] for stream_id in stream_ids
    ]
exit_with_result(
    all(played - 1 <= resumed <= played for played, resumed in zip(played_units, resumed_units)),
    f"resumes at units {played_units}, or one unit earlier",
    f"resumes at units {resumed_units}",
)
