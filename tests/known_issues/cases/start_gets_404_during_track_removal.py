"""A start through a gateway gets status 404 if it coincides with `tracks remove` of the highest rendition.

Promise: a track change applies to new viewers at once, and the title stays playable. Players and the loader treat
404 as final.
Trigger: 8 clients start and stop playbacks, while the higher of two renditions is added and removed 20 times. The
control adds and removes an audio track instead.
Expected: each start gets status 200, or 503, which a player repeats.
"""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

from tests.known_issues.support.edge_support import describe_response, list_tracks, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result

is_finished = threading.Event()


def start_playbacks(link_path):
    """Returns the responses to the starts."""
    responses = []
    while not is_finished.is_set():
        responses.append(response := send_http(cluster.gateway_address, link_path + "playbacks", "POST", body={}))
        if response.status == 200:
            path = urljoin(link_path, json.loads(response.body)["url"]) + "position"
            send_http(cluster.gateway_address, path, "POST", body={"position_s": 0, "state": "stopped"})
    return responses


options = ("--group-size", 4, "--spares", 0, "--set", "gateway.max_playbacks_per_url=1000")
with LocalCluster(*options) as cluster, ThreadPoolExecutor(8) as executor:
    cluster.ingest_title("film", cluster.encode_test_pattern("low.mp4", 6, "-b:v 200k"))
    if IS_CONTROL:
        cluster.run_ffmpeg("-f lavfi -i sine=f=800:duration=6:sample_rate=48000 -c:a aac dub.fr.m4a")
    added_file = (
        cluster.directory / "dub.fr.m4a" if IS_CONTROL else cluster.encode_test_pattern("high.mp4", 6, "-b:v 1M")
    )
    original_ids = {track["track_id"] for track in list_tracks(cluster, "film")}
    clients = [executor.submit(start_playbacks, sign_link(cluster, title="film")) for _ in range(8)]
    try:
        for _ in range(20):
            cluster.run_cli("tracks", "add", "film", added_file, check=True)
            [track_id] = {track["track_id"] for track in list_tracks(cluster, "film")} - original_ids
            cluster.run_cli("tracks", "remove", "film", track_id, check=True)
    finally:
        is_finished.set()
    responses = [response for client in clients for response in client.result()]
    failures = [response for response in responses if response.status not in (200, 503)]
    actual = f"{len(failures)} of {len(responses)} with another" + (
        f": {describe_response(failures[0])}" if failures else ""
    )
    exit_with_result(not failures, "status 200 or 503 for each start", actual)
