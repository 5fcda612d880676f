"""The one node whose clock is ahead decides the day of every library viewer's record, so reports omit them.

Promise: a report fails if a record might be missing (and each second counts on the UTC day when it
played). docs/monitoring.md treats a node as healthy until its clock is 11 h ahead.
Trigger: it is 23:00 UTC. One node of five has its clock 2 h ahead, as with a hardware clock in local time. Five
library viewers play 10 s each. With --control, that node's clock is correct.
Expected: today's total is 50 s.
"""

import time

from tests.known_issues.support.accounts_support import AccountCluster, WallClock
from tests.known_issues.support.local_cluster import IS_CONTROL, Player, check_setup, exit_with_result

DAY_S = 86400

with AccountCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    first_node, *other_nodes = cluster.list_group_nodes(0)
    offset_s = (23 * 3600 - time.time()) % DAY_S
    WallClock(cluster, "correct", offset_s).restart_processes(*other_nodes, "headend-0")
    WallClock(cluster, "ahead", offset_s + (0 if IS_CONTROL else 7200)).restart_processes(first_node)
    cluster.wait_for_redundancy(1)
    time.sleep(3)
    for player in [Player(cluster, "film") for _ in range(5)]:
        check_setup(player.process.wait(60) == 0, "a playback failed")
    time.sleep(3)
    today, tomorrow = (time.strftime("%F", time.gmtime(time.time() + offset_s + days * DAY_S)) for days in (0, 1))
    totals = {row["from"]: row["watched_s"] for row in cluster.list_totals(f"?period=day&to={tomorrow}")}
    exit_with_result(
        totals.get(today, 0) > 45,
        f"50 s on {today}",
        f"{totals}, and {len(cluster.list_viewings())} of 5 records in the default list",
    )
