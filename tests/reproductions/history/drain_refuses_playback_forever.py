"""During a drain, a playback gets "no capacity" on an idle cluster for as long as its player retries.

A rebalance has put the two renditions in two groups, and the group of the low one is draining. Each of 24 players
reports `stopped`, and requests a segment 0 to 0.15 s later, which admits its stream again. It then retries every 5 s.
Expected: every playback gets its segment within 60 s.
--control: the request follows 2 s after the report.
"""
import time

from history_support import ingest_split_title, map_rendition_groups
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until

with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0) as cluster:
    low_group, high_group = ingest_split_title(cluster, "film")
    playbacks = [Playback(cluster, "film") for _ in range(24)]
    for playback in playbacks:
        playback.report_position(5, "paused")
    cluster.run_cli("groups", "drain", low_group, check=True)
    wait_until(lambda: (0, high_group) in map_rendition_groups(cluster, "film"), 30, "copy of the low rendition")
    time.sleep(1)
    for index, playback in enumerate(playbacks):
        playback.report_position(5, "stopped")
        time.sleep(2 if IS_CONTROL else index * 0.15 / len(playbacks))
        playback.fetch_file("1/0/2.m4s")
    for _ in range(12):
        time.sleep(5)
        responses = [playback.fetch_file("1/0/2.m4s") for playback in playbacks]
        if not (errors := [format_response(*response) for response in responses if response[0] != 200]):
            break
exit_with_result(not errors, "0 of 24 playbacks refused after 60 s", f"{len(errors)} refused {errors[:1]}")
