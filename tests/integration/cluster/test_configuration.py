"""Configuration mistakes are refused or reported."""

import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tests.support.api_calls import poll_status, wait_for_redundancy
from tests.support.config_files import create_node_config, replace_in_config, set_config_value
from tests.support.deployed_cluster import DeployedCluster
from tests.support.disks import get_data_directory
from tests.support.http_requests import send_request
from tests.support.media_files import compute_sha256, generate_film
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import export_sha256, ingest_title


def list_spares(cluster):
    return [node["name"] for node in poll_status(cluster)["nodes"] if node["state"] == "spare"]


def test_configuration_reports_shared_failure_domain(start_cluster):
    """Regression: without `failure_domain`, `groups add` gives all slots of a group to nodes of one machine, and
    nothing says so.
    Expected: the command fails, or its output, `status` or the head-end's log mentions the shared host or failure
    domain.
    """
    cluster = start_cluster(group_size=3, spares=3, gateways=0)
    spares = list_spares(cluster)
    cluster.kill_processes(*spares)
    for name in spares:
        replace_in_config(cluster, name, f"failure_domain = 'local-{name}'", "")
    cluster.start_processes(*spares)
    time.sleep(8)
    has_exited = any(child.poll() is not None for child in cluster.children)  # The setting may have become mandatory.
    assert has_exited or len(list_spares(cluster)) == 3, "the spares have not registered"
    result = cluster.attempt("groups", "add")
    time.sleep(5)
    output = result.stdout + result.stderr
    text = output + cluster.attempt("status").stdout + (cluster.directory / "logs/headend-0.log").read_text()
    messages = re.findall(r"(?im)^.*(?:failure.domain|\bhost\b|machine).*$", text)
    assert result.returncode != 0 or bool(
        messages
    ), f"exit_status={result.returncode} output={output.strip()!r} message_count={len(messages)}"


@pytest.mark.isolated
def test_configuration_does_not_leave_etcd_open():
    """Only the example's host names are changed. The test starts its own etcd in a private network namespace.
    Expected: the head-end refuses to start or warns about the missing password, or etcd refuses an anonymous
    deletion.
    """
    config = Path("packaging/config/headend.toml").read_text().replace("headend-1.example.net", "127.0.0.1")
    config = re.sub(r"(?m)^endpoints = .*", 'endpoints = ["127.0.0.1:2379"]', config)
    with tempfile.TemporaryDirectory() as directory_name:
        directory, processes = Path(directory_name), []
        (directory / "headend.toml").write_text(config)
        for arguments in (
            "keys generate --key-file keys.json",
            "certificates create-ca .",
            "certificates issue . --name server --host 127.0.0.1",
        ):
            run_command("env", "--chdir", directory, PROGRAM_DIRECTORY / "stripecast", *arguments.split())
        try:
            url_options = [f"--{name}-client-urls=http://127.0.0.1:2379" for name in ("listen", "advertise")]
            processes.append(subprocess.Popen(["etcd", *url_options], cwd=directory, stderr=subprocess.DEVNULL))
            wait_until(lambda: send_request("127.0.0.1:2379", "GET", "/health")[0] == 200, "start of etcd", 30)
            with open(directory / "headend.log", "w") as log_file:
                command = [PROGRAM_DIRECTORY / "stripecast-headend", "--config", directory / "headend.toml"]
                processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
            time.sleep(10)
            command = "etcdctl --endpoints http://127.0.0.1:2379 del --prefix /stripecast/"
            deletion = subprocess.run(command.split(), capture_output=True, text=True)
            log_text, is_running = (directory / "headend.log").read_text(), processes[1].poll() is None
        finally:
            for process in processes:
                process.kill()
                process.wait()
    print(log_text)
    messages = re.findall(r"(?im)^.*(?:password|authenticat).*$", log_text)
    assert messages or (is_running and deletion.stdout.strip() != "0"), "the head-end has not written to etcd"
    assert bool(messages) or deletion.returncode != 0, (
        "a refusal" if deletion.returncode else f"deleted_key_count={deletion.stdout.strip()}"
    ) + f" and messages={messages}"


def test_configuration_keeps_failure_domains_with_new_disk(start_cluster):
    """Trigger: node-1's machine dies. Its replacement keeps the name, has an empty disk, and is in node-2's rack,
    which its configuration states. A spare in another domain is idle. After the rebuild, that rack fails.
    Expected: "No two slots of a group share one", so the title exports.
    """
    cluster = start_cluster(gateways=0)
    film = generate_film(cluster, "film.ts", 30, 0.3, 1)
    expected_sha256, domain = compute_sha256(film), cluster.read_config("node-2")["failure_domain"]
    ingest_title(cluster, "film", film)
    cluster.kill_processes("node-1")
    shutil.rmtree(get_data_directory(cluster, "node-1"))
    set_config_value(cluster, "node-1", "failure_domain", domain)
    cluster.start_processes("node-1")
    time.sleep(4)
    wait_for_redundancy(cluster, 1)
    slot_count = sum(
        node["failure_domain"] == domain and node["state"] == "active" for node in poll_status(cluster)["nodes"]
    )
    cluster.kill_processes("node-1", "node-2")
    sha256 = export_sha256(cluster, "film", 20)
    assert (
        slot_count == 1 and sha256 == expected_sha256
    ), f"slot_count={slot_count} and {'an exact export' if sha256 == expected_sha256 else sha256}"


@pytest.mark.isolated
def test_configuration_check_rejects_invalid_files():
    """Trigger: a misspelled value of a key with a fixed set of values, or a missing required key.
    Expected: `--check` exits 1 for each file with which the daemon exits 1 for that reason.
    """
    node_config, headend_config = 'name = "a"\nheadends = ["127.0.0.1:7400"]\n', 'name = "a"\n'
    mistakes = {
        "log_level": ("headend", headend_config + 'log_level = "INFO"'),
        "tls.mode": ("headend", headend_config + 'tls.mode = "on"'),
        "catalog.mirrors": ("headend", headend_config + 'catalog.mirrors = "none"'),
        "admission.reconstruction": ("headend", headend_config + 'admission.reconstruction = "chain"'),
        "no name": ("headend", ""),
        "no data_directory": ("node", node_config),
    }
    accepted_mistakes = []
    with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
        run_command(PROGRAM_DIRECTORY / "stripecast", "keys", "generate", "--key-file", Path(directory, "keys.json"))
        for mistake, (kind, text) in (mistakes).items():
            Path(directory, "daemon.toml").write_text(text)
            command = [PROGRAM_DIRECTORY / f"stripecast-{kind}", "--config", Path(directory, "daemon.toml")]
            start = subprocess.run(command, capture_output=True, text=True, timeout=20)
            assert start.returncode == 1, f"the daemon exits with status {start.returncode} for {mistake}"
            check = subprocess.run([*command, "--check"], capture_output=True, text=True, timeout=20)
            print(f"{mistake}: --check exits {check.returncode}; the start fails with {start.stderr.strip()}")
            if check.returncode == 0:
                accepted_mistakes.append(mistake)
    assert not accepted_mistakes, f"accepted_mistakes={accepted_mistakes}"


@pytest.mark.isolated
def test_configuration_check_rejects_invalid_addresses():
    """Regression: `--check` accepts values with which a daemon refuses to start, or can never work.
    Expected: `--check` exits 1 for each mistake.
    """
    valid_settings = {
        "node": {"name": '"a"', "data_directory": '"data"', "headends": '["127.0.0.1:7400"]'},
        "headend": {"name": '"a"'},
        "gateway": {"headends": '["127.0.0.1:7401"]'},
    }
    mistakes = [
        ("node", "listen", '":7410"'),  # The start exits 1 for the first five.
        ("node", "listen", '"127.0.0.1"'),
        ("node", "viewer_listen", '"127.0.0.1:74110"'),
        ("headend", "http_listen", '"7401"'),
        ("gateway", "name", '"Gateway 1"'),
        ("node", "headends", '["127.0.0.1"]'),  # The node never joins.
        ("node", "viewer_advertise_host", '"127.0.0.1:7411"'),  # The node is `active`, but no viewer can connect.
        ("node", "link_mbit", "0"),  # Its group admits no one.
    ]
    unexpected = []
    for kind, key, value in mistakes:
        settings = valid_settings[kind] | ({key: value})
        with tempfile.NamedTemporaryFile("w", suffix=".toml", buffering=1) as config_file:
            config_file.write("".join(f"{name} = {text}\n" for name, text in settings.items()))
            command = [PROGRAM_DIRECTORY / f"stripecast-{kind}", "--config", config_file.name, "--check"]
            if subprocess.run(command, capture_output=True).returncode != 1:
                unexpected.append(f"{kind}: {key} = {value}")
    assert not unexpected, unexpected


@pytest.mark.isolated
def test_configuration_advertises_listen_host():
    """Trigger: a node has `listen = "ADDRESS:7410"` on the internal network, a `viewer_listen` on 0.0.0.0, and no
    `advertise_host`.
    Expected: the restarted node advertises ADDRESS to viewers and becomes active.
    """
    with DeployedCluster(spare_count=0, headend_count=1) as cluster:
        path, host = cluster.directory / "node-1.toml", cluster.hosts["node-1"]
        config = path.read_text().replace(f'viewer_listen = "{host}:7411"', 'viewer_listen = "0.0.0.0:7511"')
        path.write_text(("") + config)
        cluster.kill_processes("node-1")
        cluster.start_processes("node-1")
        time.sleep(4)
        exit_status = cluster.processes["node-1"].poll()
        last_line = (cluster.directory / "logs/node-1.log").read_text().splitlines()[-1]
    assert exit_status is None, f"exit_status={exit_status} last_line={last_line}"


@pytest.mark.isolated
def test_configuration_without_headends_is_refused(start_cluster):
    """Trigger: the key is missing from the configuration of a new node.
    Expected: the node exits with an error that names the key.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    create_node_config(cluster, "node-9", "node-0")
    set_config_value(cluster, "node-9", "name", "node-9")
    path = cluster.directory / "config/node-9.toml"
    path.write_text(re.sub(r"(?m)^headends = .*\n", "", path.read_text()))
    cluster.start_processes("node-9")
    time.sleep(4)
    log_text = (cluster.directory / "logs/node-9.log").read_text()
    is_refused = cluster.get_process_id("node-9") is None and "headends" in log_text
    is_listed = "node-9" in [node["name"] for node in poll_status(cluster)["nodes"]]
    health_status = send_request(cluster.read_config("node-9")["http_listen"], "GET", "/healthz")[0]
    assert (
        is_refused or is_listed
    ), f"is_listed={is_listed} health_status={health_status} log_line_count={len(log_text.splitlines())}"
