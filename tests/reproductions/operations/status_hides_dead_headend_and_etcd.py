"""While etcd is down, `stripecast status` lists a dead head-end as "up", and shows no sign of either fault.

Trigger: etcd stops, and then one of two head-ends. The command runs as for a deployed cluster, with --config.
Expected: the dead head-end is not "up" 20 s later.
--control: etcd keeps running.
"""
import json
import time

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, LocalCluster, exit_with_result, log_message, run_command

with LocalCluster("--groups", 2, "--group-size", 3, "--headends", 2, "--gateways", 0) as cluster:
    time.sleep(3)
    cluster.kill_processes(*([] if IS_CONTROL else ["etcd-0"]), "headend-1")
    time.sleep(20)
    command = [BINARY_DIRECTORY / "stripecast", "--config", cluster.directory / "config/client.toml", "status"]
    log_message("status:\n" + run_command(*command).decode())
    states = {headend["name"]: headend["state"] for headend in json.loads(run_command(*command, "--json"))["headends"]}
exit_with_result(states["headend-1"] != "up", "another state than 'up' for headend-1, 20 s after its exit", states)
