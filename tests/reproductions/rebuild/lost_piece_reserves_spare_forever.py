"""One unrecoverable piece keeps a useless old disk reserved, so the next dead node is never rebuilt (regression).

One stripe of one title is corrupt on node-1 and node-2. node-1 is down for longer than spare_delay_s, and returns after
the spare's rebuild. Its copy of the lost piece is corrupt, so it can supply nothing. node-4 then dies.
Expected: one of node-1 and node-8 becomes a spare, as in 0.2.0, and rebuilds the slot of node-4.
--control: no piece is corrupt.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_node, get_redundancy, invert_byte, log_events, wait_for_state

EXPECTED_REDUNDANCY = "full" if IS_CONTROL else "damaged"

with LocalCluster("--gateways", 0, "--set", "headend.spare_delay_s=2") as cluster:
    for seed, title in enumerate(("damaged", "intact")):
        cluster.ingest_title(title, cluster.generate_film(f"{title}.ts", 60, 0.5, seed))
    for name in () if IS_CONTROL else ("node-1", "node-2"):
        invert_byte(find_layer_file(cluster, name, "damaged"), 100)
    cluster.kill_processes("node-1")
    wait_for_state(cluster, "node-8", ["active"])
    cluster.start_processes("node-1")
    wait_until(lambda: "spare" in [get_node(cluster, name).get("state") for name in ("node-1", "node-8")], 25)
    cluster.wait_for_redundancy(1)
    log_message({name: get_node(cluster, name)["state"] for name in ("node-1", "node-8")})

    cluster.kill_processes("node-4")
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == EXPECTED_REDUNDANCY, 15)
    redundancy = get_redundancy(cluster)
    log_events(cluster, 5)
    log_message("nodes retire node-1:", cluster.run_cli("nodes", "retire", "node-1").stderr.strip())
exit_with_result(redundancy == EXPECTED_REDUNDANCY, f"redundancy={EXPECTED_REDUNDANCY}", f"redundancy={redundancy}")
