"""`groups rebalance --wait` prints that the groups are balanced while the group that was just added is empty.

headend-1 forms the group. headend-0 plans moves; a proxy holds its reads of the cluster's records in etcd for 5 s.
Expected: when the command succeeds, the new group has some of the six titles.
--control: the proxy holds no request.
"""
import base64
import re
import time

from known_support import TcpProxy, get_port, list_owners, replace_in_config
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, sleep_until, wait_until


class ClusterReadProxy(TcpProxy):
    release_time = 0

    def delay_data(self, data):
        key = re.search(rb'"key":\s*"([^"]+)"', data)
        if key and b'"range_end"' in data and b"/cluster/" in base64.b64decode(key[1]):
            sleep_until(self.release_time)


with LocalCluster("--group-size", 3, "--spares", 3, "--headends", 2, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.3, 1)
    for index in range(6):
        cluster.ingest_title(f"film-{index}", film)
    etcd_port = get_port(cluster.read_config("headend-0")["etcd"]["endpoints"][0])
    proxy = ClusterReadProxy(etcd_port)
    cluster.kill_processes("headend-0", "headend-1")
    replace_in_config(cluster, "headend-0", f":{etcd_port}'", f":{proxy.port}'")
    cluster.start_processes("headend-0")
    wait_until(lambda: list_owners(cluster) == ["headend-0"], 30, "ownership of headend-0")
    cluster.start_processes("headend-1")
    time.sleep(6)
    check_setup(list_owners(cluster) == ["headend-0"], "headend-0 does not own group 0")
    proxy.release_time = time.monotonic() + (0 if IS_CONTROL else 5)
    arguments = ["--headend", f"http://{cluster.headend_addresses[1]}", "groups"]
    cluster.run_cli(*arguments, "add", check=True)
    result = cluster.run_cli(*arguments, "rebalance", "--wait", check=IS_CONTROL)
    time.sleep(15)
    replica_counts = wait_until(cluster.count_replicas, 20, "catalog summary")
exit_with_result(
    result.returncode != 0 or replica_counts[1] > 0,
    "replicas in group 1, or an error",
    f"replica_counts={replica_counts} 15 s after output={(result.stdout + result.stderr).strip()!r}",
)
