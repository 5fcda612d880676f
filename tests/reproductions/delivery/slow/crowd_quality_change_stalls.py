"""Players of a crowd that change their quality at the same segment stall, because only the old rendition was
prefetched.

No process is faulty. 70 players with buffers of 6 s pause at the start, unpause together, and change from 1 Mbit/s to
0.8 Mbit/s at segment 5. Six viewers play another title through the library.
Expected: no stall. --control: no player changes its quality. --repeat: they change again at segments 7 and 10.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delivery_support import TimedPlayer, encode_constant_rate_film, summarize_stalls
from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, sleep_until

CROWD_SIZE = 70
SEGMENT_DURATION_S = 2
BUFFERED_SEGMENT_COUNT = 3
SEGMENT_COUNT = 15
CHANGE_SEGMENTS = () if IS_CONTROL else (5, 7, 10) if "--repeat" in sys.argv else (5,)
BITRATES_MBIT = (0.8, 0.9, 1)


def fetch_segment(playback, rendition, index):
    status, _ = playback.fetch_file(f"{rendition}/0/{index}.m4s", timeout_s=30)
    check_setup(status == 200, f"{rendition=}, segment {index}: {status=}")


def open_playback(cluster):
    """Returns a paused playback with a full buffer, or None unless it is admitted with all renditions."""
    try:
        playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="premiere"))
    except RuntimeError:
        return None
    if len(playback.list_variants()) < len(BITRATES_MBIT):
        return None
    for index in range(BUFFERED_SEGMENT_COUNT):
        fetch_segment(playback, 2, index)
    playback.report_position(0, "paused")
    return playback


def play_segments(playback, start_time):
    """Returns the seconds for which the player stalled."""
    rendition, stall_s = 2, 0
    for index in range(BUFFERED_SEGMENT_COUNT, SEGMENT_COUNT):
        rendition = (rendition + (index in CHANGE_SEGMENTS)) % len(BITRATES_MBIT)
        sleep_until(start_time + stall_s + (index + 1 - BUFFERED_SEGMENT_COUNT) * SEGMENT_DURATION_S)
        fetch_segment(playback, rendition, index)
        stall_s = max(stall_s, time.monotonic() - start_time - index * SEGMENT_DURATION_S)
    return round(stall_s, 2)


with LocalCluster("--link-mbit", 20, "--spares", 0) as cluster, ThreadPoolExecutor(CROWD_SIZE) as executor:
    films = [encode_constant_rate_film(cluster, f"{rate}.mp4", 110, rate, SEGMENT_DURATION_S) for rate in BITRATES_MBIT]
    cluster.ingest_title("premiere", *films)
    cluster.ingest_title("other", films[2])
    others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(6)]
    futures = []
    for _ in range(CROWD_SIZE):
        futures.append(executor.submit(open_playback, cluster))
        time.sleep(0.15)
    crowd = [playback for future in futures if (playback := future.result())]
    time.sleep(4)
    log_message(f"crowd_size={len(crowd)}")
    check_setup(crowd and summarize_stalls(others)[0] == 0, "no stall before the unpause")
    stalls_s = list(executor.map(play_segments, crowd, [time.monotonic()] * len(crowd)))
    other_count, other_text = summarize_stalls(others)
    stall_count = sum(stall_s > 0 for stall_s in stalls_s)
    actual = f"{stall_count} of {len(crowd)} players stalled, max_stall_s={max(stalls_s)}; other title: {other_text}"
    exit_with_result(stall_count == 0 and other_count == 0, "no stall", actual)
