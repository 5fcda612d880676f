"""A cluster with workers, an HTTP server for sources and webhooks, and downloads of a title's HLS tracks."""

import contextlib
import json
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urljoin, urlsplit

from tests.known_issues.support.local_cluster import LocalCluster, check_setup, wait_until
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import format_response, send_request

ENCODER_OPTIONS = "-c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -pix_fmt yuv420p -c:a aac"


class SourceHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        path = unquote(urlsplit(self.path).path)
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        self.server.requests.append((path, first, last))
        status = self.server.choose_status(path, first, last) if path in self.server.files else 404
        content = self.server.files.get(path, b"")
        body = content[first : last + 1] if status == 206 else b""
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if status == 206:
            self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(content)}")
            if self.server.sends_validator:
                self.send_header("ETag", f'"{hash(content):x}"')
        self.end_headers()
        with contextlib.suppress(OSError):
            self.wfile.write(body)

    def do_POST(self):
        self.server.webhooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


class SourceServer(ThreadingHTTPServer):
    """Serves `files`, a map from path to bytes, by range. `choose_status` runs before each response, and may block."""

    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), SourceHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.url = f"http://{self.address}"
        self.files, self.requests, self.webhooks = {}, [], []
        self.sends_validator = True
        self.choose_status = lambda path, first, last: 206
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add_file(self, path, content):
        """Returns the file's URL."""
        self.files[path] = content if isinstance(content, bytes) else Path(content).read_bytes()
        return self.url + path

    def handle_error(self, *_):
        pass


class PublishingCluster(LocalCluster):
    """One group of three nodes. With `server`, it has `worker_count` workers that may reach only that server."""

    def __init__(self, server=None, worker_count=1, lease_s=30, options=()):
        worker_options = []
        if server:
            worker_options = ["--workers", worker_count, "--set", f'worker.allowed_hosts=["{server.address}"]']
            worker_options += ["--set", 'worker.webhook_secret="test-secret"', "--set", f"worker.lease_s={lease_s}"]
        super().__init__("--group-size", 3, "--spares", 0, *worker_options, *options)

    def encode_noise(self, file_name, duration_s, seed=1, options="", size="160x90"):
        """Encodes H.264 at 25 frames/s and AAC at 48 kHz. Noise gives each packet a unique hash."""
        (self.directory / file_name).parent.mkdir(parents=True, exist_ok=True)
        self.run_ffmpeg(
            f"-f lavfi -i testsrc2=d={duration_s}:s={size},noise=alls=20:allf=t:all_seed={seed}"
            f" -f lavfi -i anoisesrc=d={duration_s}:r=48000:seed={seed} {ENCODER_OPTIONS} {options} {file_name}"
        )
        return self.directory / file_name

    def write_subtitles(self, file_name, text, start_times_s=(1, 3, 5)):
        cues = [
            f"{index + 1}\n00:00:{start_s:02},000 --> 00:00:{start_s:02},900\n{text} {index}\n\n"
            for index, start_s in enumerate(start_times_s)
        ]
        (path := self.directory / file_name).write_text("".join(cues))
        return path

    def create_job(self, title, *sources, **fields):
        status, content = self.call_api("POST", "/v1/jobs", {"title": title, "sources": sources, **fields})
        check_setup(status == 200, f"creation of the job: {format_response(status, content)}")
        return content["job_id"]

    def get_job(self, job_id):
        status, content = self.call_api("GET", f"/v1/jobs/{job_id}")
        return content if status == 200 else {}

    def wait_for_job(self, job_id, timeout_s=120):
        """Returns the job when it and its webhook have ended."""

        def get_ended_job():
            job = self.get_job(job_id)
            return job if job.get("ended_unix_s") and job["webhook_state"] != "pending" else None

        return wait_until(get_ended_job, timeout_s, f"end of job_id={job_id}")

    def describe_title(self, title):
        """Returns the entry of `stripecast titles --json`, or None."""
        entries = json.loads(self.run_cli("titles", "--json", check=True).stdout)
        return next((entry for entry in entries if entry["name"] == title), None)

    def list_tracks(self, title, kind=None):
        tracks = json.loads(self.run_cli("tracks", "list", title, "--json", check=True).stdout)
        return [track for track in tracks if kind in (None, track["kind"])]

    def list_child_ids(self, name):
        return list_child_ids(self.get_process_id(name))


def list_child_ids(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/children") if process_id else []
    return [int(text) for path in paths for text in path.read_text().split()]


class HlsTitle:
    """One playback of a title on the gateway."""

    def __init__(self, cluster, title):
        self.cluster, self.address = cluster, cluster.gateway_address
        link_path = cluster.sign_link(title)
        status, self.playback = send_request(self.address, "POST", link_path + "playbacks", {})
        check_setup(status == 200, f"playback of title={title}: {format_response(status, self.playback)}")
        self.path = urljoin(link_path, self.playback["url"])
        self.master_playlist = self.fetch_file(self.path + "master.m3u8").decode()

    def fetch_file(self, path):
        status, content = send_request(self.address, "GET", urljoin(self.path, path), timeout_s=40)
        check_setup(status == 200, f"path={path[-40:]}: {format_response(status, content)}")
        return content

    def list_variant_uris(self):
        return list(dict.fromkeys(parse_playlist_uris(self.master_playlist.encode())))

    def list_media(self, media_type):
        """Returns the attributes of each EXT-X-MEDIA tag with TYPE=`media_type`."""
        lines = re.findall(rf"^#EXT-X-MEDIA:(TYPE={media_type},.*)", self.master_playlist, re.MULTILINE)
        return [
            {key: value.strip('"') for key, value in re.findall(r'([A-Z-]+)=("[^"]*"|[^,]*)', line)} for line in lines
        ]

    def download_track(self, playlist_uri, file_name="served-track"):
        playlist = self.fetch_file(playlist_uri)
        uris = re.findall(r'#EXT-X-MAP:URI="([^"]+)"', playlist.decode()) + parse_playlist_uris(playlist)
        base_path, path = urljoin(self.path, playlist_uri), self.cluster.directory / file_name
        path.write_bytes(b"".join(self.fetch_file(urljoin(base_path, uri)) for uri in uris))
        return path

    def list_cues(self, playlist_uri):
        """Returns (start time in seconds, text) of each cue."""
        text = self.download_track(playlist_uri, f"{self.playback['stream_id']}.vtt").read_text(encoding="utf-8")
        cues = re.findall(r"^([\d:.]+) --> .*\n((?:(?!WEBVTT).+\n?)+)", text, re.MULTILINE)

        def parse_time(time_text):
            return sum(float(field) * 60**i for i, field in enumerate(time_text.split(":")[::-1]))

        return list(dict.fromkeys((parse_time(time_text), cue_text.strip()) for time_text, cue_text in cues))


def list_packets(path, stream, input_options=()):
    """Returns (presentation time in seconds, hash) of each decoded video frame or raw AAC packet of `stream`."""
    options = "-vsync passthrough -enc_time_base 1/90000" if stream.startswith("v") else "-c copy -bsf:a aac_adtstoasc"
    command = ["ffmpeg", "-v", "error", "-copyts", *input_options, "-i", path, "-map", f"0:{stream}", *options.split()]
    text = subprocess.run(
        [*command, "-f", "framemd5", "-"], stdin=subprocess.DEVNULL, capture_output=True, text=True
    ).stdout
    time_base = re.search(r"#tb 0: (\d+)/(\d+)", text)
    rows = [line.split(",") for line in text.splitlines() if not line.startswith("#")]
    return [(int(row[2]) * int(time_base[1]) / int(time_base[2]), row[5].strip()) for row in rows]


def list_time_offsets(source_packets, served_packets):
    """Returns the served time minus the source time for each packet that both lists have."""
    source_times = {digest: time_s for time_s, digest in source_packets}
    return [time_s - source_times[digest] for time_s, digest in served_packets if digest in source_times]
