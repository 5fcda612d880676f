"""A crowd starts a title with a media description of 8 MiB on a gateway that has not loaded it yet.

The loopback device of a private network namespace has the rate of the three nodes together.
Expected: no viewer of another title stalls. --control: the title has no subtitles, so its description is small.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Player,
    enter_private_namespaces,
    exit_with_result,
    run_command,
    send_request,
)

PLAYBACK_COUNT, VIEWER_COUNT = 30, 6

enter_private_namespaces()
with LocalCluster("--group-size", 3, "--spares", 0, "--link-mbit", 100) as cluster:
    cluster.ingest_title("other", cluster.generate_film("other.mp4", 40, 15, 1))
    film = cluster.encode_test_pattern("film.mp4", 10)
    cues = (f"1\n00:00:01,000 --> 00:00:02,000\n{index} {'x' * 1000}\n\n" for index in range(8000))
    if not IS_CONTROL:
        film.with_name("film.en.srt").write_text("".join(cues))
    cluster.ingest_title("film", film)
    links = [cluster.sign_link("film") for _ in range(PLAYBACK_COUNT)]
    run_command(*"tc qdisc add dev lo root handle 1: tbf rate 300mbit burst 256k latency 20ms".split())
    players = [Player(cluster, "other") for _ in range(VIEWER_COUNT)]
    time.sleep(6)
    start_time = time.monotonic()

    def start_playback(link):
        return send_request(cluster.gateway_address, "POST", link + "playbacks", {}, timeout_s=40)[0]

    with ThreadPoolExecutor(PLAYBACK_COUNT) as executor:
        statuses = set(executor.map(start_playback, links))
    wait_s = time.monotonic() - start_time
    time.sleep(6)
    stalled_count = sum(player.has_stall_or_error() for player in players)
exit_with_result(stalled_count == 0, "no stall", f"{stalled_count=} {statuses=} {wait_s=:.1f}")
