"""A node whose file lacks the required key `headends` starts, answers /healthz with 200, and never joins.

Trigger: the key is missing from the configuration of a new node.
Expected: the node exits with an error that names the key.
--control: the key is present, and the node must appear as a spare.
"""
import re
import time

from leads_support import create_node_config, set_config_value
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, send_request

enter_private_namespaces()
with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    create_node_config(cluster, "node-9", "node-0")
    set_config_value(cluster, "node-9", "name", "node-9")
    path = cluster.directory / "config/node-9.toml"
    if not IS_CONTROL:
        path.write_text(re.sub(r"(?m)^headends = .*\n", "", path.read_text()))
    cluster.start_processes("node-9")
    time.sleep(4)
    log_text = (cluster.directory / "logs/node-9.log").read_text()
    is_refused = cluster.get_process_id("node-9") is None and "headends" in log_text
    is_listed = "node-9" in [node["name"] for node in cluster.get_status()["nodes"]]
    health_status = send_request(cluster.read_config("node-9")["http_listen"], "GET", "/healthz")[0]
exit_with_result(
    is_refused or is_listed,
    "a node that joins or exits",
    f"is_listed={is_listed} health_status={health_status} log_line_count={len(log_text.splitlines())}",
)
