"""After its `ca_file` is replaced, a gateway still opens new connections to a server of the removed authority.

Trigger: the gateway's `ca_file` gets another authority, as after a leak of ca.key. The head-end, whose certificate is
no longer trusted, then restarts, so the gateway must connect again.
Expected: the handshake fails, so the gateway sends no credential and starts no playback.
--control: the gateway restarts too.
"""
import shutil
import ssl
import time

from http.client import HTTPSConnection
from urllib.parse import urlsplit

from leads_support import set_config_value
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result


def fetch_status(url, ca_path):
    connection = HTTPSConnection(url.netloc, context=ssl.create_default_context(cafile=ca_path), timeout=30)
    connection.request("GET", url.path)
    return connection.getresponse().status


with LocalCluster("--with-tls", "--group-size", 3, "--spares", 0) as cluster:
    secret_directory = cluster.directory / "secrets"
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    url = urlsplit(cluster.run_cli("url", "film", check=True).stdout.strip())
    shutil.copy(secret_directory / "ca.crt", secret_directory / "gateway-ca.crt")
    set_config_value(cluster, "gateway-0", "ca_file", "../secrets/gateway-ca.crt")
    config_path = cluster.directory / "config/gateway-0.toml"
    config_path.write_text("worker_threads = 1\n" + config_path.read_text())
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(3)
    check_setup(fetch_status(url, secret_directory / "ca.crt") < 400, "the first playback was refused")
    cluster.run_cli("certificates", "create-ca", cluster.directory / "new-ca", check=True)
    shutil.copy(cluster.directory / "new-ca/ca.crt", secret_directory / "gateway-ca.crt")
    time.sleep(5)
    names = ["headend-0", *(["gateway-0"] if IS_CONTROL else [])]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    time.sleep(5)
    status = fetch_status(url, secret_directory / "ca.crt")
exit_with_result(status >= 400, "an error from the gateway", f"HTTP {status}")
