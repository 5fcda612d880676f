"""An empty GROUP argument, as an unset shell variable gives, drains and removes group 0.

Trigger: `stripecast groups drain "$GROUP" --wait && stripecast groups remove "$GROUP"` with an empty GROUP.
Expected: exit status 2 for an invalid argument, as for an empty TITLE or a GROUP that is no number.
--control: the argument is "x".
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    argument = "x" if IS_CONTROL else ""
    results = [cluster.run_cli("groups", "drain", argument, "--wait"), cluster.run_cli("groups", "remove", argument)]
    time.sleep(1)
    groups = [group["group"] for group in cluster.get_status()["groups"]]
exit_with_result(
    [result.returncode for result in results] == [2, 2] and groups == [0, 1],
    "exit status 2 from both commands and groups=[0, 1]",
    f"{[(result.returncode, result.stdout.strip()) for result in results]} and groups={groups}",
)
