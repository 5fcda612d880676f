"""A playback that starts while the catalog is being restored lacks a rendition for the whole film.

The title has one rendition in each of two idle, healthy groups. The operator follows "Restore etcd" in docs/runbooks.md
(empty data directory, head-ends running) while players start. The groups are restored one after the other, so the wipe
is repeated up to six times.
Expected: each start waits or fails with 503, or its master playlist has both renditions.
--control: etcd restarts with its data.
"""
import collections
import threading
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, parse_playlist_uris, send_request
from streams_support import ingest_split_title, sign_link


def list_variants(path):
    status, content = send_request(cluster.gateway_address, "GET", path + "master.m3u8", timeout_s=20)
    return tuple(parse_playlist_uris(content)) if status == 200 else (status, str(content))


def start_playbacks(end_time):
    while time.monotonic() < end_time and not limited_paths:
        status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=20)
        if status != 200:
            outcomes[status, str(content)[:160]] += 1
            continue
        path = urljoin(link_path, content["url"])
        variants = list_variants(path)
        outcomes[variants] += 1
        if len(variants) == 1:
            limited_paths.append(path)
        else:
            send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 0, "state": "stopped"})
        time.sleep(0.1)


outcomes, limited_paths = collections.Counter(), []
with LocalCluster("--group-size", 5, "--spares", 5, "--headends", 3) as cluster:
    ingest_split_title(cluster, "film", 20)
    link_path = sign_link(cluster, title="film")["link_path"]
    time.sleep(3)
    for wipe_count in range(1, 7):
        players = [threading.Thread(target=start_playbacks, args=(time.monotonic() + 6,)) for _ in range(3)]
        for player in players:
            player.start()
        if IS_CONTROL:
            cluster.kill_processes("etcd-0")
            cluster.start_processes("etcd-0")
        else:
            cluster.wipe_etcd()
        for player in players:
            player.join()
        cluster.run_cli("catalog", "restore", check=True)
        if limited_paths:
            break
    log_message(f"wipe_count={wipe_count}", dict(outcomes))
    time.sleep(5)
    final_variants = [list_variants(path) for path in limited_paths]
exit_with_result(
    all(len(variants) == 2 for variants in final_variants),
    "two renditions in each playback",
    f"{len(limited_paths)} playbacks with one; 5 s after the restore they list {final_variants}",
)
