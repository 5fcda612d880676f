"""After a wipe of etcd, a running `groups rebalance --wait` prints that the groups are balanced, although they are not.

Expected: when the command succeeds, the new group has at least 9 of the 20 titles.
--control: etcd restarts with its data.
"""
import subprocess
import time

from known_support import call_required_api
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--spares", 3, "--gateways", 0, "--link-mbit", 20) as cluster:
    film = cluster.generate_film("film.mp4", 10, 1, 1)
    for index in range(20):
        cluster.ingest_title(f"film-{index}", film)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    command = cluster.spawn_cli(
        "groups", "rebalance", "--wait", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    wait_until(lambda: call_required_api(cluster, "GET", "/v1/catalog")["is_rebalancing"], 10, "rebalance")
    time.sleep(0.3)
    if IS_CONTROL:
        cluster.kill_processes("etcd-0")
        cluster.start_processes("etcd-0")
    else:
        cluster.wipe_etcd()
    output = command.communicate(timeout=120)[0].strip()
    check_setup(not IS_CONTROL or command.returncode == 0, output)
    time.sleep(20)
    replica_counts = wait_until(cluster.count_replicas, 20, "catalog summary")
exit_with_result(
    command.returncode != 0 or replica_counts[1] >= 9,
    "at least 9 replicas in group 1, or an error",
    f"replica_counts={replica_counts} 20 s after output={output!r}",
)
