"""Runs nginx in front of a cluster's gateways."""

import contextlib
import re
import subprocess
from pathlib import Path

from tests.support.api_calls import list_gateway_addresses
from tests.support.http_requests import send_request
from tests.support.polling import wait_until
from tests.support.ports import reserve_loopback_address


@contextlib.contextmanager
def run_load_balancer(cluster):
    """Runs nginx with packaging/nginx.conf in front of two gateways, and yields its address."""
    with reserve_loopback_address() as address:
        values = dict(
            zip(("gateway_0", "gateway_1"), list_gateway_addresses(cluster, 2)), listen=address, scheme="http"
        )
        config = re.sub(r"@(\w+)@", lambda match: values.get(match[1], ""), Path("packaging/nginx.conf").read_text())
        (cluster.directory / "nginx.conf").write_text(config)
        with subprocess.Popen(
            ["/usr/sbin/nginx", "-p", cluster.directory, "-e", "nginx.log", "-c", "nginx.conf"]
        ) as nginx:
            try:
                wait_until(lambda: send_request(address, "GET", "/healthz")[0] == 200, "nginx")
                yield address
            finally:
                nginx.terminate()
