"""Playback at 1.5 times real time stalls on an idle cluster, because the gateway paces it to 1.05 times.

The player starts when it has two segments, and buffers up to 10 s. Like a third-party player, it reports no position.
Expected: for 40 s, each video and audio segment arrives before the playhead reaches it.
--control: the playback rate is 1.
"""
import time

from local_cluster import (
    IS_CONTROL,
    SEGMENT_DURATION_S,
    LocalCluster,
    Playback,
    exit_with_result,
    format_response,
    sleep_until,
)

PLAYBACK_RATE = 1 if IS_CONTROL else 1.5
DURATION_S, BUFFER_S, STARTUP_SEGMENT_COUNT = 40, 10, 2
EXPECTED = f"0 late segments in {DURATION_S} s at playback_rate={PLAYBACK_RATE}"
delays_s = []
with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 90, 0.7, 1))
    playback = Playback(cluster, "film")
    for index in range(STARTUP_SEGMENT_COUNT):
        for track in (0, 1):
            playback.fetch_required_file(f"0/{track}/{index}.m4s")
    start_time = time.monotonic()
    for index in range(STARTUP_SEGMENT_COUNT, int(DURATION_S * PLAYBACK_RATE / SEGMENT_DURATION_S) + 1):
        deadline = start_time + sum(delays_s) + index * SEGMENT_DURATION_S / PLAYBACK_RATE
        sleep_until(deadline - (BUFFER_S - SEGMENT_DURATION_S) / PLAYBACK_RATE)
        for track in (0, 1):
            status, content = playback.fetch_file(f"0/{track}/{index}.m4s")
            if status != 200:
                exit_with_result(False, EXPECTED, f"{format_response(status, content)} for segment {index}")
        if (delay_s := time.monotonic() - deadline) > 0:
            delays_s.append(delay_s)
exit_with_result(not delays_s, EXPECTED, f"{len(delays_s)} late segments and {sum(delays_s):.1f} s of stalls")
