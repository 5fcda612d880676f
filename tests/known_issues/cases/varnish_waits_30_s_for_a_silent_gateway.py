"""After a gateway falls silent, Varnish holds the requests of its viewers for 30 s, even for cached segments.

Promise (docs/cdn.md): "Both configurations move to another gateway if one dies or stops answering." nginx takes 2
s.
Trigger: gateway-0 gets SIGSTOP. After 1 s, 16 playbacks request a segment that is in the edge's cache, and for
which they need an authorization. The probe marks the gateway sick only after two timeouts, and Varnish does not
cancel a fetch from a sick backend. So each fetch that starts until then waits for first_byte_timeout, which is 30
s.
Expected: every viewer gets its segment within 6 s, the buffer that README.md names. --control: the requests start 8
s after the signal.
"""

import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.known_issues.support.interfaces_support import (
    CDN_SECRET,
    create_cluster,
    list_gateway_addresses,
    open_cdn_playback,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, wait_until
from tests.support.http_requests import send_request

VIEWER_COUNT = 16
MAX_WAIT_S = 6


def measure_request(path):
    """Returns the duration of a successful request in seconds."""
    start_time = time.monotonic()
    status, _ = send_request(address, "GET", path, timeout_s=70)
    check_setup(status == 200, f"segment: HTTP {status}")
    return time.monotonic() - start_time


with socket.create_server(("127.0.0.1", 0)) as listener:
    address = f"127.0.0.1:{listener.getsockname()[1]}"
with create_cluster("--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.5, 1))
    values = dict(zip(("gateway_0", "gateway_1"), list_gateway_addresses(cluster)), cdn_secret=CDN_SECRET)
    config_path = cluster.directory / "edge.vcl"
    config_path.write_text(
        re.sub(r"@(\w+)@", lambda match: values[match[1]], Path("packaging/cdn-varnish.vcl").read_text())
    )
    command = ["/usr/sbin/varnishd", "-F", "-j", "none", "-T", "none", "-n", cluster.directory / "edge", "-a", address]
    with subprocess.Popen([*command, "-f", config_path, "-s", "malloc,100m"], stderr=subprocess.DEVNULL) as varnish:
        try:
            wait_until(lambda: send_request(address, "GET", "/healthz")[0] == 200, 60, "Varnish")
            measure_request(open_cdn_playback(cluster, address)[1])
            paths = [open_cdn_playback(cluster, address)[1] for _ in range(VIEWER_COUNT)]
            cluster.signal_process("gateway-0", signal.SIGSTOP)
            time.sleep(8 if IS_CONTROL else 1)
            with ThreadPoolExecutor(VIEWER_COUNT) as executor:
                waits_s = list(executor.map(measure_request, paths))
        finally:
            cluster.signal_process("gateway-0", signal.SIGCONT)
            varnish.terminate()
late_count = sum(wait_s > MAX_WAIT_S for wait_s in waits_s)
exit_with_result(
    late_count == 0,
    f"no wait over {MAX_WAIT_S} s",
    f"{late_count} of {VIEWER_COUNT} viewers with a longer wait, the longest {max(waits_s):.1f} s",
)
