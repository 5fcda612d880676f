"""Rotations of the cluster's keys, also with servers that have missed them."""

import collections
import json
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tests.support.api_calls import get_node, get_redundancy, list_group_nodes, poll_status, wait_for_redundancy
from tests.support.config_files import change_keys, set_config_value
from tests.support.deployed_cluster import DeployedCluster
from tests.support.gateway_playback import sign_link_path
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.players import Player
from tests.support.polling import poll_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title
from tests.support.wall_clock import start_with_clock_offset


@pytest.mark.parametrize("variant", ["default", pytest.param("clock", marks=pytest.mark.slow)])
def test_key_rotation_tolerates_spares_with_old_keys(start_cluster, variant):
    """Trigger: steps 1 and 2 of a key rotation have reached every running server. The machines for further groups then
    join with the key file of their image, whose key 1 still verifies, and outnumber the cluster's nodes. With the
    variant "clock", they have the current keys and a clock that is 12 h ahead instead.
    Expected: viewers are admitted and `status` answers; those nodes are merely not used.
    """
    has_wrong_clocks = variant == "clock"
    cluster = start_cluster(group_size=3, spares=6, headends=2, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    new_names = list_group_nodes(cluster, None)
    cluster.kill_processes(*new_names)
    old_key_file = shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "old-keys.json")
    for step in (["add"], ["activate", 2]):
        change_keys(cluster, *step)
    for name in [] if has_wrong_clocks else new_names:
        path = cluster.directory / f"config/{name}.toml"
        path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{old_key_file}"', path.read_text()))
    start_with_clock_offset(cluster, 12 * 3600 if has_wrong_clocks else 0, *new_names)
    time.sleep(10)
    responses = {
        "admission": cluster.call_api("POST", "/v1/streams", {"title": "film"}),
        "status": cluster.call_api("GET", "/v1/status"),
    }
    assert_all_succeed(responses)


def test_key_rotation_overwrites_no_file():
    """Trigger: the bootstrap commands run in a directory that has only the files of a gateway: gateway-keys.json
    without keys.json, and ca.crt without ca.key, which docs/security.md says to keep off the servers.
    Expected: "Key files and private keys ... are never overwritten", so both files keep their content.
    """
    with tempfile.TemporaryDirectory() as directory_name:
        directory, cli_path = Path(directory_name), PROGRAM_DIRECTORY / "stripecast"
        commands = [
            [cli_path, "keys", "generate", "--key-file", directory / "keys.json"],
            [cli_path, "certificates", "create-ca", directory],
        ]
        for command in commands:
            run_command(*command)
        contents = {name: (directory / name).read_bytes() for name in ("gateway-keys.json", "ca.crt")}
        (directory / "keys.json").unlink()
        (directory / "ca.key").unlink()
        statuses = [subprocess.run(command, capture_output=True).returncode for command in commands]
        changed_files = [name for name, content in contents.items() if (directory / name).read_bytes() != content]
    assert not changed_files, f"changed_files={changed_files} and exit statuses {statuses}"


@pytest.mark.long
def test_key_rotation_deactivates_node_with_old_keys(start_cluster):
    """Trigger: the key file is not copied to node-1 during a rotation. node-2 is later stopped under `nodes
    maintenance`.
    Expected: the maintenance is refused (or a spare has replaced node-1), or a viewer plays without a stall.
    """
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 60, 0.5, 1))
    shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "secrets/old-keys.json")
    set_config_value(cluster, "node-1", "key_file", "../secrets/old-keys.json")
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    time.sleep(3)
    wait_for_redundancy(cluster, 1)
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        change_keys(cluster, *arguments)
    cluster.token = cluster.run("token", "admin").stdout.strip()
    time.sleep(25)
    health_status = send_request(cluster.read_config("node-1")["http_listen"], "GET", "/healthz")[0]
    print(f"node-1: state={get_node(cluster, 'node-1')['state']} health_status={health_status}")
    redundancy, player = get_redundancy(cluster), Player(cluster, "film")
    time.sleep(4)
    is_granted = cluster.attempt("nodes", "maintenance", "node-2").returncode == 0
    if is_granted:
        cluster.kill_processes("node-2")
    time.sleep(25)
    has_stalled = player.has_stall_or_error()
    print("last events:", player.event_path.read_text().splitlines()[-2:])
    assert not has_stalled, f"redundancy={redundancy} is_granted={is_granted} has_stalled={has_stalled}"


def test_key_rotation_closes_connections_of_removed_key(start_cluster):
    """Trigger: `stripecast export` with a token of key 1 waits on a full pipe while the keys are rotated as in
    docs/security.md. It buffers at most 48 MiB, so it must request the rest of the 150 MB title afterwards.
    Expected: "Old tokens and URLs stop working" after `keys remove 1`, so the export fails.
    """
    key_reload_time_s, delay_after_removal_s = 2, 20
    cluster = start_cluster(group_size=4, spares=0, gateways=0)
    film, token_path = generate_film(cluster, "film.ts", 150, 8, 1), cluster.directory / "ingest.token"
    film_size = film.stat().st_size
    ingest_title(cluster, "film", film)
    token_path.write_text(cluster.run("token", "ingest").stdout)

    def start_export():
        process = cluster.spawn_cli("--token-file", token_path, "export", "film", "-o", "-", stdout=subprocess.PIPE)
        process.stdout.peek(1)
        return process

    export = start_export()
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run("keys", *arguments)
        time.sleep(key_reload_time_s)
    time.sleep(delay_after_removal_s)
    assert cluster.attempt("--token-file", token_path, "titles").returncode == 1, "the head-end accepts key 1"
    export = export or start_export()
    byte_count = len(export.stdout.read())
    exit_status = export.wait(60)
    assert (
        exit_status != 0 and byte_count < film_size
    ), f"exit status {exit_status} and {byte_count} of {film_size} bytes"


def test_key_rotation_bypasses_headend_with_old_keys(start_cluster):
    """headend-0 is down during the three steps of docs/security.md, so it keeps its old key file. It returns, and the
    two other head-ends restart one at a time, as in the upgrade runbook.
    Expected: with two correct head-ends, a link of the new key starts every playback and every `stripecast titles`
    succeeds.
    """
    attempt_count = 20

    def is_healthy(index):
        return send_request(cluster.headend_addresses[index], "GET", "/healthz")[0] == 200

    def request_playback():
        return send_request(cluster.gateway_address, "POST", link + "playbacks", {}, timeout_s=20)

    cluster = start_cluster({"gateway.max_playbacks_per_url": 100}, headends=3, group_size=5)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    cluster.kill_processes("headend-0")
    old_key_file = shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "old-keys.json")
    path = cluster.directory / "config/headend-0.toml"
    path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{old_key_file}"', path.read_text()))
    for step in (["add"], ["activate", 2], ["remove", 1]):
        change_keys(cluster, *step)
    cluster.token = cluster.run("token", "admin").stdout.strip()
    link = sign_link_path(cluster, title="film")
    print("playback while headend-0 is down:", request_playback()[0])
    cluster.start_processes("headend-0")
    poll_until(lambda: is_healthy(0), 10)
    for index in (1, 2):
        cluster.kill_processes(f"headend-{index}")
        request_playback()
        cluster.start_processes(f"headend-{index}")
        wait_until(lambda: is_healthy(index), f"healthy headend-{index}", 20)
        for _ in range(4):
            request_playback()
    time.sleep(8)
    status = send_request(cluster.headend_addresses[1], "GET", "/v1/status", None, cluster.token)[1]
    print("head-ends:", [(entry["name"], entry["state"], entry["group_count"]) for entry in status["headends"]])
    print("headend-0 is healthy:", is_healthy(0))
    playbacks = [request_playback() for _ in range(attempt_count)]
    print("playbacks:", collections.Counter(str(response) for response in playbacks if response[0] != 200))
    commands = [cluster.attempt("titles") for _ in range(attempt_count)]
    print("commands:", collections.Counter(result.stderr for result in commands if result.returncode))
    failure_counts = [sum(code != 200 for code, _ in playbacks), sum(result.returncode != 0 for result in commands)]
    assert failure_counts == [
        0,
        0,
    ], f"{failure_counts[0]} of {attempt_count} playbacks and {failure_counts[1]} of {attempt_count} commands failed"


class ClusterWithDefaultPassword(DeployedCluster):
    def write_files(self):
        super().write_files()
        path = self.directory / "headend-1.toml"
        path.write_text(path.read_text().replace(f'password = "{self.password}"', ""))


@pytest.mark.isolated
def test_key_rotation_replaces_etcd_password():
    """The head-ends use the default of docs/deployment.md, `etcd_password` of the key file, which every storage node
    holds. The keys are rotated in the three steps of docs/security.md, and the head-end restarts.
    Expected: nothing in the key file of a removed server grants access any more.
    """
    with ClusterWithDefaultPassword(headend_count=1) as cluster:
        old_key_file = json.loads((cluster.directory / "keys.json").read_text())
        for step in (["add"], ["activate", 2], ["remove", 1]):
            cluster.run("keys", *step, "--key-file", "keys.json")
            time.sleep(2)
        cluster.kill_processes("headend-1")
        cluster.start_processes("headend-1")
        wait_until(lambda: cluster.send_request("headend-1", "GET", "/healthz")[0] == 200, "healthy head-end", 20)
        print("status with the old token:", cluster.send_request("headend-1", "GET", "/v1/status")[0])
        cluster.password = old_key_file["etcd_password"]
        result = cluster.run_etcdctl("etcd-1", "put", "test-key", "value")
    assert result.returncode != 0, f"exit_status={result.returncode} {result.stdout or result.stderr[-80:]}"


def test_key_rotation_tolerates_owner_with_old_keys(start_cluster):
    """The owner cannot load the new key file (it keeps a copy of the old one) while steps 1 and 2 of docs/security.md
    run. Key 1 still verifies everywhere, all nodes are healthy, and the two other head-ends have both keys.
    Expected: another head-end takes the group, or the owner continues; a viewer is admitted within 20 s.
    """

    def admit_viewer(token):
        return send_request(cluster.headend_addresses[1], "POST", "/v1/streams", {"title": "film"}, token)

    cluster = start_cluster(headends=3, group_size=5, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    key_file, owner_key_file = cluster.directory / "secrets/keys.json", cluster.directory / "owner-keys.json"
    shutil.copy(key_file, owner_key_file)
    path = cluster.directory / "config/headend-0.toml"
    path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{owner_key_file}"', path.read_text()))
    cluster.kill_processes("headend-0", "headend-1", "headend-2")
    cluster.start_processes("headend-0")
    time.sleep(5)
    cluster.start_processes("headend-1", "headend-2")
    wait_until(lambda: admit_viewer(cluster.token)[0] == 200, "admission", 20)
    assert poll_status(cluster)["groups"][0]["owner"] == "headend-0", "headend-0 owns the group"
    for step in (["add"], ["activate", 2]):
        change_keys(cluster, *step)
    time.sleep(2)  # An admission would succeed until the owner has missed the heartbeats with the new key.
    poll_until(lambda: admit_viewer(cluster.token)[0] == 200, 20, 0.5)
    response = admit_viewer(cluster.token)
    assert response[0] == 200, format_response(*response)
