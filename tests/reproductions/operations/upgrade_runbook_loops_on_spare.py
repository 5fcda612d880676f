"""The rolling restart of docs/runbooks.md, "Upgrade", never ends when it reaches a spare.

Trigger: "restart each node as follows": `until stripecast nodes maintenance NODE; do sleep 1; done`.
Expected: the loop ends for a spare too, or that section of the runbook says what to do with spares.
--control: the node holds a slot.
"""
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

LOOP_TIMEOUT_S = 15

runbook_section = Path("docs/runbooks.md").read_text().partition("## Upgrade")[2].partition("\n## ")[0]
with LocalCluster("--group-size", 3, "--spares", 1, "--gateways", 0) as cluster:
    arguments = ("nodes", "maintenance", cluster.list_group_nodes(0 if IS_CONTROL else None)[0])
    wait_until(lambda: cluster.run_cli(*arguments).returncode == 0, LOOP_TIMEOUT_S, interval_s=1)
    result = cluster.run_cli(*arguments)
exit_with_result(
    result.returncode == 0 or "spare" in runbook_section,
    f"the loop to end within {LOOP_TIMEOUT_S} s in a healthy cluster",
    f"exit status {result.returncode}: {result.stdout}{result.stderr}",
)
