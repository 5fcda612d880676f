"""--thumbnails gives a thumbnail and an I-frame of the picture at every 2 s.

Trigger: H.264 with open GOPs of 1 or 2 s, as in broadcast and on Blu-ray. Its brightness states the time of each
frame.
With --control, the GOPs are closed.
Expected: each thumbnail shows a frame within 1.5 s of its time, or the command fails.
"""

import re
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

PICTURE = "color=black:s=160x90:r=25:d=20,format=gray,geq=lum=20+T*10,format=yuv420p,scale=640x360[background];"
PICTURE += "testsrc2=s=200x100:r=25:d=20[pattern];[background][pattern]overlay"

with PublishingCluster() as cluster:
    wrong_times = {}
    for file_name, options in (
        ("gop50.mp4", "keyint=50"),
        ("gop25.ts", "keyint=25"),
        ("bluray.mkv", "keyint=24:bluray-compat=1"),
    ):
        options += f":scenecut=0:open-gop={int(not IS_CONTROL)}"
        cluster.run_ffmpeg(f"-f lavfi -i {PICTURE} -c:v libx264 -preset veryfast -x264-params {options} {file_name}")
        is_saved, _ = cluster.attempt_ingest(cluster.directory / file_name, "--thumbnails")
        if not is_saved:
            continue
        title = HlsTitle(cluster, Path(file_name).stem)
        directory = re.search(r'IMAGE-STREAM-INF.*URI="(.*)playlist.m3u8"', title.master_playlist)[1]
        (cluster.directory / "tiles.jpg").write_bytes(title.fetch_file(directory + "0.jpg"))
        levels = cluster.run_ffmpeg("-i tiles.jpg -vf scale=5:5:flags=neighbor,format=gray -f rawvideo -")[:10]
        times_s = [round((level - 20) / 10) for level in levels]
        if any(abs(time_s - 2 * index) > 1.5 for index, time_s in enumerate(times_s)):
            wrong_times[file_name] = times_s
    exit_with_result(not wrong_times, "thumbnails of the frames at 0, 2, ... 18 s", wrong_times or "those")
