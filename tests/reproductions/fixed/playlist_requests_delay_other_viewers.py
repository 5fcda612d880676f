"""One viewer's 500 requests for the playlist of a 100,000-unit title delay the segments of other viewers.

Expected: each other viewer gets its segment within 6 s. The 500 requests may get any response.
--control: that viewer sends one request.
"""
import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

REQUEST_COUNT = 1 if IS_CONTROL else 500


def measure_latency_s(playback):
    """Returns the latency of the first segment, or infinity if the request fails."""
    start_time = time.monotonic()
    status, _ = playback.fetch_file("0/0/0.m4s", timeout_s=60)
    return round(time.monotonic() - start_time, 1) if status == 200 else float("inf")


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, contextlib.ExitStack() as stack:
    cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=size=32x32:rate=0.5 -frames:v 1000 -c:v libx264 -g 1 -bf 0 -crf 51 base.mp4"
    )
    cluster.run_ffmpeg(
        "-stream_loop 99 -i base.mp4 -c copy -movflags +frag_keyframe+empty_moov+default_base_moof long.mp4"
    )
    cluster.ingest_title("long", cluster.directory / "long.mp4")
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    other_playbacks = [Playback(cluster, "film") for _ in range(32)]
    request = f"GET {Playback(cluster, 'long').path}0/0/playlist.m3u8 HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
    host, port = cluster.gateway_address.split(":")
    connections = [stack.enter_context(socket.create_connection((host, int(port)))) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.sendall(request)
    with ThreadPoolExecutor(len(other_playbacks)) as executor:
        max_latency_s = max(executor.map(measure_latency_s, other_playbacks))
exit_with_result(max_latency_s <= 6, "max_latency_s of at most 6 for other viewers' segments", max_latency_s)
