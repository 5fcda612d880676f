"""After a power loss or SIGKILL, nginx with cdn-nginx.conf does not start again until someone deletes a socket file.

Promise (docs/cdn.md): replace the values, and start the edge; @directory@ is its persistent cache.
Trigger: nginx is killed, and started again. The configuration listens on @directory@/origin.sock. nginx removes
that file only in an orderly exit, and bind(2) fails with EADDRINUSE while it exists (unix(7)).
Expected: nginx starts, and a request through it gets 200. --control: nginx is stopped with SIGTERM.
"""

import signal
import time

from tests.known_issues.support.interfaces_support import Nginx, create_cluster, list_gateway_addresses
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.http_requests import send_request

with create_cluster("--gateways", 2) as cluster, Nginx(
    cluster, "cdn-nginx.conf", list_gateway_addresses(cluster)
) as nginx:
    check_setup(send_request(nginx.address, "GET", "/healthz")[0] == 200, "the edge does not answer")
    nginx.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    time.sleep(1)
    is_running = nginx.start_process()
    status, _ = send_request(nginx.address, "GET", "/healthz")
    error = nginx.read_last_error(r"bind\(\) to .*")
exit_with_result(status == 200, "is_running=True and HTTP 200", f"is_running={is_running} and HTTP {status} {error}")
