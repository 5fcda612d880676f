"""An FFmpeg-based player that pauses for 65 s must continue with every frame, as it does from a file server.

Such a player stops reading in the middle of a segment. Here, the reader of FFmpeg's output stops. The title has 4
Mbit/s.
--control: the pause lasts 20 s. --nginx: nginx with default settings serves copies of the gateway's files.
"""
import socket
import subprocess
import sys
import time

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, parse_playlist_uris, send_request, wait_until

FRAME_COUNT = 1000
PAUSE_OFFSETS = [200_000, 1_200_000, 3_100_000]  # In bytes of output.


def start_file_server(cluster):
    """Returns the URL of the directory that has the title's files."""
    playback, root = (
        LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film")),
        cluster.directory / "files",
    )
    uris = ["master.m3u8", "manifest.mpd"]
    for track in (0, 1):
        (root / f"0/{track}").mkdir(parents=True)
        segments = parse_playlist_uris(playback.fetch_required_file(f"0/{track}/playlist.m3u8"))
        uris += [f"0/{track}/{name}" for name in ("playlist.m3u8", "init.mp4", *segments)]
    for uri in uris:
        (root / uri).write_bytes(playback.fetch_required_file(uri))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    (cluster.directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {}"
        f" http {{ access_log off; sendfile on; server {{ listen {address}; root {root}; }} }}"
    )
    cluster.children.append(
        subprocess.Popen(["/usr/sbin/nginx", "-p", cluster.directory, "-e", "nginx.log", "-c", "nginx.conf"])
    )
    wait_until(lambda: send_request(address, "GET", "/master.m3u8")[0] == 200, 10, "nginx")
    return f"http://{address}/"


with LocalCluster() as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", FRAME_COUNT // 25, 4, 1))
    link_url = f"http://{cluster.gateway_address}{sign_link(cluster, title='film')}"
    url = start_file_server(cluster) if "--nginx" in sys.argv else link_url
    players = []
    for manifest in ("master.m3u8", "manifest.mpd"):
        for offset in PAUSE_OFFSETS:
            command = f"ffmpeg -v quiet -nostdin -i {url}{manifest} -map 0:v -c copy -f nut -".split()
            cluster.children.append(process := subprocess.Popen(command, stdout=subprocess.PIPE))
            players.append((manifest, process, process.stdout.read(offset)))
    time.sleep(20 if IS_CONTROL else 65)
    results = []
    for manifest, process, output in players:
        command = "ffmpeg -v quiet -i - -c copy -f framecrc -".split()
        frames = subprocess.run(command, input=output + process.stdout.read(), capture_output=True).stdout
        results.append((manifest, frames.count(b"\n0,"), process.wait()))
exit_with_result(
    all(frame_count == FRAME_COUNT for _, frame_count, _ in results),
    f"{FRAME_COUNT} frames for each player",
    f"(manifest, frame_count, exit_status)={results}",
)
