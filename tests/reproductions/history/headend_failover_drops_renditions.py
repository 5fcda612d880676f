"""A playback that starts during a head-end's failover lacks a rendition for the whole film, on an idle cluster.

A rebalance has put the two renditions in two groups. One head-end is killed, and a player opens its link before the
other head-end has taken the group over. This is done for the owner of each group.
Expected: each start waits, fails with 503, or lists both renditions.
--control: the playback starts 6 s after the kill.
"""
import time

from history_support import find_distinct_owners, ingest_split_title
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, parse_playlist_uris, send_request, wait_until

with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0) as cluster:
    groups, listed_renditions = ingest_split_title(cluster, "film"), []
    link_path = cluster.sign_link("film")
    for group in groups:
        owner = wait_until(lambda: find_distinct_owners(cluster), 30, "one group for each head-end")[group]
        cluster.kill_processes(owner)
        time.sleep(6 if IS_CONTROL else 0)
        status, playlist = send_request(cluster.gateway_address, "GET", link_path + "master.m3u8", timeout_s=30)
        if status != 503:
            listed_renditions.append([int(uri.split("/")[-3]) for uri in parse_playlist_uris(playlist)])
        cluster.start_processes(owner)
        time.sleep(6)
is_fixed = all(sorted(renditions) == [0, 1] for renditions in listed_renditions)
exit_with_result(is_fixed, "renditions [0, 1] in both playlists", listed_renditions)
