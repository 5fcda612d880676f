"""Plays HTTP players from file servers with known faults, and expects the checker to find each fault."""

import re
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from tests.support.load_run import LoadRun

# The tracks of the test's titles are the renditions 0 to 2 and the audio tracks 3 and 4.
SEGMENT_PATH = re.compile(r"/video/(?P<title>\d+)-(?P<track>\d+)-(?P<unit>\d+)\.m4s")
Files = dict[str, bytes]


@dataclass
class FileServers:
    """Two servers with the same files."""

    files: Files = field(default_factory=dict)
    addresses: list[str] = field(default_factory=list)
    # Takes the server's index and the path. If it returns true, the response stops halfway and stays silent.
    is_silent: Callable[[int, str], bool] = lambda _index, _path: False
    is_stopping: threading.Event = field(default_factory=threading.Event)

    @property
    def flags(self) -> list[str]:
        return ["--two-copies", "--servers", *self.addresses]

    def create_handler(self, index: int) -> type[BaseHTTPRequestHandler]:
        servers = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_PUT(self) -> None:
                servers.files[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
                self.send_head(201, 0)

            def do_GET(self) -> None:
                offset = int(self.headers.get("Range", "bytes=0-")[6:-1])
                body = servers.files[self.path][offset:]
                self.send_head(206 if offset else 200, len(body))
                if servers.is_silent(index, self.path):
                    self.wfile.write(body[: len(body) // 2])
                    servers.is_stopping.wait()
                    self.close_connection = True
                else:
                    self.wfile.write(body)

            def send_head(self, status: int, length: int) -> None:
                self.send_response_only(status)
                self.send_header("Content-Length", str(length))
                self.end_headers()

        return Handler


@pytest.fixture
def servers() -> Iterator[FileServers]:
    servers = FileServers()
    listeners = [ThreadingHTTPServer(("127.0.0.1", 0), servers.create_handler(index), False) for index in range(2)]
    for listener in listeners:
        listener.request_queue_size = 128
        listener.server_bind()
        listener.server_activate()
        servers.addresses.append(f"127.0.0.1:{listener.server_port}")
        threading.Thread(target=listener.serve_forever, args=(0.05,)).start()
    yield servers
    servers.is_stopping.set()
    for listener in listeners:
        listener.shutdown()
        listener.server_close()


def upload_library(path: Path, servers: FileServers, **changes: Any) -> LoadRun:
    run = LoadRun(path, **changes)
    run.run_command("upload-segments", *servers.flags)
    return run


def test_correct_servers_pass_through_seeks_and_reconnects(tmp_path: Path, servers: FileServers) -> None:
    events = [
        {"at_s": 1, "action": "seek_burst", "fraction": 1, "over_s": 0},
        {"at_s": 4, "action": "reconnect", "fraction": 1},
    ]
    run = upload_library(tmp_path, servers, events=events)
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["failures"] == []
    assert (report["quality_share"], report["top_quality_share"], report["gateway_byte_share"]) == (1, 1, 0)
    assert len(run.list_events("seek")) == len(run.list_events("resume")) == 6


def test_players_continue_after_a_pause(tmp_path: Path, servers: FileServers) -> None:
    run = upload_library(tmp_path, servers, duration_s=14, viewers={"pauses_per_minute": 120})
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["failures"] == [] and len(run.list_events("unpause")) == 6


def test_ffmpeg_decodes_every_frame_of_the_static_files(tmp_path: Path, servers: FileServers) -> None:
    upload_library(tmp_path, servers, library={"titles": 1, "duration_s": [6, 6]})
    url = f"http://{servers.addresses[0]}/video/0-master.m3u8"
    command = ["ffprobe", "-v", "error", "-count_frames", "-show_entries", "stream=codec_name,width,nb_read_frames"]
    result = subprocess.run([*command, "-of", "csv", url], capture_output=True, text=True, check=True)
    assert result.stderr == ""
    streams = sorted(line for line in result.stdout.split() if line.startswith("stream,"))
    assert sorted(set(streams)) == ["stream,aac,375", "stream,h264,16,150", "stream,h264,32,150", "stream,h264,48,150"]


def alter_segments(files: Files, tracks: set[int], alter: Callable[[str, int, int], bytes]) -> None:
    """`alter` takes the path's prefix, the track and the unit."""
    matches = [match for path in files if (match := SEGMENT_PATH.fullmatch(path)) and int(match["track"]) in tracks]
    files |= {match[0]: alter(f"/video/{match['title']}", int(match["track"]), int(match["unit"])) for match in matches}


def flip_bit(files: Files, tracks: set[int]) -> None:
    def flip_payload_bit(prefix: str, track: int, unit: int) -> bytes:
        segment = bytearray(files[f"{prefix}-{track}-{unit}.m4s"])
        segment[-20] ^= 1
        return bytes(segment)

    alter_segments(files, tracks, flip_payload_bit)


def serve_next_segment(files: Files) -> None:
    alter_segments(files, {0}, lambda prefix, track, unit: files[f"{prefix}-{track}-{min(unit + 1, 29)}.m4s"])


def omit_segment_from_playlists(files: Files) -> None:
    files |= {path: re.sub(rb"#EXTINF.*\n.*-15\.m4s\n", b"", files[path]) for path in files if path.endswith(".m3u8")}


def serve_lower_segments(files: Files) -> None:
    alter_segments(files, {0}, lambda prefix, _track, unit: files[f"{prefix}-1-{unit}.m4s"])


def serve_lower_playlist(files: Files) -> None:
    files |= {f"/video/{title}-0.m3u8": files[f"/video/{title}-1.m3u8"] for title in range(2)}


@pytest.mark.parametrize(
    "inject_fault",
    [
        pytest.param(lambda files: flip_bit(files, {0}), id="wrong video bit"),
        pytest.param(lambda files: flip_bit(files, {3, 4}), id="wrong audio bit"),
        serve_next_segment,
        omit_segment_from_playlists,
        serve_lower_segments,
        serve_lower_playlist,
    ],
)
def test_wrong_content_fails_the_run(
    tmp_path: Path, servers: FileServers, inject_fault: Callable[[Files], None]
) -> None:
    run = upload_library(tmp_path, servers, duration_s=2)
    inject_fault(servers.files)
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["wrong_units"] >= 6 and not report["passed"]


def test_unlisted_rendition_lowers_only_the_top_quality_share(tmp_path: Path, servers: FileServers) -> None:
    run = upload_library(tmp_path, servers, duration_s=2, library={"vbr_peak_ratio": 1})
    for title in range(2):
        path = f"/video/{title}-master.m3u8"
        servers.files[path] = re.sub(rb"#EXT-X-STREAM-INF.*\n.*\n", b"", servers.files[path], count=1)
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["quality_share"] == 1
    assert report["top_quality_share"] == pytest.approx((0.25 + 0.128) / (0.5 + 0.128), abs=1e-4)


def test_narrow_downlink_lowers_the_quality_share(tmp_path: Path, servers: FileServers) -> None:
    run = upload_library(tmp_path, servers, library={"vbr_peak_ratio": 1}, viewers={"downlink_mbit": 0.55})
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["wrong_units"] == 0 and report["quality_share"] == report["top_quality_share"] < 0.9


@pytest.mark.parametrize("player", ["http_tuned", "http_default"])
def test_silent_segment_is_a_stall(tmp_path: Path, servers: FileServers, player: str) -> None:
    crowd = {"at_s": 0, "action": "flash_crowd", "count": 3, "over_s": 0}
    run = upload_library(tmp_path, servers, duration_s=5, events=[crowd], viewers={"count": 0, "players": {player: 1}})
    servers.is_silent = lambda _index, path: path.endswith("-1.m4s")
    report = run.play_and_check("play-segments", *servers.flags)
    assert (report["stalled_viewers"], report["stalled_viewers_at_end"], report["wrong_units"]) == (3, 3, 0)


@pytest.mark.parametrize("player, duration_s", [("http_tuned", 5), ("http_default", 14)])
def test_player_continues_from_the_other_copy(
    tmp_path: Path, servers: FileServers, player: str, duration_s: int
) -> None:
    crowd = {"at_s": 0, "action": "flash_crowd", "count": 8, "over_s": 0}
    viewers = {"count": 0, "players": {player: 1}}
    run = upload_library(tmp_path, servers, duration_s=duration_s, events=[crowd], viewers=viewers)
    # By then, the player's buffer covers its timeout.
    silent_suffix = "-2.m4s" if player == "http_tuned" else "-8.m4s"
    servers.is_silent = lambda index, path: index == 0 and path.endswith(silent_suffix)
    report = run.play_and_check("play-segments", *servers.flags)
    assert report["failures"] == [] and run.list_events("retry")
    # Only the loader keeps the first half of the segment.
    assert bool(run.list_events("discard")) == (player == "http_default")
