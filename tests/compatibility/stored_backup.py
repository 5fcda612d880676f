"""Stores a library's backup that its own release cannot restore: 600 revocations, and a title with 84 tracks."""

import hashlib
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.support.api_calls import call_required_api, list_account
from tests.support.backend import Backend
from tests.support.gateway_playback import open_link, sign_link
from tests.support.local_cluster import LocalCluster
from tests.support.media_files import encode_test_pattern, run_ffmpeg
from tests.support.title_tracks import list_tracks

REVOCATION_COUNT = 600
KEYED_REQUEST = {"title": "film", "account": "keyed", "idempotency_key": "rental"}
SEGMENT = "0/0/2.m4s"


def read_contents(cluster: LocalCluster) -> dict[str, Any]:
    """Returns the saved values that a restore must not change."""
    [title] = cluster.run_json("titles")
    export = subprocess.check_output(cluster.make_command("export", "film", "-o", "-"))
    return {
        "identity": [title["title_id"], title["version"], title["track_revision"]],
        "track_ids": [track["track_id"] for track in title["tracks"]],
        "export_sha256": hashlib.sha256(export).hexdigest(),
        "window_end": cluster.request("GET", "/v1/titles/film/rights").json["available_until_unix_s"],
        "positions": [
            [stream["stream_id"], stream["position_s"]] for stream in list_account(cluster, "17", "positions")
        ],
    }


def populate_cluster(cluster: LocalCluster) -> dict[str, Any]:
    for options in ("-s 48x28", "-s 32x18"):
        source = encode_test_pattern(cluster, "film.mkv", 8, f"{options} -crf 45 -b:a 8k")
        cluster.run("ingest", source, "--replace")
    for frequency, language in ((500, "de"), (600, "fr")):
        run_ffmpeg(cluster, f"-f lavfi -i sine={frequency}:duration=8:sample_rate=48000 -b:a 8k dub.{language}.m4a")
        cluster.run("tracks", "add", "film", cluster.directory / f"dub.{language}.m4a", "--default")
    cluster.run("tracks", "remove", "film", list_tracks(cluster, "film", "audio")[1]["track_id"])
    for first_index in range(0, 81, 27):
        paths = [cluster.directory / f"cues-{index}.srt" for index in range(first_index, first_index + 27)]
        for path in paths:
            path.write_text(f"1\n00:00:01,000 --> 00:00:03,000\n{path.name}\n")
        cluster.run("tracks", "add", "film", *paths)
    cluster.run("titles", "window", "film", "--until", "2099-01-01T00:00:00Z")

    revoked_link = sign_link(cluster, title="film", account="revoked-0")
    routes = [f"/v1/accounts/revoked-{index}/streams" for index in range(REVOCATION_COUNT)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda route: call_required_api(cluster, "DELETE", route), routes))
    playback = open_link(cluster, sign_link(cluster, title="film", account="17"))
    segment = playback.fetch_required_file(SEGMENT)
    playback.report_position(4, "paused")
    return {
        "unix_time_s": int(time.time()),
        "keyed_stream_id": Backend(cluster).admit(**KEYED_REQUEST).json["stream_id"],
        "revoked_link": revoked_link,
        "playback_path": playback.path,
        "segment_sha256": hashlib.sha256(segment).hexdigest(),
        "contents": read_contents(cluster),
    }


def store_backup(archive_path: Path) -> None:
    assert not archive_path.exists(), f"{archive_path} exists, and a stored backup is never replaced"
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory, "cluster"))
        try:
            cluster.up(groups=2, group_size=3, spares=0)
            (cluster.directory / "expected.json").write_text(json.dumps(populate_cluster(cluster)))
            cluster.run("backup", cluster.directory / "backup")
        finally:
            cluster.down()
        options = ["--create", "--xz", "--sort=name", "--numeric-owner", "--owner=0", "--group=0"]
        members = ["backup", "expected.json", "secrets"]
        subprocess.run(
            ["tar", *options, "--file", archive_path, "--directory", cluster.directory, *members], check=True
        )


if __name__ == "__main__":
    store_backup(Path(sys.argv[1]))
