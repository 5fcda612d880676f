"""While it has capacity, a gateway answers requests in any order and at any rate, as a file server does."""

import http.client
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.local_cluster import LocalCluster

DURATION_S = 160
SEGMENT_COUNT = DURATION_S // 2


def begin_request(client: HlsClient, path: str) -> http.client.HTTPConnection:
    url = urlsplit(client.base_url + path)
    connection = http.client.HTTPConnection(url.netloc)
    connection.request("GET", url.path)
    return connection


@pytest.mark.sanitized
def test_segments_are_served_in_any_order_and_at_any_rate(cluster: LocalCluster, make_film: MakeFilm) -> None:
    url = ingest_film(cluster, make_film(duration_s=DURATION_S, bitrate_mbit=0.2))
    paths = [f"0/{track}/{index}.m4s" for index in range(SEGMENT_COUNT) for track in (0, 1)]
    client = HlsClient(cluster, url)
    start_time = time.monotonic()
    expected_segments = {path: client.fetch_body(path) for path in paths}
    assert time.monotonic() - start_time < DURATION_S / 8

    def check_segments(requested_paths: list[str], connection_count: int) -> None:
        with ThreadPoolExecutor(connection_count) as executor:
            segments = list(executor.map(HlsClient(cluster, url).fetch_body, requested_paths))
        assert segments == [expected_segments[path] for path in requested_paths]

    cluster.kill_node(0, 3)
    check_segments(paths, connection_count=8)
    for audio_offset in (-36, -7, 7, 30):
        pairs = [(f"0/0/{index}.m4s", f"0/1/{index + audio_offset}.m4s") for index in range(36, 48)]
        for connection_count in (1, 2):
            check_segments([path for pair in pairs for path in pair], connection_count)
    check_segments(Random(1).sample(paths, 12), connection_count=6)


def test_aborted_requests_of_a_drag_cost_nothing(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    # The spare capacity of this link would need 40 s for the segments that the drag passes.
    cluster = start_cluster({"gateway.link_mbit": 0.6})
    client = HlsClient(cluster, ingest_film(cluster, make_film(duration_s=DURATION_S, bitrate_mbit=0.2)))
    client.fetch_body("0/0/0.m4s")
    with ExitStack() as cleanup:
        for node in cluster.get_status()["nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
            cleanup.callback(os.kill, node["pid"], signal.SIGCONT)
        for index in range(4, 34):
            begin_request(client, f"0/0/{index}.m4s").close()
        client.fetch_body("master.m3u8")
    start_time = time.monotonic()
    client.fetch_body("0/0/34.m4s")
    assert time.monotonic() - start_time < 10


def test_playlist_requests_do_not_delay_other_viewers(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    for arguments in (
        "-f lavfi -i testsrc2=size=32x32:rate=0.5 -frames:v 1000 -c:v libx264 -g 1 -bf 0 -crf 51 part.mp4",
        "-stream_loop 99 -i part.mp4 -c copy -movflags +frag_keyframe+empty_moov+default_base_moof long.mp4",
    ):
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *arguments.split()], cwd=tmp_path, check=True)
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3)
    cluster.run("ingest", tmp_path / "long.mp4")
    long_client = HlsClient(cluster, issue_url(cluster, "long"))
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    with ExitStack() as cleanup:
        for path in ("0/0/playlist.m3u8", "manifest.mpd") * 400:
            cleanup.enter_context(closing(begin_request(long_client, path)))
        start_time = time.monotonic()
        client.fetch_body("0/0/0.m4s")
        assert time.monotonic() - start_time < 6
