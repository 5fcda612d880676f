"""Behind the documented nginx configuration, each of two gateways is restarted in turn with SIGTERM.

Eight FFmpeg players play HLS in real time. The title has 8 Mbit/s and GOPs of 10 s, which is x264's default.
Expected: each player gets all frames, or exits with an error. --control: no gateway is restarted.
"""
import signal
import subprocess
import time

from delivery_support import encode_constant_rate_film
from gateway_support import run_load_balancer
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

DURATION_S, FRAME_RATE, PLAYER_COUNT = 40, 24, 8
BITRATE_MBIT, GOP_S = 8, 10

with LocalCluster("--group-size", 3, "--gateways", 2) as cluster, run_load_balancer(cluster) as address:
    cluster.ingest_title("film", encode_constant_rate_film(cluster, "film.mp4", DURATION_S, BITRATE_MBIT, GOP_S))
    players = []
    for _ in range(PLAYER_COUNT):
        url = f"http://{address}{cluster.sign_link('film')}master.m3u8"
        command = ["ffmpeg", "-v", "quiet", "-nostdin", "-re", "-i", url, "-c", "copy", "-f", "framecrc", "-"]
        players.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    cluster.children += players
    time.sleep(2)
    for name in () if IS_CONTROL else ("gateway-0", "gateway-1"):
        cluster.signal_process(name, signal.SIGTERM)
        wait_until(lambda: not cluster.get_process_id(name), 40, f"exit of {name}")
        cluster.start_processes(name)
        time.sleep(12)
    frame_counts = [sum(line[0] != "#" for line in player.communicate()[0].splitlines()) for player in players]
truncated_counts = [
    count for count, player in zip(frame_counts, players) if count < DURATION_S * FRAME_RATE and player.returncode == 0
]
exit_with_result(
    not truncated_counts,
    f"{DURATION_S * FRAME_RATE} frames or an error for each player",
    f"frame_counts={frame_counts} exit_statuses={[player.returncode for player in players]}",
)
