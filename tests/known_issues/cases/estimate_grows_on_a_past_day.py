"""The estimate after a player's last segment counts on the day of that request, so a closed day's total keeps growing.

Promise (docs/rights-and-reports.md: each second counts on the day when it played, so reports add up).
Trigger: no fault. A player without reports fetches a whole 40 s title at 23:59:50 UTC, as a download does with a
film of hours. The day's total is exported at 00:00:02, and the next day's at 00:00:40. With --control, the requests
are at 23:59:10.
Expected: the two exports add up to the total of both days.
"""

import time

from tests.known_issues.support.accounts_support import AccountCluster, WallClock
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result

DAY_S = 86400


def get_watched_time(cluster, first_day, last_day):
    return sum(row["watched_s"] for row in cluster.list_totals(f"?from={first_day}&to={last_day}"))


with AccountCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.2, 1))
    midnight = time.time() + (60 if IS_CONTROL else 20)
    offset_s = int(-midnight % DAY_S) + 1
    WallClock(cluster, "all", offset_s).restart_processes(*cluster.list_group_nodes(0), "headend-0", "gateway-0")
    cluster.wait_for_redundancy(1)
    first_day, next_day = (time.strftime("%F", time.gmtime(midnight + offset_s + step_s)) for step_s in (-60, 60))
    time.sleep(max(0, midnight - (50 if IS_CONTROL else 10) - time.time()))
    playback = cluster.start_playback(cluster.sign_url("film", download=True))
    check_setup(all(playback.fetch_file(uri)[0] == 200 for uri in playback.list_segment_uris()), "a segment failed")
    check_setup(time.time() < midnight - 2, "the download ended after midnight")
    time.sleep(midnight + 2 - time.time())
    first_export_s = get_watched_time(cluster, first_day, first_day)
    time.sleep(38)
    next_export_s = get_watched_time(cluster, next_day, next_day)
    total_s = get_watched_time(cluster, first_day, next_day)
    exit_with_result(
        abs(first_export_s + next_export_s - total_s) < 3,
        f"exports that add up to {total_s} s",
        f"{first_export_s} s and {next_export_s} s; the first day now has "
        f"{get_watched_time(cluster, first_day, first_day)} s",
    )
