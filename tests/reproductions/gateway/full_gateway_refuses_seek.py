"""On a full gateway whose other players fill their buffers, a series of skips ends with a 25 s wait and status 503.

An admitted player skips ahead by 16 s twelve times, 0.2 s apart, and waits for each segment.
Expected: each segment arrives, at the guaranteed rate if there is no spare capacity.
--control: the other players download nothing.
"""
import itertools
import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, log_message

PLAYBACK_COUNT, DOWNLOADER_COUNT, SKIP_COUNT = 45, 20, 12


def download_title(playback):
    for index in itertools.count():
        if playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)[0] != 200:
            return


with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.link_mbit=40") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 240, 0.7, 1))
    skipping_playback, *other_playbacks = (Playback(cluster, "film") for _ in range(PLAYBACK_COUNT))
    for index, playback in enumerate(other_playbacks):
        playback.report_position(0, "paused")
        if index < DOWNLOADER_COUNT and not IS_CONTROL:
            threading.Thread(target=download_title, args=(playback,), daemon=True).start()
    time.sleep(5)
    for index in range(SKIP_COUNT + 1):
        time.sleep(0.2)
        start_time = time.monotonic()
        status, content = skipping_playback.fetch_file(f"0/0/{8 * index}.m4s", timeout_s=40)
        log_message(
            result := f"skip {index}: {format_response(status, content)} after {time.monotonic() - start_time:.1f} s"
        )
        if status != 200:
            break
exit_with_result(status == 200, f"HTTP 200 for {SKIP_COUNT} skips", result)
