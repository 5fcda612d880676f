"""While any group is unavailable, an account's previous `max_streams` revokes streams that are within its current
limit.

Trigger: an unrelated group is down. A customer starts a stream with max_streams=1, changes plan, and starts two more
with max_streams=4 within a minute.
Expected: all three playbacks get segments.
--control: no group is down.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from streams_support import LinkPlayback, sign_link

with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.3, 1))
    [group] = cluster.list_replica_groups("film")
    if not IS_CONTROL:
        cluster.kill_processes(*cluster.list_group_nodes(1 - group))
    time.sleep(3)
    playbacks = [LinkPlayback(cluster, sign_link(cluster, title="film", account="customer", max_streams=1))]
    playbacks[0].report_position(0, "playing")
    time.sleep(12)
    link = sign_link(cluster, title="film", account="customer", max_streams=4)
    playbacks += [LinkPlayback(cluster, link) for _ in range(2)]
    time.sleep(8)
    statuses = [playback.fetch_file("0/0/3.m4s")[0] for playback in playbacks]
exit_with_result(statuses == [200] * 3, "statuses=[200, 200, 200]", f"statuses={statuses}")
