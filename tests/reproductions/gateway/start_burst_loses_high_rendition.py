"""Playbacks that start together on an idle group get only the low rendition, for the whole film.

20 players open one title at once. The limit on the rate of starts, which lasts seconds, is treated as a lack of
capacity.
Expected: each playback lists both renditions; a start may first be refused, and is then repeated.
--control: the players start 1 s apart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, log_message, wait_until

PLAYER_COUNT = 20


def try_start_playback(cluster):
    try:
        return Playback(cluster, "film")
    except RuntimeError:  # The start was refused.
        return None


variant_counts = []
with LocalCluster("--group-size", 5, "--spares", 0, "--link-mbit", 60) as cluster:
    cluster.ingest_two_renditions("film", 120)
    time.sleep(3)
    for _ in range(PLAYER_COUNT):
        playback = wait_until(lambda: try_start_playback(cluster), 30, "admission", interval_s=1)
        variant_counts.append(len(playback.list_variants()))
        time.sleep(1 if IS_CONTROL else 0)
    time.sleep(4)
    log_message(f"a start 4 s later lists {len(Playback(cluster, 'film').list_variants())} renditions")
    log_message(f"group={cluster.get_status()['groups'][0]}")
exit_with_result(set(variant_counts) == {2}, "2 renditions for each playback", f"variant_counts={variant_counts}")
