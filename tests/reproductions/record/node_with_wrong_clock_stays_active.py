"""A node whose clock is 13 h ahead rejects every ticket, but stays `active`, so a granted maintenance stalls viewers.

The operator follows the runbook: `nodes maintenance` for another node, which is then stopped for 15 s.
Expected: the maintenance is refused, or no viewer stalls.
--control: the clock is right.
"""
import time

from delivery_support import TimedPlayer, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from record_support import start_with_clock_offset

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.3, 1))
    cluster.kill_processes("node-1")
    start_with_clock_offset(cluster, 0 if IS_CONTROL else 13 * 3600, "node-1")
    time.sleep(3)
    players = [TimedPlayer(cluster, "film", "--from", 2 * index) for index in range(6)]
    time.sleep(18)
    redundancy = cluster.get_status()["groups"][0]["redundancy"]
    is_granted = cluster.run_cli("nodes", "maintenance", "node-2").returncode == 0
    if is_granted:
        cluster.kill_processes("node-2")
        time.sleep(15)
    failed_count, summary = summarize_stalls(players)
exit_with_result(
    failed_count == 0,
    "a refused maintenance or no stall",
    f"redundancy={redundancy} is_granted={is_granted}; {summary}",
)
