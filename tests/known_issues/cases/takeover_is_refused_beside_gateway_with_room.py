"""The reserve for the loss of a gateway is a sum over all, but a player is refused by the one survivor that it
reaches.

Promise: docs/players.md: behind packaging/nginx.conf, "players that never retry play on too".
Trigger: 5 gateways of 100 Mbit/s behind that file have 84 viewers of 4 Mbit/s, which is all that fits without one
(40 with --control). The gateway with the most viewers is killed, and each player asks for its next segment.
Expected: every player gets its segment within 8 s.
"""

import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.known_issues.support.control_support import (
    ControlCluster,
    GatewayPlayback,
    describe_gateway_loads,
    wait_for_gateways,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
    send_request,
    wait_until,
)

GATEWAY_COUNT, VIEWER_COUNT = 5, 40 if IS_CONTROL else 84


def start_nginx(cluster):
    """Returns its process and address."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    addresses = [cluster.get_gateway_address(index) for index in range(GATEWAY_COUNT)]
    config = Path("packaging/nginx.conf").read_text()
    line = next(line for line in config.splitlines(keepends=True) if "@gateway_1@" in line)
    config = config.replace(line, "".join(line.replace("@gateway_1@", other) for other in addresses[1:]))
    for name, value in dict(gateway_0=addresses[0], listen=address, ssl="", tls_settings="", scheme="http").items():
        config = config.replace(f"@{name}@", value)
    directory = cluster.directory / "nginx"
    directory.mkdir()
    paths = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text("user root;\n" + config.replace("http {", "http {" + paths, 1))
    process = subprocess.Popen(["nginx", "-p", directory, "-e", "nginx.log", "-c", "nginx.conf"])
    wait_until(lambda: send_request(address, "GET", "/healthz")[0], 10, "start of nginx")
    return process, address


def continue_playback(playback):
    wait_until(lambda: playback.fetch_segment(1)[0] == 200, 8, interval_s=1)
    return playback.fetch_segment(1)


options = ("--group-size", 5, "--spares", 0, "--gateways", GATEWAY_COUNT, "--link-mbit", 10000)
with ControlCluster(*options, "--set", "gateway.link_mbit=100", "--set", "gateway.worker_threads=1") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 4, 1))
    nginx, address = start_nginx(cluster)
    try:
        wait_for_gateways(cluster, GATEWAY_COUNT)
        playbacks, deadline = [], time.monotonic() + 40
        while len(playbacks) < VIEWER_COUNT and time.monotonic() < deadline:
            if (playback := GatewayPlayback(address, cluster.sign_url("film"))).path:
                check_setup(playback.send_report("playing")[0] == 200, "report")
                playbacks.append(playback)
            time.sleep(0.1)
        check_setup(len(playbacks) >= 40, f"only {len(playbacks)} playbacks were admitted")
        time.sleep(2)
        log_message(f"reserved/capacity in Mbit/s: {describe_gateway_loads(cluster)}")
        cluster.kill_processes(max(cluster.get_status()["gateways"], key=lambda entry: entry["reserved_mbit"])["name"])
        with ThreadPoolExecutor(VIEWER_COUNT) as pool:
            failures = [response for response in pool.map(continue_playback, playbacks) if response[0] != 200]
        log_message(f"reserved/capacity in Mbit/s: {describe_gateway_loads(cluster)}")
    finally:
        nginx.terminate()
        nginx.wait()
exit_with_result(
    not failures,
    f"a segment for each of {len(playbacks)} admitted players",
    f"{len(failures)} refused for 8 s" + (f": {format_response(*failures[0])}" if failures else ""),
)
