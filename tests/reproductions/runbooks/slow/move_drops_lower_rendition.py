"""A playback that starts while a drain or rebalance moves a lower rendition lacks that rendition for the whole film.

Trigger: no fault. A title's renditions are in two groups, and the lower one's group is drained while players start.
The drain is repeated up to MAX_MOVE_COUNT times, because each move has a window of about 0.1 s.
Expected: each master playlist lists rendition 0 (docs/players.md: "its playlists list that one and all lower ones").
--control: nothing is drained.
"""
import threading
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, parse_playlist_uris
from local_cluster import send_request, wait_until

MAX_MOVE_COUNT = 14


def get_rendition_groups():
    replicas = cluster.call_api("GET", "/v1/titles/film")[1]["replicas"]
    return sorted((replica["replica"].get("rendition", 0), replica["replica"].get("group", 0)) for replica in replicas)


def start_playbacks():
    while not is_stopping.wait(0.04):
        link_path = cluster.sign_link("film")
        status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {})
        if status != 200:
            continue
        path = urljoin(link_path, content["url"])
        status, playlist = send_request(cluster.gateway_address, "GET", path + "master.m3u8")
        if status == 200:
            variant_counts.append(len(parse_playlist_uris(playlist)))
            # A playback without rendition 1 may be a correct answer to a shortage of CPU time.
            if "0/0/playlist.m3u8" not in parse_playlist_uris(playlist):
                incomplete_paths.append(path)
                continue
        send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 0, "state": "stopped"})


variant_counts, incomplete_paths, is_stopping = [], [], threading.Event()
with LocalCluster("--groups", 3, "--group-size", 3, "--headends", 3, "--spares", 0) as cluster:
    cluster.ingest_two_renditions("film", 10)
    cluster.run_cli("groups", "rebalance", "--wait", check=True)
    wait_until(lambda: len({group for _, group in get_rendition_groups()}) == 2, 20, "renditions in two groups")
    time.sleep(1)
    players = [threading.Thread(target=start_playbacks, daemon=True) for _ in range(4)]
    for player in players:
        player.start()
    for move_count in range(1, MAX_MOVE_COUNT + 1):
        wait_until(lambda: len(get_rendition_groups()) == 2, 30, "one replica of each rendition")
        (_, low_group), (_, high_group) = get_rendition_groups()
        check_setup(low_group != high_group, "both renditions are in one group")
        if not IS_CONTROL:
            cluster.run_cli("groups", "drain", low_group, check=True)
            wait_until(lambda: (0, low_group) not in get_rendition_groups(), 30, "move of rendition 0")
            cluster.run_cli("groups", "drain", low_group, "--cancel", check=True)
        time.sleep(1)
        log_message(
            f"move_count={move_count} start_count={len(variant_counts)} incomplete_count={len(incomplete_paths)}"
        )
        if incomplete_paths:
            break
    is_stopping.set()
    for player in players:
        player.join()
    time.sleep(2)
    for path in incomplete_paths[:1]:
        log_message(
            "later:",
            parse_playlist_uris(send_request(cluster.gateway_address, "GET", path + "master.m3u8")[1]),
            send_request(cluster.gateway_address, "GET", path + "0/0/0.m4s")[0],
            get_rendition_groups(),
        )
exit_with_result(
    not incomplete_paths, "rendition 0 in each playback", f"none in {len(incomplete_paths)} of {len(variant_counts)}"
)
