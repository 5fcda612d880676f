"""Measures the servers' CPU time for a start and a report, with TLS, on one group of eight, with hardly any media.

A start through a gateway is a new connection that fetches the playlists and init segments of a signed URL. A library
viewer's start is a new process, with full handshakes, that plays a title's last 4 s. The gateway's playbacks then
report their positions. Each of the three prints one line of JSON.

Usage, from the repository root: python3 -m tools.benchmark.starts /dev/shm
"""

import argparse
import http.client
import json
import re
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urljoin, urlsplit

from tests.support.local_cluster import LocalCluster
from tests.support.programs import REPOSITORY
from tools.benchmark.stand_ins import read_usage

TITLE_DURATION_S = 120
PLAYED_DURATION_S = 4
# The nodes' CPU calibrations are frequent until then.
WARM_UP_S = 20
REPORT_INTERVAL_S = 2
MAX_CONCURRENT_OPERATION_COUNT = 200


def fetch_manifests(connection: http.client.HTTPSConnection, master_path: str) -> str:
    """Fetches the playlists and init segments of a signed URL, and returns the path for the playback's reports."""
    paths = [master_path]
    for path in paths:
        body = send_request(connection, "GET", path)
        if path.endswith(".m3u8"):
            names = re.findall(r'(?:^|URI=")([^"\n#]+\.m3u8)|#EXT-X-MAP:URI="([^"]+)', body.decode(), re.MULTILINE)
            paths += [urljoin(path, "".join(name)) for name in names]
    return "/".join([*paths[1].split("/")[:3], "position"])


def send_request(connection: http.client.HTTPSConnection, method: str, path: str, body: object = None) -> bytes:
    connection.request(method, path, None if body is None else json.dumps(body).encode())
    response = connection.getresponse()
    content = response.read()
    assert response.status < 300, content
    return content


def measure_cost(
    name: str,
    pids: dict[str, list[int]],
    run_operation: Callable[[int], object],
    rate: float,
    duration_s: float,
    warm_up_count: int = 0,
) -> None:
    """Runs operations at `rate`, whatever their latency, and prints the CPU time of each without the idle cost."""

    def read_meters() -> dict[str, float]:
        return {role: read_usage(role_pids)[0] for role, role_pids in pids.items()} | {"time": time.monotonic()}

    def run_when_due(index: int) -> None:
        time.sleep(max(idle_end["time"] + index / rate - time.monotonic(), 0))
        run_operation(index)

    idle_start = read_meters()
    time.sleep(duration_s / 2)
    idle_end, count = read_meters(), int(rate * duration_s)
    with ThreadPoolExecutor(MAX_CONCURRENT_OPERATION_COUNT) as executor:
        list(executor.map(run_when_due, range(warm_up_count)))
        start = read_meters()
        list(executor.map(run_when_due, range(warm_up_count, warm_up_count + count)))
    end = read_meters()
    idle_scale = (end["time"] - start["time"]) / (idle_end["time"] - idle_start["time"])
    costs_s = {role: end[role] - start[role] - idle_scale * (idle_end[role] - idle_start[role]) for role in pids}
    costs_s["total"] = sum(costs_s.values())
    costs_ms = {f"{role}_ms": round(1000 * cost_s / count, 2) for role, cost_s in costs_s.items()}
    print(json.dumps({"operation": name, **costs_ms}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="where the servers keep their files, such as /dev/shm")
    parser.add_argument("--duration-s", type=float, default=10, help="of each measurement")
    parser.add_argument("--gateway-rate", type=float, default=100, help="starts each second")
    parser.add_argument("--library-rate", type=float, default=30, help="starts each second")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        cluster = LocalCluster(Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))))
        stack.callback(cluster.down)
        cluster.up({"headend.catalog.mirrors": "off"}, spares=0, headends=1, link_mbit=10_000, with_tls=True)
        warm_up_end_time = time.monotonic() + WARM_UP_S
        film = cluster.directory / "film.mp4"
        generator = REPOSITORY / "scripts/generate-film"
        subprocess.run([generator, film, str(TITLE_DURATION_S), "0.04", "0", "32x18"], check=True)
        cluster.run("ingest", film)
        status = cluster.get_status()
        pids = {role: [entry["pid"] for entry in status[role]] for role in ("headends", "gateways", "nodes")}
        gateway_count = int(arguments.gateway_rate * arguments.duration_s)
        requests = [
            {"title": "film", "account": f"account-{index}", "max_streams": 2} for index in range(gateway_count)
        ]
        paths = [cluster.request("POST", "/v1/urls", body, token=cluster.token).json["hls_path"] for body in requests]
        context = ssl.create_default_context(cafile=cluster.ca_file)
        context.set_ecdh_curve("prime256v1")  # A host's default can be P-384, which no browser offers first.
        time.sleep(max(warm_up_end_time - time.monotonic(), 0))

        def play_title(_: int) -> None:
            cluster.run("play", "film", "--from", TITLE_DURATION_S - PLAYED_DURATION_S, "-o", "/dev/null")

        netloc = urlsplit(cluster.gateway_url).netloc
        connections = [
            stack.enter_context(closing(http.client.HTTPSConnection(netloc, context=context))) for _ in paths
        ]

        def start_playback(index: int) -> None:
            paths[index] = fetch_manifests(connections[index], paths[index])

        def report_position(index: int) -> None:
            sequence, playback_index = divmod(index, len(paths))
            body = {"position_s": REPORT_INTERVAL_S * sequence + 0.1, "state": "playing", "sequence": sequence + 1}
            send_request(connections[playback_index], "POST", paths[playback_index], body)

        measure_cost("library_start", pids, play_title, arguments.library_rate, arguments.duration_s)
        measure_cost("gateway_start", pids, start_playback, arguments.gateway_rate, arguments.duration_s)
        report_rate = len(paths) / REPORT_INTERVAL_S
        measure_cost("report", pids, report_position, report_rate, arguments.duration_s, warm_up_count=len(paths))


if __name__ == "__main__":
    main()
