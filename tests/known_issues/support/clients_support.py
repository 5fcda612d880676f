"""A temporary cluster and a Chromium page with the packed loader."""

import contextlib
import functools
import os
import signal
import tempfile
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from tests.known_issues.support.local_cluster import check_setup
from tests.browser.chromium import start_chromium  # noqa: E402
from tests.browser.emulated_network import EmulatedNetwork  # noqa: E402,F401
from tests.browser.loader_package import install_loader  # noqa: E402
from tests.browser.loader_page import LoaderPage, encode_film  # noqa: E402,F401
from tests.support.local_cluster import LocalCluster, kill_process  # noqa: E402,F401

# The three examples of the package's README. `config.hasShortBuffer` adds the settings of docs/loader.md for 6 s.
PAGE = """<!doctype html><meta charset="utf-8"><video id="video" autoplay></video>
<script src="node_modules/hls.js/dist/hls.min.js"></script>
<script src="node_modules/dashjs/dist/modern/umd/dash.all.min.js"></script>
<script src="node_modules/shaka-player/dist/shaka-player.compiled.js"></script>
<script type="module">
import * as loader from "./node_modules/stripecast-loader/dist/index.js";
window.loader = loader;
window.config = {hasShortBuffer: false, usesAdapter: true, hls: {}};
const getSeconds = (window.getSeconds = () => performance.now() / 1000);
const log = (window.log = {frames: [], requests: [], seeks: [], errors: [], warnings: [], ended: []});
performance.setResourceTimingBufferSize(100000);
addEventListener("unhandledrejection", ({reason}) => log.warnings.push(`unhandled ${reason}`));
addEventListener("error", ({message}) => log.warnings.push(`uncaught ${message}`));
const loadShaka = async (playback, url) => {
  const player = new shaka.Player();
  if (config.hasShortBuffer) player.configure({streaming: {bufferingGoal: 4, updateIntervalSeconds: 0.1}});
  player.addEventListener("error", ({detail}) => (detail.severity === 2 ? log.errors : log.warnings).push(detail.code));
  if (config.usesAdapter) loader.attachShakaLoader(playback, player, shaka);
  await player.attach(video);
  player.load(url, playback.positionSeconds).catch((error) => log.errors.push(error.code));
  return player;
};
const libraries = {
  hls(playback) {
    const hls = new Hls({
      ...(config.usesAdapter && {loader: loader.createHlsLoader(playback, Hls)}),
      startPosition: playback.positionSeconds,
      ...(config.hasShortBuffer && {maxBufferLength: 4, maxMaxBufferLength: 4}),
      ...config.hls,
    });
    hls.on(Hls.Events.ERROR, (_event, {fatal, details, error}) =>
      (fatal ? log.errors : log.warnings).push(`${details}: ${error?.message.slice(0, 100)}`));
    hls.loadSource(playback.hlsUrl);
    hls.attachMedia(video);
    return hls;
  },
  dash(playback) {
    const player = dashjs.MediaPlayer().create();
    const buffer = {bufferTimeDefault: 6, bufferTimeAtTopQuality: 6, bufferTimeAtTopQualityLongForm: 6};
    if (config.hasShortBuffer) player.updateSettings({streaming: {buffer, scheduling: {defaultTimeout: 100}}});
    player.on("error", ({error}) => log.errors.push(error.message.slice(-100)));
    if (config.usesAdapter) loader.attachDashLoader(playback, player);
    player.initialize(video, playback.dashUrl, true, playback.positionSeconds);
    return player;
  },
  shaka: (playback) => loadShaka(playback, playback.dashUrl),
  shaka_hls: (playback) => loadShaka(playback, playback.hlsUrl),
};
window.startPlayback = async (library, signedUrl, options) => {
  const seek = {time: getSeconds()};
  log.seeks.push(seek);
  const onEnded = (error) => log.ended.push(`${error.status} ${error.message}`);
  window.playback = await loader.openPlayback(signedUrl, {video, onEnded, ...options});
  seek.target = playback.positionSeconds;
  window.player = await libraries[library](playback);
};
window.seekTo = (target) => {
  log.seeks.push({time: getSeconds(), target});
  video.currentTime = target;
};
window.getBufferEnd = () => {
  for (let index = 0; index < video.buffered.length; ++index)
    if (video.buffered.start(index) <= video.currentTime + 0.1 && video.buffered.end(index) >= video.currentTime)
      return video.buffered.end(index);
  return video.currentTime;
};
const sendRequest = fetch;
window.fetch = async (url, options = {}) => {
  const {method = "GET", headers, body} = options;
  const request = {time: getSeconds(), position: video.currentTime, url: String(url), method,
    range: headers?.Range, body};
  log.requests.push(request);
  if (method === "GET" && window.faults?.pattern.test(url) && faults.count-- > 0)
    await sendRequest(`/faults/${new URL(url).port}`, {method: "POST"});
  const response = await sendRequest(url, options);
  Object.assign(request, {status: response.status, headTime: getSeconds()});
  return response;
};
video.requestVideoFrameCallback(function recordFrame(_now, {presentationTime, mediaTime, presentedFrames}) {
  log.frames.push([presentationTime / 1000, mediaTime, presentedFrames]);
  video.requestVideoFrameCallback(recordFrame);
});
</script>"""


@contextlib.contextmanager
def create_work_directory():
    with tempfile.TemporaryDirectory(prefix="clients-", dir=os.environ.get("STRIPECAST_CASE_DIRECTORY")) as directory:
        yield Path(directory)


@contextlib.contextmanager
def run_cluster(directory, settings=None, **flags):
    cluster = LocalCluster(directory / "cluster")
    try:
        cluster.up(settings, **flags)
        yield cluster
    finally:
        for lock_path in cluster.directory.glob("run/*-*.lock"):
            with contextlib.suppress(OSError):
                cluster.signal_process(lock_path.stem, signal.SIGCONT)
        cluster.end_processes()


def create_project(directory):
    """Packs the loader, and installs it beside the three libraries."""
    check_setup(Path("web/node_modules/hls.js").exists(), "web/node_modules is missing; run `npm ci` in web")
    (directory / "npm").mkdir()
    project = install_loader(directory / "npm")
    (project / "index.html").write_text(PAGE)
    (project / "other.html").write_text("<!doctype html><title>Another page</title>")
    return project


@contextlib.contextmanager
def open_page(project, network, **config):
    """Yields a LoaderPage. Its attribute `url` is the page's."""

    class Handler(SimpleHTTPRequestHandler):
        def do_POST(self):
            page.on_fault_request(int(self.path.rsplit("/", 1)[1]))
            self.send_response_only(204)
            self.end_headers()

        def log_message(self, *_arguments):
            pass

    with (
        network.run_proxy(),
        ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=project)) as server,
        start_chromium("--ignore-certificate-errors", *network.list_chromium_flags()) as browser,
    ):
        page = LoaderPage(browser)
        page.url = f"http://localhost:{server.server_port}/"
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            load_page(page, **config)
            yield page
        finally:
            server.shutdown()


def load_page(page, **config):
    page.browser.get(page.url)
    page.browser.execute_script("Object.assign(config, arguments[0])", config)


def sign_url(cluster, *arguments):
    return cluster.run("url", *arguments).stdout.strip()


def look_up_stream(cluster, stream_id):
    return cluster.request("GET", f"/v1/streams/{stream_id}", token=cluster.token).json


def count_reservations(cluster):
    return sum(group["admitted_viewers"] for group in cluster.get_status()["groups"])


def map_ports_to_nodes(cluster):
    return {urlsplit(node["public_url"]).port: node for node in cluster.get_status()["nodes"]}


def list_descendants(process_id):
    """Returns the ids of the processes below `process_id`."""
    children = [
        int(child) for path in Path(f"/proc/{process_id}/task").glob("*/children") for child in path.read_text().split()
    ]
    return children + [descendant for child in children for descendant in list_descendants(child)]
