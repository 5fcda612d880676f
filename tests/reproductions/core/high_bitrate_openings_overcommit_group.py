"""Admission must not accept more viewers than fit after a node's failure, also if bitrates are above the titles' means.

Each title has a mean of 0.25 Mbit/s, but 0.775 Mbit/s in its first quarter. Three viewers of each title start at its
beginning, and one node then dies. With --control, the viewers start at positions that are spread over the titles.
"""
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, wait_until

TITLE_COUNT = 34
VIEWERS_PER_TITLE = 3
DURATION_S = 200
OPENING_UNIT_LENGTH = 194_000

with LocalCluster("--link-mbit", 10, "--spares", 0, "--gateways", 0) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", DURATION_S, 0.075, 2)
    pad_fragments(film, {index: OPENING_UNIT_LENGTH for index in range(DURATION_S // 8)})
    directory = cluster.directory / "library"
    directory.mkdir()
    for index in range(TITLE_COUNT):
        (directory / f"film-{index}.mp4").hardlink_to(film)
    cluster.run_cli("ingest", directory, check=True)
    players = []
    for index in range(TITLE_COUNT * VIEWERS_PER_TITLE):
        start_s = index * 74 % DURATION_S if IS_CONTROL else 0
        players.append(TimedPlayer(cluster, f"film-{index % TITLE_COUNT}", "--from", start_s))
        time.sleep(0.2)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), 20, "first frames")
    players = [player for player in players if player.list_events("unit")]
    group = cluster.get_status()["groups"][0]
    log_message(
        {key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")},
        "before the failure:",
        summarize_stalls(players)[1],
    )
    check_setup(players, "an admitted viewer")
    cluster.kill_processes(cluster.list_group_nodes(0)[0])
    time.sleep(25)
    stalled_count, text = summarize_stalls(players)
    exit_with_result(stalled_count == 0, "no stall", text)
