"""The requests that a player makes to a gateway."""

import itertools
import re
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from tests.support.local_cluster import LocalCluster, Response


def issue_url(cluster: LocalCluster, *arguments: object) -> str:
    return cluster.run("url", *arguments).stdout.strip()


def ingest_film(cluster: LocalCluster, *paths: Path) -> str:
    """Returns the title's HLS URL."""
    cluster.run("ingest", *paths, "--title", "film")
    return issue_url(cluster, "film")


def look_up_stream(cluster: LocalCluster, stream_id: str) -> Any:
    return cluster.request("GET", f"/v1/streams/{stream_id}").json


def count_reservations(cluster: LocalCluster) -> list[int]:
    """Returns the count of each group."""
    return [group["admitted_viewers"] for group in cluster.get_status()["groups"]]


def start_until_refused(cluster: LocalCluster, url: str) -> str:
    """Starts playbacks until one is refused, and returns the refusal's message."""
    while (response := cluster.request("GET", url, role=None)).status == 200:
        pass
    assert response.status == 503 and int(response.headers["retry-after"]) > 0
    return str(response.json["error"]["message"])


class HlsClient:
    """One playback, started by fetching the master playlist at `url`."""

    def __init__(self, cluster: LocalCluster, url: str) -> None:
        self.cluster = cluster
        self.base_url = url
        self.master_playlist = self.fetch_body("").decode()
        variants = re.findall(r"^([^#].*/)?tracks/([^/]+)/playlist.m3u8$", self.master_playlist, re.MULTILINE)
        self.base_url = urljoin(url, variants[0][0] or ".")
        self.video_tracks: list[str] = list(dict.fromkeys(track for _, track in variants))

    @property
    def renditions(self) -> list[int]:
        """Returns the listed renditions. A stored track's id does not state its rendition, so those are probed."""
        if "." in self.video_tracks[0]:
            return sorted(int(track.partition(".")[0]) for track in self.video_tracks)
        indexes = (index for index in range(32) if self.send_request(f"{index}/0/init.mp4").status == 200)
        return list(itertools.islice(indexes, len(self.video_tracks)))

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


def resume_playback(cluster: LocalCluster, url: str, stream_id: str) -> tuple[HlsClient, float]:
    """Resumes a stream through the link of `url`, and returns its playback and position."""
    response = cluster.request("POST", urljoin(url, "playbacks"), {"stream_id": stream_id}, role=None)
    assert response.status == 200, response.body
    return HlsClient(cluster, urljoin(url, response.json["url"] + "master.m3u8")), response.json["position_s"]
