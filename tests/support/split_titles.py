"""Titles whose renditions are in different groups."""

import time

from tests.support.api_calls import list_replica_groups, map_rendition_groups, wait_for_redundancy
from tests.support.media_files import generate_film
from tests.support.polling import wait_until
from tests.support.title_transfers import ingest_title, ingest_two_renditions


def rebalance_split_title(cluster, title):
    """Saves two renditions and rebalances them over two groups. Returns the groups of the low and the high one."""
    films = [generate_film(cluster, f"{bitrate}.mp4", 40, bitrate, 1) for bitrate in (0.3, 0.5)]
    ingest_title(cluster, title, *films)
    cluster.run("groups", "rebalance", "--wait")

    def find_groups():
        groups = [group for _, group in map_rendition_groups(cluster, title)]
        return groups if len(groups) == len(set(groups)) == 2 else None

    return wait_until(find_groups, "one rendition in each group", 30)


def ingest_split_title(cluster, title, duration_s):
    """Saves two renditions in group 0, forms group 1 from the spares, and rebalances, which moves rendition 0."""
    ingest_two_renditions(cluster, title, duration_s)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    time.sleep(2)
    cluster.run("groups", "rebalance", "--wait")
    wait_until(lambda: list_replica_groups(cluster, title) == [0, 1], "one rendition in each group", 30)
