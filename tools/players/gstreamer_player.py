"""Usage: gstreamer_player.py ELEMENT. Plays like gst-play-1.0, with the element "playbin" or "playbin3".

Standard input is a socket, on which the program serves the subset of mpv's JSON protocol that IpcPlayer uses.
"""

import contextlib
import json
import socket
import sys
import threading
import time
from collections import deque
from pathlib import Path
from typing import Any

import gi  # type: ignore[import]

gi.require_version("Gst", "1.0")
from gi.repository import GLib, Gst  # type: ignore[import]  # noqa: E402


def wait_for_other_threads(_pad: Any, info: Any) -> Any:
    """Holds a seek, after adaptivedemux2 has paused its scheduler, until each other thread has been idle once.

    GStreamer 1.22 fails to cancel a request that its download thread, which has no name, has not yet taken from its
    queue. See journal/bugs/player-gstreamer-seek-race.md.
    """
    if info.get_event().type == Gst.EventType.FLUSH_START:
        for task in Path("/proc/self/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has exited.
                while int(task.name) != threading.get_native_id() and ") S " not in (task / "stat").read_text():
                    time.sleep(0.001)
    return Gst.PadProbeReturn.OK


class Pipeline:
    def __init__(self, element_name: str) -> None:
        self.speed = 1.0
        self.pending_seeks: deque[int] = deque(maxlen=1)
        GLib.timeout_add(20, self.start_pending_seek)
        self.video_sink = Gst.ElementFactory.make("fakevideosink")
        self.video_sink.get_static_pad("sink").add_probe(Gst.PadProbeType.EVENT_FLUSH, wait_for_other_threads)
        self.playbin = Gst.ElementFactory.make(element_name)
        self.playbin.set_property("video-sink", self.video_sink)
        self.playbin.set_property("audio-sink", Gst.ElementFactory.make("fakeaudiosink"))
        bus = self.playbin.get_bus()
        bus.add_signal_watch()
        bus.connect("message::buffering", self.handle_buffering)
        bus.connect("message::error", lambda _, message: print(*message.parse_error(), file=sys.stderr))

    def handle_buffering(self, _bus: Any, message: Any) -> None:
        self.playbin.set_state(Gst.State.PLAYING if message.parse_buffering() == 100 else Gst.State.PAUSED)

    def start_pending_seek(self) -> bool:
        """As GStreamer's manual asks, a seek waits for the end of the previous one."""
        if self.playbin.get_state(0)[0] != Gst.StateChangeReturn.ASYNC and self.pending_seeks:
            flags = Gst.SeekFlags.FLUSH | Gst.SeekFlags.ACCURATE
            position_ns = self.pending_seeks.pop()
            self.playbin.seek(self.speed, Gst.Format.TIME, flags, Gst.SeekType.SET, position_ns, Gst.SeekType.NONE, 0)
        return True

    def run_command(self, command: list[Any]) -> Any:
        match command:
            case ["loadfile", url]:
                self.playbin.set_property("uri", url)
                self.playbin.set_state(Gst.State.PLAYING)
            case ["seek", position_s, "absolute"]:
                self.pending_seeks.append(round(position_s * Gst.SECOND))
            case ["set_property", "speed", speed]:
                self.speed = speed
                self.pending_seeks.append(self.playbin.query_position(Gst.Format.TIME)[1])
            case ["get_property", "time-pos"]:
                # A position query follows the clock, and would advance during an underrun.
                if sample := self.video_sink.get_property("last-sample"):
                    frame_time_ns = max(sample.get_buffer().pts, sample.get_segment().start)
                    return sample.get_segment().to_stream_time(Gst.Format.TIME, frame_time_ns) / Gst.SECOND
            case ["get_property", "height"]:
                caps = self.video_sink.get_static_pad("sink").get_current_caps()
                return caps.get_structure(0).get_value("height") if caps else None
        return None


if __name__ == "__main__":
    Gst.init(None)
    pipeline = Pipeline(sys.argv[1])
    threading.Thread(target=GLib.MainLoop().run, daemon=True).start()
    connection = socket.socket(fileno=sys.stdin.fileno())
    for line in connection.makefile():
        reply = {"error": "success", "data": pipeline.run_command(json.loads(line)["command"])}
        connection.sendall(json.dumps(reply).encode() + b"\n")
