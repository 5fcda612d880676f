"""Machines whose nodes share one configuration file."""

import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from tests.support import programs
from tests.support.cluster_state import get_server, list_event_types, wait_for_ready_groups
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until

EXAMPLE_FILE = Path(__file__).parents[3] / "packaging" / "config" / "machine.toml"


@pytest.fixture
def machines(start_cluster: StartCluster) -> LocalCluster:
    """Two groups on three machines with two disks each."""
    return start_cluster(groups=2, group_size=3, disks_per_machine=2, spares=0, gateways=0, link_mbit=800)


def list_nodes(cluster: LocalCluster, machine: str) -> list[Any]:
    return [node for node in cluster.get_status()["nodes"] if node.get("machine") == machine]


def list_maintained_nodes(cluster: LocalCluster) -> list[str]:
    return [node["name"] for node in cluster.get_status()["nodes"] if node.get("maintenance_remaining_s")]


def run_node(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [programs.PROGRAM_DIRECTORY / "stripecast-node", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.sanitized
def test_titles_survive_a_machine_in_maintenance(machines: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film()
    machines.run("ingest", film, "--title", "film")
    wait_for_ready_groups(machines, 2)
    nodes = list_nodes(machines, "machine-1")
    assert [(node["disk"], node["link_mbit"]) for node in nodes] == [("disk0", 400), ("disk1", 400)]
    assert {node["group"] for node in nodes} == {0, 1}
    assert [machine["link_mbit"] for machine in machines.get_status()["machines"]] == [800] * 3
    assert '"machine":"machine-1","disk":"disk1"' in machines.read_log("node-3")

    machines.run("machines", "maintenance", "machine-1")
    assert list_maintained_nodes(machines) == ["node-2", "node-3"]
    for node in nodes:
        kill_process(node["pid"])
    assert machines.export_title("film") == film.read_bytes()
    machines.up()
    machines.run("machines", "maintenance", "machine-1", "--end")
    assert list_maintained_nodes(machines) == []
    wait_for_ready_groups(machines, 2)


def test_a_refused_machine_leaves_no_node_in_maintenance(machines: LocalCluster) -> None:
    wait_for_ready_groups(machines, 2)
    # The command takes the groups in order, so it is refused after it has changed group 0.
    [blocker] = [node for node in list_nodes(machines, "machine-0") if node["group"] == 1]
    machines.run("nodes", "maintenance", blocker["name"])
    refusal = machines.run("machines", "maintenance", "machine-1", check=False)
    assert refusal.returncode == 1
    assert "machine machine-1 must keep running" in refusal.stderr and blocker["name"] in refusal.stderr
    assert list_maintained_nodes(machines) == [blocker["name"]]
    assert "there is no machine" in machines.run("machines", "maintenance", "machine-9", check=False).stderr


def test_errors_name_the_machine_the_disk_and_the_remedy(machines: LocalCluster) -> None:
    node = list_nodes(machines, "machine-1")[1]
    disk = f"disk disk1 of machine machine-1 ({node['data_directory']})"
    second_process = run_node("--config", machines.directory / "config" / "machine-1.toml", "--disk", "disk1")
    assert second_process.returncode == 1 and f"cannot serve {disk}" in second_process.stderr

    (Path(node["data_directory"]) / "identity.json").unlink()
    message = f"{disk} has failed; replace the disk"
    wait_until(lambda: message in machines.run("status").stdout, "the failed disk in the status", 60)
    log = machines.read_log(node["name"])
    assert f"{disk} has failed" in log and "replace the disk" in log


def test_the_example_file_is_valid() -> None:
    assert run_node("--config", EXAMPLE_FILE, "--check").returncode == 0
    assert "select one of disk0, disk1" in run_node("--config", EXAMPLE_FILE, "--check", "--disk", "disk4").stderr


def test_cluster_up_refuses_more_disks_than_groups(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "cluster")
    refusal = cluster.run("cluster", "up", cluster.directory, "--detach", "--disks-per-machine=4", check=False)
    assert "needs --groups 4 or more" in refusal.stderr


def test_nodes_with_their_own_files_move_to_a_machine_file(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=1, gateways=0, settings={"headend.spare_delay_s": 600})
    film = make_film()
    cluster.run("ingest", film, "--title", "film")
    names = ["node-2", "node-3"]
    text = f"name = 'storage'\nruntime_directory = '../run'\nheadends = {cluster.read_config(names[0])['headends']}\n"
    text += "key_file = '../secrets/keys.json'\n"
    for index, name in enumerate(names):
        kill_process(get_server(cluster, name)["pid"])
        text += f"[[disks]]\nname = 'disk{index}'\nnode_name = '{name}'\n"
        keys = ("data_directory", "listen", "viewer_listen", "http_listen")
        text += "".join(f"{key} = '{cluster.read_config(name)[key]}'\n" for key in keys)
    path = cluster.directory / "config" / "machine.toml"
    path.write_text(text)
    command = [str(programs.PROGRAM_DIRECTORY / "stripecast-node"), "--config", str(path)]
    with ExitStack() as stack:
        for index in range(len(names)):
            process = stack.enter_context(subprocess.Popen([*command, f"--disk=disk{index}"]))
            stack.callback(process.kill)
        wait_until(lambda: len(list_nodes(cluster, "storage")) == 2, "the nodes of the machine", 60)
        wait_for_ready_groups(cluster)
        assert [node["slot"] for node in list_nodes(cluster, "storage")] == [2, None]
        assert "disk_replaced" not in list_event_types(cluster)
        cluster.kill_node(0, 0)
        assert cluster.export_title("film") == film.read_bytes()
