"""A playing gateway playback loses its reservation to new viewers when it retries a file of a rendition whose group is
down.

The renditions are in two groups. The low one's is down, and the gateway restarts. The playbacks continue with high
video. Then the healthy group fills up. Each playback also retries its master playlist.
Expected: every high segment is served. --control: no playlist is retried.
"""
import threading
import time
from collections import Counter

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    exit_with_result,
    format_response,
    log_message,
    sleep_until,
    wait_until,
)
from streams_support import LinkPlayback, ingest_split_title, sign_link

is_running, statuses, failures = True, Counter(), []


def admit_other_viewers():
    while is_running:
        request = {"title": "film", "rendition": 1, "has_prefix_xor": True, "start_s": statuses.total() * 7 % 18}
        statuses[cluster.call_api("POST", "/v1/streams", request)[0]] += 1


def play_high_video(playback):
    for step in range(11):
        start_time = time.monotonic()
        if not IS_CONTROL:
            playback.fetch_file("master.m3u8", 30)
        status, content = playback.fetch_file(f"1/0/{step % 9}.m4s", 30)
        if status != 200:
            failures.append(playback.stream_id)
            log_message(playback.stream_id, step, format_response(status, content))
        sleep_until(start_time + 2)


with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    ingest_split_title(cluster, "film", 20)
    playbacks = [LinkPlayback(cluster, sign_link(cluster, title="film")) for _ in range(10)]
    cluster.kill_processes(*cluster.list_group_nodes(1)[:2], "gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(6)
    for playback in playbacks:
        wait_until(lambda: playback.fetch_file("1/0/0.m4s", 30)[0] == 200, 20, "takeover")
    for _ in range(6):
        threading.Thread(target=admit_other_viewers, daemon=True).start()
    threads = [threading.Thread(target=play_high_video, args=(playback,)) for playback in playbacks]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    is_running = False
    log_message("other admissions", statuses)
exit_with_result(
    not failures, "no refused segment", f"{len(failures)} refused segments of {len(set(failures))} playbacks"
)
