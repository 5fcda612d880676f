"""A daemon keeps a removed key and its old certificate when its configuration directory is deployed by a symlink
switch.

Trigger: a gateway runs with `--config current/gateway.toml`, where `current` links to `release-1`. The operator writes
rotated keys and a renewed certificate to `release-2`, and switches the link.
Expected: "A running daemon reloads its key file within a second of a change, and its certificate ... within two
seconds", so the gateway refuses a link of the removed key and presents the new certificate.
--control: the operator copies the files of `release-2` into `current`.
"""
import http.client
import shutil
import ssl
import time

from deployment_support import DeployedCluster
from local_cluster import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    wait_until,
)

GATEWAY = "gateway-1"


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


enter_private_namespaces()
with DeployedCluster(spare_count=0, headend_count=1) as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 10, 0.2), check=True)
    link_path = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})[1]["link_path"]
    cluster.run_cli("keys", "add", "--key-file", "keys.json", check=True)
    time.sleep(2)
    cluster.run_cli("keys", "activate", 2, "--key-file", "keys.json", check=True)
    cluster.kill_processes(GATEWAY)
    current = cluster.directory / "current"
    current.symlink_to(write_release(cluster, "release-1"))
    cluster.spawn_process(GATEWAY, [BINARY_DIRECTORY / "stripecast-gateway", "--config", current / f"{GATEWAY}.toml"])
    wait_until(lambda: cluster.send_request(GATEWAY, "POST", link_path + "playbacks", {})[0] == 200, 20, "playback")

    cluster.run_cli("keys", "remove", 1, "--key-file", "keys.json", check=True)
    for suffix in ("crt", "key"):
        (cluster.directory / f"ca/{GATEWAY}.{suffix}").unlink()
    cluster.run_cli("certificates", "issue", "ca", "--name", GATEWAY, "--host", cluster.hosts[GATEWAY], check=True)
    release = write_release(cluster, "release-2")
    if IS_CONTROL:
        shutil.copytree(release, current, dirs_exist_ok=True)
    else:
        (cluster.directory / "next").symlink_to(release)
        (cluster.directory / "next").rename(current)
    time.sleep(5)
    status = cluster.send_request(GATEWAY, "POST", link_path + "playbacks", {})[0]
    check_setup(status in (200, 401), f"status={status}")
    has_new_certificate = fetch_certificate(cluster) == ssl.PEM_cert_to_DER_cert(
        (current / f"ca/{GATEWAY}.crt").read_text()
    )
exit_with_result(
    status == 401 and has_new_certificate,
    "status=401 for the removed key's link and has_new_certificate=True",
    f"status={status} has_new_certificate={has_new_certificate}",
)
