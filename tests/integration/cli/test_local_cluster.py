"""`stripecast cluster up`, `cluster down` and `status`."""

import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.programs import run_program


def get_process_ids(cluster: LocalCluster) -> dict[str, int | None]:
    status = cluster.get_status()
    kinds = ("nodes", "headends", "gateways", "metadata")
    return {server["name"]: server["pid"] for kind in kinds for server in status[kind]}


def test_listens_on_loopback_and_keeps_secrets_private(cluster: LocalCluster) -> None:
    process_ids = set(get_process_ids(cluster).values())
    listeners = re.findall(r"(\S+):\d+ +\S+ +users:.*pid=(\d+)", subprocess.check_output(["ss", "-Hltnp"], text=True))
    assert {host for host, pid in listeners if int(pid) in process_ids} == {"127.0.0.1"}
    for path in [*(cluster.directory / "secrets").iterdir(), cluster.directory / "config" / "headend-0.toml"]:
        assert path.stat().st_mode & 0o777 == 0o600
    etcd_url = cluster.get_status()["metadata"][0]["url"]
    assert b"user name" in cluster.request("POST", f"{etcd_url}/v3/kv/range", {"key": "AA=="}, role=None).body


def test_status_survives_dead_processes_and_up_restarts_only_those(cluster: LocalCluster) -> None:
    initial_ids = get_process_ids(cluster)
    dead_name = cluster.kill_node(0, 2)["name"]
    cluster.kill_all("headends")

    status = cluster.get_status()
    assert [(headend["pid"], headend["url"]) for headend in status["headends"]] == [(None, cluster.headend_urls[0])]
    assert [node["slot"] for node in status["nodes"]] == [*range(8), None]
    for node in status["nodes"]:
        expected = ("down", None) if node["name"] == dead_name else ("running", initial_ids[node["name"]])
        assert (node["state"], node["pid"]) == expected
        assert Path(node["data_directory"]).is_dir()

    cluster.up()
    assert {name for name, pid in get_process_ids(cluster).items() if pid != initial_ids[name]} == {
        dead_name,
        "headend-0",
    }
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["active"] * 8 + ["spare"]


@pytest.mark.sanitized
def test_down_keeps_data_and_topology_in_a_movable_directory(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0, headends=2, metadata_members=3, link_mbit=200)
    cluster.run("ingest", make_film(), "--title", "film")
    os.kill(cluster.get_node(0, 0)["pid"], signal.SIGSTOP)
    cluster.down()
    assert set(get_process_ids(cluster).values()) == {None}
    assert "stopping on SIGTERM" in [json.loads(line)["message"] for line in cluster.read_log("node-0").splitlines()]
    assert "the cluster is not running" in cluster.run("titles", check=False).stderr

    old_directory = cluster.directory
    cluster.directory = old_directory.rename(tmp_path / "moved 'cluster' é")
    # The ports stay reserved only while this path exists. Otherwise a concurrent test could take one.
    old_directory.mkdir()
    (old_directory / "cluster.toml").symlink_to(cluster.directory / "cluster.toml")
    cluster.up()
    assert [node["link_mbit"] for node in cluster.get_status()["nodes"]] == [200] * 6
    assert cluster.export_title("film") == make_film().read_bytes()


def test_existing_cluster_grows_but_does_not_shrink(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.up(groups=2, spares=3)
    cluster.run("groups", "add")
    assert [node["group"] for node in cluster.get_status()["nodes"]] == [0, 0, 0, 1, 1, 1, 2, 2, 2]
    result = run_program("cluster", "up", cluster.directory, "--groups", 1, "--detach", check=False)
    assert result.returncode == 1 and "cannot change --groups" in result.stderr


def test_removed_group_and_retired_node_stay_removed_after_a_restart(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    for title in ("a", "b"):
        cluster.run("ingest", make_film(), "--title", title)
    cluster.up(groups=2)
    cluster.run("groups", "rebalance", "--wait")
    assert all(group["replica_count"] > 0 for group in cluster.run_json("catalog", "summary")["groups"])
    cluster.run("groups", "drain", 0, "--wait")
    cluster.run("groups", "remove", 0)
    cluster.run("nodes", "retire", "node-0")

    cluster.down()
    cluster.up()
    assert [group["group"] for group in cluster.get_status()["groups"]] == [1]
    assert cluster.export_title("a") == cluster.export_title("b") == make_film().read_bytes()
    cluster.run("nodes", "maintenance", "node-3")
    assert "degraded" in cluster.run("nodes", "maintenance", "node-4", check=False).stderr
    cluster.run("nodes", "maintenance", "node-3", "--end")
    cluster.run("nodes", "maintenance", "node-4")


def test_parallel_starts_of_one_directory_do_not_conflict(cluster: LocalCluster) -> None:
    cluster.down()
    with ThreadPoolExecutor() as executor:
        for start in [executor.submit(cluster.up) for _ in range(3)]:
            start.result()
    assert None not in get_process_ids(cluster).values()


def test_foreground_cluster_stops_on_interrupt(cluster: LocalCluster) -> None:
    cluster.down()
    with subprocess.Popen(cluster.make_command("cluster", "up", cluster.directory), stdout=subprocess.PIPE) as process:
        first_line = process.stdout and process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 0
    assert first_line and b"ready" in first_line
    assert set(get_process_ids(cluster).values()) == {None}


def test_up_reports_why_a_daemon_exits(cluster: LocalCluster) -> None:
    name = cluster.kill_node(0, 0)["name"]
    with (cluster.directory / "config" / f"{name}.toml").open("a") as config_file:
        config_file.write("link_mbits = 10\n")
    result = run_program("cluster", "up", cluster.directory, "--detach", check=False)
    assert result.returncode == 1
    assert re.search(rf"{name}\.toml:\d+: link_mbits: unknown key", result.stderr)
    assert [other for other, pid in get_process_ids(cluster).items() if pid is None] == [name]


def test_every_headend_knows_the_new_groups_when_the_cluster_is_ready(start_cluster: StartCluster) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, headends=3, gateways=0)
    for url in cluster.headend_urls:
        groups = cluster.request("GET", f"{url}/v1/status").json["groups"]
        assert [group["redundancy"] for group in groups] == ["full"] * 3
