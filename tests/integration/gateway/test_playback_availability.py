"""An admitted playback gets its segments through faults and changes."""

import itertools
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import map_rendition_groups, map_reservation_counts, poll_status
from tests.support.config_files import change_node_ports
from tests.support.gateway_playback import (
    SEGMENT_DURATION_S,
    LinkPlayback,
    open_link,
    parse_playlist_uris,
    sign_link,
    sign_link_path,
    start_playback,
)
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.load_balancer import run_load_balancer
from tests.support.media_files import encode_constant_rate_film, encode_test_pattern, generate_film, run_ffmpeg
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.subtitled_titles import ingest_subtitled_title
from tests.support.tcp_proxies import restart_gateway_with_proxy
from tests.support.title_transfers import ingest_title, ingest_two_renditions


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("headend", marks=pytest.mark.slow)])
def test_playback_availability_holds_for_quality_change_after_address_change(start_cluster, variant):
    """The playback's open session follows the moves, and still gets its segments. The head-end then dies.
    Expected: a segment of the other rendition arrives, because a change of quality needs no head-end. Variant
    "headend": the head-end stays up.
    """
    cluster = start_cluster(group_size=4, spares=0)
    ingest_two_renditions(cluster, "film", 60)
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    for index in range(4):
        cluster.kill_processes(node := f"node-{index}")
        change_node_ports(cluster, node, 7410 + 10 * index)
        cluster.start_processes(node)
        time.sleep(5)
    if variant != "headend":
        cluster.kill_processes("headend-0")
    for index in range(1, 5):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    start_time = time.monotonic()
    status, content = playback.fetch_file("1/0/5.m4s", timeout_s=10)
    result = f"{format_response(status, content)} after {time.monotonic() - start_time:.1f} s"
    assert status == 200, result


def test_playback_availability_holds_without_etcd(start_cluster):
    """Regression: while etcd is down, a gateway admits and resumes no playback, although the head-end admits viewers.
    Expected: an existing link starts a playback, and resumes a paused stream that has its reservation.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.7, 1))
    address, link_path = cluster.gateway_address, sign_link_path(cluster, title="film")
    resume_request = {"stream_id": LinkPlayback(address, link_path).report_position(10, "paused")}
    cluster.kill_processes("etcd-0")
    time.sleep(2)
    responses = {
        "start": send_request(address, "GET", link_path + "master.m3u8", timeout_s=30),
        "resume": send_request(address, "POST", link_path + "playbacks", resume_request, timeout_s=30),
    }
    assert cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, "the head-end admits no viewer"
    assert_all_succeed(responses)


def download_title(playback):
    for index in itertools.count():
        if playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)[0] != 200:
            return


@pytest.mark.isolated
def test_playback_availability_holds_for_seek_on_full_gateway(start_cluster):
    """An admitted player skips ahead by 16 s twelve times, 0.2 s apart, and waits for each segment.
    Expected: each segment arrives, at the guaranteed rate if there is no spare capacity.
    """
    playback_count, downloader_count, skip_count = 45, 20, 12
    cluster = start_cluster({"gateway.link_mbit": 40}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 240, 0.7, 1))
    skipping_playback, *other_playbacks = (start_playback(cluster, "film") for _ in range(playback_count))
    for index, playback in enumerate(other_playbacks):
        playback.report_position(0, "paused")
        if index < downloader_count:
            threading.Thread(target=download_title, args=(playback,), daemon=True).start()
    time.sleep(5)
    for index in range(skip_count + 1):
        time.sleep(0.2)
        start_time = time.monotonic()
        status, content = skipping_playback.fetch_file(f"0/0/{8 * index}.m4s", timeout_s=40)
        print(result := f"skip {index}: {format_response(status, content)} after {time.monotonic() - start_time:.1f} s")
        if status != 200:
            break
    assert status == 200, result


@pytest.mark.isolated
def test_playback_availability_holds_during_replacement(start_cluster):
    """Four players open and stop playbacks in a loop while the title is replaced ten times. A proxy delays the
    head-end's responses to the gateway by 10 ms.
    Expected: no start gets a status other than 200 or 503.
    """
    has_finished = threading.Event()

    def open_playbacks(address, link_path):
        responses = []
        while not has_finished.wait(0.01):
            responses.append(response := send_request(address, "POST", link_path + "playbacks", {}, timeout_s=20))
            if response[0] == 200:
                path = urljoin(link_path, response[1]["url"]) + "position"
                send_request(address, "POST", path, {"position_s": 0, "state": "stopped"})
        return responses

    cluster = start_cluster(group_size=3, spares=0)
    with ThreadPoolExecutor(4) as executor:
        restart_gateway_with_proxy(cluster, 0.01)
        films = [generate_film(cluster, f"film-{seed}.mp4", 10, 0.3, seed) for seed in (1, 2)]
        ingest_title(cluster, "film", films[1])
        futures = [
            executor.submit(open_playbacks, cluster.gateway_address, sign_link_path(cluster, title="film"))
            for _ in range(4)
        ]
        try:
            for index in range(10):
                ingest_title(cluster, "film", films[index % 2], "--replace")
                time.sleep(0.5)
        finally:
            has_finished.set()
        responses = [response for future in futures for response in future.result()]
    failures = [format_response(*response) for response in responses if response[0] not in (200, 503)]
    assert not failures, f"{len(failures)} others {failures[:1]}"


@pytest.mark.parametrize("variant", ["default", pytest.param("replace", marks=pytest.mark.slow)])
def test_playback_availability_holds_for_resume_on_other_gateway(start_cluster, variant):
    """A resume through another gateway keeps the stream's reservation, so it is never refused and keeps its
    renditions. The title has three renditions, and its lowest lacks the second audio track. A playback starts on
    gateway-0, the group fills up, and a spare starts, for whose rebuild admission sets capacity aside. The viewer
    then reloads, and its resume arrives at gateway-1. With the variant "replace", the group stays idle and the
    title is replaced instead: the resume must continue in the reserved version.
    """
    duration_s, is_replaced = 60, variant == "replace"

    def request_playback(gateway_index, body):
        """Returns (status, content, playback path, variant count)."""
        address = cluster.read_config(f"gateway-{gateway_index}")["listen"]
        status, content = send_request(address, "POST", link_path + "playbacks", body)
        if status != 200:
            return status, content, None, 0
        path = urljoin(link_path, content["url"])
        return (
            status,
            content,
            path,
            len(set(parse_playlist_uris(send_request(address, "GET", path + "master.m3u8")[1]))),
        )

    cluster = start_cluster(group_size=4, spares=0, gateways=2, link_mbit=100)
    films = []
    for index, bitrate_kbit in enumerate((200, 500, 1000)):
        tracks = "-map 0:v -map 1:a" + " -map 1:a -metadata:s:a:1 language=deu" * (index > 0)
        rate = f"-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -b:v {bitrate_kbit}k"
        films.append(
            encode_test_pattern(
                cluster, f"film-{index}.mp4", duration_s, f"{tracks} -metadata:s:a:0 language=eng {rate}"
            )
        )
    ingest_title(cluster, "film", *films)
    for index in range(1 if is_replaced else 6):
        ingest_title(cluster, f"other-{index}", generate_film(cluster, f"other-{index}.mp4", 40, 2, index))
    link_path = sign_link_path(cluster, title="film")
    status, first, path, first_variant_count = request_playback(0, {})
    assert (
        status == 200 and first_variant_count == 3
    ), f"start: {format_response(status, first)}, {first_variant_count} variants"
    status, _ = send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 50, "state": "paused"})
    assert status == 200, f"the position report got status={status}"
    if is_replaced:
        ingest_title(cluster, "film", generate_film(cluster, "short.mp4", 20, 1, 9), "--replace")
    else:
        for index in range(6 * 200):
            cluster.call_api(
                "POST",
                "/v1/streams",
                {"title": f"other-{index % 6}", "has_prefix_xor": True, "start_s": index * 7 % 38},
            )
            if index % 20 == 0 and poll_status(cluster)["groups"][0]["utilization"] > 0.97:
                break
        cluster.up(spares=1)
        wait_until(lambda: poll_status(cluster)["groups"][0]["utilization"] > 1.01, "full group", 10)
    group, stream = poll_status(cluster)["groups"][0], cluster.call_api("GET", f"/v1/streams/{first['stream_id']}")[1]
    print(
        f"admitted_viewers={group['admitted_viewers']} utilization={group['utilization']:.2f} state={stream['state']}"
    )
    assert stream["state"] == "paused", f"the stream has no reservation before its resume: {stream}"
    status, content, _, variant_count = request_playback(1, {"stream_id": first["stream_id"]})
    stream = cluster.call_api("GET", f"/v1/streams/{first['stream_id']}")[1]
    actual = f"{format_response(status, content)} with {variant_count} variants of version {stream['title_version']}"
    assert (status, variant_count, stream["title_version"]) == (
        200,
        3,
        1,
    ), f"{actual} at position_s={stream['position_s']}, state={stream['state']}"


def test_playback_availability_holds_after_drain(start_cluster):
    """The group of a title with two renditions is draining, and its move is complete. Each of 24
    players reports `stopped`, and requests a segment 0 to 0.15 s later, which admits its stream again. It then
    retries every 5 s.
    Expected: every playback gets its segment within 60 s.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0)
    ingest_two_renditions(cluster, "film", 40)
    source_group = map_rendition_groups(cluster, "film")[0][1]
    playbacks = [start_playback(cluster, "film") for _ in range(24)]
    for playback in playbacks:
        playback.report_position(5, "paused")
    cluster.run("groups", "drain", source_group)
    wait_until(lambda: (0, 1 - source_group) in map_rendition_groups(cluster, "film"), "a copy", 30)
    time.sleep(1)
    for index, playback in enumerate(playbacks):
        playback.report_position(5, "stopped")
        time.sleep(index * 0.15 / len(playbacks))
        playback.fetch_file("1/0/2.m4s")
    for _ in range(12):
        time.sleep(5)
        responses = [playback.fetch_file("1/0/2.m4s") for playback in playbacks]
        if not (errors := [format_response(*response) for response in responses if response[0] != 200]):
            break
    assert not errors, f"{len(errors)} refused {errors[:1]}"


@pytest.mark.long
def test_playback_availability_returns_despite_retries(start_cluster):
    """The player of a title with two renditions pauses, the gateway restarts, and the title is replaced.
    Expected: within 50 s of retries, a segment request gets 200 (or at least 404).
    """
    cluster = start_cluster(spares=0)
    ingest_two_renditions(cluster, "film", 60)
    playback = open_link(cluster, sign_link(cluster, title="film"))
    playback.report_position(1, "paused")
    time.sleep(2)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    ingest_two_renditions(cluster, "film", 60, "--replace", seed=2)
    time.sleep(40)
    poll_until(lambda: playback.fetch_file("1/0/1.m4s")[0] in (200, 404), 50, 2)
    response = playback.fetch_file("1/0/1.m4s")
    print("reservations:", map_reservation_counts(cluster))
    assert response[0] in (200, 404), format_response(*response)


@pytest.mark.isolated
def test_playback_availability_holds_for_shared_link(start_cluster):
    """12 players (the limit of a link is 16) play a 10 Mbit/s title with GOPs of 10 s in real time. FFmpeg requests
    the next segment before it has read the current one.
    """
    player_count = 12
    duration_s = 40
    FRAME_COUNT = duration_s * 25
    cluster = start_cluster(group_size=3, spares=0)
    options = "-c:v libx264 -preset ultrafast -g 250 -b:v 10M -maxrate 10M -bufsize 10M -x264-params filler=1"
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", duration_s, options))
    shared_link_path = sign_link_path(cluster, title="film")
    for index in range(player_count):
        link_path = shared_link_path
        url = f"http://{cluster.gateway_address}{link_path}master.m3u8"
        command = f"ffmpeg -nostdin -v warning -re -i {url} -map 0:v -map 0:a -c copy -f framecrc {index}.crc"
        with open(cluster.directory / f"{index}.log", "w") as log_file:
            cluster.children.append(subprocess.Popen(command.split(), cwd=cluster.directory, stderr=log_file))
        time.sleep(0.3)
    incomplete_count = 0
    for index, player in enumerate(cluster.children):
        exit_status = player.wait(duration_s + 30)
        output_path, log = cluster.directory / f"{index}.crc", (cluster.directory / f"{index}.log").read_text()
        frame_count = len(re.findall(r"^0,", output_path.read_text(), re.MULTILINE)) if output_path.exists() else 0
        rejection_count = log.count("HTTP error 503")
        print(f"player={index} {exit_status=} {frame_count=} {rejection_count=}")
        assert frame_count == FRAME_COUNT or rejection_count > 0, f"player {index}: {log}"
        incomplete_count += frame_count != FRAME_COUNT
    assert incomplete_count == 0, f"{incomplete_count} players with fewer"


@pytest.mark.isolated
def test_playback_availability_holds_through_restart(start_cluster):
    """Eight FFmpeg players play HLS in real time. The title has 8 Mbit/s and GOPs of 10 s, which is x264's default.
    Expected: each player gets all frames, or exits with an error.
    """
    duration_s, frame_rate, player_count = 40, 24, 8
    bitrate_mbit, gop_s = 8, 10
    cluster = start_cluster(group_size=3, gateways=2)
    with run_load_balancer(cluster) as address:
        ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", duration_s, bitrate_mbit, gop_s))
        players = []
        for _ in range(player_count):
            url = f"http://{address}{sign_link_path(cluster, title='film')}master.m3u8"
            command = ["ffmpeg", "-v", "quiet", "-nostdin", "-re", "-i", url, "-c", "copy", "-f", "framecrc", "-"]
            players.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cluster.children += players
        time.sleep(2)
        for name in ("gateway-0", "gateway-1"):
            cluster.signal_process(name, signal.SIGTERM)
            wait_until(lambda: not cluster.get_process_id(name), f"exit of {name}", 40)
            cluster.start_processes(name)
            time.sleep(12)
        frame_counts = [sum(line[0] != "#" for line in player.communicate()[0].splitlines()) for player in players]
    truncated_counts = [
        count
        for count, player in zip(frame_counts, players)
        if count < duration_s * frame_rate and player.returncode == 0
    ]
    assert (
        not truncated_counts
    ), f"frame_counts={frame_counts} exit_statuses={[player.returncode for player in players]}"


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("switch", marks=pytest.mark.slow)])
def test_playback_availability_holds_with_large_subtitles(start_cluster, variant):
    """A title with six renditions and 40 subtitle tracks must start on an idle cluster.
    Expected: the first playback's master playlist arrives within 5 s. Variant "switch": two renditions, and a
    change of quality after 20 s, whose segment must arrive within 5 s.
    """
    track_count = 40
    is_switch = variant == "switch"
    cluster = start_cluster()
    ingest_subtitled_title(cluster, "film", 2 if is_switch else 6, track_count)
    if is_switch:
        playback = start_playback(cluster, "film")
        for index in range(10):
            playback.fetch_required_file(f"0/0/{index}.m4s")
            time.sleep(2)
        path = playback.path + "1/0/10.m4s"
    else:
        path = sign_link_path(cluster, title="film") + "master.m3u8"
    start_time = time.monotonic()
    response = send_request(cluster.gateway_address, "GET", path, timeout_s=40)
    wait_s = time.monotonic() - start_time
    assert response[0] == 200 and wait_s < 5, f"{format_response(*response)} after {wait_s:.1f} s"


@pytest.mark.slow
def test_playback_availability_holds_with_audio_of_top_rendition(start_cluster):
    """The gateway's link is fully reserved by this playback. The player buffers 6 s and plays in real time.
    Expected: no stall in 40 s.
    """
    duration_s, buffer_s, startup_s = 40, 6, 1
    video_kbits = [100, 450, 600]

    def measure_delay(directory):
        """Returns the longest time by which a segment of the track in `directory` missed its playback time."""
        delay_s = 0
        for index in range(duration_s // SEGMENT_DURATION_S):
            deadline = start_time + startup_s + index * SEGMENT_DURATION_S
            sleep_until(deadline - buffer_s)
            status, _ = playback.fetch_file(f"{directory}/{index}.m4s", timeout_s=30)
            assert status in (200, 503), f"segment index={index} of {directory} has status={status}"
            delay_s = max(delay_s, time.monotonic() - deadline)
            if delay_s > 8:
                break
        return round(delay_s, 1)

    cluster = start_cluster({"gateway.link_mbit": 1.55}, group_size=3, spares=0)
    for index, kbit in enumerate(video_kbits):
        second_track = "-map 2 -metadata:s:a:1 language=fra" if index == 2 else ""
        run_ffmpeg(
            cluster,
            "-f lavfi -i testsrc2=d=80:s=160x90,noise=alls=30:allf=t -f lavfi -i anoisesrc=d=80:r=48000:seed=1"
            f" -f lavfi -i anoisesrc=d=80:r=48000:seed=2 -map 0 -map 1 {second_track} -metadata:s:a:0 language=eng"
            f" -c:v libx264 -preset ultrafast -g 50 -b:v {kbit}k -maxrate {kbit}k -bufsize {kbit}k"
            f" -b:a 64k {index}.mp4",
        )
    ingest_title(cluster, "film", *(cluster.directory / f"{index}.mp4" for index in range(3)))
    playback = start_playback(cluster, "film")
    playlist = playback.fetch_required_file("master.m3u8").decode()
    assert len(playback.list_variants()) == 3, f"the playback lacks a rendition: {playlist}"
    assert 'LANGUAGE="fr"' in playlist, playlist
    start_time = time.monotonic()
    with ThreadPoolExecutor(2) as executor:
        delays_s = list(executor.map(measure_delay, ["1/0", "2/2"]))  # The second is the French audio.
    assert max(delays_s) < 0.5, f"video and audio delays_s={delays_s}"


def test_playback_availability_is_limited_to_playback_rate(start_cluster):
    """Regression: on a gateway without spare capacity, a player that reads four positions gets four times the
    guaranteed rate.
    Expected: after the allowance of its seeks, at most twice the segments of real time.
    """
    warm_up_s, duration_s = 8, 16

    def count_segments(first_index):
        """Returns how many segments arrive in duration_s after the warm-up."""
        start_time, segment_count = time.monotonic(), 0
        for index in range(first_index, first_index + 60):
            status, _ = playback.fetch_file(f"0/0/{index}.m4s")
            elapsed_s = time.monotonic() - start_time
            if elapsed_s > warm_up_s + duration_s:
                break
            segment_count += status == 200 and elapsed_s > warm_up_s
        return segment_count

    cluster = start_cluster({"gateway.link_mbit": 0.32}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 480, 0.2, 1))
    playback = start_playback(cluster, "film")
    with ThreadPoolExecutor(4) as executor:
        total_count = sum(executor.map(count_segments, [0, 60, 120, 180]))
    max_count = 2 * duration_s // SEGMENT_DURATION_S
    assert total_count <= max_count, total_count
