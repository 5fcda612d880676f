"""Expected: "A player may stop reading a response for 12 h" (docs/players.md), also behind packaging/nginx.conf.

FFmpeg plays a 10 Mbit/s title with GOPs of 10 s through the documented load balancer, and is paused for 65 s. It must
then get all frames. With --control, it connects to a gateway directly. Takes about 80 s.
"""
import re
import signal
import subprocess
import time

from gateway_support import run_load_balancer
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

DURATION_S = 40
FRAME_COUNT = DURATION_S * 25

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 2) as cluster, run_load_balancer(cluster) as address:
    options = "-c:v libx264 -preset ultrafast -g 250 -b:v 10M -maxrate 10M -bufsize 10M -x264-params filler=1"
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", DURATION_S, options))
    url = f"http://{cluster.gateway_address if IS_CONTROL else address}{cluster.sign_link('film')}master.m3u8"
    command = f"ffmpeg -nostdin -v error -re -i {url} -map 0:v -map 0:a -c copy -f framecrc frames.crc"
    cluster.children.append(player := subprocess.Popen(command.split(), cwd=cluster.directory))
    time.sleep(3)
    check_setup(player.poll() is None, "FFmpeg has exited before the pause")
    player.send_signal(signal.SIGSTOP)
    time.sleep(65)
    player.send_signal(signal.SIGCONT)
    exit_status = player.wait(60)
    frame_count = len(re.findall(r"^0,", (cluster.directory / "frames.crc").read_text(), re.MULTILINE))
    exit_with_result(frame_count == FRAME_COUNT, f"{FRAME_COUNT} frames", f"{frame_count}, with {exit_status=}")
