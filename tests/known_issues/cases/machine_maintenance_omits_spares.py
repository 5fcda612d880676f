"""`machines maintenance` reports success, but leaves a machine's spares out: they take slots, and raise `NodeDown`.

Promise (docs/cli.md): it "puts all of the machine's nodes into maintenance, or none". Also, `NodeDown` fires only
"outside its maintenance period".
Trigger: two machines have only spares, like the thirteenth one of docs/deployment.md. The first is put into
maintenance ("may be stopped"). A healthy node is replaced, and the machine is stopped.
Expected: the slot goes to the other machine, so the group stays full; and the metric of `NodeDown` stays 0. The
control puts a machine with slots into maintenance, and replaces no node.
"""

import re
import time

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, wait_until
from tests.known_issues.support.operator_support import OperatedCluster
from tests.support.http_requests import send_request

with OperatedCluster("--groups", 2, "--group-size", 5, "--disks-per-machine", 2, "--spares", 4) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    machine = "machine-0" if IS_CONTROL else "machine-5"
    nodes = [node for node in cluster.get_status()["nodes"] if node["machine"] == machine]
    check_setup({node["state"] for node in nodes} == {"active" if IS_CONTROL else "spare"}, f"the nodes of {machine}")
    check_setup(cluster.run_logged("machines", "maintenance", machine).returncode == 0, "the maintenance")
    if not IS_CONTROL:
        check_setup(cluster.run_logged("nodes", "replace", "node-2").returncode == 0, "the replacement")
        wait_until(lambda: "node-2" not in cluster.list_group_nodes(0) + cluster.list_group_nodes(1), 10, "new holder")
        cluster.wait_for_redundancy(2)
    new_holders = [
        node["name"]
        for node in cluster.get_status()["nodes"]
        if node["machine"] == machine and node["slot"] is not None and not IS_CONTROL
    ]
    cluster.kill_processes(*(node["name"] for node in nodes))
    time.sleep(5)
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    down_count = sum(
        map(float, re.findall(r'^stripecast_cluster_nodes\{state="(?:down|suspected)"\} (\S+)', metrics, re.M))
    )
    exit_with_result(
        not new_holders and down_count == 0,
        f"no new slot on {machine}, and 0 nodes that count for NodeDown",
        f"new holders {new_holders}, and {down_count:.0f} such nodes",
    )
