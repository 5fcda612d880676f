"""TLS versions, and the expiry and replacement of certificates."""

import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.polling import wait_until


def fetch_response(address: str, path: str, max_version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> str:
    """Does not verify the certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, max_version
    host, port = address.split(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=30)) as connection:
        connection.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
        return connection.makefile().read()


def create_short_lived_certificate(key_file: Path, ca_file: Path, directory: Path) -> bytes:
    """Returns a certificate for 127.0.0.1 that becomes valid in 2 s and expires 8 s later."""
    (directory / "index").touch()
    (directory / "ca.cnf").write_text(
        "[ca]\ndefault_ca=test\n[test]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=default\n"
        "copy_extensions=copy\npolicy=policy\n[policy]\ncommonName=supplied\n"
    )
    start_date, end_date = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + delay_s)) for delay_s in (2, 10))
    request_command = ["openssl", "req", "-new", "-subj", "/CN=test", "-key", str(key_file), "-out", "request.csr"]
    subprocess.check_call([*request_command, "-addext", "subjectAltName=IP:127.0.0.1"], cwd=directory)
    sign_command = [
        "openssl",
        "ca",
        "-batch",
        "-notext",
        "-cert",
        str(ca_file),
        "-config",
        "ca.cnf",
        "-in",
        "request.csr",
    ]
    sign_command += ["-keyfile", str(ca_file.with_suffix(".key")), "-startdate", start_date, "-enddate", end_date]
    return subprocess.check_output(sign_command, cwd=directory)


def test_only_the_gateway_accepts_tls_1_2(start_cluster: StartCluster) -> None:
    cluster = start_cluster(with_tls=True, group_size=3, spares=0)
    assert "200 OK" in fetch_response(cluster.read_config("gateway-0")["listen"], "/player/", ssl.TLSVersion.TLSv1_2)
    with pytest.raises(ssl.SSLError):
        fetch_response(cluster.read_config("headend-0")["http_listen"], "/healthz", ssl.TLSVersion.TLSv1_2)


@pytest.mark.parametrize(
    "name, key", [("node-0", "http_listen"), ("headend-0", "http_listen"), ("gateway-0", "listen")]
)
def test_expired_certificate_is_reported_and_replaced_without_a_restart(
    start_cluster: StartCluster, tmp_path: Path, name: str, key: str
) -> None:
    cluster = start_cluster(with_tls=True, group_size=3, spares=0)
    config, status = cluster.read_config(name), cluster.get_status()
    [pid] = [
        server["pid"] for kind in ("nodes", "headends", "gateways") for server in status[kind] if server["name"] == name
    ]
    certificate_file, key_file, ca_file = (
        Path(cluster.directory, "config", config["tls"][f"{kind}_file"])
        for kind in ("certificate", "private_key", "ca")
    )

    def get_expiry_time() -> float:
        metrics = fetch_response(config.get("metrics_listen", config[key]), "/metrics")
        return float(re.findall(r"\nstripecast_certificate_expiry_timestamp_seconds (\S+)", metrics)[0])

    valid_certificate = certificate_file.read_bytes()
    expire_command = ["openssl", "x509", "-in", str(certificate_file), "-signkey", str(key_file), "-days", "-1"]
    certificate_file.write_bytes(subprocess.check_output(expire_command))
    wait_until(lambda: "keeping the previous certificate" in cluster.read_log(name), "the expired file is refused")
    assert "200 OK" in fetch_response(config[key], "/healthz") and get_expiry_time() > time.time()

    certificate_file.write_bytes(create_short_lived_certificate(key_file, ca_file, tmp_path))
    wait_until(lambda: "certificate has expired" in fetch_response(config[key], "/healthz"), "/healthz fails")
    wait_until(
        lambda: "clients refuse new connections" in cluster.read_log(name) and get_expiry_time() < time.time(),
        "the expiry is reported",
    )

    certificate_file.write_bytes(valid_certificate)
    os.kill(pid, signal.SIGHUP)
    wait_until(lambda: "200 OK" in fetch_response(config[key], "/healthz"), "/healthz passes")
    wait_until(lambda: get_expiry_time() > time.time(), "the metric follows the new certificate")


def test_headend_uses_an_etcd_that_requires_client_certificates(start_cluster: StartCluster) -> None:
    cluster = start_cluster(with_tls=True, group_size=3, spares=0, gateways=0)
    cluster.kill_all("metadata")
    wait_until(lambda: not cluster.get_status()["is_metadata_available"], "the head-end loses etcd")
    [config_file] = (cluster.directory / "config").glob("etcd-0.*")
    config = json.loads(config_file.read_text())
    config["client-transport-security"] |= {"client-cert-auth": True, "trusted-ca-file": str(cluster.ca_file)}
    config_file.write_text(json.dumps(config))
    with subprocess.Popen(["etcd", "--config-file", config_file], cwd=config_file.parent) as etcd:
        try:
            wait_until(lambda: cluster.get_status()["is_metadata_available"], "the head-end uses etcd again")
            with pytest.raises(OSError):
                fetch_response(config["listen-client-urls"].removeprefix("https://"), "/", ssl.TLSVersion.TLSv1_2)
        finally:
            etcd.kill()
