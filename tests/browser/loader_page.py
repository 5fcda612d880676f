"""Drives loader_page.html, and judges a playback by its presented frames: Chromium's clock also runs in a freeze."""

import contextlib
import functools
import itertools
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.chromium import start_chromium
from tests.browser.emulated_network import EmulatedNetwork
from tests.support.polling import wait_until

LIBRARIES = ("hls", "dash", "shaka")
FRAME_RATE = 25
SEGMENT_S = 2
MAX_FRAME_DELAY_S = 0.25


def encode_film(path: Path, duration_s: int, bitrate_mbit: float) -> Path:
    """Filler data gives a tiny picture a constant bitrate, so it costs the network much and the decoder little."""
    rate = f"{bitrate_mbit}M"
    command = (
        f"ffmpeg -nostdin -loglevel error -f lavfi -i testsrc2=size=64x36:rate={FRAME_RATE} -f lavfi"
        f" -i sine=sample_rate=48000 -t {duration_s} -c:v libx264 -preset ultrafast -threads 1 -pix_fmt yuv420p"
        f" -g {FRAME_RATE * SEGMENT_S} -b:v {rate} -maxrate {rate} -bufsize 400k -x264-params nal-hrd=cbr:scenecut=0"
        " -c:a aac -aac_coder fast -b:a 96k"
    )
    subprocess.run([*command.split(), path], check=True)
    return path


@dataclass
class Verdict:
    waits_s: list[float]  # Until the first frame of the start and of each seek.
    defects: list[str]  # Freezes, skips, and the library's fatal errors.


class LoaderPage:
    def __init__(self, browser: WebDriver) -> None:
        self.browser = browser
        self.on_fault_request: Callable[[int], None] = lambda _port: None

    def evaluate_script(self, expression: str) -> Any:
        return self.browser.execute_script(f"return {expression}")

    def start_playback(self, library: str, signed_url: str, **options: object) -> None:
        self.browser.execute_script("return startPlayback(...arguments)", library, signed_url, options)

    def get_position_s(self) -> float:
        """Returns the media time of the latest presented frame."""
        return float(self.evaluate_script("log.frames.at(-1)?.[1] ?? -1"))

    def wait_for_position(self, position_s: float) -> None:
        wait_until(lambda: self.get_position_s() >= position_s, f"the frame at {position_s} s is presented", 60)

    def list_requests(self, pattern: str) -> list[dict[str, Any]]:
        """`pattern` is a JavaScript regular expression for the URL."""
        script = "return log.requests.filter(({url}) => new RegExp(arguments[0]).test(url))"
        return list(self.browser.execute_script(script, pattern))

    def get_video_track(self) -> str:
        script = """return (async () => {
          for (const {url} of log.requests.filter(({url}) => url.endsWith("map.json"))) {
            const map = JSON.parse(new TextDecoder().decode(await playback.loadFile(url, playback.signal)));
            if (map.kind === "video") return map.track;
          }
        })()"""
        return str(self.browser.execute_script(script))

    def intercept_unit(self, track: str, unit: int, action: Callable[[int], None], request_count: int = 1) -> None:
        """Calls `action` with the server's port before each of the first requests for that unit, to any server."""
        self.on_fault_request = action
        script = "window.faults = {pattern: new RegExp(arguments[0]), count: arguments[1]}"
        self.browser.execute_script(script, f"/{track}/{unit}(\\?|-|$)", request_count)

    def format_requests(self) -> str:
        """For the output of a failed test."""
        script = """log.requests.filter(({method}) => method !== "POST").map((request) => {
          const {time, headTime = NaN, position, method, url, range = "", status} = request;
          const entry = performance.getEntriesByName(url).find(({startTime}) => startTime >= 1000 * time);
          const times = [time, headTime, entry?.responseEnd / 1000, position].map((seconds) => seconds.toFixed(2));
          return [...times, method, new URL(url).port, ...url.split("/").slice(-2), range, status].join(" ");
        })"""
        return "\n".join(["start head end position", *self.evaluate_script(script)])

    def judge_frames(self) -> Verdict:
        log = self.evaluate_script("{frames: log.frames, seeks: log.seeks, errors: log.errors}")
        verdict = Verdict([], [f"error {error}" for error in log["errors"]])
        for seek, next_seek in itertools.pairwise([*log["seeks"], {"time": float("inf")}]):
            frames = [frame for frame in log["frames"] if seek["time"] <= frame[0] < next_seek["time"]]
            # A frame of the previous position may still be presented.
            frames = list(itertools.dropwhile(lambda frame: abs(frame[1] - seek["target"]) > SEGMENT_S, frames))
            verdict.waits_s.append(round(frames[0][0] - seek["time"], 2))
            if frames[0][1] - seek["target"] > MAX_FRAME_DELAY_S:
                verdict.defects.append(f"the seek to {seek['target']} s starts at {frames[0][1]} s")
            for before, after in itertools.pairwise(frames):
                # A busy page gets no callback for some presented frames.
                presented_s = (after[2] - before[2]) / FRAME_RATE
                freeze_s, skip_s = (after[index] - before[index] - presented_s for index in (0, 1))
                if max(freeze_s, abs(skip_s)) > MAX_FRAME_DELAY_S:
                    verdict.defects.append(f"at {before[1]:.2f} s: frozen for {freeze_s:.2f} s, skips {skip_s:.2f} s")
        return verdict


@contextlib.contextmanager
def open_loader_page(project: Path, network: EmulatedNetwork) -> Iterator[LoaderPage]:
    """`project` is from install_loader. The page itself does not pass through `network`."""

    class Handler(SimpleHTTPRequestHandler):
        def do_POST(self) -> None:
            page.on_fault_request(int(self.path.rsplit("/", 1)[1]))
            self.send_response_only(204)
            self.end_headers()

        def log_message(self, *_arguments: object) -> None:
            pass

    shutil.copy(Path(__file__).with_suffix(".html"), project / "index.html")
    with (
        network.run_proxy(),
        ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=project)) as server,
        start_chromium("--ignore-certificate-errors", *network.list_chromium_flags()) as browser,
    ):
        page = LoaderPage(browser)
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            browser.get(f"http://localhost:{server.server_port}/")
            yield page
        finally:
            server.shutdown()
            print(page.format_requests())
