"""A node never scrubs a replica again while one of its pieces is unrepairable, so further single faults stay
unrepaired.

Trigger: the first stripe is corrupt on two nodes. After the scrub has found that, one byte of the last stripe is
corrupted on one of them. `scrub_interval_s` is 3.
Expected: "Every stored piece is verified once in this period", so that byte is repaired within 30 s.
--control: the first stripe is intact.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from storage_support import find_layer_file, invert_byte, list_damaged_titles

with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 4, "--set", "node.scrub_interval_s=3") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 60, 0.3, 1))
    paths = [find_layer_file(cluster, name, "film") for name in ("node-1", "node-2")]
    if not IS_CONTROL:
        for path in paths:
            invert_byte(path, 100)
        wait_until(lambda: list_damaged_titles(cluster), 30, "damaged title")
    time.sleep(8)
    offset = paths[0].stat().st_size - 20000
    original_byte = paths[0].read_bytes()[offset]
    invert_byte(paths[0], offset)
    is_repaired = bool(wait_until(lambda: paths[0].read_bytes()[offset] == original_byte, 30))
exit_with_result(is_repaired, "is_repaired=True", f"is_repaired={is_repaired}")
