"""Titles whose renditions are in different groups."""

import collections
import threading
import time
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import (
    find_distinct_owners,
    get_stream,
    list_group_nodes,
    list_replica_groups,
    map_reservation_counts,
    poll_status,
    wait_for_redundancy,
)
from tests.support.etcd_faults import wipe_etcd
from tests.support.gateway_playback import (
    SEGMENT_DURATION_S,
    open_link,
    parse_playlist_uris,
    sign_link,
    sign_link_path,
    start_playback,
)
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.split_titles import ingest_split_title, rebalance_split_title
from tests.support.title_transfers import ingest_title, ingest_two_renditions


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("full", marks=pytest.mark.slow)])
def test_split_titles_keep_unused_group_during_playback(start_cluster, variant):
    """max_pause_s is 4 instead of 1,800. `groups rebalance` puts a title's two renditions in two groups. A player
    fetches two segments of the low rendition, plays the high one in real time, and reports `playing` every 2 s. The
    title is replaced at the start. With the variant "full", other viewers keep the low rendition's group full
    instead.
    Expected: the player gets every segment.
    """
    segment_count, buffered_segment_count = 14, 3

    def keep_group_full():
        while True:
            cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": time.monotonic() * 1000 % 50})
            time.sleep(0.02)

    cluster = start_cluster({"headend.admission.max_pause_s": 4}, group_size=3, spares=3, link_mbit=50)
    ingest_two_renditions(cluster, "film", 60)
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.7, 2)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    cluster.run("groups", "rebalance", "--wait")
    assert list_replica_groups(cluster, "film") == [0, 1], "the renditions are not in two groups"
    playback = start_playback(cluster, "film")
    if variant == "full":
        threading.Thread(target=keep_group_full, daemon=True).start()
    else:
        ingest_title(cluster, "film", replacement, "--replace")
    start_time = time.monotonic()
    for index in range(segment_count):
        sleep_until(start_time + 2 * (index - buffered_segment_count))
        status, content = playback.fetch_file(f"{0 if index < 2 else 1}/0/{index}.m4s", timeout_s=30)
        reservation_counts = [group["admitted_viewers"] for group in poll_status(cluster)["groups"]]
        print(result := f"segment {index}: {format_response(status, content)}", f"{reservation_counts=}")
        if status != 200:
            break
        report = {"position_s": time.monotonic() - start_time, "state": "playing", "sequence": index}
        send_request(playback.address, "POST", playback.path + "position", report)
    assert status == 200, result


@pytest.mark.long
def test_split_titles_keep_second_group_during_pause(start_cluster):
    """`groups rebalance` puts a title's two renditions in two groups. A player reports `paused`, and the gateway
    restarts. After 40 s, the title is replaced, and the player continues.
    Expected: it gets its next segment within 20 s, because a pause keeps the reservation for 30 minutes.
    """
    segment_uri = "1/0/10.m4s"
    cluster = start_cluster(group_size=3, spares=3, link_mbit=50)
    ingest_two_renditions(cluster, "film", 60)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    cluster.run("groups", "rebalance", "--wait")
    assert list_replica_groups(cluster, "film") == [0, 1], "the renditions are not in two groups"
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("1/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(2)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(40)
    ingest_two_renditions(cluster, "film", 30, "--replace", seed=2)
    poll_until(lambda: playback.fetch_file(segment_uri)[0] == 200, 20, 2)
    responses = {segment_uri: playback.fetch_file(segment_uri)}
    assert_all_succeed(responses)


@pytest.mark.slow
def test_split_titles_keep_pause_after_gateway_death(start_cluster):
    """reconnect_grace_s is 4 instead of 30. Another playback has loaded the title. The player fetches one segment of
    the low rendition and pauses, and the gateway dies at once. The title is replaced, and the player continues 12 s
    later.
    Expected (docs/players.md): it keeps its 30 min, and gets its next segment. --delay SECONDS: another delay.
    """
    delay_s = 0
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 4}, group_size=3, spares=3)
    ingest_split_title(cluster, "film", 20)
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.2, 2)
    for _ in range(2):
        playback = start_playback(cluster, "film")
        playback.fetch_required_file("0/0/0.m4s")
    time.sleep(delay_s)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    ingest_title(cluster, "film", replacement, "--replace")
    time.sleep(12)
    state = get_stream(cluster, playback.stream_id)["state"]
    response = playback.fetch_file("0/0/1.m4s")
    assert response[0] == 200, f"{state=} and {format_response(*response)}"


def test_split_titles_play_during_outage_of_unused_rendition(start_cluster):
    """The outage of a group stops only the streams that need its units (promise 2: "Other streams continue"). The
    title's two renditions are in different groups, as after a rebalance. A player plays only the high rendition,
    whose group stays healthy. Two nodes of the low rendition's group of three die, and 8 s later the player skips
    ahead.
    """
    segment_count, seek_index, skipped_segment_count = 10, 5, 8
    cluster = start_cluster(group_size=3, spares=3)
    ingest_split_title(cluster, "film", 40)
    playback = open_link(cluster, sign_link(cluster, title="film"))
    assert (
        len(playback.list_variants()) == 2 and get_stream(cluster, playback.stream_id)["group"] == 0
    ), "rendition 1 is not in group 0"
    cluster.kill_processes(*list_group_nodes(cluster, 1)[:2])
    start_time, failures = time.monotonic(), []
    for index in range(segment_count):
        sleep_until(start_time + (index - 1) * SEGMENT_DURATION_S)
        status, content = playback.fetch_file(f"1/0/{index + skipped_segment_count * (index >= seek_index)}.m4s")
        print(f"segment={index}: {format_response(status, content)}, reservations={map_reservation_counts(cluster)}")
        if status != 200:
            failures.append((index, format_response(status, content)))
    new_playback = open_link(cluster, sign_link(cluster, title="film"))
    assert not failures, (
        f"{len(failures)} failures, first {failures[:1]}; "
        f"a new playback gets {format_response(*new_playback.fetch_file('1/0/0.m4s'))}"
    )


def test_split_titles_play_after_request_for_unavailable_rendition(start_cluster):
    """The title's two renditions are in different groups, and have the same audio, which is listed from the low one.
    Two nodes of the low rendition's group of three die. The player asks for low video, and then for high video and
    for audio.
    Expected: HTTP 503 for the low video only, and the same bytes as before for the others.
    """
    uris = ("0/1/5.m4s", "1/0/5.m4s", "master.m3u8", "0/1/playlist.m3u8")
    cluster = start_cluster(group_size=3, spares=3)
    ingest_split_title(cluster, "film", 20)
    playback = open_link(cluster, sign_link(cluster, title="film"))
    expected_responses = [(200, playback.fetch_required_file(uri)) for uri in uris]
    dead_nodes = list_group_nodes(cluster, 1)[:2]
    cluster.kill_processes(*dead_nodes)
    time.sleep(5)
    # The surviving node has some of these units.
    low_status = max(playback.fetch_file(f"0/0/{index}.m4s", timeout_s=45)[0] for index in range(3))
    changed_uris = [
        uri for uri, expected in zip(uris, expected_responses) if playback.fetch_file(uri, timeout_s=45) != expected
    ]
    cluster.start_processes(*dead_nodes)
    wait_until(lambda: playback.fetch_file("0/0/3.m4s", timeout_s=45)[0] == 200, "low video", 60, 0.5)
    assert low_status == 503 and not changed_uris, f"{low_status=} and {changed_uris=}"


def test_split_titles_change_gateway_without_every_rendition(start_cluster):
    """Checks that this does not happen: after a gateway's restart, a playback gets no segment of a healthy group while
    its low rendition's group is down.
    Expected: HTTP 200 for a segment of the high rendition.
    """
    cluster = start_cluster(group_size=3, spares=3)
    ingest_split_title(cluster, "film", 20)
    link = sign_link(cluster, title="film")
    playback = open_link(cluster, link)
    playback.report_position(3, "paused")
    cluster.kill_processes("gateway-0", *list_group_nodes(cluster, 1)[:2])
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, "gateway", 10)
    time.sleep(5)
    response = playback.fetch_file("1/0/2.m4s", timeout_s=30)
    open_link(cluster, link, stream_id=playback.stream_id).fetch_required_file("1/0/2.m4s")
    assert response[0] == 200, format_response(*response)


def test_split_titles_keep_renditions_during_headend_failover(start_cluster):
    """A rebalance has put the two renditions in two groups. One head-end is killed, and a player opens its link before
    the other head-end has taken the group over. This is done for the owner of each group.
    Expected: each start waits, fails with 503, or lists both renditions.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0)
    groups, listed_renditions = rebalance_split_title(cluster, "film"), []
    link_path = sign_link_path(cluster, title="film")
    for group in groups:
        owner = wait_until(lambda: find_distinct_owners(cluster), "one group for each head-end", 30)[group]
        cluster.kill_processes(owner)
        status, playlist = send_request(cluster.gateway_address, "GET", link_path + "master.m3u8", timeout_s=30)
        if status != 503:
            listed_renditions.append([int(uri.split("/")[-3]) for uri in parse_playlist_uris(playlist)])
        cluster.start_processes(owner)
        time.sleep(6)
    is_fixed = all(sorted(renditions) == [0, 1] for renditions in listed_renditions)
    assert is_fixed, listed_renditions


@pytest.mark.isolated
@pytest.mark.slow
def test_split_titles_keep_renditions_during_etcd_restore(start_cluster):
    """The title has one rendition in each of two idle, healthy groups. The operator follows "Restore etcd" in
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
    cluster = start_cluster(group_size=5, spares=5, headends=3)
    ingest_split_title(cluster, "film", 20)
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
def test_split_titles_keep_renditions_during_move(start_cluster):
    """Trigger: no fault. A title's renditions are in two groups, and the lower one's group is drained while players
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
                if "0/0/playlist.m3u8" not in parse_playlist_uris(playlist):
                    incomplete_paths.append(path)
                    continue
            send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 0, "state": "stopped"})

    variant_counts, incomplete_paths, is_stopping = [], [], threading.Event()
    cluster = start_cluster(groups=3, group_size=3, headends=3, spares=0)
    ingest_two_renditions(cluster, "film", 10)
    cluster.run("groups", "rebalance", "--wait")
    wait_until(lambda: len({group for _, group in get_rendition_groups()}) == 2, "renditions in two groups", 20)
    time.sleep(1)
    players = [threading.Thread(target=start_playbacks, daemon=True) for _ in range(4)]
    for player in players:
        player.start()
    for move_count in range(1, max_move_count + 1):
        wait_until(lambda: len(get_rendition_groups()) == 2, "one replica of each rendition", 30)
        (_, low_group), (_, high_group) = get_rendition_groups()
        assert low_group != high_group, "both renditions are in one group"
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
