"""The film, its copy on a file server, and the faults of the player tests."""

import itertools
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urljoin
from xml.etree import ElementTree

from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.playback import Playback
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tools.players.players import DASH, HLS

TITLE = "film"
REFUSAL_PERIOD_S = 3  # A group is full when it has refused every viewer for this long.
CLIP_DURATION_S = 16  # A whole number of GOPs and of AAC frames.
# Frame size -> share of the top bitrate.
RENDITIONS = {"160x90": 0.15, "256x144": 0.4, "320x180": 1}


def ingest_renditions(cluster: LocalCluster, directory: Path, duration_s: int, top_bitrate_mbit: float) -> None:
    def encode_rendition(size: str) -> Path:
        clip, film = directory / f"clip-{size}.mp4", directory / f"film-{size}.mp4"
        arguments = map(str, [clip, CLIP_DURATION_S, top_bitrate_mbit * RENDITIONS[size], 0, size])
        subprocess.run([REPOSITORY / "scripts" / "generate-film", *arguments], check=True)
        command = (
            f"ffmpeg -nostdin -loglevel error -stream_loop -1 -i {clip.name} -f lavfi -i sine=sample_rate=48000 "
            f"-map 0:v -map 1 -t {duration_s} -c:v copy -c:a aac -aac_coder fast -b:a 32k {film.name}"
        )
        subprocess.run(command.split(), cwd=directory, check=True)
        return film

    with ThreadPoolExecutor() as pool:
        films = list(pool.map(encode_rendition, RENDITIONS))
    cluster.run("ingest", *films, "--title", TITLE, timeout_s=600)
    for film in films:
        film.unlink()


def issue_base_url(cluster: LocalCluster) -> str:
    return issue_url(cluster, TITLE).removesuffix(HLS)


def list_dash_segments(manifest: bytes) -> list[str]:
    """An MPD names the segments by their times, unlike the playlists."""
    return [
        template.attrib["media"].replace("$Time$", str(int(run.attrib["t"]) + index * int(run.attrib["d"])))
        for template in ElementTree.fromstring(manifest).iterfind(".//{*}SegmentTemplate")
        for run in template.iterfind(".//{*}S")
        for index in range(int(run.attrib["r"]) + 1)
    ]


def copy_presentation(cluster: LocalCluster, output_directory: Path) -> None:
    """Writes the manifests and segments that the gateway serves."""
    client = HlsClient(cluster, issue_url(cluster, TITLE))

    def copy_file(path: str) -> None:
        content = client.fetch_body(path)
        (output_directory / path).parent.mkdir(parents=True, exist_ok=True)
        (output_directory / path).write_bytes(content)
        if path.endswith(".m3u8"):
            for attribute_uri, line_uri in re.findall(r'URI="(.+?)"|^([^#\n].*)', content.decode(), re.MULTILINE):
                copy_file(urljoin(path, attribute_uri or line_uri))
        if path == DASH:
            for segment_path in list_dash_segments(content):
                copy_file(segment_path)

    copy_file(HLS)
    copy_file(DASH)
    client.report_position(0, "stopped")


def fill_group_and_inject_faults(cluster: LocalCluster, max_start_s: int) -> list[Playback]:
    """Starts viewers until the group refuses them, then kills a node and the head-ends. Returns those viewers."""
    viewers: list[Playback] = []
    admission_time = time.monotonic()
    for index in itertools.count():
        viewer = cluster.play(TITLE, "--rendition", len(RENDITIONS) - 1, "--from", index * 37 % max_start_s)
        event = wait_until(viewer.events.copy, "the head-end answers")[0]
        if event["event"] == "admitted":
            viewers.append(viewer)
            admission_time = time.monotonic()
        elif time.monotonic() - admission_time > REFUSAL_PERIOD_S:
            break
    assert viewers, f"no viewer was admitted: {event}"
    cluster.kill_node(0, 1)
    cluster.kill_all("headends")
    return viewers
