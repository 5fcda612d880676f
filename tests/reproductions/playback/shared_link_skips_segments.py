"""Expected: admitted FFmpeg players that share one link get every segment, as they would from a file server.

12 players (the limit of a link is 16) play a 10 Mbit/s title with GOPs of 10 s in real time. FFmpeg requests the next
segment before it has read the current one. With --control, each player has its own link.
"""
import re
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message

PLAYER_COUNT = 12
DURATION_S = 40
FRAME_COUNT = DURATION_S * 25

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = "-c:v libx264 -preset ultrafast -g 250 -b:v 10M -maxrate 10M -bufsize 10M -x264-params filler=1"
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", DURATION_S, options))
    shared_link_path = cluster.sign_link("film")
    for index in range(PLAYER_COUNT):
        link_path = cluster.sign_link("film") if IS_CONTROL else shared_link_path
        url = f"http://{cluster.gateway_address}{link_path}master.m3u8"
        command = f"ffmpeg -nostdin -v warning -re -i {url} -map 0:v -map 0:a -c copy -f framecrc {index}.crc"
        with open(cluster.directory / f"{index}.log", "w") as log_file:
            cluster.children.append(subprocess.Popen(command.split(), cwd=cluster.directory, stderr=log_file))
        time.sleep(0.3)
    incomplete_count = 0
    for index, player in enumerate(cluster.children):
        exit_status = player.wait(DURATION_S + 30)
        output_path, log = cluster.directory / f"{index}.crc", (cluster.directory / f"{index}.log").read_text()
        frame_count = len(re.findall(r"^0,", output_path.read_text(), re.MULTILINE)) if output_path.exists() else 0
        rejection_count = log.count("HTTP error 503")
        log_message(f"player={index} {exit_status=} {frame_count=} {rejection_count=}")
        check_setup(frame_count == FRAME_COUNT or rejection_count > 0, f"player {index}: {log}")
        incomplete_count += frame_count != FRAME_COUNT
    exit_with_result(
        incomplete_count == 0, f"{FRAME_COUNT} frames for each player", f"{incomplete_count} players with fewer"
    )
