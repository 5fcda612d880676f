"""Measures what a CDN playback costs a gateway, a group of eight nodes and a head-end, with TLS and without media.

The playbacks first only exist, then get an authorization for each track every 8 s, and then report every 2 s.
Usage, from the repository root: python3 -m tools.benchmark.cdn_control DIRECTORY
"""

import argparse
import asyncio
import json
import re
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from tests.support.local_cluster import LocalCluster
from tests.support.programs import REPOSITORY
from tools.scenario.sampler import read_process_usage

CONNECTION_COUNT = 100
ROLES = ("gateways", "nodes", "headends")

Request = tuple[str, str, object]  # The method, the path and the JSON body.
Usage = dict[str, tuple[float, float]]  # By role: the CPU seconds and the resident MiB of all of its servers.


class ConnectionPool:
    """Keep-alive connections to one server, as an edge has them."""

    def __init__(self, cluster: LocalCluster, url: str) -> None:
        self.url, self.token = urlsplit(url), cluster.token
        self.context = ssl.create_default_context(cafile=cluster.ca_file)
        self.idle: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter] | None] = asyncio.Queue()
        for _ in range(CONNECTION_COUNT):
            self.idle.put_nowait(None)

    async def send_request(self, method: str, path: str, body: object = None) -> bytes:
        """Repeats a refused request, and fails for any other error."""
        connection = await self.idle.get()
        reader, writer = connection or await asyncio.open_connection(self.url.hostname, self.url.port, ssl=self.context)
        payload = "" if body is None else json.dumps(body)
        credential = f"authorization: Bearer {self.token}\r\n" if path.startswith("/v1/") else ""
        head = f"{method} {path} HTTP/1.1\r\nhost: edge\r\n{credential}content-length: {len(payload)}\r\n\r\n"
        writer.write((head + payload).encode())
        response = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        length = re.search(r"content-length: (\d+)", response)
        content = await reader.readexactly(int(length[1]) if length else 0)
        self.idle.put_nowait((reader, writer))
        if b"resource_exhausted" in content:
            await asyncio.sleep(1)
            return await self.send_request(method, path, body)
        assert response.split()[1] in ("200", "204"), content
        return content


async def start_playback(headend: ConnectionPool, gateway: ConnectionPool) -> list[str]:
    """Returns TOKEN/TRACK_ID for each track."""
    link = {"title": "film", "account": uuid.uuid4().hex, "max_streams": 2, "cdn": True}
    path = json.loads(await headend.send_request("POST", "/v1/urls", link))["hls_path"]
    return re.findall(r"/cdn/([^/]+/[^/]+)/", (await gateway.send_request("GET", path)).decode())


async def measure_playbacks(cluster: LocalCluster, playback_count: int, duration_s: int) -> dict[str, object]:
    status = cluster.get_status()

    def read_usage() -> Usage:
        usages = {role: [read_process_usage(server["pid"]) for server in status[role]] for role in ROLES}
        return {role: (sum(cpu_s for cpu_s, _ in usages[role]), sum(mib for _, mib in usages[role])) for role in ROLES}

    headend, gateway = ConnectionPool(cluster, cluster.headend_urls[0]), ConnectionPool(cluster, cluster.gateway_url)
    playbacks: list[list[str]] = []

    async def start_playbacks(count: int) -> None:
        for _ in range(count):
            playbacks.append(await start_playback(headend, gateway))
            await gateway.send_request("GET", f"/cdn-authorizations/{playbacks[-1][0]}")

    async def measure_phase(interval_s: float, make_request: Callable[[list[str], int], Request | None]) -> Usage:
        """Returns the CPU seconds for each playback and second. The first two rounds are not measured."""
        start_time, initial_usage = time.monotonic(), {}
        round_count = round(duration_s / interval_s)
        async with asyncio.TaskGroup() as requests:
            for round_index in range(-2, round_count):
                if round_index == 0:
                    initial_usage, measure_time = read_usage(), time.monotonic()
                for index, tracks in enumerate(playbacks):
                    send_time = start_time + interval_s * (round_index + 2 + index / len(playbacks))
                    await asyncio.sleep(send_time - time.monotonic())
                    if request := make_request(tracks, round_index + 2):
                        requests.create_task(gateway.send_request(*request))
        playback_s = len(playbacks) * (time.monotonic() - measure_time)
        return {
            role: ((cpu_s - initial_usage[role][0]) / playback_s, mib) for role, (cpu_s, mib) in read_usage().items()
        }

    def make_report(tracks: list[str], round_index: int) -> Request:
        body = {"position_s": 2 * round_index + 0.2, "sequence": round_index}
        return "POST", f"/playbacks/{tracks[0].partition('/')[0]}/position", body

    await start_playbacks(2 * CONNECTION_COUNT)
    initial_usage = read_usage()
    await asyncio.gather(*(start_playbacks(playback_count // 10) for _ in range(10)))
    idle = await measure_phase(2, lambda tracks, round_index: None)
    authorized = await measure_phase(4, lambda tracks, index: ("GET", f"/cdn-authorizations/{tracks[index % 2]}", None))
    reported = await measure_phase(2, make_report)
    return {
        role: {
            "idle_us_per_playback_second": round(1e6 * idle[role][0], 1),
            "authorization_us": round(4e6 * (authorized[role][0] - idle[role][0]), 1),
            "report_us": round(2e6 * (reported[role][0] - idle[role][0]), 1),
            "authorized_kib_per_playback": round(
                1024 * (authorized[role][1] - initial_usage[role][1]) / playback_count, 1
            ),
            "reporting_kib_per_playback": round(
                1024 * (reported[role][1] - initial_usage[role][1]) / playback_count, 1
            ),
        }
        for role in ROLES
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="the parent of the cluster's directory, such as /dev/shm")
    parser.add_argument("--playbacks", type=int, default=5000)
    parser.add_argument("--duration-s", type=int, default=16, help="of each phase, up to 40")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        cluster, film = LocalCluster(Path(directory, "cluster")), Path(directory, "film.mp4")
        subprocess.run([REPOSITORY / "scripts/generate-film", film, "120", "0.1", "1", "160x90"], check=True)
        cluster.up({"gateway.worker_threads": 1}, group_size=8, spares=0, with_tls=True)
        try:
            cluster.run("ingest", film, "--as-tracks")
            print(json.dumps(asyncio.run(measure_playbacks(cluster, arguments.playbacks, arguments.duration_s))))
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
