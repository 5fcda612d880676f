"""Players of a gateway that paused at one position and unpause together must not stall themselves or other viewers.

No process is faulty. The players have a buffer of 6 s, are admitted one after another, and pause after their first
three segments. One unit for all of them takes a node 8.5 s. Other titles play through the library meanwhile.
--control: they unpause over 14 s, which is one stripe. --kill: a node dies at the unpause. --seek: they all seek to one
position instead. --long: they play for 50 s.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delivery_support import TimedPlayer, encode_constant_rate_film, summarize_stalls
from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, sleep_until

CROWD_SIZE = 80
OTHER_VIEWER_COUNT = 6
SEGMENT_DURATION_S = 2
BUFFERED_SEGMENT_COUNT = 3
FIRST_SEGMENT = 20 if "--seek" in sys.argv else 0
SEGMENT_COUNT = 28 if "--long" in sys.argv else 11


def fill_buffer(playback, first_segment):
    for index in range(first_segment, first_segment + BUFFERED_SEGMENT_COUNT):
        status, _ = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        check_setup(status == 200, f"segment {index}: status={status}")


def open_playback(cluster):
    """Returns a paused playback with a full buffer, or None after a refusal."""
    try:
        playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="premiere"))
    except RuntimeError:
        return None
    fill_buffer(playback, 0)
    playback.report_position(0, "paused")
    return playback


def play_segments(playback, start_time):
    """Returns the least time between the arrival of a segment and its deadline."""
    if FIRST_SEGMENT > 0:
        sleep_until(start_time)
        fill_buffer(playback, FIRST_SEGMENT)
        start_time = time.monotonic()
    slacks_s = []
    for index in range(BUFFERED_SEGMENT_COUNT, SEGMENT_COUNT):
        sleep_until(start_time + (index + 1 - BUFFERED_SEGMENT_COUNT) * SEGMENT_DURATION_S)
        status, _ = playback.fetch_file(f"0/0/{FIRST_SEGMENT + index}.m4s", timeout_s=30)
        slacks_s.append(start_time + index * SEGMENT_DURATION_S - time.monotonic() if status == 200 else -30)
    return round(min(slacks_s), 2)


with LocalCluster("--link-mbit", 20, "--spares", 0) as cluster, ThreadPoolExecutor(CROWD_SIZE) as executor:
    film = encode_constant_rate_film(cluster, "film.mp4", 110, 1, SEGMENT_DURATION_S)
    cluster.ingest_title("premiere", film)
    cluster.ingest_title("other", film)
    others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(OTHER_VIEWER_COUNT)]
    futures = []
    for _ in range(CROWD_SIZE):
        futures.append(executor.submit(open_playback, cluster))
        time.sleep(0.15)
    crowd = [playback for future in futures if (playback := future.result())]
    time.sleep(4)
    log_message(f"crowd_size={len(crowd)}")
    check_setup(crowd and summarize_stalls(others)[0] == 0, "no stall before the unpause")
    if "--kill" in sys.argv:
        cluster.kill_processes("node-3")
    start_times = [time.monotonic() + (14 * index / len(crowd) if IS_CONTROL else 0) for index in range(len(crowd))]
    slacks_s = sorted(executor.map(play_segments, crowd, start_times))
    other_count, other_text = summarize_stalls(others)
    exit_with_result(
        slacks_s[0] > 0 and other_count == 0, "no stall", f"premiere: slacks_s={slacks_s}; other title: {other_text}"
    )
