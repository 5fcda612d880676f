"""Role tokens, key rotation and TLS."""

import json
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import run_program


def run_with_token(cluster: LocalCluster, token: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    """Runs the CLI as on another machine, which has no key file."""
    token_file = cluster.directory.parent / "token"
    token_file.write_text(token + "\n")
    return run_program("--headend", cluster.headend_urls[0], "--token-file", token_file, *arguments, check=False)


def wait_for_log_message(cluster: LocalCluster, message: str) -> None:
    status = cluster.get_status()
    names = [server["name"] for kind in ("nodes", "headends", "gateways") for server in status[kind]]
    wait_until(lambda: all(message in cluster.read_log(name) for name in names), f"every daemon logs {message!r}")


def test_each_role_has_only_its_operations(cluster: LocalCluster, make_film: MakeFilm) -> None:
    tokens = {role: cluster.issue_token(role) for role in ("backend", "ingest", "admin")}
    operations = [
        (["ingest", str(make_film(duration_s=2)), "--title", "film"], {"ingest", "admin"}),
        (["titles"], {"backend", "ingest", "admin"}),
        (["export", "film", "-o", "/dev/null"], {"ingest", "admin"}),
        (["play", "film", "-o", "/dev/null"], {"backend", "admin"}),
        (["url", "film", "--gateway", cluster.gateway_url], {"backend", "admin"}),
        (["status"], {"admin"}),
        (["nodes", "maintenance", "node-0"], {"admin"}),
        (["delete", "film"], {"admin"}),
    ]
    for arguments, allowed_roles in operations:
        for role, token in tokens.items():
            result = run_with_token(cluster, token, *arguments)
            assert (result.returncode == 0) == (role in allowed_roles), (role, result)
            assert role in allowed_roles or f"the token has the {role} role" in result.stderr


def test_token_file_saved_on_windows_is_accepted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    assert run_with_token(cluster, "\ufeff" + cluster.issue_token("admin") + "\r", "status").returncode == 0


def test_missing_altered_and_foreign_tokens_get_nothing(cluster: LocalCluster, tmp_path: Path) -> None:
    foreign_keys = tmp_path / "foreign.json"
    run_program("keys", "generate", "--key-file", foreign_keys)
    assert "never overwritten" in run_program("keys", "generate", "--key-file", foreign_keys, check=False).stderr
    foreign_token = run_program("token", "admin", "--key-file", foreign_keys).stdout.strip()
    unsigned_token = cluster.issue_token("admin").rpartition(".")[0] + "."
    altered_token = unsigned_token + cluster.issue_token("backend").rpartition(".")[2]

    routes = [
        ("GET", "/v1/status"),
        ("GET", "/v1/titles"),
        ("POST", "/v1/streams"),
        ("POST", "/v1/urls"),
    ]
    for token in (None, unsigned_token, altered_token, foreign_token):
        for method, path in routes:
            response = cluster.request(method, path, role=None, token=token)
            assert (response.status, list(response.json)) == (401, ["error"])


def test_gateway_keys_sign_only_backend_tokens(cluster: LocalCluster, tmp_path: Path) -> None:
    gateway_key_file = cluster.directory / "config" / cluster.read_config("gateway-0")["key_file"]
    assert "only for gateways" in run_program("token", "admin", "--key-file", gateway_key_file, check=False).stderr
    relabelled_file = tmp_path / "keys.json"
    relabelled_file.write_text(json.dumps(json.loads(gateway_key_file.read_text()) | {"is_for_gateways": False}))
    token = run_program("token", "admin", "--key-file", relabelled_file).stdout.strip()
    assert cluster.request("GET", "/v1/status", token=token).status == 401

    config_file = tmp_path / "gateway.toml"
    config_file.write_text(f"key_file = '{cluster.key_file}'")
    result = run_program("--config", config_file, program="stripecast-gateway", check=False)
    assert "a gateway must not hold it" in result.stderr


@pytest.mark.sanitized
def test_key_rotation_ends_old_tokens_but_no_stream(cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    film, output = make_film(duration_s=32), tmp_path / "output.mp4"
    cluster.run("ingest", film, "--title", "film")
    old_token = cluster.issue_token("admin")
    playback = cluster.play("film", output=output)
    playback.wait_for_unit(0)

    cluster.run("keys", "add")
    wait_for_log_message(cluster, "2 keys, active key 1")
    assert "key 1 is active" in cluster.run("keys", "remove", 1, check=False).stderr
    cluster.run("keys", "activate", 2)
    wait_for_log_message(cluster, "2 keys, active key 2")
    assert run_with_token(cluster, old_token, "titles").returncode == 0
    cluster.run("keys", "remove", 1)
    wait_for_log_message(cluster, "1 keys, active key 2")
    assert "unknown key 1" in run_with_token(cluster, old_token, "titles").stderr

    cluster.kill_node(0, 5)
    cluster.up()  # The restarted node rejects the old ticket.
    cluster.run("ingest", film, "--title", "after rotation")
    HlsClient(cluster, issue_url(cluster, "after rotation")).fetch_body("0/0/0.m4s")
    playback.wait_for_unit(playback.unit_indexes[-1] + 2)
    cluster.kill_node(0, 6)
    playback.assert_ends_without_stall(60)
    assert output.read_bytes() == film.read_bytes()
    assert cluster.key_file.stat().st_mode & 0o777 == 0o600


def test_invalid_key_file_leaves_the_previous_keys_in_use(cluster: LocalCluster) -> None:
    token = cluster.issue_token("admin")
    cluster.key_file.write_text("{")
    wait_until(lambda: "keeping the previous keys" in cluster.read_log("headend-0"), "the head-end reports the file")
    assert run_with_token(cluster, token, "status").returncode == 0


@pytest.mark.sanitized
def test_tls_cluster_plays_through_a_failure_and_verifies_certificates(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(with_tls=True, group_size=4)
    film, output = make_film(), tmp_path / "output.mp4"
    cluster.run("ingest", film, "--title", "film")
    playback = cluster.play("film", output=output)

    context = ssl.create_default_context(cafile=cluster.ca_file)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    configs = [cluster.read_config(name) for name in ("headend-0", "node-0", "gateway-0")]
    addresses = [value for config in configs for key, value in config.items() if key.endswith("listen")]
    for address in addresses + configs[0]["etcd"]["endpoints"]:
        host, port = address.removeprefix("https://").split(":")
        with context.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as connection:
            assert connection.version() in ("TLSv1.2", "TLSv1.3")
    assert cluster.request("GET", cluster.run("url", "film").stdout.strip()).body.startswith(b"#EXTM3U")

    playback.wait_for_unit(0)
    cluster.kill_node(0, 1)
    token = cluster.issue_token("admin")
    assert run_with_token(cluster, token, "titles", "--ca-file", cluster.ca_file).returncode == 0
    assert "certificate" in run_with_token(cluster, token, "titles").stderr
    playback.assert_ends_without_stall()
    assert output.read_bytes() == cluster.export_title("film") == film.read_bytes()
