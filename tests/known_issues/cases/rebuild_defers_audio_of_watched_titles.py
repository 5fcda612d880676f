"""A rebuild restores the video of the watched titles first, but their audio among the unwatched titles.

Promise: disks "rebuild by themselves, most-watched titles first".

Trigger: six of 60 titles, which are stored as tracks, have viewers. A node gets an empty disk. The order of its
manifest files' modification times shows the order of the rebuild, which has 16 workers.

Expected: every track that the viewers play is among the first third of the replicas.
With --control, the titles are interleaved.
"""

import subprocess

from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result
import time

from tests.known_issues.support.storage_support import locate_title, replace_disks
from tests.support.disks import get_data_directory

TITLE_COUNT = 120 if IS_CONTROL else 60
WATCHED_TITLES = [f"film-{index}" for index in range(6)]

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 0, "--link-mbit", 16) as cluster:
    film = cluster.generate_film("film.mp4", 60, 0.2, 1)
    for index in range(TITLE_COUNT):
        cluster.ingest_title(f"film-{index}", film, *([] if IS_CONTROL else ["--as-tracks"]))
    for title in WATCHED_TITLES:
        cluster.spawn_cli("play", title, "-o", "/dev/null", stderr=subprocess.DEVNULL)
    time.sleep(5)
    replace_disks(cluster, "node-1")
    time.sleep(3)
    cluster.wait_for_redundancy(1, timeout_s=120)
    manifests = sorted(
        get_data_directory(cluster, "node-1").glob("replicas/*.manifest"), key=lambda path: path.stat().st_mtime_ns
    )
    ranks_by_id = {path.stem.split("-")[2]: rank for rank, path in enumerate(manifests)}
    ranks_by_track = {}
    for title in WATCHED_TITLES:
        for replica in (entry["replica"] for entry in locate_title(cluster, title)["replicas"]):
            ranks_by_track.setdefault(replica["track"], []).append(ranks_by_id[replica["replica_id"]])
max_rank = len(manifests) // 3
exit_with_result(
    all(max(ranks) < max_rank for ranks in ranks_by_track.values()),
    f"ranks below {max_rank} of {len(manifests)}",
    f"ranks_by_track={dict(sorted(ranks_by_track.items()))}",
)
