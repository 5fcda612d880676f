"""A request for a rendition whose group is down fails alone, and succeeds once that group is back.

The title's two renditions are in different groups, and have the same audio, which is listed from the low one. Two nodes
of the low rendition's group of three die. The player asks for low video, and then for high video and for audio.
Expected: HTTP 503 for the low video only, and the same bytes as before for the others. --control: only one node dies.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from streams_support import LinkPlayback, ingest_split_title, sign_link

URIS = ("0/1/5.m4s", "1/0/5.m4s", "master.m3u8", "0/1/playlist.m3u8")

with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    ingest_split_title(cluster, "film", 20)
    playback = LinkPlayback(cluster, sign_link(cluster, title="film"))
    expected_responses = [(200, playback.fetch_required_file(uri)) for uri in URIS]
    dead_nodes = cluster.list_group_nodes(1)[: 1 if IS_CONTROL else 2]
    cluster.kill_processes(*dead_nodes)
    time.sleep(5)
    # The surviving node has some of these units.
    low_status = max(playback.fetch_file(f"0/0/{index}.m4s", timeout_s=45)[0] for index in range(3))
    changed_uris = [
        uri for uri, expected in zip(URIS, expected_responses) if playback.fetch_file(uri, timeout_s=45) != expected
    ]
    cluster.start_processes(*dead_nodes)
    wait_until(lambda: playback.fetch_file("0/0/3.m4s", timeout_s=45)[0] == 200, 60, "low video", interval_s=0.5)
exit_with_result(
    low_status == (200 if IS_CONTROL else 503) and not changed_uris,
    "an error for the low video only",
    f"{low_status=} and {changed_uris=}",
)
