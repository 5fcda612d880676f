"""A node that has reported "most of its reads fail" becomes `active` again without reading its other files.

The layer files of node-1 are overwritten while viewers play, as in storage/corrupt_disk_counts_as_rebuilt.py. The node
declares its disk faulty, and the operator restarts it before a spare takes the slot. With --no-spare, there is no spare
and no restart. node-2 dies after the group has reported full redundancy for 5 s.
Expected: a node that has declared its disk faulty verifies it before the group is `full`, so the title survives.
--control: node-1 is not restarted, so the spare rebuilds its slot.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, compute_sha256, exit_with_result, log_message, wait_until
from storage_support import get_data_directory, log_events, wait_for_state

HAS_SPARE = "--no-spare" not in sys.argv
WATCHED_TITLE_COUNT = 24

with LocalCluster("--gateways", 0, "--link-mbit", 20, "--spares", int(HAS_SPARE)) as cluster:
    film, watched_film = cluster.generate_film("film.ts", 40, 1, 1), cluster.generate_film("watched.ts", 28, 0.2, 2)
    cluster.ingest_title("film", film)
    for index in range(WATCHED_TITLE_COUNT):
        cluster.ingest_title(f"watched-{index}", watched_film)
    for path in get_data_directory(cluster, "node-1").glob("replicas/*.layer0"):
        with open(path, "r+b") as layer_file:
            layer_file.write(bytes(path.stat().st_size))
    for index in range(WATCHED_TITLE_COUNT):
        Player(cluster, f"watched-{index}")
    log_path = cluster.directory / "logs/node-1.log"
    wait_until(lambda: "most of its reads fail" in log_path.read_text(), 30, "the disk fault of node-1")
    wait_for_state(cluster, "node-1", ["suspected"])
    log_message("node-1 reports that most of its reads fail")
    if HAS_SPARE and not IS_CONTROL:
        time.sleep(5)
        cluster.kill_processes("node-1")
        cluster.start_processes("node-1")
    cluster.wait_for_redundancy(1, 90)
    time.sleep(5)
    cluster.wait_for_redundancy(1)
    log_events(cluster, 5)
    cluster.kill_processes("node-2")
    expected_sha256, actual_sha256 = compute_sha256(film), cluster.export_sha256("film")
exit_with_result(actual_sha256 == expected_sha256, f"an export with sha256={expected_sha256}", actual_sha256)
