"""After a wipe of etcd, a group that is down disappears from the metrics, so its critical alert resolves.

Trigger: all nodes of group 1 are down, and etcd is then wiped, as "Restore etcd" describes.
Expected: `stripecast_cluster_groups{redundancy="unavailable"}` stays 1.
--control: etcd keeps its data.
"""
import re
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request

with LocalCluster("--groups", 3, "--group-size", 3, "--spares", 1, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    for title in "abc":
        cluster.ingest_title(title, film)
    cluster.kill_processes(*cluster.list_group_nodes(1))
    if not IS_CONTROL:
        cluster.wipe_etcd()
    time.sleep(20)
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    log_message(*re.findall(r"(?m)^stripecast_(?:cluster|catalog|metadata)_.*$", metrics))
    log_message(cluster.run_cli("status").stdout)
    group_count = float(re.search(r'cluster_groups\{redundancy="unavailable"\} (\S+)', metrics)[1])
exit_with_result(group_count == 1, "1 unavailable group", group_count)
