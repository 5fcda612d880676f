"""A playback keeps all renditions of its title through faults and moves."""

import collections
import re
import threading
import time
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import find_distinct_owners, get_stream
from tests.support.etcd_faults import wipe_etcd
from tests.support.gateway_playback import (
    parse_playlist_uris,
    sign_link,
    sign_link_path,
    start_playback,
)
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import wait_until
from tests.support.title_transfers import ingest_title, ingest_two_renditions


@pytest.mark.slow
def test_playback_keeps_pause_after_gateway_death(start_cluster):
    """reconnect_grace_s is 4 instead of 30. Another playback has loaded the title. The player fetches one segment of
    the low rendition and pauses, and the gateway dies at once. The title is replaced, and the player continues 12 s
    later.
    Expected (docs/players.md): it keeps its reservation for a minute after its media, and gets its next segment.
    """
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 4}, group_size=3, spares=0)
    ingest_two_renditions(cluster, "film", 20)
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.2, 2)
    for _ in range(2):
        playback = start_playback(cluster, "film")
        playback.fetch_required_file("0/0/0.m4s")
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    ingest_title(cluster, "film", replacement, "--replace")
    time.sleep(12)
    state = get_stream(cluster, playback.stream_id)["state"]
    response = playback.fetch_file("0/0/1.m4s")
    assert response[0] == 200, f"{state=} and {format_response(*response)}"


def test_playback_keeps_renditions_during_headend_failover(start_cluster):
    """A title with two renditions is in one of two groups. One head-end is killed, and a player opens its link before
    the other head-end has taken the group over. This is done for the owner of each group.
    Expected: each start waits, fails with 503, or lists both renditions.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0)
    ingest_two_renditions(cluster, "film", 20)
    groups, listed_renditions = [0, 1], []
    link_path = sign_link_path(cluster, title="film")
    for group in groups:
        owner = wait_until(lambda: find_distinct_owners(cluster), "one group for each head-end", 30)[group]
        cluster.kill_processes(owner)
        status, playlist = send_request(cluster.gateway_address, "GET", link_path + "master.m3u8", timeout_s=30)
        if status != 503:
            listed_renditions.append(parse_playlist_uris(playlist))
        cluster.start_processes(owner)
        time.sleep(6)
    is_fixed = all(len(set(renditions)) == 2 for renditions in listed_renditions)
    assert is_fixed, listed_renditions


@pytest.mark.isolated
@pytest.mark.slow
def test_playback_keeps_renditions_during_etcd_restore(start_cluster):
    """The title has two renditions, and a copy in each of two healthy groups. The operator follows "Restore etcd" in
    docs/runbooks.md (empty data directory, head-ends running) while players start. The groups are restored one
    after the other, so the wipe is repeated up to six times.
    Expected: each start waits or fails with 503, or its master playlist has both renditions.
    """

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
    cluster = start_cluster(groups=2, group_size=5, spares=0, headends=3)
    ingest_two_renditions(cluster, "film", 20)
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    link_path = sign_link(cluster, title="film")["link_path"]
    time.sleep(3)
    for wipe_count in range(1, 7):
        players = [threading.Thread(target=start_playbacks, args=(time.monotonic() + 6,)) for _ in range(3)]
        for player in players:
            player.start()
        wipe_etcd(cluster)
        for player in players:
            player.join()
        cluster.run("catalog", "restore")
        if limited_paths:
            break
    print(f"wipe_count={wipe_count}", dict(outcomes))
    time.sleep(5)
    final_variants = [list_variants(path) for path in limited_paths]
    assert all(
        len(variants) == 2 for variants in final_variants
    ), f"{len(limited_paths)} playbacks with one; 5 s after the restore they list {final_variants}"


@pytest.mark.isolated
@pytest.mark.slow
def test_playback_keeps_renditions_during_move(start_cluster):
    """Trigger: no fault. The group of a title with two renditions is drained while players
    start. The drain is repeated up to MAX_MOVE_COUNT times, because each move has a window of about 0.1 s.
    Expected: each master playlist lists rendition 0 (docs/players.md: "its playlists list that one and all lower
    ones").
    """
    max_move_count = 14

    def get_rendition_groups():
        replicas = cluster.call_api("GET", "/v1/titles/film")[1]["replicas"]
        return sorted(
            (replica["replica"].get("rendition", 0), replica["replica"].get("group", 0)) for replica in replicas
        )

    def start_playbacks():
        while not is_stopping.wait(0.04):
            link_path = sign_link_path(cluster, title="film")
            status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {})
            if status != 200:
                continue
            path = urljoin(link_path, content["url"])
            status, playlist = send_request(cluster.gateway_address, "GET", path + "master.m3u8")
            if status == 200:
                variant_counts.append(len(parse_playlist_uris(playlist)))
                # A playback without rendition 1 may be a correct answer to a shortage of CPU time.
                if low_uri not in parse_playlist_uris(playlist):
                    incomplete_paths.append(path)
                    continue
            send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 0, "state": "stopped"})

    variant_counts, incomplete_paths, is_stopping = [], [], threading.Event()
    cluster = start_cluster(groups=3, group_size=3, headends=3, spares=0)
    ingest_two_renditions(cluster, "film", 10)
    playback = start_playback(cluster, "film")
    variants = re.findall(r"[:,]BANDWIDTH=(\d+).*\n(.+)", playback.fetch_required_file("master.m3u8").decode())
    low_uri = min(variants, key=lambda variant: int(variant[0]))[1]
    playback.report_position(0, "stopped")
    players = [threading.Thread(target=start_playbacks, daemon=True) for _ in range(4)]
    for player in players:
        player.start()
    for move_count in range(1, max_move_count + 1):
        # Refusals on a busy host can have caused further copies.
        low_group = get_rendition_groups()[0][1]
        cluster.run("groups", "drain", low_group)
        wait_until(lambda: (0, low_group) not in get_rendition_groups(), "move of rendition 0", 30)
        cluster.run("groups", "drain", low_group, "--cancel")
        time.sleep(1)
        print(f"move_count={move_count} start_count={len(variant_counts)} incomplete_count={len(incomplete_paths)}")
        if incomplete_paths:
            break
    is_stopping.set()
    for player in players:
        player.join()
    time.sleep(2)
    for path in incomplete_paths[:1]:
        print(
            "later:",
            parse_playlist_uris(send_request(cluster.gateway_address, "GET", path + "master.m3u8")[1]),
            send_request(cluster.gateway_address, "GET", path + "0/0/0.m4s")[0],
            get_rendition_groups(),
        )
    assert not incomplete_paths, f"none in {len(incomplete_paths)} of {len(variant_counts)}"
