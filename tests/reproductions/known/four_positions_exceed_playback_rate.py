"""On a gateway without spare capacity, a player that reads four positions gets four times the guaranteed rate.

Expected: after the allowance of its seeks, at most twice the segments of real time.
--control: the player reads one position.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, SEGMENT_DURATION_S, LocalCluster, Playback, exit_with_result

WARM_UP_S, DURATION_S = 8, 16


def count_segments(first_index):
    """Returns how many segments arrive in DURATION_S after the warm-up."""
    start_time, segment_count = time.monotonic(), 0
    for index in range(first_index, first_index + 60):
        status, _ = playback.fetch_file(f"0/0/{index}.m4s")
        elapsed_s = time.monotonic() - start_time
        if elapsed_s > WARM_UP_S + DURATION_S:
            break
        segment_count += status == 200 and elapsed_s > WARM_UP_S
    return segment_count


with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.link_mbit=0.32") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 480, 0.2, 1))
    playback = Playback(cluster, "film")
    with ThreadPoolExecutor(4) as executor:
        total_count = sum(executor.map(count_segments, [0] if IS_CONTROL else [0, 60, 120, 180]))
max_count = 2 * DURATION_S // SEGMENT_DURATION_S
exit_with_result(total_count <= max_count, f"at most {max_count} segments in {DURATION_S} s", total_count)
