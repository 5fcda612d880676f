"""With the TLS directives that docs/cdn.md prescribes, nginx refuses the valid certificate of every gateway.

Promise (docs/cdn.md, @scheme@): for gateways with TLS, "Add proxy_ssl_verify on and proxy_ssl_trusted_certificate
to the http block".
Trigger: exactly that. nginx verifies the name in proxy_ssl_name, whose default is the host of proxy_pass: here the
upstream's name "gateways". The script adds `proxy_ssl_name localhost` once docs/cdn.md mentions that directive.
Expected: a request through the edge gets 200. --control: proxy_ssl_name has the name of the gateways' certificate.
"""

from pathlib import Path

from tests.known_issues.support.interfaces_support import Nginx, create_cluster, list_gateway_addresses
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.support.http_requests import send_request

GATEWAY_NAME = "localhost"
with create_cluster("--gateways", 2, "--with-tls") as cluster:
    ca_path = (cluster.directory / "config" / cluster.read_config("gateway-0")["tls"]["ca_file"]).resolve()
    directives = f"proxy_ssl_verify on; proxy_ssl_trusted_certificate {ca_path};"
    if IS_CONTROL or "proxy_ssl_name" in Path("docs/cdn.md").read_text():
        directives += f" proxy_ssl_name {GATEWAY_NAME};"
    with Nginx(cluster, "cdn-nginx.conf", list_gateway_addresses(cluster), "https", directives) as nginx:
        status, _ = send_request(nginx.address, "GET", "/healthz")
        error = nginx.read_last_error(r"upstream SSL certificate[^,]*")
exit_with_result(status == 200, "HTTP 200", f"HTTP {status} {error}")
