"""Two nodes that boot with an old clock stop their group, also after the clocks are corrected (regression).

Trigger: each node of a group of four has the group's 250,000 positions, which are ten days old. After a power loss, two
nodes start with clocks that are 25 h behind, as with a dead clock battery. After 3 s they restart with correct clocks.
Expected: a new stream is admitted within 15 s, as before fdda945. No clock was ever ahead, so no position has expired.
--control: the clocks are 23 h behind.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, wait_until
from record_support import start_with_clock_offset
from streams_support import add_archived_positions

TIMEOUT_S = 200 if "--measure" in sys.argv else 15

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 0, "--link-mbit", 100) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 20, 0.3, 1))
    add_archived_positions(cluster, records_per_bucket=61, age_s=10 * 86400)
    time.sleep(2)
    names = cluster.list_group_nodes(0)
    cluster.kill_processes(*names)
    cluster.start_processes(*names[2:])
    start_with_clock_offset(cluster, -(23 if IS_CONTROL else 25) * 3600, *names[:2])
    time.sleep(3)
    cluster.kill_processes(*names[:2])
    cluster.start_processes(*names[:2])
    time.sleep(3)
    start_time, responses = time.monotonic(), []

    def admit_stream():
        responses.append(cluster.call_api("POST", "/v1/streams", {"title": "film"}))
        return responses[-1][0] == 200

    is_admitted = wait_until(admit_stream, TIMEOUT_S, interval_s=0.5)
    elapsed_s = time.monotonic() - start_time
    log_message({node["name"]: node["state"] for node in cluster.get_status()["nodes"]})
exit_with_result(
    is_admitted and elapsed_s < 16,
    "an admission within 15 s",
    f"{format_response(*responses[-1])} after {elapsed_s:.0f} s",
)
