"""A drain never ends while one node of the group is cut off from the head-end but not from its peers.

nftables drops the packets that the head-end sends to one node. The cluster has a spare. Needs root.
Expected: `groups drain --wait` and `groups remove` succeed, as they do if that node is dead.
--control: the node is killed instead.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message, run_command

HEADEND_GROUP_ID = 4242  # Identifies the head-end's sockets in the nftables rule.

enter_private_namespaces()
with LocalCluster("--groups", 2, "--spares", 1, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    node = cluster.list_group_nodes(1)[2]
    cluster.kill_processes("headend-0")
    original_group_id = os.getgid()
    os.setgid(HEADEND_GROUP_ID)
    cluster.start_processes("headend-0")
    os.setgid(original_group_id)
    cluster.wait_for_redundancy(2)
    if IS_CONTROL:
        cluster.kill_processes(node)
    else:
        port = cluster.read_config(node)["listen"].rsplit(":", 1)[1]
        run_command(
            "nft",
            "add table ip faults; add chain ip faults output { type filter hook output priority 0; }; "
            f"add rule ip faults output meta skgid {HEADEND_GROUP_ID} tcp dport {port} drop",
        )
    time.sleep(3)
    drain = cluster.run_cli("groups", "drain", 1, "--wait", timeout_s=150)
    removal = cluster.run_cli("groups", "remove", 1)
    log_message("groups of the titles:", [cluster.list_replica_groups(title) for title in "abcd"])
    log_message("groups remove:", removal.stderr.strip())
    log_message("node state:", [entry["state"] for entry in cluster.get_status()["nodes"] if entry["name"] == node])
statuses = [drain.returncode, removal.returncode]
exit_with_result(statuses == [0, 0], "exit statuses [0, 0] of drain and remove", f"{statuses} (124 is a timeout)")
