"""Many viewers act at the same position and time."""

import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import poll_status
from tests.support.gateway_playback import LinkPlayback, parse_playlist_uris, sign_link_path, start_playback
from tests.support.http_requests import RequestFailed, send_request
from tests.support.media_files import encode_constant_rate_film, generate_film, pad_fragments
from tests.support.players import TimedPlayer, summarize_stalls
from tests.support.polling import sleep_until, wait_until
from tests.support.title_transfers import ingest_title, ingest_two_renditions

BUFFERED_SEGMENT_COUNT = 3
SEGMENT_DURATION_S = 2
SEEK_SEGMENT = 20
SEGMENT_COUNT = 14


def test_crowds_resume_together_without_stall(start_cluster):
    """Admitted viewers that start at one position at the same time may wait for their first frame, but must not stall.
    No node is faulty. A backend admits the viewers of a premiere over 15 s, and their players then all start with
    `play --resume`; a short pause of the head-end aligns those requests. The film's first 8 s have a tenth of its
    later bitrate, like an opening logo.
    """
    crowd_size = 70
    admission_interval_s = 0.22
    first_large_unit = 4
    cluster = start_cluster(link_mbit=20, spares=0, gateways=0)
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 0.1, 2)
    pad_fragments(film, {index: 250_000 for index in range(first_large_unit, 50)})
    ingest_title(cluster, "premiere", film)
    stream_ids = []
    for _ in range(crowd_size):
        status, content = cluster.call_api("POST", "/v1/streams", {"title": "premiere", "has_prefix_xor": True})
        stream_ids += [content["stream_id"]] if status == 200 else []
        time.sleep(admission_interval_s)
    group = poll_status(cluster)["groups"][0]
    print({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    assert stream_ids, "an admitted viewer"
    players = []
    cluster.signal_process("headend-0", signal.SIGSTOP)
    for stream_id in stream_ids:
        players.append(TimedPlayer(cluster, "--resume", stream_id))
    time.sleep(1.5)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(25)
    assert all(player.list_events("unit") for player in players), "a first frame for each viewer"
    stalled_count, text = summarize_stalls(players)
    assert stalled_count == 0, text


def drain_pipe(pipe, start_time):
    sleep_until(start_time)
    while pipe.read1(1 << 20):
        pass


def start_players(cluster, argument_lists, **options):
    """Starts one player every 0.2 s, and returns those that were admitted and have shown a frame."""
    players = []
    for arguments in argument_lists:
        players.append(TimedPlayer(cluster, *arguments, **options))
        time.sleep(0.2)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), "first frames", 20)
    return [player for player in players if player.list_events("unit")]


@pytest.mark.isolated
def test_crowds_unpause_together_without_stall(start_cluster):
    """Admitted viewers that paused at one position and unpause together must not stall themselves or other viewers. No
    process is faulty. The viewers of a premiere are admitted one after another, and pause in their second unit
    because nothing reads the pipe of `play -o -`. They then unpause at the same time. Admission may refuse some of
    them instead.
    """
    crowd_size = 56
    other_viewer_count = 8
    cluster = start_cluster(link_mbit=20, spares=0, gateways=0)
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 1, 2)
    ingest_title(cluster, "premiere", film)
    ingest_title(cluster, "other", film)
    crowd = start_players(cluster, [["premiere"]] * crowd_size, output_path="-", stdout=subprocess.PIPE)
    others = start_players(cluster, [["other", "--from", 4 * index] for index in range(other_viewer_count)])
    time.sleep(3)
    group = poll_status(cluster)["groups"][0]
    print(
        f"crowd_size={len(crowd)} other_viewer_count={len(others)}",
        {key: group[key] for key in ("admitted_viewers", "capacity_viewers", "redundancy")},
    )
    assert crowd and summarize_stalls(crowd + others)[0] == 0, "no stall before the unpause"
    unpause_time = time.monotonic() + 0.2
    for player in crowd:
        threading.Thread(target=drain_pipe, args=(player.process.stdout, unpause_time), daemon=True).start()
    time.sleep(22)
    (crowd_count, crowd_text), (other_count, other_text) = summarize_stalls(crowd), summarize_stalls(others)
    assert crowd_count + other_count == 0, f"premiere: {crowd_text}; other title: {other_text}"


def fill_buffer(playback, first_segment):
    for index in range(first_segment, first_segment + BUFFERED_SEGMENT_COUNT):
        status, _ = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        assert status == 200, f"segment {index}: status={status}"


def open_playback(cluster):
    """Returns a paused playback with a full buffer, or None after a refusal."""
    try:
        playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="premiere"))
    except RequestFailed:
        return None
    fill_buffer(playback, 0)
    playback.report_position(0, "paused")
    return playback


@pytest.mark.parametrize(
    "variant",
    [
        "default",
        pytest.param("seek", marks=pytest.mark.slow),
        pytest.param("long", marks=pytest.mark.slow),
        pytest.param("kill", marks=pytest.mark.slow),
    ],
)
def test_crowds_on_gateway_unpause_without_stall(start_cluster, variant):
    """Players of a gateway that paused at one position and unpause together must not stall themselves or other
    viewers. No process is faulty. The players have a buffer of 6 s, are admitted one after another, and pause after
    their first three segments. One unit for all of them takes a node 8.5 s. Other titles play through the library
    meanwhile. Variant "kill": a node dies at the unpause. Variant "seek": they all seek to one position instead.
    Variant "long": they play for 50 s.
    """
    crowd_size = 80
    other_viewer_count = 6
    segment_duration_s = 2
    first_segment = 20 if variant == "seek" else 0
    segment_count = 28 if variant == "long" else 11

    def play_segments(playback, start_time):
        """Returns the least time between the arrival of a segment and its deadline."""
        if first_segment > 0:
            sleep_until(start_time)
            fill_buffer(playback, first_segment)
            start_time = time.monotonic()
        slacks_s = []
        for index in range(BUFFERED_SEGMENT_COUNT, segment_count):
            sleep_until(start_time + (index + 1 - BUFFERED_SEGMENT_COUNT) * segment_duration_s)
            status, _ = playback.fetch_file(f"0/0/{first_segment + index}.m4s", timeout_s=30)
            slacks_s.append(start_time + index * segment_duration_s - time.monotonic() if status == 200 else -30)
        return round(min(slacks_s), 2)

    cluster = start_cluster(link_mbit=20, spares=0)
    with ThreadPoolExecutor(crowd_size) as executor:
        film = encode_constant_rate_film(cluster, "film.mp4", 110, 1, segment_duration_s)
        ingest_title(cluster, "premiere", film)
        ingest_title(cluster, "other", film)
        others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(other_viewer_count)]
        futures = []
        for _ in range(crowd_size):
            futures.append(executor.submit(open_playback, cluster))
            time.sleep(0.15)
        crowd = [playback for future in futures if (playback := future.result())]
        time.sleep(4)
        print(f"crowd_size={len(crowd)}")
        assert crowd and summarize_stalls(others)[0] == 0, "no stall before the unpause"
        if variant == "kill":
            cluster.kill_processes("node-3")
        start_times = [time.monotonic() for _ in crowd]
        slacks_s = sorted(executor.map(play_segments, crowd, start_times))
        other_count, other_text = summarize_stalls(others)
        assert slacks_s[0] > 0 and other_count == 0, f"premiere: slacks_s={slacks_s}; other title: {other_text}"


def seek_and_pause(playback, first_segment):
    for index in range(first_segment, first_segment + BUFFERED_SEGMENT_COUNT):
        status, _ = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        assert status == 200, f"segment {index}: status={status}"
    playback.report_position(first_segment * SEGMENT_DURATION_S, "paused")


def play_segments(playback, start_time):
    """Returns the least time between the arrival of a segment and its deadline."""
    playback.report_position(SEEK_SEGMENT * SEGMENT_DURATION_S, "playing")
    slacks_s = []
    for index in range(BUFFERED_SEGMENT_COUNT, SEGMENT_COUNT):
        sleep_until(start_time + (index + 1 - BUFFERED_SEGMENT_COUNT) * SEGMENT_DURATION_S)
        status, _ = playback.fetch_file(f"0/0/{SEEK_SEGMENT + index}.m4s", timeout_s=30)
        slacks_s.append(start_time + index * SEGMENT_DURATION_S - time.monotonic() if status == 200 else -30)
    return round(min(slacks_s), 2)


@pytest.mark.slow
def test_crowds_on_full_gateway_do_not_stall(start_cluster):
    """74 players of 1 Mbit/s with buffers of 6 s fill a gateway with link_mbit=88. They seek to one position, fill
    their buffers, stay paused for 5 s, and unpause together as one node dies. Six viewers play another title.
    Expected: no stall.
    """
    crowd_size = 74

    def open_playback(cluster):
        """Returns a paused playback, or None after a refusal."""
        try:
            playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="premiere"))
        except RequestFailed:
            return None
        playback.report_position(0, "paused")
        return playback

    cluster = start_cluster({"gateway.link_mbit": 88}, link_mbit=20, spares=0)
    with ThreadPoolExecutor(crowd_size) as executor:
        film = encode_constant_rate_film(cluster, "film.mp4", 130, 1, SEGMENT_DURATION_S)
        ingest_title(cluster, "premiere", film)
        ingest_title(cluster, "other", film)
        others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(6)]
        futures = []
        for _ in range(crowd_size):
            futures.append(executor.submit(open_playback, cluster))
            time.sleep(0.15)
        crowd = [playback for future in futures if (playback := future.result())]
        time.sleep(4)
        print(f"crowd_size={len(crowd)}")
        list(executor.map(lambda playback: seek_and_pause(playback, SEEK_SEGMENT), crowd))
        time.sleep(5)
        print(f"before the unpause: {summarize_stalls(others)[1]}")
        cluster.kill_processes("node-3")
        slacks_s = sorted(executor.map(play_segments, crowd, [time.monotonic()] * len(crowd)))
        other_count, other_text = summarize_stalls(others)
        stall_count = sum(slack_s < 0 for slack_s in slacks_s)
        actual = f"{stall_count} of {len(crowd)} players stalled, min_slack_s={slacks_s[0]}; other title: {other_text}"
        assert stall_count == 0 and other_count == 0, actual


def fetch_segment(playback, rendition, index):
    status, _ = playback.fetch_file(f"{rendition}/0/{index}.m4s", timeout_s=30)
    assert status == 200, f"{rendition=}, segment {index}: {status=}"


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "repeat"])
def test_crowds_change_quality_without_stall(start_cluster, variant):
    """No process is faulty. 70 players with buffers of 6 s pause at the start, unpause together, and change from 1
    Mbit/s to 0.8 Mbit/s at segment 5. Six viewers play another title through the library.
    Expected: no stall. Variant "repeat": they change again at segments 7 and 10.
    """
    crowd_size = 70
    segment_duration_s = 2
    buffered_segment_count = 3
    segment_count = 15
    change_segments = (5, 7, 10) if variant == "repeat" else (5,)
    bitrates_mbit = (0.8, 0.9, 1)

    def open_playback(cluster):
        """Returns a paused playback with a full buffer, or None unless it is admitted with all renditions."""
        try:
            playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="premiere"))
        except RequestFailed:
            return None
        if len(playback.list_variants()) < len(bitrates_mbit):
            return None
        for index in range(buffered_segment_count):
            fetch_segment(playback, 2, index)
        playback.report_position(0, "paused")
        return playback

    def play_segments(playback, start_time):
        """Returns the seconds for which the player stalled."""
        rendition, stall_s = 2, 0
        for index in range(buffered_segment_count, segment_count):
            rendition = (rendition + (index in change_segments)) % len(bitrates_mbit)
            sleep_until(start_time + stall_s + (index + 1 - buffered_segment_count) * segment_duration_s)
            fetch_segment(playback, rendition, index)
            stall_s = max(stall_s, time.monotonic() - start_time - index * segment_duration_s)
        return round(stall_s, 2)

    cluster = start_cluster(link_mbit=20, spares=0)
    with ThreadPoolExecutor(crowd_size) as executor:
        films = [
            encode_constant_rate_film(cluster, f"{rate}.mp4", 110, rate, segment_duration_s) for rate in bitrates_mbit
        ]
        ingest_title(cluster, "premiere", *films)
        ingest_title(cluster, "other", films[2])
        others = [TimedPlayer(cluster, "other", "--from", 2 * index) for index in range(6)]
        futures = []
        for _ in range(crowd_size):
            futures.append(executor.submit(open_playback, cluster))
            time.sleep(0.15)
        crowd = [playback for future in futures if (playback := future.result())]
        time.sleep(4)
        print(f"crowd_size={len(crowd)}")
        assert crowd and summarize_stalls(others)[0] == 0, "no stall before the unpause"
        stalls_s = list(executor.map(play_segments, crowd, [time.monotonic()] * len(crowd)))
        other_count, other_text = summarize_stalls(others)
        stall_count = sum(stall_s > 0 for stall_s in stalls_s)
        actual = (
            f"{stall_count} of {len(crowd)} players stalled, max_stall_s={max(stalls_s)}; other title: {other_text}"
        )
        assert stall_count == 0 and other_count == 0, actual


def try_start_playback(cluster):
    try:
        return start_playback(cluster, "film")
    except RequestFailed:  # The start was refused.
        return None


def test_crowds_keep_high_rendition(start_cluster):
    """20 players open one title at once. The limit on the rate of starts, which lasts seconds, is treated as a lack of
    capacity.
    Expected: each playback lists both renditions; a start may first be refused, and is then repeated.
    """
    player_count = 20
    variant_counts = []
    cluster = start_cluster(group_size=5, spares=0, link_mbit=60)
    ingest_two_renditions(cluster, "film", 120)
    time.sleep(3)
    for _ in range(player_count):
        playback = wait_until(lambda: try_start_playback(cluster), "admission", 30, 1)
        variant_counts.append(len(playback.list_variants()))
    time.sleep(4)
    print(f"a start 4 s later lists {len(start_playback(cluster, 'film').list_variants())} renditions")
    print(f"group={poll_status(cluster)['groups'][0]}")
    assert set(variant_counts) == {2}, f"variant_counts={variant_counts}"


@pytest.mark.slow
def test_crowds_keep_all_renditions(start_cluster):
    """The cluster runs on one core, so that 300 starts exceed the limit on the CPU time for handshakes. Refused
    players retry.
    Expected: each playback lists both renditions, since the group has the capacity for all 300 in the higher one.
    """
    player_count, refusals = 300, []
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])

    def count_variants(index):
        for _ in range(40):
            status, content = send_request(cluster.gateway_address, "POST", links[index] + "playbacks", {})
            if status == 200:
                path = urljoin(links[index], content["url"]) + "master.m3u8"
                return len(parse_playlist_uris(send_request(cluster.gateway_address, "GET", path)[1]))
            refusals.append(content)
            time.sleep(content["error"].get("retry_after_s", 1))
        pytest.fail(content)

    cluster = start_cluster(spares=0, headends=2)
    ingest_title(
        cluster, "film", generate_film(cluster, "low.mp4", 40, 0.1, 1), generate_film(cluster, "high.mp4", 40, 0.2, 1)
    )
    time.sleep(2)
    # The gateway uses a head-end that does not own the group, as most do in a cluster with several.
    owner_index = int(poll_status(cluster)["groups"][0]["owner"].removeprefix("headend-"))
    config_path, url = (
        cluster.directory / "config/gateway-0.toml",
        f"http://{cluster.headend_addresses[1 - owner_index]}",
    )
    config_path.write_text(re.sub(r"(?ms)^headends = \[.*?\]", f'headends = ["{url}"]', config_path.read_text()))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    links = [sign_link_path(cluster, title="film") for _ in range(player_count)]
    time.sleep(3)
    with ThreadPoolExecutor(player_count) as executor:
        variant_counts = list(executor.map(count_variants, range(player_count)))
    utilization = poll_status(cluster)["groups"][0]["utilization"]
    assert set(variant_counts) == {
        2
    }, f"{variant_counts.count(1)} of {player_count} playbacks with 1 variant, at utilization={utilization:.2f}"
