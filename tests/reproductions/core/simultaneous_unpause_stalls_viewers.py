"""Admitted viewers that paused at one position and unpause together must not stall themselves or other viewers.

No process is faulty. The viewers of a premiere are admitted one after another, and pause in their second unit because
nothing reads the pipe of `play -o -`. They then unpause at the same time. Admission may refuse some of them instead.
With --control, they unpause over 14 s, which is one stripe.
"""
import subprocess
import threading
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, sleep_until, wait_until

CROWD_SIZE = 56
OTHER_VIEWER_COUNT = 8


def drain_pipe(pipe, start_time):
    sleep_until(start_time)
    while pipe.read1(1 << 20):
        pass


def start_players(cluster, argument_lists, **options):
    """Starts one player every 0.2 s, and returns those that were admitted and have shown a frame."""
    players = []
    for arguments in argument_lists:
        players.append(TimedPlayer(cluster, *arguments, **options))
        time.sleep(0.2)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), 20, "first frames")
    return [player for player in players if player.list_events("unit")]


with LocalCluster("--link-mbit", 20, "--spares", 0, "--gateways", 0) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 1, 2)
    cluster.ingest_title("premiere", film)
    cluster.ingest_title("other", film)
    crowd = start_players(cluster, [["premiere"]] * CROWD_SIZE, output_path="-", stdout=subprocess.PIPE)
    others = start_players(cluster, [["other", "--from", 4 * index] for index in range(OTHER_VIEWER_COUNT)])
    time.sleep(3)
    group = cluster.get_status()["groups"][0]
    log_message(
        f"crowd_size={len(crowd)} other_viewer_count={len(others)}",
        {key: group[key] for key in ("admitted_viewers", "capacity_viewers", "redundancy")},
    )
    check_setup(crowd and summarize_stalls(crowd + others)[0] == 0, "no stall before the unpause")
    unpause_time = time.monotonic() + 0.2
    for index, player in enumerate(crowd):
        delay_s = 14 * index / len(crowd) if IS_CONTROL else 0
        threading.Thread(target=drain_pipe, args=(player.process.stdout, unpause_time + delay_s), daemon=True).start()
    time.sleep(22)
    (crowd_count, crowd_text), (other_count, other_text) = summarize_stalls(crowd), summarize_stalls(others)
    exit_with_result(crowd_count + other_count == 0, "no stall", f"premiere: {crowd_text}; other title: {other_text}")
