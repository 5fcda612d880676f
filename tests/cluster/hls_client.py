"""The requests that a player makes to a gateway."""

import re
from pathlib import Path
from urllib.parse import urljoin

from tests.cluster.local_cluster import LocalCluster, Response


def issue_url(cluster: LocalCluster, *arguments: object) -> str:
    return cluster.run("url", *arguments).stdout.strip()


def ingest_film(cluster: LocalCluster, *paths: Path) -> str:
    """Returns the title's HLS URL."""
    cluster.run("ingest", *paths, "--title", "film")
    return issue_url(cluster, "film")


class HlsClient:
    """One playback, started by fetching the master playlist at `url`."""

    def __init__(self, cluster: LocalCluster, url: str) -> None:
        self.cluster = cluster
        self.base_url = url
        self.master_playlist = self.fetch_body("").decode()
        self.base_url = urljoin(url, re.findall(r"\.\./\.\./playbacks/[^/]+/", self.master_playlist)[0])

    def send_request(self, path: str, body: object = None) -> Response:
        return self.cluster.request("GET" if body is None else "POST", urljoin(self.base_url, path), body, role=None)

    def fetch_body(self, path: str) -> bytes:
        response = self.send_request(path)
        assert response.status == 200, response.body
        return response.body

    def fetch_durations(self, track_path: str) -> list[float]:
        playlist = self.fetch_body(f"{track_path}/playlist.m3u8").decode()
        return [float(duration) for duration in re.findall(r"#EXTINF:([\d.]+)", playlist)]

    def report_position(self, position_s: float, state: str = "playing") -> str:
        """Returns the id of the stream that holds the position."""
        response = self.send_request("position", {"position_s": position_s, "state": state})
        assert response.status == 200, response.body
        return str(response.json["stream_id"])
