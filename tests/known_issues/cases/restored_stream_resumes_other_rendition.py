"""After a restore, a stream resumes in another rendition than it does in the original cluster.

Promise (stream ids work as before).
Trigger: a stream of rendition 1 (180p) stops, and rendition 0 (90p) is removed. The library is backed up, and
restored into a new cluster.
Expected: both clusters resume the stream with the same video track. The control omits the removal.
"""

import time

from tests.known_issues.support.local_cluster import IS_CONTROL, Player, exit_with_result
from tests.known_issues.support.operator_support import OperatedCluster


def get_resumed_height(cluster, stream_id):
    heights = {track["track_id"]: track["height"] for track in cluster.run_json("tracks", "list", "film")}
    grant = cluster.call_required_api("POST", f"/v1/streams/{stream_id}/resume", {})
    return max(heights[track["track_id"]] for track in grant["tracks"])


with OperatedCluster("--group-size", 5, "--spares", 0, "--gateways", 0) as cluster:
    films = [
        cluster.encode_test_pattern(f"{height}.mp4", 20, f"-s {height * 16 // 9}x{height}") for height in (90, 180, 360)
    ]
    cluster.ingest_title("film", *films)
    player = Player(cluster, "film", "--rendition", 1)
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit")
    player.process.terminate()
    player.process.wait()
    time.sleep(2)
    if not IS_CONTROL:
        [lowest] = [track for track in cluster.run_json("tracks", "list", "film") if track["height"] == 90]
        cluster.run_cli("tracks", "remove", "film", lowest["track_id"], check=True)
    cluster.run_cli("backup", cluster.directory / "backup", check=True)
    expected_height = get_resumed_height(cluster, stream_id)
    with OperatedCluster("--group-size", 5, "--spares", 0, "--gateways", 0, keys_from=cluster) as new_cluster:
        new_cluster.run_cli("restore", cluster.directory / "backup", check=True)
        height = get_resumed_height(new_cluster, stream_id)
        exit_with_result(height == expected_height, f"height={expected_height}", f"height={height}")
