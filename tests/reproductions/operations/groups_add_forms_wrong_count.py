"""`groups add` forms two groups, or none, and exits 0 when it directly follows another change of the groups.

Trigger: three head-ends, as docs/deployment.md prescribes, and `groups remove N && groups add`. The command computes
the new total from /v1/status of any head-end, which may not have read the previous change yet.
Expected: each successful `groups add` forms exactly one group.
--control: 3 s pass between the two commands.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message

ROUND_COUNT = 10
SETTLING_TIME_S = 3

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 6, "--headends", 3, "--gateways", 0) as cluster:
    groups = [0, 1]
    for round_index in range(ROUND_COUNT):
        cluster.run_cli("groups", "drain", groups[-1], "--wait", check=True)
        cluster.run_cli("groups", "remove", groups[-1], check=True)
        time.sleep(SETTLING_TIME_S if IS_CONTROL else 0)
        result = cluster.run_cli("groups", "add", check=True)
        time.sleep(SETTLING_TIME_S)
        status = cluster.get_status()
        groups = [group["group"] for group in status["groups"]]
        log_message(f"round {round_index}: {result.stdout.strip()!r} groups={groups} spares={status['spare_count']}")
        if len(groups) != 2:
            break
exit_with_result(
    len(groups) == 2,
    "2 groups after each `groups remove` and `groups add`",
    f"{len(groups)} groups {groups} in round {round_index}",
)
