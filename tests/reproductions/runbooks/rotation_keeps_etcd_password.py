"""After a complete key rotation, the previous `keys.json` still has etcd's root password.

The head-ends use the default of docs/deployment.md, `etcd_password` of the key file, which every storage node holds.
The keys are rotated in the three steps of docs/security.md, and the head-end restarts.
Expected: nothing in the key file of a removed server grants access any more.
--control: the head-end has its own `etcd.password`, so the key file's is unused.
"""
import json
import time

from deployment_support import DeployedCluster
from local_cluster import IS_CONTROL, enter_private_namespaces, exit_with_result, log_message, wait_until


class ClusterWithDefaultPassword(DeployedCluster):
    def write_files(self):
        super().write_files()
        path = self.directory / "headend-1.toml"
        if not IS_CONTROL:
            path.write_text(path.read_text().replace(f'password = "{self.password}"', ""))


enter_private_namespaces()
with ClusterWithDefaultPassword(headend_count=1) as cluster:
    old_key_file = json.loads((cluster.directory / "keys.json").read_text())
    for step in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *step, "--key-file", "keys.json", check=True)
        time.sleep(2)
    cluster.kill_processes("headend-1")
    cluster.start_processes("headend-1")
    wait_until(lambda: cluster.send_request("headend-1", "GET", "/healthz")[0] == 200, 20, "healthy head-end")
    log_message("status with the old token:", cluster.send_request("headend-1", "GET", "/v1/status")[0])
    cluster.password = old_key_file["etcd_password"]
    result = cluster.run_etcdctl("etcd-1", "put", "test-key", "value")
exit_with_result(
    result.returncode != 0,
    "etcd to refuse the old key file's password",
    f"exit_status={result.returncode} {result.stdout or result.stderr[-80:]}",
)
