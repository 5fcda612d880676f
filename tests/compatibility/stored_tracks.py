"""Stores machines with two parities, and a title with tracks, previews, a window and a viewing record."""

import hashlib
import subprocess
import time
from dataclasses import dataclass
from typing import Any

from tests.compatibility.stored_cluster import ACCOUNT, main
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY

TITLE = "film"


@dataclass
class ExpectedTracks:
    unix_time_s: int
    contents: dict[str, Any]  # See read_contents.


def read_contents(cluster: LocalCluster) -> dict[str, Any]:
    """Returns the stored values that no later version may change."""

    def hash_export(*options: str) -> str:
        path = cluster.directory / "export"
        cluster.run("export", TITLE, *options, "-o", path)
        return hashlib.sha256(path.read_bytes()).hexdigest()

    window = cluster.request("GET", f"/v1/titles/{TITLE}/rights").json
    viewings = cluster.run_json("viewings", "list", "--account", ACCOUNT)
    return {
        "track_kinds": {track["track_id"]: track["kind"] for track in cluster.run_json("tracks", "list", TITLE)},
        "export_hashes": [hash_export(), hash_export("--only", "metadata"), hash_export("--only", "chapters")],
        "window": [window["available_from_unix_s"], window["available_until_unix_s"]],
        "viewings": {viewing["stream_id"]: viewing["watched_s"] for viewing in viewings},
        "positions": {
            stream["stream_id"]: stream["position_s"] for stream in cluster.run_json("accounts", "positions", ACCOUNT)
        },
    }


def populate_tracks(cluster: LocalCluster) -> ExpectedTracks:
    film, cues, metadata = (cluster.directory / name for name in ("film.mp4", "cues.en.srt", "metadata.json"))
    subprocess.run([REPOSITORY / "scripts/generate-film", film, "8", "0.01", "0", "32x18"], check=True)
    cues.write_text("1\n00:00:01,000 --> 00:00:03,000\nOpening\n")
    metadata.write_text('{"year": 2027}')
    cluster.run("ingest", film, "--thumbnails", "--chapters", cues, "--metadata", metadata)
    cluster.run("tracks", "add", TITLE, cues)
    cluster.run("titles", "window", TITLE, "--from", "2027-01-01T00:00:00Z", "--until", "2099-01-01T00:00:00Z")
    cluster.play(TITLE, "--account", ACCOUNT).assert_ends_without_stall()
    wait_until(lambda: not cluster.run_json("accounts", "streams", ACCOUNT), "the stream has ended")
    time.sleep(3)  # The final record reaches its shard.
    return ExpectedTracks(int(time.time()), read_contents(cluster))


if __name__ == "__main__":
    main(populate_tracks, groups=2, group_size=7, parity_count=2, disks_per_machine=2, spares=0, gateways=0)
