"""`stripecast machines restart` with real processes."""

import json
import subprocess
import sys
from pathlib import Path

from tests.support.fixture_types import StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY, make_command

# Records its arguments and the nodes that are in maintenance, and restarts the named processes. While the file
# "broken" has the machine's name, it only stops them, and fails.
RESTART_SCRIPT = (
    f"import sys; sys.path.insert(0, {str(REPOSITORY)!r})"
    + """
import json, os
from pathlib import Path
from tests.support.local_cluster import LocalCluster
cluster, machine = LocalCluster(Path(sys.argv[1])), os.environ["STRIPECAST_MACHINE"]
names = [name for kind in ("HEADENDS", "NODES", "GATEWAYS") for name in os.environ[f"STRIPECAST_{kind}"].split()]
maintained = [node["name"] for node in cluster.get_status()["nodes"] if node["maintenance_remaining_s"]]
with open(cluster.directory / "calls", "a") as file:
    print(json.dumps({"arguments": sys.argv[2:], "names": names, "maintained": maintained}), file=file)
cluster.kill_processes(*names)
broken_path = cluster.directory / "broken"
if broken_path.exists() and broken_path.read_text() == machine:
    sys.exit(3)
cluster.start_processes(*names)
"""
)


def run_restart(cluster: LocalCluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    flags = ["--settle=0", f"--state-file={cluster.directory / 'restart.json'}"]
    return cluster.run("machines", "restart", *flags, *arguments, check=False, timeout_s=300)


def list_process_ids(cluster: LocalCluster, names: list[str]) -> set[int | None]:
    return {cluster.get_process_id(name) for name in names}


def test_restart_stops_at_a_failure_and_continues_there(start_cluster: StartCluster) -> None:
    cluster = start_cluster({"gateway.machine": "edge"}, group_size=3, spares=1)
    wait_until(lambda: cluster.request("GET", "/v1/status").json["gateways"], "the gateway has sent a heartbeat")
    slots = {node["name"]: node["slot"] for node in cluster.get_status()["nodes"]}
    holders = sorted(name for name, slot in slots.items() if slot is not None)
    names = ["headend-0", *(slots.keys() - holders), *holders, "gateway-0"]
    machines = [*names[:-1], "edge"]
    previous_ids = list_process_ids(cluster, names)
    plan = json.loads(run_restart(cluster, "--json", "--dry-run", "--", "false").stdout)
    assert [step["machine"] for step in plan] == machines
    command = ["--", sys.executable, "-c", RESTART_SCRIPT, cluster.directory, "root@{}", "[a,b] $HOME; *", "--json"]

    (cluster.directory / "broken").write_text(holders[1])
    result = run_restart(cluster, *command)
    assert result.returncode == 1
    assert f"stopped at machine {holders[1]}: the command exited with status 3" in result.stderr
    assert "add --continue" in run_restart(cluster, *command).stderr

    (cluster.directory / "broken").unlink()
    result = run_restart(cluster, "--continue", *command)
    assert result.returncode == 0, result.stderr
    calls = [json.loads(line) for line in (cluster.directory / "calls").read_text().splitlines()]
    assert calls == [
        {
            "arguments": [f"root@{machines[index]}", "[a,b] $HOME; *", "--json"],
            "names": [names[index]],
            "maintained": [names[index]] if names[index] in holders else [],
        }
        for index in (0, 1, 2, 3, 3, 4, 5)
    ]
    nodes = cluster.get_status()["nodes"]
    assert {node["name"]: node["slot"] for node in nodes} == slots
    assert not any(node["maintenance_remaining_s"] for node in nodes)
    assert list_process_ids(cluster, names).isdisjoint(previous_ids | {None})
    assert not (cluster.directory / "restart.json").exists()


def test_restart_stops_if_the_command_restarts_another_machine(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    script = f"import os; os.environ['STRIPECAST_NODES'] = 'node-2'\n{RESTART_SCRIPT}"
    result = run_restart(cluster, "--", sys.executable, "-c", script, cluster.directory)
    assert "stopped at machine headend-0: node node-2 has restarted too" in result.stderr and result.returncode == 1


def test_restart_needs_full_redundancy_and_a_real_restart(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    cluster.kill_processes("node-1")
    wait_until(lambda: cluster.request("GET", "/v1/status").json["groups"][0]["redundancy"] == "degraded", "degraded")
    result = run_restart(cluster, "--timeout=2", "--", "touch", tmp_path / "called")
    assert "group 0 lacks full redundancy, because node node-1" in result.stderr and result.returncode == 1
    assert not (tmp_path / "called").exists()

    cluster.start_processes("node-1")
    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "full", "full redundancy")
    for command, message in (
        (["true"], "after --timeout 5, head-end headend-0 has not restarted"),
        (["sleep", "600"], "the command has not ended within --timeout 5"),
        ([str(tmp_path / "absent")], "cannot execute"),
    ):
        result = run_restart(cluster, "--continue", "--timeout=5", "--", *command)
        assert "stopped at machine headend-0" in result.stderr and message in result.stderr and result.returncode == 1

    other_cluster = [
        f"--headend={cluster.headend_urls[0].replace('127.0.0.1', 'localhost')}",
        f"--state-file={cluster.directory / 'restart.json'}",
    ]
    result = subprocess.run(
        make_command("machines", "restart", *other_cluster, "--continue", "--", "true"), capture_output=True, text=True
    )
    assert "a cluster with other head-ends" in result.stderr and result.returncode == 1
