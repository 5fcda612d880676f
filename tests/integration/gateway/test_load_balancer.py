"""Gateways behind packaging/nginx.conf."""

import contextlib
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import list_gateway_addresses, list_group_nodes, list_replica_groups
from tests.support.gateway_playback import LinkPlayback, sign_link_path
from tests.support.http_requests import RequestFailed, format_response
from tests.support.load_balancer import run_load_balancer
from tests.support.media_files import encode_test_pattern, generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.title_transfers import ingest_title

PLAYER_COUNT, TIMEOUT_S = 20, 90


def test_load_balancer_serves_every_admitted_playback(start_cluster):
    """300 players open links until two gateways of 100 Mbit/s are full; that is done twice. Needs nginx.
    Expected: every playback whose start got status 200 also gets its first segment.
    """
    responses = []
    cluster = start_cluster({"gateway.link_mbit": 100}, group_size=3, spares=0, gateways=2)
    with run_load_balancer(cluster) as nginx_address:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
        addresses = [nginx_address] * 2
        for _ in range(2):
            playbacks = []
            for index in range(300):
                link_path = sign_link_path(cluster, title="film")
                try:
                    playbacks.append(LinkPlayback(addresses[index % 2], link_path))
                except RequestFailed:  # The start was refused.
                    continue
                responses.append(playbacks[-1].fetch_file("0/0/0.m4s"))
            for playback in playbacks:
                playback.send_report(0, "stopped")
            time.sleep(2)
    failures = [format_response(*response) for response in responses if response[0] != 200]
    assert not failures, f"{len(failures)} failures {failures[:1]}"


def test_playback_moves_on_from_a_full_gateway(start_cluster):
    """Each gateway has room for one playback, and each is full in turn, so once it is the one that nginx prefers."""
    cluster = start_cluster({"gateway.link_mbit": 2}, group_size=3, spares=0, gateways=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 1, 1))
    addresses = list_gateway_addresses(cluster, 2)
    link_path = sign_link_path(cluster, title="film")
    with run_load_balancer(cluster) as nginx_address:
        for full_address, other_address in (addresses, reversed(addresses)):
            playback = wait_until(lambda: start_playback(other_address, link_path), "a playback is admitted")
            # A loader that falls back to its gateway may use the reserve.
            loader = LinkPlayback(full_address, sign_link_path(cluster, title="film"), delivery="direct")
            loader.fetch_required_file("0/0/0.m4s?delivery=gateway")
            for playback.address, status in ((full_address, 503), (nginx_address, 200)):
                assert playback.fetch_file("0/0/0.m4s")[0] == status
            playback.address = other_address
            for stopped in (playback, loader):
                stopped.report_position(0, "stopped")


def start_playback(address, link_path):
    with contextlib.suppress(RequestFailed):
        return LinkPlayback(address, link_path)


def fetch_next_segment(playback):
    return bool(poll_until(lambda: playback.fetch_file("0/0/1.m4s", timeout_s=10)[0] == 200, TIMEOUT_S))


def test_load_balancer_replaces_silent_gateway(start_cluster):
    """gateway-0 gets SIGSTOP. Each of 20 players repeats its segment request after a timeout of 10 s. Needs nginx.
    Expected: each player gets its segment from gateway-1 within 90 s.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    with run_load_balancer(cluster) as address:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.7, 1))
        playbacks = [LinkPlayback(address, sign_link_path(cluster, title="film")) for _ in range(PLAYER_COUNT)]
        for playback in playbacks:
            playback.fetch_required_file("0/0/0.m4s")
        try:
            cluster.signal_process("gateway-0", signal.SIGSTOP)
            with ThreadPoolExecutor(PLAYER_COUNT) as executor:
                served_count = sum(executor.map(fetch_next_segment, playbacks))
        finally:
            cluster.signal_process("gateway-0", signal.SIGCONT)
    assert served_count == PLAYER_COUNT, served_count


@pytest.mark.isolated
@pytest.mark.long
def test_load_balancer_truncates_no_segment_in_pause(start_cluster):
    """FFmpeg plays a 10 Mbit/s title with GOPs of 10 s through the documented load balancer, and is paused for 65 s.
    It must then get all frames. Takes about 80 s.
    """
    duration_s = 40
    FRAME_COUNT = duration_s * 25
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    with run_load_balancer(cluster) as address:
        options = "-c:v libx264 -preset ultrafast -g 250 -b:v 10M -maxrate 10M -bufsize 10M -x264-params filler=1"
        ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", duration_s, options))
        url = f"http://{address}{sign_link_path(cluster, title='film')}master.m3u8"
        command = f"ffmpeg -nostdin -v error -re -i {url} -map 0:v -map 0:a -c copy -f framecrc frames.crc"
        cluster.children.append(player := subprocess.Popen(command.split(), cwd=cluster.directory))
        time.sleep(3)
        assert player.poll() is None, "FFmpeg has exited before the pause"
        player.send_signal(signal.SIGSTOP)
        time.sleep(65)
        player.send_signal(signal.SIGCONT)
        exit_status = player.wait(60)
        frame_count = len(re.findall(r"^0,", (cluster.directory / "frames.crc").read_text(), re.MULTILINE))
        assert frame_count == FRAME_COUNT, f"{frame_count}, with {exit_status=}"


@pytest.mark.isolated
def test_load_balancer_keeps_gateways_beside_stalled_group(start_cluster):
    """Two nodes of the group of title "stalled" are killed. Twelve of its viewers report a pause, and wait for the
    answer. A viewer of a title in the other group requests a segment every second for 45 s, and must get all of
    them.
    """
    viewer_count = 12
    duration_s = 45
    cluster = start_cluster(group_size=3, spares=0, groups=2, gateways=2)
    with run_load_balancer(cluster) as address:
        for seed, title in enumerate(("stalled", "healthy")):
            ingest_title(cluster, title, generate_film(cluster, f"{title}.mp4", 60, 0.3, seed))
        [group] = list_replica_groups(cluster, "stalled")
        assert group not in list_replica_groups(cluster, "healthy"), "both titles are in one group"
        viewer = LinkPlayback(address, sign_link_path(cluster, title="healthy"))
        playbacks = [LinkPlayback(address, sign_link_path(cluster, title="stalled")) for _ in range(viewer_count)]
        cluster.kill_processes(*list_group_nodes(cluster, group)[:2])
        for playback in playbacks:
            threading.Thread(target=playback.send_report, args=(5, "paused", 120), daemon=True).start()
        start_time, failures = time.monotonic(), []
        while (elapsed_s := int(time.monotonic() - start_time)) < duration_s:
            if (status := viewer.fetch_file(f"0/0/{elapsed_s // 3}.m4s")[0]) != 200:
                failures.append((elapsed_s, status))
            time.sleep(1)
        assert not failures, f"(time_s, status) {failures}"
