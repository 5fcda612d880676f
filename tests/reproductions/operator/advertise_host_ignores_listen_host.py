"""`advertise_host` does not default to "the host of `listen`", as docs/configuration.md says.

Trigger: a node has `listen = "ADDRESS:7410"` on the internal network, a `viewer_listen` on 0.0.0.0, and no
`advertise_host`.
Expected: the restarted node advertises ADDRESS to viewers and becomes active.
--control: the file also has `advertise_host = "ADDRESS"`.
"""
import time

from deployment_support import DeployedCluster
from local_cluster import IS_CONTROL, enter_private_namespaces, exit_with_result

enter_private_namespaces()
with DeployedCluster(spare_count=0, headend_count=1) as cluster:
    path, host = cluster.directory / "node-1.toml", cluster.hosts["node-1"]
    config = path.read_text().replace(f'viewer_listen = "{host}:7411"', 'viewer_listen = "0.0.0.0:7511"')
    path.write_text((f'advertise_host = "{host}"\n' if IS_CONTROL else "") + config)
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    time.sleep(4)
    exit_status = cluster.processes["node-1"].poll()
    last_line = (cluster.directory / "logs/node-1.log").read_text().splitlines()[-1]
exit_with_result(exit_status is None, "a running node", f"exit_status={exit_status} last_line={last_line}")
