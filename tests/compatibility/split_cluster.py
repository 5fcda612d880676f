"""Stores a cluster with a title whose renditions are in two groups, which only the programs of 0.3.0 can make."""

import subprocess
import time
from dataclasses import dataclass

from tests.compatibility.stored_cluster import main
from tests.support.gateway_playback import open_link
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tests.support.title_replicas import list_replicas

POSITION_S = 7


@dataclass
class SplitState:
    unix_time_s: int
    rendition_sha256s: list[str]
    stream_id: str  # Paused at POSITION_S, with a reservation in each group.


def populate_cluster(cluster: LocalCluster) -> SplitState:
    films = {cluster.directory / "low.mp4": ("0.02", "32x18"), cluster.directory / "high.mp4": ("0.03", "64x36")}
    for path, (bitrate_mbit, size) in films.items():
        subprocess.run([REPOSITORY / "scripts/generate-film", path, "12", bitrate_mbit, "0", size], check=True)
    cluster.run("ingest", "--title", "film", *films)
    cluster.run("groups", "rebalance", "--wait")
    wait_until(lambda: sorted(replica["group"] for replica in list_replicas(cluster, "film")) == [0, 1], "a split")
    link = cluster.request("POST", "/v1/urls", {"title": "film"}).json
    stream_id = open_link(cluster, link).report_position(POSITION_S, "paused")
    renditions = cluster.request("GET", "/v1/titles/film").json["title"]["renditions"]
    return SplitState(int(time.time()), [rendition["sha256"] for rendition in renditions], stream_id)


if __name__ == "__main__":
    main(populate_cluster, groups=2, group_size=3, spares=0)
