"""A crowd on a gateway that is nearly full gets no prefetch after a seek, so its unpause stalls viewers.

74 players of 1 Mbit/s with buffers of 6 s fill a gateway with link_mbit=88. They seek to one
position, fill their buffers, stay paused for 5 s, and unpause together as one node dies. Six viewers play another
title.
Expected: no stall. --control: the gateway has link_mbit=1000.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from delivery_support import TimedPlayer, encode_constant_rate_film, summarize_stalls
from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, sleep_until

CROWD_SIZE = 74
SEGMENT_DURATION_S = 2
BUFFERED_SEGMENT_COUNT = 3
SEEK_SEGMENT = 20
SEGMENT_COUNT = 14


def seek_and_pause(playback, first_segment):
    for index in range(first_segment, first_segment + BUFFERED_SEGMENT_COUNT):
        status, _ = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        check_setup(status == 200, f"segment {index}: status={status}")
    playback.report_position(first_segment * SEGMENT_DURATION_S, "paused")


def open_playback(cluster):
    """Returns a paused playback, or None after a refusal."""
    try:
        playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="premiere"))
    except RuntimeError:
        return None
    playback.report_position(0, "paused")
    return playback


def play_segments(playback, start_time):
    """Returns the least time between the arrival of a segment and its deadline."""
    playback.report_position(SEEK_SEGMENT * SEGMENT_DURATION_S, "playing")
    slacks_s = []
    for index in range(BUFFERED_SEGMENT_COUNT, SEGMENT_COUNT):
        sleep_until(start_time + (index + 1 - BUFFERED_SEGMENT_COUNT) * SEGMENT_DURATION_S)
        status, _ = playback.fetch_file(f"0/0/{SEEK_SEGMENT + index}.m4s", timeout_s=30)
        slacks_s.append(start_time + index * SEGMENT_DURATION_S - time.monotonic() if status == 200 else -30)
    return round(min(slacks_s), 2)


options = "--link-mbit", 20, "--spares", 0, "--set", f"gateway.link_mbit={1000 if IS_CONTROL else 88}"
with LocalCluster(*options) as cluster, ThreadPoolExecutor(CROWD_SIZE) as executor:
    film = encode_constant_rate_film(cluster, "film.mp4", 130, 1, SEGMENT_DURATION_S)
    cluster.ingest_title("premiere", film)
    cluster.ingest_title("other", film)
    others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(6)]
    futures = []
    for _ in range(CROWD_SIZE):
        futures.append(executor.submit(open_playback, cluster))
        time.sleep(0.15)
    crowd = [playback for future in futures if (playback := future.result())]
    time.sleep(4)
    log_message(f"crowd_size={len(crowd)}")
    list(executor.map(lambda playback: seek_and_pause(playback, SEEK_SEGMENT), crowd))
    time.sleep(5)
    log_message(f"before the unpause: {summarize_stalls(others)[1]}")
    cluster.kill_processes("node-3")
    slacks_s = sorted(executor.map(play_segments, crowd, [time.monotonic()] * len(crowd)))
    other_count, other_text = summarize_stalls(others)
    stall_count = sum(slack_s < 0 for slack_s in slacks_s)
    actual = f"{stall_count} of {len(crowd)} players stalled, min_slack_s={slacks_s[0]}; other title: {other_text}"
    exit_with_result(stall_count == 0 and other_count == 0, "no stall", actual)
