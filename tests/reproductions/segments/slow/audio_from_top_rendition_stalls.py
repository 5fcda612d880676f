"""Only the highest of three renditions has a second audio track. A viewer plays it with the middle rendition's video.

The gateway's link is fully reserved by this playback. The player buffers 6 s and plays in real time.
Expected: no stall in 40 s.
--control: the viewer plays the first audio track.
"""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import (
    IS_CONTROL,
    SEGMENT_DURATION_S,
    LocalCluster,
    Playback,
    check_setup,
    exit_with_result,
    sleep_until,
)

DURATION_S, BUFFER_S, STARTUP_S = 40, 6, 1
VIDEO_KBITS = [100, 450, 600]


def measure_delay(directory):
    """Returns the longest time by which a segment of the track in `directory` missed its playback time."""
    delay_s = 0
    for index in range(DURATION_S // SEGMENT_DURATION_S):
        deadline = start_time + STARTUP_S + index * SEGMENT_DURATION_S
        sleep_until(deadline - BUFFER_S)
        status, _ = playback.fetch_file(f"{directory}/{index}.m4s", timeout_s=30)
        check_setup(status in (200, 503), f"segment index={index} of {directory} has status={status}")
        delay_s = max(delay_s, time.monotonic() - deadline)
        if delay_s > 8:
            break
    return round(delay_s, 1)


with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.link_mbit=1.55") as cluster:
    for index, kbit in enumerate(VIDEO_KBITS):
        second_track = "-map 2 -metadata:s:a:1 language=fra" if index == 2 else ""
        cluster.run_ffmpeg(
            "-f lavfi -i testsrc2=d=80:s=160x90,noise=alls=30:allf=t -f lavfi -i anoisesrc=d=80:r=48000:seed=1"
            f" -f lavfi -i anoisesrc=d=80:r=48000:seed=2 -map 0 -map 1 {second_track} -metadata:s:a:0 language=eng"
            f" -c:v libx264 -preset ultrafast -g 50 -b:v {kbit}k -maxrate {kbit}k -bufsize {kbit}k -b:a 64k {index}.mp4"
        )
    cluster.ingest_title("film", *(cluster.directory / f"{index}.mp4" for index in range(3)))
    playback = Playback(cluster, "film")
    playlist = playback.fetch_required_file("master.m3u8").decode()
    check_setup(len(playback.list_variants()) == 3, f"the playback lacks a rendition: {playlist}")
    audio_directory = re.search(rf'LANGUAGE="{"en" if IS_CONTROL else "fr"}".*URI="(\d/\d)/', playlist)[1]
    start_time = time.monotonic()
    with ThreadPoolExecutor(2) as executor:
        delays_s = list(executor.map(measure_delay, ["1/0", audio_directory]))
exit_with_result(max(delays_s) < 0.5, "no late segment", f"video and audio delays_s={delays_s}")
