"""A link with max_height 200 serves 720p frames of a VP9 track whose picture size changes.

Promise: with --max-height, "no higher picture is listed or served".
Trigger: a VP9 file starts at 320x180 and continues at 1280x720, as recordings of WebRTC calls do. The control is
the same film as H.264, for which the link gets status 403.
Expected: status 403, or no frame above the limit.
"""

from urllib.parse import urljoin

from tests.known_issues.support.edge_support import LinkPlayback, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command

MAX_HEIGHT = 200
EXPECTED = f"HTTP 403, or frames of at most {MAX_HEIGHT} lines"
codec_options, extension = (
    ("libx264 -preset ultrafast", "ts") if IS_CONTROL else ("libvpx-vp9 -deadline realtime", "webm")
)

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    for size in "320x180", "1280x720":
        cluster.run_ffmpeg(f"-f lavfi -i testsrc2=duration=4:size={size} -c:v {codec_options} -g 50 {size}.{extension}")
    (cluster.directory / "parts.txt").write_text(f"file 320x180.{extension}\nfile 1280x720.{extension}\n")
    cluster.run_ffmpeg(f"-f concat -i parts.txt -c copy film.{extension}")
    cluster.ingest_title("film", cluster.directory / f"film.{extension}", "--as-tracks")
    link_path = sign_link(cluster, title="film", max_height=MAX_HEIGHT)
    if send_http(cluster.gateway_address, link_path + "master.m3u8").status == 403:
        exit_with_result(True, EXPECTED, "HTTP 403")
    playback = LinkPlayback(cluster.gateway_address, link_path)
    playlist_path = playback.list_playlists()[0][0]
    paths = [urljoin(playlist_path, "init.mp4"), *playback.list_segments(playlist_path)]
    served_file = cluster.directory / "served.mp4"
    served_file.write_bytes(b"".join(map(playback.fetch_body, paths)))
    output = run_command("ffprobe", "-v", "error", "-show_entries", "frame=height", "-of", "csv=p=0", served_file)
    heights = sorted({int(line.strip(b",")) for line in output.split()})
    exit_with_result(heights[-1] <= MAX_HEIGHT, EXPECTED, f"frames with the heights {heights}")
