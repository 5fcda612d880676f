"""A spare that starts with an old copy of node-1's disk stalls viewers or blocks the rebuild of node-3.

Expected: node-3's slot is rebuilt, no viewer stalls and no title is damaged. The spare may exit or be rejected.
--control: the spare stays stopped.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message, wait_until

with LocalCluster("--gateways", 0, "--link-mbit", 50) as cluster:
    cluster.kill_processes("node-8")
    shutil.rmtree(cluster.directory / "data/node-8")
    shutil.copytree(cluster.directory / "data/node-1", cluster.directory / "data/node-8")
    cluster.ingest_title("film", cluster.generate_film("film.ts", 100, 2, 1))
    if not IS_CONTROL:
        cluster.start_processes("node-8")
    players = [Player(cluster, "film", "--from", 4 * index) for index in range(8)]
    time.sleep(5)
    log_message("redundancy before the disk replacement:", cluster.get_status()["groups"][0]["redundancy"])
    cluster.kill_processes("node-3")
    shutil.rmtree(cluster.directory / "data/node-3")
    time.sleep(12)
    cluster.start_processes("node-3")
    is_rebuilt = wait_until(
        lambda: any(event["type"] == "rebuild_completed" for event in cluster.get_status()["events"]), 40
    )
    time.sleep(3)
    stalled_count = sum(player.has_stall_or_error() for player in players)
    damaged_count = cluster.call_api("GET", "/v1/catalog")[1]["damaged_title_count"]
exit_with_result(
    is_rebuilt and not stalled_count and not damaged_count,
    "is_rebuilt=True stalled_count=0 damaged_count=0",
    f"is_rebuilt={bool(is_rebuilt)} stalled_count={stalled_count} damaged_count={damaged_count}",
)
