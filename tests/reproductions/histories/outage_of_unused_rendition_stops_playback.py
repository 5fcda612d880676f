"""The outage of a group stops only the streams that need its units (promise 2: "Other streams continue").

The title's two renditions are in different groups, as after a rebalance. A player plays only the high rendition, whose
group stays healthy. Two nodes of the low rendition's group of three die, and 8 s later the player skips ahead.
The control kills only one node.
"""
import time

from local_cluster import (
    IS_CONTROL,
    SEGMENT_DURATION_S,
    LocalCluster,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
    sleep_until,
)
from streams_support import LinkPlayback, count_reservations, ingest_split_title, look_up_stream, sign_link

SEGMENT_COUNT, SEEK_INDEX, SKIPPED_SEGMENT_COUNT = 10, 5, 8

with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    ingest_split_title(cluster, "film", 40)
    playback = LinkPlayback(cluster, sign_link(cluster, title="film"))
    check_setup(
        len(playback.list_variants()) == 2 and look_up_stream(cluster, playback.stream_id)["group"] == 0,
        "rendition 1 is not in group 0",
    )
    cluster.kill_processes(*cluster.list_group_nodes(1)[: 1 if IS_CONTROL else 2])
    start_time, failures = time.monotonic(), []
    for index in range(SEGMENT_COUNT):
        sleep_until(start_time + (index - 1) * SEGMENT_DURATION_S)
        status, content = playback.fetch_file(f"1/0/{index + SKIPPED_SEGMENT_COUNT * (index >= SEEK_INDEX)}.m4s")
        log_message(f"segment={index}: {format_response(status, content)}, reservations={count_reservations(cluster)}")
        if status != 200:
            failures.append((index, format_response(status, content)))
    new_playback = LinkPlayback(cluster, sign_link(cluster, title="film"))
    exit_with_result(
        not failures,
        f"HTTP 200 for {SEGMENT_COUNT} segments of the healthy group",
        f"{len(failures)} failures, first {failures[:1]}; "
        f"a new playback gets {format_response(*new_playback.fetch_file('1/0/0.m4s'))}",
    )
