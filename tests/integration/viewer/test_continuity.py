"""Unusual titles, paths and other viewers cause no stall."""

import json
import os
import select
import socket
import struct
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.delayed_path import DelayedPath
from tests.support.gateway_playback import sign_link_path
from tests.support.http_requests import send_request
from tests.support.media_files import (
    encode_constant_rate_film,
    encode_test_pattern,
    generate_film,
    pad_fragments,
    run_ffmpeg,
)
from tests.support.players import Player, TimedPlayer, summarize_stalls
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title
from tests.support.viewer_frames import encode_viewer_frame
from tests.support.viewer_network import ViewerNetwork

LINK_MBIT = 100
PROBE_COUNT, DURATION_S = 400, 30
CONNECTIONS_PER_SECOND = 2.5 * LINK_MBIT


@pytest.mark.isolated
def test_continuity_holds_with_long_round_trip(start_cluster):
    """Viewers with a long round trip and a sufficient downlink must play a 4 Mbit/s title without a stall. There is no
    fault. One viewer has 300 ms and an unlimited downlink, and two have 200 and 300 ms with 5.5 Mbit/s. No path
    drops packets except at the tail of its 200 ms queue.
    """
    PATHS = [(300, 0), (200, 5.5), (300, 5.5)]  # (round_trip_ms, downlink_mbit)
    run_command("sysctl", "-w", "net.ipv4.tcp_slow_start_after_idle=0")  # As in docs/deployment.md.
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 100, 4, 1))
    players, paths = {}, []
    for round_trip_ms, downlink_mbit in PATHS:
        path = DelayedPath(cluster, round_trip_ms, downlink_mbit=downlink_mbit)
        paths.append(path)
        command = [*path.prefix, *cluster.make_command("play", "film", "--json", "-o", "/dev/null")]
        player = players[round_trip_ms, downlink_mbit] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        cluster.children.append(player)
    time.sleep(45)
    max_lateness_s = max(path.get_max_lateness_s() for path in paths)
    assert max_lateness_s < 0.15, f"the host lacks CPU time: max_lateness_s={max_lateness_s:.3f}"
    stall_counts = {}
    for key, player in players.items():
        player.kill()
        events = [json.loads(line)["event"] for line in player.stderr if line.startswith("{")]
        assert "unit" in events and "error" not in events, f"path={key}: events={events}"
        stall_counts[key] = events.count("stall")
    assert not any(
        stall_counts.values()
    ), f"stalls by (round_trip_ms, downlink_mbit): {stall_counts}, max_lateness_s={max_lateness_s:.3f}"


@pytest.mark.isolated
def test_continuity_holds_with_first_unit_within_burst(start_cluster):
    """Each downlink is a token bucket with a burst of 256 kB. It carries 1.37 times the largest unit in real time.
    Expected: no viewer stalls after its first frame.
    """
    unit_count, first_unit_length, unit_length, downlink_mbit, viewer_count = 20, 275_000, 500_000, 2.74, 6
    burst_bytes = 256_000
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0, spares=0, group_size=4)
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * unit_count, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(unit_count), unit_length) | {0: first_unit_length})
    ingest_title(cluster, "film", film)
    players = []
    for _ in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", group_id=network.add_path(downlink_mbit, burst_bytes)))
        time.sleep(0.5)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(12)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_continuity_holds_with_long_frames(start_cluster):
    """The frames have about equal lengths, so the downlink carries the largest unit at almost twice real time.
    Expected: no stall in 30 s.
    """
    duration_s, frame_duration_s = 48, 8
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0, spares=0, group_size=3)
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=size=1280x720:rate=1/{frame_duration_s}:duration={duration_s},noise=alls=20:allf=t"
        " -c:v libx264 -preset ultrafast -qp 26 -g 1 -pix_fmt yuv420p slides.mp4",
    )
    film = cluster.directory / "slides.mp4"
    ingest_title(cluster, "slides", film)
    downlink_mbit = 2 * film.stat().st_size * 8e-6 / duration_s
    player = TimedPlayer(cluster, "slides", group_id=network.add_path(downlink_mbit))
    player.wait_for_event("unit")
    time.sleep(30)
    failed_count, summary = summarize_stalls([player])
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_continuity_holds_with_megabyte_burst(start_cluster):
    """Each downlink is a token bucket with a burst of 1 MB. It carries 1.3 times every unit in real time.
    Expected: no viewer stalls after its first frame.
    """
    unit_count, unit_length, downlink_mbit, viewer_count = 20, 1_000_000, 5.2, 6
    burst_bytes = 1_000_000
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0, spares=0, group_size=4)
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * unit_count, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(unit_count), unit_length))
    ingest_title(cluster, "film", film)
    players = []
    for _ in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", group_id=network.add_path(downlink_mbit, burst_bytes)))
        time.sleep(0.5)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(12)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_continuity_holds_with_small_first_unit(start_cluster):
    """Each downlink is a token bucket with a burst of 16 kB. It carries 1.37 times the largest unit in real time.
    Expected: no viewer stalls after its first frame.
    """
    unit_count, unit_length, downlink_mbit, viewer_count = 20, 1_000_000, 5.5, 6
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0, spares=0)
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * unit_count, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(1, unit_count), unit_length))
    ingest_title(cluster, "film", film)
    players = []
    for _ in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", group_id=network.add_path(downlink_mbit)))
        time.sleep(0.5)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(12)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_continuity_holds_beside_false_playhead(start_cluster):
    """The links have 100 Mbit/s. Twelve other viewers use under a tenth of the group's capacity, and no node has a
    fault.
    Expected: the other viewers do not stall.
    """
    bitrate_mbit, duration_s = 20, 140
    generation_field, state_field, playhead_us_field, playing = 1, 6, 7, 1
    cluster = start_cluster(gateways=0, spares=0, link_mbit=100, group_size=4)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", duration_s, 1, gop_s=2))
    ingest_title(cluster, "large", encode_constant_rate_film(cluster, "large.mp4", duration_s, bitrate_mbit, gop_s=2))
    status, grant = cluster.call_api("POST", "/v1/streams", {"title": "large", "has_prefix_xor": True})
    assert status == 200, f"admission: {grant}"
    players = [TimedPlayer(cluster, "film", "--from", index * 8) for index in range(12)]
    for player in players:
        player.wait_for_event("unit")
    time.sleep(8)
    assert summarize_stalls(players)[0] == 0, "a viewer has stalled before the false schedule"
    schedule = {generation_field: 1, state_field: playing, playhead_us_field: (duration_s - 2) * 10**6}
    connections = [socket.create_connection(slot["viewer_address"].rsplit(":", 1)) for slot in grant["group"]["slots"]]
    for connection in connections:
        connection.sendall(encode_viewer_frame(grant["ticket"], schedule))
    end_time, byte_count = time.monotonic() + 16, 0
    while time.monotonic() < end_time:
        for connection in select.select(connections, [], [], 0.1)[0]:
            content = connection.recv(1 << 22)
            byte_count += len(content)
            if not content:
                connections.remove(connection)
    print(f"the viewer of the large title has received {byte_count / 1e6:.0f} MB")
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


def run_reconnect_loop(address, ticket, byte_counts):
    host, port = address.rsplit(":", 1)
    request = encode_viewer_frame(ticket) + PROBE_COUNT * encode_viewer_frame(is_probe=True)
    start_time, connection_count = time.monotonic(), 0
    while time.monotonic() < start_time + DURATION_S:
        try:
            with socket.create_connection((host, int(port)), timeout=1) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.sendall(request)
                connection.shutdown(socket.SHUT_WR)
                byte_counts["sent"] += len(request)
                while response := connection.recv(65536):
                    byte_counts["received"] += len(response)
        except OSError:
            pass
        connection_count += 1
        time.sleep(max(0, start_time + connection_count / CONNECTIONS_PER_SECOND - time.monotonic()))


@pytest.mark.isolated
def test_continuity_holds_beside_reconnect_loop(start_cluster):
    """Each connection stays below the documented burst of 500 messages. The viewer requests no media, and its traffic
    is a small share of one link. Twelve other viewers use under a tenth of the group's capacity.
    Expected: the other viewers do not stall.
    """
    cluster = start_cluster(gateways=0, spares=0, link_mbit=LINK_MBIT)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", 200, 2, gop_s=2))
    players = [TimedPlayer(cluster, "film", "--from", index * 10) for index in range(12)]
    for player in players:
        player.wait_for_event("unit")
    status, grant = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
    assert status == 200, f"admission: {grant}"
    time.sleep(8)
    assert summarize_stalls(players)[0] == 0, "a viewer has stalled before the reconnect loop"
    byte_counts = {"sent": 0, "received": 0}
    threads = [
        threading.Thread(target=run_reconnect_loop, args=(slot["viewer_address"], grant["ticket"], byte_counts))
        for slot in grant["group"]["slots"][:2]
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    rates = {key: round(count * 8e-6 / DURATION_S / len(threads), 1) for key, count in byte_counts.items()}
    print(f"Mbit/s of the looping viewer for each node, with link_mbit={LINK_MBIT}:", json.dumps(rates))
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
@pytest.mark.slow
def test_continuity_holds_beside_large_description(start_cluster):
    """The loopback device of a private network namespace has the rate of the three nodes together.
    Expected: no viewer of another title stalls.
    """
    playback_count, viewer_count = 30, 6
    cluster = start_cluster(group_size=3, spares=0, link_mbit=100)
    ingest_title(cluster, "other", generate_film(cluster, "other.mp4", 40, 15, 1))
    film = encode_test_pattern(cluster, "film.mp4", 10)
    cues = (f"1\n00:00:01,000 --> 00:00:02,000\n{index} {'x' * 1000}\n\n" for index in range(8000))
    film.with_name("film.en.srt").write_text("".join(cues))
    ingest_title(cluster, "film", film)
    links = [sign_link_path(cluster, title="film") for _ in range(playback_count)]
    run_command(*"tc qdisc add dev lo root handle 1: tbf rate 300mbit burst 256k latency 20ms".split())
    players = [Player(cluster, "other") for _ in range(viewer_count)]
    time.sleep(6)
    start_time = time.monotonic()

    def request_playback(link):
        return send_request(cluster.gateway_address, "POST", link + "playbacks", {}, timeout_s=40)[0]

    with ThreadPoolExecutor(playback_count) as executor:
        statuses = set(executor.map(request_playback, links))
    wait_s = time.monotonic() - start_time
    time.sleep(6)
    stalled_count = sum(player.has_stall_or_error() for player in players)
    assert stalled_count == 0, f"{stalled_count=} {statuses=} {wait_s=:.1f}"


@pytest.mark.isolated
@pytest.mark.slow
def test_continuity_with_two_slow_links_is_no_worse_than_with_all():
    """Two slow links must stall no more viewers than the same slowdown of every link (promise 9). A full group of four
    plays on about half of its links while no slot is excluded. The links of two nodes fall to 55% for 24 s.
    """
    group_size, link_mbit, slow_link_mbit, max_stalled_share, max_switch_count = 4, 40, 22, 0.05, 2
    scenario = {
        "name": "two_slow_links",
        "seed": 7,
        "duration_s": 34,
        "measure_from_s": 10,
        "cluster": {
            "groups": 1,
            "group_size": group_size,
            "spares": 0,
            "headends": 1,
            "link_mbit": link_mbit,
            "metadata_members": 1,
        },
        "library": {
            "titles": 8,
            "duration_s": [100, 120],
            "bitrate_mbit": [0.6, 1.0],
            "vbr_peak_ratio": 1.9,
            "scene_s": 14,
        },
        "viewers": {
            "count": 180,
            "ramp_s": 8,
            "zipf_exponent": 0.9,
            "session_mean_s": 3000,
            "seeks_per_minute": 0,
            "pauses_per_minute": 0,
            "slow_fraction": 0,
        },
        "events": [
            {"at_s": 10, "action": "throttle", "target": f"node:0.{slot}", "link_mbit": slow_link_mbit, "for_s": 24}
            for slot in range(2)
        ],
        "expect": {"stalls_allowed": True},
    }
    with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
        scenario_path, report_path, output_directory = (
            Path(directory, name) for name in ("scenario.json", "report.json", "output")
        )
        scenario_path.write_text(json.dumps(scenario))
        result = subprocess.run(
            [
                "scripts/run-scenario",
                scenario_path,
                "--report",
                report_path,
                "--keep",
                output_directory,
                "--programs",
                PROGRAM_DIRECTORY,
                "--data-directory",
                directory,
            ],
            capture_output=True,
            text=True,
            env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"},
        )
        assert report_path.exists(), f"no report: {result.stderr[-500:]}"
        report = json.loads(report_path.read_text())
        lag_counts = [
            path.read_text().count("this node lags") for path in sorted(output_directory.glob("logs/node-*.log"))
        ]
    assert report["max_play_delay_s"] < 0.5, f"the host is overloaded: max_play_delay_s={report['max_play_delay_s']}"
    stalled_count, viewer_count, switch_count = (
        report["stalled_viewers"],
        round(report["viewers_mean"]),
        report["max_sender_switches"],
    )
    assert (
        stalled_count <= max_stalled_share * viewer_count and switch_count <= max_switch_count
    ), f"{stalled_count} of {viewer_count} stalled, max_sender_switches={switch_count}, lag_counts={lag_counts}"
