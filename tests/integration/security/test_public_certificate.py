"""The recipe of docs/deployment.md with which players fetch from the nodes."""

import http.client
import re
import socket
import ssl
import subprocess
import textwrap
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY

AUTHORITY_EXTENSIONS = ("basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign")


def issue_certificate(directory: Path, name: str, issuer: str | None, *extensions: str) -> bytes:
    """Writes NAME.crt and NAME.key, and returns the certificate."""
    command = ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "90"]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
    command += ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    command += [argument for extension in extensions for argument in ("-addext", extension)]
    subprocess.run(["openssl", *command], cwd=directory, check=True, capture_output=True)
    return (directory / f"{name}.crt").read_bytes()


def test_one_wildcard_certificate_serves_every_node_and_renews_without_a_restart(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    section = (REPOSITORY / "docs" / "deployment.md").read_text().partition("## Let players fetch from the nodes")[2]
    recipe = tomllib.loads(textwrap.dedent(re.findall(r"```toml\n(.*?) *```", section, re.DOTALL)[0]))
    wildcard_name = re.findall(r"-d '(\S+)'", section)[0]
    issue_certificate(tmp_path, "root", None, *AUTHORITY_EXTENSIONS)
    intermediate = issue_certificate(tmp_path, "intermediate", "root", *AUTHORITY_EXTENSIONS)
    cluster = start_cluster(with_tls=True, group_size=4, spares=1)
    cluster.run("ingest", make_film(), "--title", "film")
    config_directory = cluster.directory / "config"

    def deploy_certificate() -> bytes:
        certificate = issue_certificate(
            tmp_path, "nodes", "intermediate", "basicConstraints=CA:FALSE", f"subjectAltName=DNS:{wildcard_name}"
        )
        (config_directory / recipe["unit_certificate_file"]).write_bytes(certificate + intermediate)
        (tmp_path / "nodes.key").replace(config_directory / recipe["unit_private_key_file"])
        return certificate

    deploy_certificate()
    cluster.down()
    for index, path in enumerate(sorted(config_directory.glob("node-*.toml"))):
        address = tomllib.loads(path.read_text())["unit_listen"]
        public_url = (
            recipe["public_url"].replace("storage-1", f"storage-{index}").replace("7800", address.partition(":")[2])
        )
        settings = recipe | {"unit_listen": address, "public_url": public_url}
        other_keys = re.sub(r"(?m)^(unit_listen|public_url) .*$", "", path.read_text())
        path.write_text("".join(f'{key} = "{value}"\n' for key, value in settings.items()) + other_keys)
    cluster.up()
    assert "players use gateways" not in cluster.run("status").stdout

    grant = Backend(cluster).admit(title="film", delivery="direct").json
    public_urls = [urlsplit(slot["public_url"]) for slot in grant["group"]["slots"]]
    assert len({url.hostname for url in public_urls}) == 4
    context = ssl.create_default_context(cafile=tmp_path / "root.crt")

    def connect_to_nodes() -> list[http.client.HTTPConnection]:
        """The names are in no DNS, so each connection goes to loopback and verifies the node's name."""
        connections = [http.client.HTTPConnection(url.netloc) for url in public_urls]
        for connection in connections:
            connection.sock = context.wrap_socket(
                socket.create_connection(("127.0.0.1", connection.port)), server_hostname=connection.host
            )
        return connections

    def count_holders(connections: list[http.client.HTTPConnection]) -> int:
        responses = []
        for connection in connections:
            connection.request("GET", f"/units/{grant['ticket']}/0.0.1/0")
            responses.append(connection.getresponse().read())
        return sum(b"mdat" in response for response in responses)

    first_connections = connect_to_nodes()
    assert count_holders(first_connections) == 1
    renewed_certificate = deploy_certificate()

    def has_every_node_renewed() -> bool:
        certificates = {ssl.get_server_certificate(("127.0.0.1", url.port or 0)) for url in public_urls}
        return certificates == {renewed_certificate.decode()}

    wait_until(has_every_node_renewed, "every node presents the renewed certificate")
    assert count_holders(first_connections) == 1
