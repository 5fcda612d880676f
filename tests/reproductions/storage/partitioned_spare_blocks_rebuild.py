"""A spare that cannot connect to one peer keeps the slot without rebuilding it, while another spare is idle.

Connections from the spare node-8 to node-2 are dropped (by nftables and a group id, which need root). node-1 dies.
Expected: the group has full redundancy again within 90 s (six times spare_delay_s).
--control: no packet is dropped.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command, wait_until
from storage_support import get_node, get_redundancy, log_events

SPARE_GROUP_ID = 4242

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 280, 1, 1))
    cluster.kill_processes("node-8", "node-9")
    for name, group_id in (("node-8", SPARE_GROUP_ID), ("node-9", os.getgid())):  # The first to register is chosen.
        os.setgid(group_id)
        cluster.start_processes(name)
        time.sleep(2)
    if not IS_CONTROL:
        port = cluster.read_config("node-2")["listen"].rpartition(":")[2]
        run_command(
            "nft",
            "add table inet repro; add chain inet repro output { type filter hook output priority 0; }; "
            f"add rule inet repro output meta skgid {SPARE_GROUP_ID} tcp dport {port} drop",
        )
    cluster.kill_processes("node-1")
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == "full", 90)
    log_events(cluster, 3)
    redundancy, rebuild = get_redundancy(cluster), get_node(cluster, "node-8")["rebuild"]
    states = {name: get_node(cluster, name)["state"] for name in ("node-8", "node-9")}
exit_with_result(
    redundancy == "full", "redundancy=full", f"redundancy={redundancy}, states={states}, rebuild={rebuild}"
)
