"""A gateway's playback keeps its reservation while it is paused, and no longer."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import (
    call_required_api,
    fill_group,
    get_stream,
    get_stream_state,
    list_replica_groups,
    map_reservation_counts,
)
from tests.support.gateway_playback import LinkPlayback, open_link, sign_link, sign_link_path, start_playback
from tests.support.http_requests import RequestFailed, assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.title_transfers import ingest_title, ingest_two_renditions


@pytest.mark.long
def test_playback_pauses_survive_playlist_request_after_restart(start_cluster):
    """A paused playback must keep its reservation for 30 minutes, also if it fetches a playlist after a gateway
    restart. A player does that when the viewer chooses another subtitle or audio track during the pause.
    """
    cluster = start_cluster({"headend.catalog.mirrors": "off"}, link_mbit=30)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1.2, 1))
    ingest_title(cluster, "filler", generate_film(cluster, "filler.mp4", 120, 0.3, 2))
    playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(2)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, "gateway")
    playback.fetch_required_file("0/1/playlist.m3u8")
    time.sleep(38)
    state = get_stream(cluster, playback.stream_id)["state"]
    fill_group(cluster, "filler", 120)
    status, content = playback.fetch_file("0/0/1.m4s")
    assert state == "paused" and status == 200, f"state={state}, {format_response(status, content)}"


def test_playback_pauses_exclude_quality_change(start_cluster):
    """max_pause_s is 6 instead of 1,800. A player fetches two segments of the low rendition, and then plays the high
    one in real time without any pause. After 6 s the title is replaced.
    Expected: the stream's state is `playing`, and the player gets every segment of its version.
    """
    segment_count, buffered_segment_count = 16, 3
    cluster = start_cluster({"headend.admission.max_pause_s": 6}, group_size=3, spares=0)
    ingest_two_renditions(cluster, "film", 60)
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.7, 2)
    playback, states = start_playback(cluster, "film"), []
    start_time = time.monotonic()
    for index in range(segment_count):
        sleep_until(start_time + 2 * (index - buffered_segment_count))
        rendition = 1 if index >= 2 else 0
        status, content = playback.fetch_file(f"{rendition}/0/{index}.m4s", timeout_s=30)
        states.append(get_stream_state(cluster, playback.stream_id))
        print(result := f"segment {index}: {format_response(status, content)}, state={states[-1]}")
        if status != 200:
            break
        if index == 6:
            ingest_title(cluster, "film", replacement, "--replace")
    assert status == 200 and states[-1] == "playing", result


def test_playback_pauses_end_after_gateway_change(start_cluster):
    """max_pause_s is 16 instead of 1,800. The title has one rendition. A player fetches two segments and pauses for 7
    s, in which the gateway restarts. It then plays in real time, and the title is replaced.
    Expected: the stream's state is `playing`, and the player gets every segment of its version.
    """
    segment_count = 16
    cluster = start_cluster({"headend.admission.max_pause_s": 16}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.7, 2)
    playback = start_playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(6)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: playback.fetch_file("0/0/2.m4s")[0] == 200, "segment 2", 10)
    ingest_title(cluster, "film", replacement, "--replace")
    start_time = time.monotonic()
    for index in range(3, segment_count):
        sleep_until(start_time + 2 * (index - 4))
        status, content = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        state = get_stream_state(cluster, playback.stream_id)
        print(result := f"segment {index}: {format_response(status, content)}, {state=}")
        if status != 200:
            break
    assert status == 200 and state == "playing", result


def test_playback_pauses_survive_early_gateway_death(start_cluster):
    """reconnect_grace_s is 4 instead of 30. The player fetches two segments and pauses. The gateway restarts 10 s
    later, the title is replaced, and the player continues 20 s after the restart.
    Expected: it gets its next segment, because an unpause within 30 minutes is never refused.
    """
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 4}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.2, 2)
    playback = start_playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(10)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    restart_time = time.monotonic()
    ingest_title(cluster, "film", replacement, "--replace")
    sleep_until(restart_time + 20)
    state = get_stream(cluster, playback.stream_id)["state"]
    response = playback.fetch_file("0/0/2.m4s")
    assert response[0] == 200, f"{state=} and {format_response(*response)}"


def test_playback_pauses_survive_segment_after_gateway_change(start_cluster):
    """reconnect_grace_s is 4 instead of 30. The player reports `paused`, and fills its buffer after a restart of the
    gateway. The gateway then restarts again, the title is replaced, and the player continues 20 s later.
    Expected: the state stays `paused`, and the player gets its next segment.
    """

    def restart_gateway():
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")

    cluster = start_cluster({"headend.admission.reconnect_grace_s": 4}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.2, 2)
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    restart_gateway()
    wait_until(lambda: playback.fetch_file("0/0/1.m4s")[0] == 200, "segment 1", 10)
    time.sleep(8)
    states = [get_stream(cluster, playback.stream_id)["state"]]
    restart_gateway()
    restart_time = time.monotonic()
    ingest_title(cluster, "film", replacement, "--replace")
    sleep_until(restart_time + 20)
    states.append(get_stream(cluster, playback.stream_id)["state"])
    response = playback.fetch_file("0/0/2.m4s")
    assert response[0] == 200 and set(states) == {"paused"}, f"{states=} and {format_response(*response)}"


def test_playback_pauses_survive_playlist_after_gateway_change(start_cluster):
    """The player fetches two segments and pauses. The gateway restarts, the player fetches master.m3u8, the title is
    replaced, and the player continues 36 s after that request.
    Expected: it gets its next segment, because an unpause within 30 minutes is never refused.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    replacement = generate_film(cluster, "replacement.mp4", 10, 0.2, 2)
    playback = start_playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(1)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: playback.fetch_file("master.m3u8")[0] == 200, "master.m3u8", 10)
    request_time = time.monotonic()
    ingest_title(cluster, "film", replacement, "--replace")
    sleep_until(request_time + 36)
    response = playback.fetch_file("0/0/2.m4s")
    assert response[0] == 200, format_response(*response)


def test_playback_pauses_survive_playlist_request(start_cluster):
    """A player reports `paused`, and its gateway restarts. The paused player requests one media playlist, as it does
    for a change of track. After 38 s the title is replaced, and the player continues: it must get its next segment.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "1.mp4", 20, 0.3, 1))
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: playback.fetch_file("0/1/playlist.m3u8")[0] == 200, "playlist", 10)
    time.sleep(3)
    early_state = get_stream(cluster, playback.stream_id)["state"]
    time.sleep(35)
    state = get_stream(cluster, playback.stream_id)["state"]
    ingest_title(cluster, "film", generate_film(cluster, "2.mp4", 20, 0.3, 2), "--replace")
    response = playback.fetch_file("0/0/1.m4s")
    assert (
        state == "paused" and response[0] == 200
    ), f"state={state} ({early_state} after 3 s) and {format_response(*response)}"


@pytest.mark.long
def test_playback_pauses_keep_reservation(start_cluster):
    """Two playbacks are affected: one of a title with two renditions, and one that resumes a
    stream that the backend admitted without a link. Both pause, the gateway restarts, and 45 s later other viewers
    fill the groups.
    Expected: both playbacks get their next segment.
    """
    duration_s = 100
    cluster = start_cluster({"headend.catalog.mirrors": "off"}, groups=2, spares=0, link_mbit=30)
    ingest_two_renditions(cluster, "ladder", duration_s)
    ingest_title(cluster, "single", generate_film(cluster, "single.mp4", duration_s, 1.2, 2))
    filler_film, fillers = generate_film(cluster, "filler.mp4", duration_s, 0.3, 3), {}
    for index in range(8):
        if len(fillers) < 2:
            ingest_title(cluster, f"filler-{index}", filler_film)
            fillers[list_replica_groups(cluster, f"filler-{index}")[0]] = f"filler-{index}"
    assert len(fillers) == 2, f"fillers={fillers} do not cover both groups"
    link = sign_link(cluster, account="customer")
    grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "single", "account": "customer"})
    reference = open_link(cluster, link, title="single")
    playbacks = {
        "two renditions": open_link(cluster, link, title="ladder"),
        "resumed stream of the backend": open_link(cluster, link, title="single", stream_id=grant["stream_id"]),
    }
    for playback in [reference, *playbacks.values()]:
        playback.fetch_required_file("0/0/0.m4s")
        playback.report_position(1, "paused")
    time.sleep(3)
    print("reservations of the paused playbacks:", map_reservation_counts(cluster))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(45)
    print("reservations 45 s later:", map_reservation_counts(cluster))
    for title in fillers.values():
        fill_group(cluster, title, duration_s)
    responses = {name: playback.fetch_file("0/0/1.m4s") for name, playback in playbacks.items()}
    print("playback of one group that a link started:", format_response(*reference.fetch_file("0/0/1.m4s")))
    assert_all_succeed(responses)


def count_reservations(cluster):
    return call_required_api(cluster, "GET", "/v1/status")["groups"][0]["admitted_viewers"]


def test_playback_pauses_leak_no_reservation_after_gateway_death(start_cluster):
    """Ten paused playbacks report `playing`, the gateway is killed 50 ms later, and the players never return.
    Expected: after 90 s, only the streams whose stored state is `paused` have a reservation.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playbacks = [start_playback(cluster, "film") for _ in range(10)]
    for state, delay_s in (("paused", 3), ("playing", 0.05)):
        for playback in playbacks:
            playback.report_position(10, state)
        time.sleep(delay_s)
    cluster.kill_processes("gateway-0")
    time.sleep(2)
    states = [call_required_api(cluster, "GET", f"/v1/streams/{playback.stream_id}")["state"] for playback in playbacks]
    print(f"states={states}")
    paused_count = states.count("paused")
    assert paused_count < 10, "no node has stored an unpause"
    poll_until(lambda: count_reservations(cluster) <= paused_count, 90, 1)
    reservation_count = count_reservations(cluster)
    assert reservation_count <= paused_count, f"admitted_viewers={reservation_count}"


def test_playback_pauses_leak_no_reservation_after_headend_pause(start_cluster):
    """Paused playbacks fill the group. They report `stopped`, with success, during the head-end's pause. No gateway
    fails.
    Expected: 60 s later the group has no reservation, and admits a viewer.
    """
    cluster = start_cluster({"headend.catalog.mirrors": "off"}, spares=0, link_mbit=20)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 2, 1))
    playbacks, refusal_count = [], 0
    while refusal_count < 5:
        try:
            playbacks.append(open_link(cluster, sign_link(cluster, title="film")))
        except RequestFailed as error:
            assert "HTTP 503" in str(error), error
            refusal_count += 1
            time.sleep(0.5)
            continue
        refusal_count = 0
        playbacks[-1].report_position(10, "paused")
    time.sleep(2)
    print(f"{len(playbacks)} paused playbacks; reservations: {map_reservation_counts(cluster)}")
    cluster.signal_process("headend-0", signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda playback: playback.report_position(10, "stopped"), playbacks))
        time.sleep(4)
    finally:
        cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(60)
    print("states:", {get_stream(cluster, playback.stream_id)["state"] for playback in playbacks})
    reservation_count = map_reservation_counts(cluster)[0]
    response = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
    assert (
        reservation_count == 0 and response[0] == 200
    ), f"admitted_viewers={reservation_count}, and {format_response(*response)}"


@pytest.mark.isolated
@pytest.mark.long
def test_playback_pauses_truncate_no_segment(start_cluster):
    """An FFmpeg-based player that pauses for 65 s must continue with every frame, as it does from a file server. Such
    a player stops reading in the middle of a segment. Here, the reader of FFmpeg's output stops. The title has 4
    Mbit/s.
    """
    FRAME_COUNT = 1000
    pause_offsets = [200_000, 1_200_000, 3_100_000]  # In bytes of output.
    cluster = start_cluster()
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", FRAME_COUNT // 25, 4, 1))
    link_url = f"http://{cluster.gateway_address}{sign_link_path(cluster, title='film')}"
    url = link_url
    players = []
    for manifest in ("master.m3u8", "manifest.mpd"):
        for offset in pause_offsets:
            command = f"ffmpeg -v quiet -nostdin -i {url}{manifest} -map 0:v -c copy -f nut -".split()
            cluster.children.append(process := subprocess.Popen(command, stdout=subprocess.PIPE))
            players.append((manifest, process, process.stdout.read(offset)))
    time.sleep(65)
    results = []
    for manifest, process, output in players:
        command = "ffmpeg -v quiet -i - -c copy -f framecrc -".split()
        frames = subprocess.run(command, input=output + process.stdout.read(), capture_output=True).stdout
        results.append((manifest, frames.count(b"\n0,"), process.wait()))
    assert all(
        frame_count == FRAME_COUNT for _, frame_count, _ in results
    ), f"(manifest, frame_count, exit_status)={results}"
