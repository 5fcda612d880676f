"""A daemon that has `tls.ca_file` but no certificate never reloads the authority.

Trigger: a gateway listens on loopback behind a local TLS proxy, so it has no certificate. The operator appends a new
authority to every ca.crt, waits, and then gives the nodes certificates from that authority.
Expected: "A running daemon reloads ... its authority within two seconds", so a new playback gets its segments.
--control: the gateway also has a certificate.
"""
import re
import time
from urllib.parse import urljoin

from deployment_support import SOURCE_ADDRESS, DeployedCluster
from local_cluster import (
    IS_CONTROL,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    format_response,
    log_message,
    send_request,
)

GATEWAY_ADDRESS = "127.0.0.1:7420"


class ClusterWithLoopbackGateway(DeployedCluster):
    def write_files(self):
        super().write_files()
        path = self.directory / "gateway-1.toml"
        config = re.sub(r"(?m)^listen = .*$", f'listen = "{GATEWAY_ADDRESS}"', path.read_text())
        config = re.sub(r"(?m)^metrics_listen = .*\n", "", config)  # Outside loopback, it needs a certificate.
        path.write_text(config if IS_CONTROL else re.sub(r"(?m)^(certificate|private_key)_file = .*\n", "", config))


def fetch_first_segment(cluster):
    status, link = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})
    check_setup(status == 200, f"link: {format_response(status, link)}")
    status, content = send_request(GATEWAY_ADDRESS, "POST", link["link_path"] + "playbacks", {}, timeout_s=20)
    if status != 200:
        return status, content
    return send_request(GATEWAY_ADDRESS, "GET", urljoin(link["link_path"], content["url"]) + "0/0/0.m4s", timeout_s=10)


enter_private_namespaces()
with ClusterWithLoopbackGateway(spare_count=0, headend_count=1) as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 20, 0.3), check=True)
    check_setup(fetch_first_segment(cluster)[0] == 200, "the playback before the rotation failed")

    cluster.run_cli("certificates", "create-ca", "new-ca", check=True)
    with open(cluster.directory / "ca/ca.crt", "a") as bundle:
        bundle.write((cluster.directory / "new-ca/ca.crt").read_text())
    time.sleep(5)
    for name in cluster.nodes:
        hosts = [cluster.hosts[name], SOURCE_ADDRESS]
        cluster.run_cli("certificates", "issue", "new-ca", "--name", name, "--host", *hosts, check=True)
        for suffix in ("key", "crt"):
            (cluster.directory / f"new-ca/{name}.{suffix}").rename(cluster.directory / f"ca/{name}.{suffix}")
    time.sleep(5)
    cluster.run_cli("export", "film", "-o", "export.mp4", check=True)
    status, content = fetch_first_segment(cluster)
    log_message("gateway /healthz:", send_request(GATEWAY_ADDRESS, "GET", "/healthz")[0])
    log_message("gateway log:", (cluster.directory / "logs/gateway-1.log").read_text()[-400:])
exit_with_result(status == 200, "HTTP 200 for a new playback's first segment", format_response(status, content))
