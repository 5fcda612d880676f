"""A node that was replaced because its reads fail gets its slot back, and its corrupt files count as a complete
rebuild.

The layer files of node-1 are overwritten while viewers play. It reports that most of its reads fail, and the spare
rebuilds its slot. The spare then dies, and node-1, which is now the spare, completes the rebuild at once with its old
files. With --restart, node-1 instead restarts during the first rebuild and is reinstated. node-2 dies only after that,
when the group has reported full redundancy for 10 s.
Expected: the title survives the loss of one node after each completed rebuild.
--control: the replica files of node-1 are removed before it gets the slot back.
"""
import shutil
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, compute_sha256, exit_with_result, wait_until
from storage_support import get_data_directory, get_redundancy, log_events, wait_for_state

SHOULD_RESTART = "--restart" in sys.argv
WATCHED_TITLE_COUNT = 24

with LocalCluster("--gateways", 0, "--link-mbit", 20) as cluster:
    film, watched_film = cluster.generate_film("film.ts", 280, 3, 1), cluster.generate_film("watched.ts", 28, 0.2, 2)
    cluster.ingest_title("film", film)
    for index in range(WATCHED_TITLE_COUNT):
        cluster.ingest_title(f"watched-{index}", watched_film)
    for path in get_data_directory(cluster, "node-1").glob("replicas/*.layer0"):
        with open(path, "r+b") as layer_file:
            layer_file.write(bytes(path.stat().st_size))
    for index in range(WATCHED_TITLE_COUNT):
        Player(cluster, f"watched-{index}")
    wait_for_state(cluster, "node-8", ["rebuilding", "active"])

    if SHOULD_RESTART or IS_CONTROL:
        cluster.kill_processes("node-1")
        if IS_CONTROL:
            shutil.rmtree(get_data_directory(cluster, "node-1") / "replicas")
        cluster.start_processes("node-1")
    cluster.wait_for_redundancy(1)
    if not SHOULD_RESTART:
        time.sleep(3)
        cluster.kill_processes("node-8")
        time.sleep(3)
        if not wait_until(lambda: get_redundancy(cluster) in ("full", "damaged"), 60):
            exit_with_result(True, "no full redundancy with corrupt files", f"redundancy={get_redundancy(cluster)}")

    time.sleep(10)
    cluster.wait_for_redundancy(1)
    log_events(cluster, 7)
    cluster.kill_processes("node-2")
    expected_sha256, actual_sha256 = compute_sha256(film), cluster.export_sha256("film", 90)
exit_with_result(actual_sha256 == expected_sha256, f"an export with sha256={expected_sha256}", actual_sha256)
