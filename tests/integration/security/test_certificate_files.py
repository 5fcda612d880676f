"""Daemons load usable certificates and authorities, and keep them if new ones are not."""

import http.client
import json
import re
import shutil
import ssl
import subprocess
import tempfile
import time
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urljoin, urlsplit

import pytest

from tests.support.config_files import set_config_value
from tests.support.deployed_cluster import SOURCE_ADDRESS, DeployedCluster
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title

CA_EXTENSIONS = "basicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign\n"
GATEWAY_ADDRESS = "127.0.0.1:7420"
GATEWAY = "gateway-1"


def run_openssl(cluster, arguments):
    result = cluster.run_program(["openssl", *arguments.split()], 30)
    assert result.returncode == 0, f"openssl {arguments}: {result.stderr}"
    return result.stdout


def issue_certificate(cluster, subject, issuer, validity_days, extensions=CA_EXTENSIONS):
    """Returns the PEM certificate. The first call for `subject` also writes its key and certificate files."""
    is_new = not (cluster.directory / f"{subject}.key").exists()
    if is_new:
        key_options = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {subject}.key"
        run_openssl(cluster, f"req -new {key_options} -subj /CN={subject} -out {subject}.csr")
    (cluster.directory / "extensions.cnf").write_text(extensions)
    signer = f"-signkey {subject}.key" if issuer == subject else f"-CA {issuer}.crt -CAkey {issuer}.key"
    certificate = run_openssl(
        cluster, f"x509 -req -in {subject}.csr {signer} -days {validity_days} -extfile extensions.cnf"
    )
    if is_new:
        (cluster.directory / f"{subject}.crt").write_text(certificate)
    return certificate


@pytest.mark.isolated
def test_certificate_files_with_expired_cross_certificate_are_healthy():
    """A gateway whose certificate every client accepts must stay healthy. Trigger: the gateway has a certificate of a
    public authority, and `ca_file` is the cluster's authority, as in the packaged gateway.toml. The public
    authority's bundle ends with a cross-certificate from an older root, which has expired.
    Expected: /healthz answers 200, because a client that trusts the current root ignores the cross-certificate.
    """
    with DeployedCluster(headend_count=1, spare_count=0) as cluster:
        cluster.run("ingest", generate_film(cluster, "film.mp4", 6, 0.2))
        for root in ("old-root", "current-root"):
            issue_certificate(cluster, root, root, 3650)
        cross_certificate = issue_certificate(cluster, "current-root", "old-root", 0)
        intermediate = issue_certificate(cluster, "intermediate", "current-root", 1000)
        leaf = issue_certificate(
            cluster, "video", "intermediate", 90, f"subjectAltName=IP:{cluster.hosts['gateway-1']}\n"
        )
        (cluster.directory / "ca/gateway-1.key").write_text((cluster.directory / "video.key").read_text())
        (cluster.directory / "ca/gateway-1.crt").write_text(leaf + intermediate + cross_certificate)
        link = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})[1]
        time.sleep(5)
        cluster.tls_context = ssl.create_default_context(cafile=cluster.directory / "current-root.crt")
        playback = cluster.send_request("gateway-1", "GET", link["hls_path"])
        assert playback[0] == 200, f"playback with certificate verification: {format_response(*playback)}"
        health = cluster.send_request("gateway-1", "GET", "/healthz")
    assert health[0] == 200, format_response(*health)


def test_certificate_files_that_expired_are_not_loaded(start_cluster):
    """Trigger: an expired certificate with the same key, names and authority is copied over the server's certificate,
    as when a renewal or a configuration rollback copies the previous file.
    Expected: the daemon "keeps the previous ones if the new files are invalid", so `stripecast titles` succeeds.
    """
    cluster = start_cluster(with_tls=True, group_size=3, spares=0, gateways=0)
    tls = cluster.read_config("headend-0")["tls"]
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / tls[key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    request_path, command = cluster.directory / "request.csr", ["openssl", "x509", "-copy_extensions", "copy"]
    run_command(*command, "-x509toreq", "-in", certificate_path, "-key", key_path, "-out", request_path)
    cluster.run("titles")
    signing_options = ["-CA", ca_path, "-CAkey", ca_path.with_suffix(".key"), "-days", -1]
    certificate_path.write_bytes(run_command(*command, "-req", "-in", request_path, *signing_options))
    time.sleep(4)
    result = cluster.attempt("titles")
    assert result.returncode == 0, f"exit status {result.returncode} {result.stderr}"


def fetch_status(url, ca_path):
    connection = HTTPSConnection(url.netloc, context=ssl.create_default_context(cafile=ca_path), timeout=30)
    connection.request("GET", url.path)
    return connection.getresponse().status


def test_certificate_files_drop_removed_authority(start_cluster):
    """Trigger: the gateway's `ca_file` gets another authority, as after a leak of ca.key. The head-end, whose
    certificate is no longer trusted, then restarts, so the gateway must connect again.
    Expected: the handshake fails, so the gateway sends no credential and starts no playback.
    """
    cluster = start_cluster(with_tls=True, group_size=3, spares=0)
    secret_directory = cluster.directory / "secrets"
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.3, 1))
    url = urlsplit(cluster.run("url", "film").stdout.strip())
    shutil.copy(secret_directory / "ca.crt", secret_directory / "gateway-ca.crt")
    set_config_value(cluster, "gateway-0", "ca_file", "../secrets/gateway-ca.crt")
    config_path = cluster.directory / "config/gateway-0.toml"
    config_path.write_text("worker_threads = 1\n" + config_path.read_text())
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(3)
    assert fetch_status(url, secret_directory / "ca.crt") < 400, "the first playback was refused"
    cluster.run("certificates", "create-ca", cluster.directory / "new-ca")
    shutil.copy(cluster.directory / "new-ca/ca.crt", secret_directory / "gateway-ca.crt")
    time.sleep(5)
    names = ["headend-0"]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    time.sleep(5)
    status = fetch_status(url, secret_directory / "ca.crt")
    assert status >= 400, f"HTTP {status}"


def test_certificate_files_that_are_untrusted_are_not_loaded(start_cluster):
    """Trigger: the server's certificate and key are overwritten by those for another host, and then by those of an
    authority that is not in `ca_file` yet.
    Expected: `stripecast titles` succeeds after each, and the second is served once `ca_file` has its authority.
    """
    cluster = start_cluster(with_tls=True, group_size=3, spares=0, gateways=0)
    config = cluster.read_config("headend-0")
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / config["tls"][key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    new_directory = cluster.directory / "new-ca"
    cluster.run("certificates", "create-ca", new_directory)

    def add_authority():
        with open(ca_path, "a") as bundle:
            bundle.write((new_directory / "ca.crt").read_text())

    def install_certificate(directory, host):
        """Returns the exit status of a command after the reload."""
        cluster.run("certificates", "issue", directory, "--name", "renewed", "--host", host)
        shutil.copyfile(directory / "renewed.key", key_path)
        shutil.copyfile(directory / "renewed.crt", certificate_path)
        time.sleep(4)
        return cluster.attempt("titles").returncode

    def serves_new_certificate():
        host, port = config["http_listen"].split(":")
        return ssl.get_server_certificate((host, int(port))) in certificate_path.read_text()

    exit_statuses = [install_certificate(ca_path.parent, "other.example.net")]
    exit_statuses.append(install_certificate(new_directory, "127.0.0.1"))
    add_authority()
    is_loaded = bool(poll_until(serves_new_certificate, 15))
    assert exit_statuses == [0, 0] and is_loaded, f"exit_statuses={exit_statuses} is_loaded={is_loaded}"


@pytest.mark.parametrize("variant", ["default", "dns-address", pytest.param("common-name", marks=pytest.mark.slow)])
def test_certificate_files_that_are_unusable_are_not_loaded(start_cluster, variant):
    """Trigger: the certificate is overwritten by one from the right authority whose extended key usage is only
    clientAuth. Variant "dns-address": it has the advertised IP address only as a DNS name. Variant "common-name":
    only as its common name.
    Expected: the daemons keep their certificate, so `stripecast titles` succeeds.
    """
    if variant == "dns-address":
        EXTENSIONS = "subjectAltName=DNS:127.0.0.1\n"
    elif variant == "common-name":
        EXTENSIONS = "extendedKeyUsage=serverAuth\n"
    else:
        EXTENSIONS = "subjectAltName=IP:127.0.0.1\nextendedKeyUsage=clientAuth\n"
    cluster = start_cluster(with_tls=True, group_size=3, spares=0, gateways=0)
    tls = cluster.read_config("headend-0")["tls"]
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / tls[key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    (cluster.directory / "extensions").write_text(EXTENSIONS)
    for arguments in (
        "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout new.key -subj /CN=127.0.0.1 -out request",
        f"x509 -req -in request -CA {ca_path} -CAkey {ca_path.with_suffix('.key')} -extfile extensions -out new.crt",
    ):
        run_command("env", "--chdir", cluster.directory, "openssl", *arguments.split())
    shutil.copyfile(cluster.directory / "new.key", key_path)
    shutil.copyfile(cluster.directory / "new.crt", certificate_path)
    time.sleep(4)
    result = cluster.attempt("titles", timeout_s=20)
    assert result.returncode == 0, f"exit_status={result.returncode} {result.stderr}"


def test_certificate_files_are_signed_with_matching_key():
    """Trigger: during a change of authority, the new authority's ca.crt is the bundle of the old and the new
    certificate.
    Expected: the issued certificate verifies against that bundle, or the command fails.
    """
    cli = PROGRAM_DIRECTORY / "stripecast"
    with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
        old, new = Path(directory) / "old", Path(directory) / "new"
        for authority in (old, new):
            run_command(cli, "certificates", "create-ca", authority)
        bundle = "".join((authority / "ca.crt").read_text() for authority in ((old, new)))
        (new / "ca.crt").write_text(bundle)
        issue = subprocess.run(
            [cli, "certificates", "issue", new, "--name", "storage-1", "--host", "storage-1.example.net"]
        )
        verification = subprocess.run(
            ["openssl", "verify", "-CAfile", new / "ca.crt", new / "storage-1.crt"], capture_output=True, text=True
        )
    assert (
        issue.returncode != 0 or verification.returncode == 0
    ), f"exit_status={issue.returncode} verification={(verification.stderr or 'OK')[:90]}"


class ClusterWithLoopbackGateway(DeployedCluster):
    def write_files(self):
        super().write_files()
        path = self.directory / "gateway-1.toml"
        config = re.sub(r"(?m)^listen = .*$", f'listen = "{GATEWAY_ADDRESS}"', path.read_text())
        config = re.sub(r"(?m)^metrics_listen = .*\n", "", config)  # Outside loopback, it needs a certificate.
        path.write_text(re.sub(r"(?m)^(certificate|private_key)_file = .*\n", "", config))


def fetch_first_segment(cluster):
    status, link = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})
    assert status == 200, f"link: {format_response(status, link)}"
    status, content = send_request(GATEWAY_ADDRESS, "POST", link["link_path"] + "playbacks", {}, timeout_s=20)
    if status != 200:
        return status, content
    return send_request(GATEWAY_ADDRESS, "GET", urljoin(link["link_path"], content["url"]) + "0/0/0.m4s", timeout_s=10)


@pytest.mark.isolated
def test_certificate_files_are_reloaded_by_gateway_without_certificate():
    """Trigger: a gateway listens on loopback behind a local TLS proxy, so it has no certificate. The operator appends
    a new authority to every ca.crt, waits, and then gives the nodes certificates from that authority.
    Expected: "A running daemon reloads ... its authority within two seconds", so a new playback gets its segments.
    """
    with ClusterWithLoopbackGateway(spare_count=0, headend_count=1) as cluster:
        cluster.run("ingest", generate_film(cluster, "film.mp4", 20, 0.3))
        assert fetch_first_segment(cluster)[0] == 200, "the playback before the rotation failed"

        cluster.run("certificates", "create-ca", "new-ca")
        with open(cluster.directory / "ca/ca.crt", "a") as bundle:
            bundle.write((cluster.directory / "new-ca/ca.crt").read_text())
        time.sleep(5)
        for name in cluster.nodes:
            hosts = [cluster.hosts[name], SOURCE_ADDRESS]
            cluster.run("certificates", "issue", "new-ca", "--name", name, "--host", *hosts)
            for suffix in ("key", "crt"):
                (cluster.directory / f"new-ca/{name}.{suffix}").rename(cluster.directory / f"ca/{name}.{suffix}")
        time.sleep(5)
        cluster.run("export", "film", "-o", "export.mp4")
        status, content = fetch_first_segment(cluster)
        print("gateway /healthz:", send_request(GATEWAY_ADDRESS, "GET", "/healthz")[0])
        print("gateway log:", (cluster.directory / "logs/gateway-1.log").read_text()[-400:])
    assert status == 200, format_response(status, content)


def write_release(cluster, name):
    release = cluster.directory / name
    (release / "ca").mkdir(parents=True)
    for path in (f"{GATEWAY}.toml", "gateway-keys.json", "ca/ca.crt", f"ca/{GATEWAY}.crt", f"ca/{GATEWAY}.key"):
        shutil.copy(cluster.directory / path, release / path)
    return release


def fetch_certificate(cluster):
    connection = http.client.HTTPSConnection(cluster.hosts[GATEWAY], 7420, timeout=5, context=cluster.tls_context)
    connection.connect()
    return connection.sock.getpeercert(binary_form=True)


@pytest.mark.isolated
def test_certificate_files_are_reloaded_from_replaced_directory():
    """Trigger: a gateway runs with `--config current/gateway.toml`, where `current` links to `release-1`. The operator
    writes rotated keys and a renewed certificate to `release-2`, and switches the link.
    Expected: "A running daemon reloads its key file within a second of a change, and its certificate ... within two
    seconds", so the gateway refuses a link of the removed key and presents the new certificate.
    """
    with DeployedCluster(spare_count=0, headend_count=1) as cluster:
        cluster.run("ingest", generate_film(cluster, "film.mp4", 10, 0.2))
        link_path = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})[1]["link_path"]
        cluster.run("keys", "add", "--key-file", "keys.json")
        time.sleep(2)
        cluster.run("keys", "activate", 2, "--key-file", "keys.json")
        cluster.kill_processes(GATEWAY)
        current = cluster.directory / "current"
        current.symlink_to(write_release(cluster, "release-1"))
        cluster.spawn_process(
            GATEWAY, [PROGRAM_DIRECTORY / "stripecast-gateway", "--config", current / f"{GATEWAY}.toml"]
        )
        wait_until(lambda: cluster.send_request(GATEWAY, "POST", link_path + "playbacks", {})[0] == 200, "playback", 20)

        cluster.run("keys", "remove", 1, "--key-file", "keys.json")
        for suffix in ("crt", "key"):
            (cluster.directory / f"ca/{GATEWAY}.{suffix}").unlink()
        cluster.run("certificates", "issue", "ca", "--name", GATEWAY, "--host", cluster.hosts[GATEWAY])
        release = write_release(cluster, "release-2")
        (cluster.directory / "next").symlink_to(release)
        (cluster.directory / "next").rename(current)
        time.sleep(5)
        status = cluster.send_request(GATEWAY, "POST", link_path + "playbacks", {})[0]
        assert status in (200, 401), f"status={status}"
        has_new_certificate = fetch_certificate(cluster) == ssl.PEM_cert_to_DER_cert(
            (current / f"ca/{GATEWAY}.crt").read_text()
        )
    assert status == 401 and has_new_certificate, f"status={status} has_new_certificate={has_new_certificate}"


@pytest.mark.isolated
def test_certificate_files_that_expired_deactivate_node():
    """node-1 gets a certificate that expires 6 s later. Its open connections to peers and head-ends continue, but no
    new viewer can connect. The operator then restarts node-2 as in the upgrade runbook.
    Expected: the maintenance is refused, or a viewer plays while node-2 is down.
    """
    authority_config = """[ca]
default_ca=test
[test]
database=index.txt
serial=serial
new_certs_dir=.
default_md=sha256
policy=policy
copy_extensions=copy
[policy]
organizationalUnitName=optional
"""

    def replace_certificate(name, validity_s):
        for file_name, content in (("index.txt", ""), ("serial", "1000\n"), ("ca.cnf", authority_config)):
            (cluster.directory / file_name).write_text(content)
        end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_s))
        for arguments in (
            f"req -new -key ca/{name}.key -subj /OU={name} -addext subjectAltName=IP:{cluster.hosts[name]}"
            " -out new.csr",
            f"ca -batch -notext -config ca.cnf -cert ca/ca.crt -keyfile ca/ca.key -enddate {end_date} -in new.csr "
            f"-out ca/{name}.crt",
        ):
            run_command("env", "--chdir", cluster.directory, "openssl", *arguments.split())

    with DeployedCluster(group_size=5, headend_settings="spare_delay_s = 3") as cluster:
        cluster.run("ingest", generate_film(cluster, "film.ts", 20, 0.3))
        replace_certificate("node-1", 6)
        time.sleep(20)
        health = cluster.send_request("node-1", "GET", "/healthz")
        assert "expired" in str(health), f"node-1 has an expired certificate: {health}"
        status = cluster.get_status()
        print([(node["name"], node["state"]) for node in status["nodes"]], status["groups"][0]["redundancy"])
        is_granted = cluster.attempt("nodes", "maintenance", "node-2").returncode == 0
        if is_granted:
            cluster.kill_processes("node-2")
        time.sleep(2)
        result = cluster.attempt("play", "film", "-o", "played.ts", timeout_s=30)
    assert result.returncode == 0, f"is_granted={is_granted} exit_status={result.returncode} {result.stderr}"


@pytest.mark.isolated
def test_certificate_files_allow_url_on_headend_host():
    """Trigger: /etc/hosts maps the machine's own name to 127.0.1.1, as Debian's installer and cloud-init write it. A
    client encrypts a URL with https:// also on loopback, but a daemon with the default tls.mode answers a loopback
    peer in clear text. The same files work with the programs of 0.1.0.
    Expected: `stripecast status` succeeds on the head-end's machine, and lists the gateway of that machine as "up".
    """
    host_name, external_address = "headend-1.example.net", "192.0.2.1"
    cli_path = PROGRAM_DIRECTORY / "stripecast"

    def write_example_config(name):
        """Copies packaging/config/NAME.toml, reduced to one head-end and one etcd member on loopback."""
        text = Path(f"packaging/config/{name}.toml").read_text()
        text = re.sub(r'(?m)^(headends = \["[^"]+").*$', r"\1]", text)
        (directory / f"{name}.toml").write_text(re.sub(r"(?m)^endpoints = .*$", 'endpoints = ["127.0.0.1:2379"]', text))

    def start_process(*command):
        processes.append(subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def run_status(*options):
        command = [cli_path, "--config", directory / "client.toml", *options, "status", "--json"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def list_gateway_states():
        """Asks through the non-loopback address, which works in both cases."""
        result = run_status("--headend", f"https://{external_address}:7401")
        result.check_returncode()
        return [gateway["state"] for gateway in json.loads(result.stdout).get("gateways", [])]

    run_command("ip", "address", "add", f"{external_address}/32", "dev", "lo")
    directory, processes = Path(tempfile.mkdtemp(prefix="stripecast-repro-")), []
    try:
        host_address = "127.0.1.1"
        (directory / "hosts").write_text(f"127.0.0.1 localhost\n{host_address} {host_name} headend-1\n")
        run_command("mount", "--bind", directory / "hosts", "/etc/hosts")
        run_command(cli_path, "keys", "generate", "--key-file", directory / "keys.json")
        run_command(cli_path, "certificates", "create-ca", directory)
        for name in ("server", "gateway"):
            run_command(
                cli_path, "certificates", "issue", directory, "--name", name, "--host", host_name, external_address
            )
        token = run_command(cli_path, "token", "admin", "--key-file", directory / "keys.json")
        (directory / "admin.token").write_bytes(token)
        for name in ("client", "headend", "gateway"):
            write_example_config(name)
        start_process("etcd", "--data-dir", "etcd")
        for name in ("headend", "gateway"):
            start_process(PROGRAM_DIRECTORY / f"stripecast-{name}", "--config", f"{name}.toml")
        gateway_states = poll_until(list_gateway_states, 15, 1) or []
        result = run_status()
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(directory, ignore_errors=True)
    assert result.returncode == 0 and gateway_states == [
        "up"
    ], f"exit status {result.returncode} and gateway_states={gateway_states} {result.stderr}"
