"""The CLI reads a zero-padded number as octal, so `groups drain 010` and `groups remove 010` remove group 8.

Trigger: a script pads its group indexes, as `seq -w` and `printf %03d` do.
Expected: the commands remove group 10, or exit 2 and change nothing.
--control: the argument is 10.
"""
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until

argument = "10" if IS_CONTROL else "010"
with LocalCluster("--groups", 11, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    for arguments in (("drain", argument, "--wait"), ("remove", argument)):
        result = cluster.run_cli("groups", *arguments)
        log_message(arguments, f"exit_status={result.returncode}", (result.stdout + result.stderr).strip())
    wait_until(lambda: len(cluster.get_status()["groups"]) < 11, 3)
    removed_groups = set(range(11)) - {group["group"] for group in cluster.get_status()["groups"]}
exit_with_result(removed_groups <= {10}, "group 10 or no group removed", f"removed_groups={removed_groups}")
