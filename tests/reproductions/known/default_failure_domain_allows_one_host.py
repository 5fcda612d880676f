"""Without `failure_domain`, `groups add` gives all slots of a group to nodes of one machine, and nothing says so.

Expected: the command fails, or its output, `status` or the head-end's log mentions the shared host or failure domain.
--control: the three nodes have the same explicit failure_domain.
"""
import re
import time

from known_support import replace_in_config
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result


def list_spares(cluster):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "spare"]


with LocalCluster("--group-size", 3, "--spares", 3, "--gateways", 0) as cluster:
    spares = list_spares(cluster)
    cluster.kill_processes(*spares)
    for name in spares:
        setting = "failure_domain = 'rack-1'" if IS_CONTROL else ""
        replace_in_config(cluster, name, f"failure_domain = 'local-{name}'", setting)
    cluster.start_processes(*spares)
    time.sleep(8)
    has_exited = any(child.poll() is not None for child in cluster.children)  # The setting may have become mandatory.
    check_setup(has_exited or len(list_spares(cluster)) == 3, "the spares have not registered")
    result = cluster.run_cli("groups", "add")
    time.sleep(5)
    output = result.stdout + result.stderr
    text = output + cluster.run_cli("status").stdout + (cluster.directory / "logs/headend-0.log").read_text()
    messages = re.findall(r"(?im)^.*(?:failure.domain|\bhost\b|machine).*$", text)
exit_with_result(
    result.returncode != 0 or bool(messages),
    "a refusal or a message",
    f"exit_status={result.returncode} output={output.strip()!r} message_count={len(messages)}",
)
