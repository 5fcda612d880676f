"""A node that is dead at the upgrade from 0.2.0 is never replaced if its group shares a host (regression).

No node sets failure_domain, whose default changes from the node's name to its host. node-1 fails when all servers stop
for the upgrade, so its slot keeps the old domain. It later returns with an empty disk.
With --old-binaries DIRECTORY, those programs run before the upgrade. Otherwise, the old default is set explicitly.
Expected: the spare rebuilds the slot, as in 0.2.0; at the latest, the new disk does.
--control: node-1 starts once after the upgrade, and fails then.
"""
import re
import shutil
import sys
import time
from pathlib import Path

import local_cluster
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from storage_support import get_data_directory, get_node, get_redundancy

NEW_BINARY_DIRECTORY = local_cluster.BINARY_DIRECTORY
HAS_OLD_BINARIES = "--old-binaries" in sys.argv
NODE_NAMES = [f"node-{index}" for index in range(9)]


def set_failure_domains(is_explicit):
    for name in NODE_NAMES:
        path = cluster.directory / f"config/{name}.toml"
        config = re.sub(r"(?m)^failure_domain\b.*\n", "", path.read_text())
        path.write_text(f'failure_domain = "{name}"\n' * is_explicit + config)


def wait_for_rebuild(label):
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == "full", 15)
    states = {name: get_node(cluster, name).get("state") for name in ("node-1", "node-8")}
    log_message(f"{label}: redundancy={get_redundancy(cluster)} states={states}")
    return get_redundancy(cluster)


if HAS_OLD_BINARIES:
    local_cluster.BINARY_DIRECTORY = Path(sys.argv[sys.argv.index("--old-binaries") + 1]).resolve()
with LocalCluster("--gateways", 0, "--set", "headend.spare_delay_s=3") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 30, 0.5, 1))
    cluster.stop_cluster()
    set_failure_domains(is_explicit=not HAS_OLD_BINARIES)
    cluster.start_cluster()
    wait_until(lambda: all(get_node(cluster, name)["failure_domain"] == name for name in NODE_NAMES), 20, "old domains")
    time.sleep(2)
    cluster.stop_cluster()

    local_cluster.BINARY_DIRECTORY = NEW_BINARY_DIRECTORY
    set_failure_domains(is_explicit=False)
    cluster.start_processes("etcd-0", "headend-0", *(name for name in NODE_NAMES if IS_CONTROL or name != "node-1"))
    cluster.wait_for_catalog()
    time.sleep(5)
    if IS_CONTROL:
        cluster.kill_processes("node-1")
    redundancy = wait_for_rebuild("node-1 is dead")
    if redundancy != "full":
        log_message("nodes replace --force:", cluster.run_cli("nodes", "replace", "node-1", "--force").stderr.strip())
        shutil.rmtree(get_data_directory(cluster, "node-1"))
        get_data_directory(cluster, "node-1").mkdir()
        cluster.start_processes("node-1")
        wait_for_rebuild("node-1 has a new disk")
exit_with_result(redundancy == "full", "redundancy=full", f"redundancy={redundancy}")
