"""One interface to standard players, each with its default settings."""

import json
import socket
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Protocol

from tests.browser.chromium import start_chromium

COMMAND_TIMEOUT_S = 60


class Player(Protocol):
    def open_url(self, url: str) -> None:
        """Starts to load and play `url`."""

    def seek_to(self, position_s: float) -> None:
        """Starts a seek."""

    def set_speed(self, speed: float) -> None:
        """1 is real time."""

    def get_position(self) -> float:
        """Returns the playhead in seconds, or 0 if there is none."""

    def get_height(self) -> int:
        """Returns the height of the displayed frame, or 0 if there is none."""

    def close(self) -> None:
        """Ends the player's processes."""


class BrowserPlayer:
    """A library in Chromium. `open_script` attaches it to `video` and loads `arguments[0]`."""

    def __init__(self, open_script: str) -> None:
        self.open_script = open_script
        self.browser: Any = start_chromium()
        self.browser.get(Path(__file__).with_name("libraries.html").as_uri())

    def open_url(self, url: str) -> None:
        self.browser.execute_script(self.open_script, url)

    def seek_to(self, position_s: float) -> None:
        self.browser.execute_script("video.currentTime = arguments[0]", position_s)

    def set_speed(self, speed: float) -> None:
        self.browser.execute_script("video.playbackRate = arguments[0]", speed)

    def get_position(self) -> float:
        return float(self.browser.execute_script("return video.currentTime"))

    def get_height(self) -> int:
        return int(self.browser.execute_script("return video.videoHeight"))

    def close(self) -> None:
        self.browser.quit()


class IpcPlayer:
    """A process that serves mpv's JSON protocol on its standard input."""

    def __init__(self, *command: str) -> None:
        self.connection, child_connection = socket.socketpair()
        self.connection.settimeout(COMMAND_TIMEOUT_S)
        self.replies = self.connection.makefile()
        with child_connection:
            self.process = subprocess.Popen(command, stdin=child_connection.fileno())
        self.get_position()  # The start of the process is not part of a start wait.

    def run_command(self, *command: object) -> Any:
        self.connection.sendall(json.dumps({"command": command}).encode() + b"\n")
        for message in map(json.loads, self.replies):
            if "event" not in message:
                return message.get("data")
        raise ConnectionError(f"{self.process.args!r} exited with status {self.process.wait()}")

    def open_url(self, url: str) -> None:
        self.run_command("loadfile", url)

    def seek_to(self, position_s: float) -> None:
        self.run_command("seek", position_s, "absolute")

    def set_speed(self, speed: float) -> None:
        self.run_command("set_property", "speed", speed)

    def get_position(self) -> float:
        return float(self.run_command("get_property", "time-pos") or 0)

    def get_height(self) -> int:
        return int(self.run_command("get_property", "height") or 0)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.replies.close()
        self.connection.close()


@dataclass(frozen=True)
class PlayerKind:
    start_player: Callable[[], Player]
    manifest_name: str
    is_adaptive: bool = True
    can_seek: bool = True


HLS, DASH = "master.m3u8", "manifest.mpd"
HLS_JS = "window.player = new Hls(); player.loadSource(arguments[0]); player.attachMedia(video)"
DASH_JS = "window.player = dashjs.MediaPlayer().create(); player.initialize(video, arguments[0], true)"
SHAKA = "window.player = new shaka.Player(); player.attach(video).then(() => player.load(arguments[0]))"
MPV = "mpv --no-config --no-terminal --idle --vo=null --ao=null --input-ipc-client=fd://0".split()
GSTREAMER = [sys.executable, str(Path(__file__).with_name("gstreamer_player.py"))]

DEFAULT_PLAYER_KINDS = {
    "hls.js": PlayerKind(partial(BrowserPlayer, HLS_JS), HLS),
    "dash.js": PlayerKind(partial(BrowserPlayer, DASH_JS), DASH),
    "shaka-hls": PlayerKind(partial(BrowserPlayer, SHAKA), HLS),
    "shaka-dash": PlayerKind(partial(BrowserPlayer, SHAKA), DASH),
    "mpv-hls": PlayerKind(partial(IpcPlayer, *MPV), HLS, is_adaptive=False, can_seek=False),
    "mpv-dash": PlayerKind(partial(IpcPlayer, *MPV), DASH, is_adaptive=False),
    "gstreamer-hls": PlayerKind(partial(IpcPlayer, *GSTREAMER, "playbin3"), HLS),
    "gstreamer-dash": PlayerKind(partial(IpcPlayer, *GSTREAMER, "playbin3"), DASH),
}
# In Debian 12's versions, the others also fail on a file server: FFmpeg 5.1 cannot seek in HLS with MP4 segments, and
# GStreamer's older demuxers sometimes crash or deadlock.
PLAYER_KINDS = DEFAULT_PLAYER_KINDS | {
    "mpv-hls-seeks": PlayerKind(partial(IpcPlayer, *MPV), HLS, is_adaptive=False),
    "playbin-hls": PlayerKind(partial(IpcPlayer, *GSTREAMER, "playbin"), HLS),
    "playbin-dash": PlayerKind(partial(IpcPlayer, *GSTREAMER, "playbin"), DASH),
}
