"""Random libraries look the same to clients after a backup and a restore through a store with temporary errors."""

import hashlib
import random
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest

from tests.support.api_calls import call_required_api, list_account
from tests.support.backend import Backend
from tests.support.fixture_types import StartCluster
from tests.support.gateway_playback import RefusablePlayback, open_link, sign_link
from tests.support.library_backups import ProxyRequest, ProxyResponse, run_proxy, write_s3_config
from tests.support.local_cluster import LocalCluster
from tests.support.media_files import encode_test_pattern
from tests.support.minio_server import BUCKET, MinioServer
from tests.support.rebuilt_cluster import rebuild_cluster
from tests.support.title_tracks import get_title, list_tracks

NAMES = ["film", "../a/b & <100%>", "Ame\u0301lie", "\u6620\u753b ?#+", "x" * 255, 'quote " \\ end', "a.stripecast"]
ACCOUNTS = ["17", "a/b c", "\u00e9" * 20, "0"]
MAX_TRACK_COUNT = 256


class RandomLibrary:
    """Applies random changes to a cluster, and remembers what clients hold."""

    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self.cluster, self.generator, self.cue_count = cluster, generator, 0
        self.films = [
            encode_test_pattern(cluster, f"{width}.mkv", 8, f"-s {width}x18 -b:a 8k") for width in (32, 48, 64)
        ]
        self.names = generator.sample(NAMES, 4)
        self.links: list[Any] = []
        self.streams: list[tuple[Any, str]] = []  # Each with its link.
        self.keyed_requests: list[dict[str, str]] = []
        for name in self.names:
            self.replace_title(name)

    def replace_title(self, name: str) -> None:
        self.cluster.run("ingest", self.generator.choice(self.films), f"--title={name}", "--replace")

    def save_title_again(self, name: str) -> None:
        self.cluster.run("delete", "--", name)
        self.replace_title(name)

    def add_subtitles(self, name: str, count: int = 1) -> None:
        paths = [self.cluster.directory / f"cues-{self.cue_count + index}.srt" for index in range(count)]
        self.cue_count += count
        for path in paths:
            path.write_text(f"1\n00:00:01,000 --> 00:00:03,000\n{path.name}\n")
        options = ["--default"] if count == 1 and self.generator.random() < 0.5 else []
        self.cluster.run("tracks", "add", *options, "--", name, *paths)

    def remove_subtitles(self, name: str) -> None:
        tracks = [track for track in get_title(self.cluster, name)["tracks"] if track["kind"] == "subtitles"]
        if tracks:
            self.cluster.run("tracks", "remove", "--", name, self.generator.choice(tracks)["track_id"])

    def set_window(self, name: str) -> None:
        self.cluster.run(
            "titles", "window", "--until", f"{self.generator.randrange(2100, 2999)}-01-01T00:00:00Z", "--", name
        )

    def prepare_title(self, name: str) -> None:
        self.cluster.run("titles", "prepare", "--replicas", 2, "--", name)

    def watch_title(self, name: str) -> None:
        self.links.append(link := sign_link(self.cluster, title=name, account=self.generator.choice(ACCOUNTS)))
        playback = open_link(self.cluster, link)
        playback.report_position(self.generator.randrange(8), "stopped")
        self.streams.append((link, playback.stream_id))

    def admit_with_key(self, name: str) -> None:
        request = {"title": name, "account": self.generator.choice(ACCOUNTS), "idempotency_key": str(len(self.links))}
        if Backend(self.cluster).admit(**request).status == 200:
            self.keyed_requests.append(request)

    def resume_stream(self, _name: str) -> None:
        """The stream may move to another copy of its title."""
        link, stream_id = self.generator.choice(self.streams)
        playback = RefusablePlayback(self.cluster, link, stream_id=stream_id)
        if playback.status == 200:
            playback.report_position(self.generator.randrange(8), "stopped")

    def revoke_randomly(self, name: str) -> None:
        link, stream_id = self.generator.choice(self.streams)
        commands = [
            ["accounts", "revoke", self.generator.choice(ACCOUNTS)],
            ["accounts", "revoke-url", link["link_id"]],
            ["streams", "revoke", stream_id],
            ["titles", "revoke-streams", "--", name],
        ]
        self.cluster.run(*self.generator.choice(commands))

    def apply_changes(self, change_count: int) -> None:
        weights: dict[Callable[[str], None], int] = {
            self.replace_title: 2,
            self.save_title_again: 1,
            self.add_subtitles: 4,
            self.remove_subtitles: 3,
            self.set_window: 1,
            self.prepare_title: 2,
            self.watch_title: 8,
            self.admit_with_key: 3,
            self.resume_stream: 6,
            self.revoke_randomly: 2,
        }
        self.watch_title(self.names[0])
        for change in self.generator.choices(list(weights), list(weights.values()), k=change_count):
            change(self.generator.choice(self.names))
        self.cluster.run("ingest", self.films[0], "--title", "largest")
        while (missing_count := MAX_TRACK_COUNT - len(list_tracks(self.cluster, "largest"))) > 0:
            self.add_subtitles("largest", min(missing_count, 64))

    def observe_cluster(self, cluster: LocalCluster) -> dict[str, Any]:
        """Starts no stream."""

        def hash_export(name: str) -> str:
            command = cluster.make_command("export", "--all-tracks", "-o", "-", "--", name)
            return hashlib.sha256(subprocess.run(command, capture_output=True, check=True).stdout).hexdigest()

        def list_positions(account: str) -> list[Any]:
            streams = list_account(cluster, quote(account, safe=""), "positions")
            return [(stream["stream_id"], stream["title"], stream["position_s"]) for stream in streams]

        return {
            "titles": call_required_api(cluster, "GET", "/v1/titles"),
            "exports": [hash_export(name) for name in self.names],
            "windows": [cluster.run_json("titles", "window", "--", name) for name in self.names],
            "prepared": cluster.list_title_names("--prepared"),
            "positions": [list_positions(account) for account in ACCOUNTS],
            "revocations": call_required_api(cluster, "GET", "/v1/revocations"),
            "links": [
                cluster.request("GET", cluster.gateway_url + link["link_path"] + "titles", role=None).status
                for link in self.links
            ],
        }

    def repeat_requests(self, cluster: LocalCluster) -> list[Any]:
        """Resumes each stream, and repeats each admission with a key."""
        responses = [Backend(cluster).call("POST", stream_id, "resume") for _, stream_id in self.streams]
        responses += [Backend(cluster).admit(**request) for request in self.keyed_requests]
        # A backup has no stream of a deleted film, so its revocation may turn into an absence.
        return [
            (grant.json["stream_id"], grant.json["start_s"]) if grant.status == 200 else None for grant in responses
        ]


@pytest.mark.isolated
@pytest.mark.parametrize("seed", [1, 2, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(3, 13))])
def test_restored_library_looks_the_same(
    start_cluster: StartCluster, minio: MinioServer, tmp_path: Path, seed: int
) -> None:
    original = start_cluster(groups=2, group_size=3, spares=0)
    library = RandomLibrary(original, random.Random(seed))
    error_generator, failed_requests, lock = random.Random(seed), set(), threading.Lock()

    def inject_error(request: ProxyRequest) -> ProxyResponse | None:
        with lock:
            if (request.method, request.path) in failed_requests or error_generator.random() < 0.7:
                return None
            failed_requests.add((request.method, request.path))
            return ProxyResponse(error_generator.choice([429, 500, 503]))

    with run_proxy(f"127.0.0.1:{minio.port}", inject_error) as port:
        options = [f"s3://{BUCKET}/library", "--s3-config", write_s3_config(tmp_path / "s3.toml", minio, port)]
        for _ in range(2):
            library.apply_changes(30)
            original.run("backup", *options, "--keep", 1)
        expected = library.observe_cluster(original), library.repeat_requests(original)
        rebuilt = rebuild_cluster(start_cluster, original, groups=1 + seed % 3)
        rebuilt.run("restore", *options)
    assert failed_requests
    assert library.observe_cluster(rebuilt) == expected[0]
    assert library.repeat_requests(rebuilt) == expected[1]
