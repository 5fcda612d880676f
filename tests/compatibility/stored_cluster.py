"""Stores a small cluster that every later version must open; see docs/formats/compatibility.md."""

import argparse
import hashlib
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from tests.support.backend import Backend
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tests.support.title_replicas import count_replica_files, list_replicas

MIRROR_LEVEL = 2
ACCOUNT = "customer-17"
# The nodes dial their stored addresses until they learn the new ones. No test listens on this host.
STORED_HOST = "127.83.67.1"

# Fills a cluster, and returns a dataclass with what a test expects of it.
Populate = Callable[[LocalCluster], object]


@dataclass
class ExpectedState:
    unix_time_s: int
    sha256_by_title: dict[str, str]
    deleted_replica_id: str  # One node was down when its tombstone was written, and still has its files.
    stream_id: str  # Of the title "mirrored".
    playing_unit: int
    unit_count: int
    revoked_stream_id: str | None = None  # The earliest archives do not name one.
    account: str | None = None  # Of `stream_id`. The archives of 0.1.0 have neither this nor a revoked link.
    revoked_link_id: str | None = None


def ingest_film(cluster: LocalCluster, file_name: str, duration_s: int) -> str:
    """Returns the SHA-256 of the generated film."""
    path = cluster.directory / file_name
    subprocess.run([REPOSITORY / "scripts/generate-film", path, str(duration_s), "0.01", "0", "32x18"], check=True)
    cluster.run("ingest", path)
    return hashlib.sha256(path.read_bytes()).hexdigest()


def build_mirror_layers(cluster: LocalCluster, title: str) -> None:
    """Raises the demand for `title` until it has MIRROR_LEVEL layers."""
    backend = Backend(cluster)
    stream_ids: list[str] = []

    def add_demand() -> bool:
        if (response := backend.admit(title=title, start_s=len(stream_ids) % 14)).status == 200:
            stream_ids.append(response.json["stream_id"])
        return bool(list_replicas(cluster, title)[0]["mirror_level"] >= MIRROR_LEVEL)

    wait_until(add_demand, f"{title} has {MIRROR_LEVEL} mirror layers", 120)
    for stream_id in stream_ids:
        backend.call("DELETE", stream_id)


def archive_position(cluster: LocalCluster, stream_id: str) -> None:
    """Fills the position logs with another stream's record until only the archives have that of `stream_id`."""
    backend = Backend(cluster)
    other_stream_id = backend.admit(title="plain").json["stream_id"]
    encoded_id = bytes.fromhex(stream_id)[::-1]

    def overwrite_logs() -> bool:
        for _ in range(100):
            backend.call("DELETE", other_stream_id)
        return not any(encoded_id in path.read_bytes() for path in cluster.directory.glob("data/*/positions/log-?"))

    wait_until(overwrite_logs, f"no position log has stream {stream_id}", 300)


def populate_cluster(cluster: LocalCluster) -> ExpectedState:
    sha256_by_title = {
        "mirrored": ingest_film(cluster, "mirrored.mp4", 18),
        "plain": ingest_film(cluster, "plain.ts", 4),
    }
    ingest_film(cluster, "deleted.mp4", 2)
    build_mirror_layers(cluster, "mirrored")

    playback = cluster.play("mirrored", "--account", ACCOUNT)
    playback.wait_for_unit(3)
    time.sleep(1)  # Half of the unit.
    playback.kill()
    revoked_stream_id = Backend(cluster).admit(title="plain").json["stream_id"]
    Backend(cluster).call("DELETE", revoked_stream_id)
    revoked_link_id = cluster.request("POST", "/v1/urls", {"title": "plain"}).json["link_id"]
    cluster.run("accounts", "revoke-url", revoked_link_id)
    archive_position(cluster, playback.stream_id)

    (deleted_replica,) = list_replicas(cluster, "deleted")
    cluster.kill_node(0, 0)
    cluster.run("delete", "deleted")
    wait_until(lambda: count_replica_files(cluster, deleted_replica) == 2, "only the dead node has the title's files")
    unit_count = next(title["unit_count"] for title in cluster.run_json("titles") if title["name"] == "mirrored")
    return ExpectedState(
        int(time.time()),
        sha256_by_title,
        deleted_replica["replica_id"],
        playback.stream_id,
        playback.unit_indexes[-1],
        unit_count,
        revoked_stream_id,
        ACCOUNT,
        revoked_link_id,
    )


def store_cluster(cluster: LocalCluster, archive_path: Path, populate: Populate, flags: dict[str, int]) -> None:
    try:
        cluster.up({"headend.catalog.max_storage_overhead": 1.8}, **flags)
        cluster.down()
        for path in (cluster.directory / "config").iterdir():
            path.write_text(path.read_text().replace("127.0.0.1", STORED_HOST))
        cluster.up()
        expected = populate(cluster)
    finally:
        cluster.down()
    (cluster.directory / "expected.json").write_text(json.dumps(vars(expected)))
    members = ["cluster.toml", "data", "expected.json", "secrets"]
    options = ["--create", "--xz", "--sparse", "--sort=name", "--numeric-owner", "--owner=0", "--group=0"]
    subprocess.run(["tar", *options, "--file", archive_path, "--directory", cluster.directory, *members], check=True)


def main(populate: Populate, **flags: int) -> None:
    """`flags` are those of `cluster up`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz file to create")
    archive_path = parser.parse_args().archive
    if archive_path.exists():
        parser.error(f"{archive_path} exists, and a stored cluster is never replaced")
    with tempfile.TemporaryDirectory() as directory:
        store_cluster(LocalCluster(Path(directory, "cluster")), archive_path, populate, flags)


if __name__ == "__main__":
    main(populate_cluster, spares=0, gateways=0, link_mbit=1)
