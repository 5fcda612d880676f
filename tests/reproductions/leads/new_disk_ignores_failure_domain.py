"""A replacement machine takes a slot although another slot of the group is in its `failure_domain`.

Trigger: node-1's machine dies. Its replacement keeps the name, has an empty disk, and is in node-2's rack, which its
configuration states. A spare in another domain is idle. After the rebuild, that rack fails.
Expected: "No two slots of a group share one", so the title exports.
--control: the replacement has a new name.
"""
import shutil
import time

from leads_support import set_config_value
from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result
from storage_support import get_data_directory

with LocalCluster("--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 30, 0.3, 1)
    expected_sha256, domain = compute_sha256(film), cluster.read_config("node-2")["failure_domain"]
    cluster.ingest_title("film", film)
    cluster.kill_processes("node-1")
    shutil.rmtree(get_data_directory(cluster, "node-1"))
    set_config_value(cluster, "node-1", "failure_domain", domain)
    if IS_CONTROL:
        set_config_value(cluster, "node-1", "name", "node-9")
    cluster.start_processes("node-1")
    time.sleep(4)
    cluster.wait_for_redundancy(1)
    slot_count = sum(
        node["failure_domain"] == domain and node["state"] == "active" for node in cluster.get_status()["nodes"]
    )
    cluster.kill_processes("node-1", "node-2")
    sha256 = cluster.export_sha256("film", 20)
exit_with_result(
    slot_count == 1 and sha256 == expected_sha256,
    "slot_count=1 in the domain and an exact export",
    f"slot_count={slot_count} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
