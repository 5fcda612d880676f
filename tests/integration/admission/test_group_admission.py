"""A group admits viewers exactly while it can serve them."""

import fcntl
import functools
import json
import os
import resource
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from unittest import mock

import pytest

from tests.support.api_calls import (
    call_headend,
    fail_nodes,
    list_group_nodes,
    list_owners,
    list_replica_groups,
    poll_status,
    wait_for_redundancy,
)
from tests.support.config_files import get_port
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import encode_constant_rate_film, generate_film, pad_fragments
from tests.support.players import TimedPlayer, summarize_stalls
from tests.support.polling import poll_until, wait_until
from tests.support.position_files import add_archived_positions
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title
from tests.support.viewer_network import ViewerNetwork
from tests.support.wall_clock import start_with_clock_offset

ISOLATED_GROUP_ID = 4321  # The Unix group of the sockets of headend-0.


def test_group_admission_counts_high_bitrate_openings(start_cluster):
    """Admission must not accept more viewers than fit after a node's failure, also if bitrates are above the titles'
    means. Each title has a mean of 0.25 Mbit/s, but 0.775 Mbit/s in its first quarter. Three viewers of each title
    start at its beginning, and one node then dies.
    """
    title_count = 34
    viewers_per_title = 3
    duration_s = 200
    opening_unit_length = 194_000
    cluster = start_cluster(link_mbit=10, spares=0, gateways=0)
    film = encode_constant_rate_film(cluster, "film.mp4", duration_s, 0.075, 2)
    pad_fragments(film, {index: opening_unit_length for index in range(duration_s // 8)})
    directory = cluster.directory / "library"
    directory.mkdir()
    for index in range(title_count):
        (directory / f"film-{index}.mp4").hardlink_to(film)
    cluster.run("ingest", directory)
    players = []
    for index in range(title_count * viewers_per_title):
        start_s = 0
        players.append(TimedPlayer(cluster, f"film-{index % title_count}", "--from", start_s))
        time.sleep(0.2)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), "first frames", 20)
    players = [player for player in players if player.list_events("unit")]
    group = poll_status(cluster)["groups"][0]
    print(
        {key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")},
        "before the failure:",
        summarize_stalls(players)[1],
    )
    assert players, "an admitted viewer"
    cluster.kill_processes(list_group_nodes(cluster, 0)[0])
    time.sleep(25)
    stalled_count, text = summarize_stalls(players)
    assert stalled_count == 0, text


@pytest.mark.isolated
def test_group_admission_counts_unreadable_disk_as_faulty(start_cluster):
    """A group with one dead node and one unreadable disk must be `unavailable`, and must admit no viewer. One node is
    dead, and the file system of another then shuts down.
    """
    ext4_ioc_shutdown = 0x8004587D
    ext4_going_flags_nologflush = 2
    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 40, 0.5, 1))
    data_directory, image = cluster.directory / "data/node-1", cluster.directory / "node-1.img"
    cluster.down()
    run_command("mkfs.ext4", "-q", "-d", data_directory, image, "64M")
    run_command("mount", "-o", "loop", image, data_directory)
    cluster.mount_points.append(data_directory)
    cluster.up()
    wait_for_redundancy(cluster, 1)
    fail_nodes(cluster, "node-0")
    descriptor = os.open(data_directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, ext4_ioc_shutdown, struct.pack("I", ext4_going_flags_nologflush))
    os.close(descriptor)

    def get_states():
        return sorted(node["state"] for node in poll_status(cluster)["nodes"])

    wait_until(lambda: get_states().count("active") == 6, "detection of both faults", 20)
    player = TimedPlayer(cluster, "film")
    time.sleep(15)
    redundancy = poll_status(cluster)["groups"][0]["redundancy"]
    status, _ = cluster.call_api("POST", "/v1/streams", {"title": "film"})
    assert redundancy == "unavailable" and status == 503, (
        f"redundancy={redundancy} admission_status={status} node_states={sorted(set(get_states()))}"
        f" player_events={[event['event'] for event in player.events]}"
    )


def admit_stream(cluster):
    return cluster.call_api("POST", "/v1/streams", {"title": "film"})


@pytest.mark.isolated
def test_group_admission_works_after_owner_with_wrong_clock(start_cluster):
    """A head-end with a correct clock must admit viewers after an earlier owner of the group had a wrong one. The
    head-end runs with its wall clock 30 years ahead and admits five streams of one title. It then restarts with the
    correct time, three times.
    """
    offset_s = 30 * 365 * 86400
    address_space_limit = 32 << 30  # Protects a host that would grant the allocation of over 100 GB.
    cluster = start_cluster(link_mbit=30, spares=0, gateways=0)
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 1, 1))
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0", prefix=["env", f"LD_PRELOAD={library}"])
    for _ in range(5):
        wait_until(lambda: admit_stream(cluster)[0] == 200, "admission with the wrong clock", 20)
    exit_statuses = []
    for _ in range(3):
        cluster.kill_processes("headend-0")
        cluster.start_processes("headend-0")
        process = cluster.children[-1]
        resource.prlimit(process.pid, resource.RLIMIT_AS, (address_space_limit, address_space_limit))
        wait_until(lambda: admit_stream(cluster)[0] == 200 or process.poll() is not None, "admission or exit", 15)
        time.sleep(0.5)
        exit_statuses.append(process.poll())
    last_line = (cluster.directory / "logs/headend-0.log").read_text().splitlines()[-1]
    assert exit_statuses == [None] * 3, f"exit_statuses={exit_statuses} last_log_line={last_line!r}"


def test_group_admission_stops_with_half_of_nodes_dead(start_cluster):
    """A group with two or more faulty slots admits nobody, and answers `unavailable` (journal/admission.md). Four nodes
    of eight die, as when one of two hosts fails.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    cluster.kill_processes(*list_group_nodes(cluster, 0)[:4])
    time.sleep(6)
    group = poll_status(cluster)["groups"][0]
    assert group["redundancy"] == "unavailable", f"redundancy={group['redundancy']}"
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
    assert status == 503 and content["error"]["code"] == "unavailable", format_response(status, content)


@pytest.mark.isolated
@pytest.mark.slow
def test_group_admission_continues_after_brief_owner_partition(start_cluster):
    """All eight nodes are healthy and reach each other, and reservations take 58% of the group. The only head-end
    cannot reach the nodes for 2.7 s.
    Expected: no admission in the 6 s after the partition gets `resource_exhausted`.
    """
    headend_group_id = 4242
    cluster = start_cluster(
        {"headend.admission.reconnect_grace_s": 300}, spares=0, gateways=0, headends=1, link_mbit=20
    )
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0", prefix=["setpriv", f"--regid={headend_group_id}", "--clear-groups"])
    wait_for_redundancy(cluster, 1)
    film = generate_film(cluster, "film.mp4", 60, 0.4, 1)
    for index in range(4):
        ingest_title(cluster, f"film-{index}", film)
    indexes = iter(range(10000))

    def admit_stream():
        index = next(indexes)
        request = {"title": f"film-{index % 4}", "has_prefix_xor": True, "start_s": index * 37 % 60}
        return cluster.call_api("POST", "/v1/streams", request)

    deadline = time.monotonic() + 40
    while (group := poll_status(cluster)["groups"][0])["utilization"] < 0.58:
        assert time.monotonic() < deadline, f"group={group}"
        admit_stream()
        time.sleep(0.05)
    time.sleep(2)
    ports = ",".join(node["internal_address"].rpartition(":")[2] for node in poll_status(cluster)["nodes"])
    run_command("nft", "add table inet fault; add chain inet fault output { type filter hook output priority 0; }")
    run_command("nft", f"add rule inet fault output meta skgid {headend_group_id} tcp dport {{ {ports} }} drop")
    time.sleep(2.7)
    run_command("nft", "delete table inet fault")
    end_time, refusals = time.monotonic(), []
    while (delay_s := time.monotonic() - end_time) < 6:
        status, content = admit_stream()
        group = poll_status(cluster)["groups"][0]
        state = f"redundancy={group['redundancy']} utilization={group['utilization']:.2f}"
        print(f"delay_s={delay_s:.1f} {state}: {format_response(status, content)}")
        if status == 503 and content["error"]["code"] == "resource_exhausted":
            refusals.append(f"delay_s={delay_s:.1f} {state}: {format_response(status, content)}")
        time.sleep(0.4)
    assert not refusals, f"{len(refusals)} refusals, last {refusals[-1:]}"


@pytest.mark.isolated
@pytest.mark.slow
def test_group_admission_waits_for_stalled_viewers():
    """After a double fault, a full group admits no new viewer while admitted ones are still stalled (promise 5;
    docs/design/admission.md). Two nodes of a group of four die and return after 10 s.
    """
    max_admission_count = 5
    scenario = {
        "name": "small_group_double_fault",
        "seed": 7,
        "duration_s": 31,
        "measure_from_s": 10,
        "cluster": {"groups": 1, "group_size": 4, "spares": 0, "headends": 1, "link_mbit": 40, "metadata_members": 1},
        "library": {
            "titles": 8,
            "duration_s": [100, 120],
            "bitrate_mbit": [0.6, 1.0],
            "vbr_peak_ratio": 1.9,
            "scene_s": 14,
        },
        "viewers": {
            "count": 240,
            "ramp_s": 8,
            "zipf_exponent": 0.9,
            "session_mean_s": 60,
            "seeks_per_minute": 0,
            "pauses_per_minute": 0,
            "slow_fraction": 0,
        },
        "events": [
            {"at_s": at_s, "action": action, "target": f"node:0.{slot}"}
            for at_s, action in ((12, "kill"), (22, "restart"))
            for slot in (0, 1)
        ],
        "expect": {"stalls_allowed": True},
    }
    with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
        scenario_path, report_path = Path(directory, "scenario.json"), Path(directory, "report.json")
        scenario_path.write_text(json.dumps(scenario))
        result = subprocess.run(
            [
                "scripts/run-scenario",
                scenario_path,
                "--report",
                report_path,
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
    assert report["stalled_viewers"] > 0, "no viewer stalled"
    assert report["admissions_during_stalls"] <= max_admission_count, (
        f"{report['admissions_during_stalls']}, with stalled_viewers={report['stalled_viewers']}"
        f" and last_stall_end_s={report['last_stall_end_s']:.1f}"
    )


@pytest.mark.isolated
@pytest.mark.long
def test_group_admission_continues_during_viewer_outage(start_cluster):
    """200 of a group's 225 viewers lose their network at once, as in an outage of their access provider. No node has a
    fault.
    Expected: the group admits a new viewer every 0.5 s during the outage, and its status lists no two faulty slots.
    """
    viewer_count, outage_count, duration_s = 225, 3, 1200
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", duration_s, 0.3, gop_s=2))
    affected_path, players = network.add_path(), []
    for index in range(viewer_count):
        group_id = affected_path if index % 9 else None
        players.append(TimedPlayer(cluster, "film", "--from", index * 37 % 900, group_id=group_id))
        players[-1].wait_for_event("admitted")
    time.sleep(10)
    refusals, max_faulty_count, request_count = [], 0, 0
    for _ in range(outage_count):
        network.set_blocked(affected_path, True)
        for index in range(16):
            time.sleep(0.5)
            max_faulty_count = max(max_faulty_count, len(poll_status(cluster)["groups"][0]["faulty_slots"]))
            status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": index * 50})
            request_count += 1
            if status != 200:
                refusals.append(format_response(status, content))
        if refusals:
            break
        network.set_blocked(affected_path, False)
        time.sleep(15)
    print("viewers that kept their network:", summarize_stalls(players[::9])[1])
    assert (
        not refusals and max_faulty_count < 2
    ), f"{len(refusals)} refusals of {request_count} requests, max_faulty_count={max_faulty_count} {refusals[:1]}"


@pytest.mark.isolated
@pytest.mark.slow
def test_group_admission_continues_during_outage_of_all_viewers(start_cluster):
    """All 225 viewers of a group lose their network at once, as in an outage of the site's uplink. No node has a fault.
    Expected: the group admits a new viewer every 0.5 s during the outage, and its status lists no two faulty slots.
    """
    viewer_count, outage_count, duration_s = 225, 3, 1200
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", duration_s, 0.3, gop_s=2))
    affected_path, players = network.add_path(), []
    for index in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", "--from", index * 37 % 900, group_id=affected_path))
        players[-1].wait_for_event("admitted")
    time.sleep(10)
    refusals, max_faulty_count, request_count = [], 0, 0
    for _ in range(outage_count):
        network.set_blocked(affected_path, True)
        for index in range(16):
            time.sleep(0.5)
            max_faulty_count = max(max_faulty_count, len(poll_status(cluster)["groups"][0]["faulty_slots"]))
            status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": index * 50})
            request_count += 1
            if status != 200:
                refusals.append(format_response(status, content))
        if refusals:
            break
        network.set_blocked(affected_path, False)
        time.sleep(15)
    assert (
        not refusals and max_faulty_count < 2
    ), f"{len(refusals)} refusals of {request_count} requests, max_faulty_count={max_faulty_count} {refusals[:1]}"


def test_group_admission_counts_dead_node_after_owner_change(start_cluster):
    """etcd is down, and the owner crashes and is restarted. After the claim, two nodes of the group of eight die.
    Expected: no admission; docs/design/admission.md says that a group with two faulty slots answers `unavailable`.
    """
    cluster = start_cluster(spares=0, headends=2, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    time.sleep(4)
    nodes, [owner] = list_group_nodes(cluster, 0), list_owners(cluster)

    def admit_stream():
        return call_headend(cluster, 1 - int(owner[-1]), "POST", "/v1/streams", {"title": "film"})

    cluster.kill_processes("etcd-0", owner)
    cluster.start_processes(owner)
    wait_until(lambda: admit_stream()[0] == 200, "admission by the claimant", 20, 0.5)
    cluster.kill_processes(*nodes[:2])
    time.sleep(5)
    status, content = admit_stream()
    assert status == 503, f"{format_response(status, content)}, unavailable_slots={content.get('unavailable_slots')}"


@pytest.mark.slow
def test_group_admission_works_with_clock_behind_at_boot(start_cluster):
    """Trigger: each node of a group of four has the group's 250,000 positions, which are ten days old. After a power
    loss, two nodes start with clocks that are 25 h behind, as with a dead clock battery. After 3 s they restart
    with correct clocks.
    Expected: a new stream is admitted within 15 s. No clock was ever ahead, so no position has expired.
    """
    timeout_s = 15
    cluster = start_cluster(group_size=4, spares=0, gateways=0, link_mbit=100)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 20, 0.3, 1))
    add_archived_positions(cluster, records_per_bucket=61, age_s=10 * 86400)
    time.sleep(2)
    names = list_group_nodes(cluster, 0)
    cluster.kill_processes(*names)
    cluster.start_processes(*names[2:])
    start_with_clock_offset(cluster, -25 * 3600, *names[:2])
    time.sleep(3)
    cluster.kill_processes(*names[:2])
    cluster.start_processes(*names[:2])
    time.sleep(3)
    start_time, responses = time.monotonic(), []

    def admit_stream():
        responses.append(cluster.call_api("POST", "/v1/streams", {"title": "film"}))
        return responses[-1][0] == 200

    is_admitted = poll_until(admit_stream, timeout_s, 0.5)
    elapsed_s = time.monotonic() - start_time
    print({node["name"]: node["state"] for node in poll_status(cluster)["nodes"]})
    assert is_admitted and elapsed_s < 16, f"{format_response(*responses[-1])} after {elapsed_s:.0f} s"


def isolate_headend(cluster):
    configs = [cluster.read_config(f"headend-{index}") for index in range(2)]
    own_port, peer_port = (get_port(config["listen"]) for config in configs)
    etcd_port = get_port(configs[0]["etcd"]["endpoints"][0])
    run_command(
        "nft",
        "add table inet faults; add chain inet faults output { type filter hook output priority 0; };"
        f"add rule inet faults output meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {etcd_port}, {peer_port} }} drop;"
        f"add rule inet faults output meta skgid != {ISOLATED_GROUP_ID} tcp dport {own_port} drop",
    )


@pytest.mark.isolated
def test_group_admission_of_isolated_headend_serves_no_deleted_title(start_cluster):
    """The isolated head-end still reaches the nodes, and clients reach it. Requires root and nftables.
    Expected: a viewer that starts after the deletion gets no data.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, headends=2)
    film = generate_film(cluster, "film.mp4", 10, 0.2, 1)
    for title in ("first", "second"):
        ingest_title(cluster, title, film)
    cluster.kill_processes("headend-0")
    with mock.patch("subprocess.Popen", functools.partial(subprocess.Popen, group=ISOLATED_GROUP_ID)):
        cluster.start_processes("headend-0")
    time.sleep(10)
    wait_until(lambda: len(set(list_owners(cluster))) == 2, "one group for each head-end", 30)
    group = list_owners(cluster).index("headend-0")
    [title] = [title for title in ("first", "second") if list_replica_groups(cluster, title) == [group]]
    isolate_headend(cluster)
    response = send_request(cluster.headend_addresses[1], "DELETE", f"/v1/titles/{title}", None, cluster.token)
    if response[0] != 200:
        return
    output_path = cluster.directory / "played.mp4"
    result = cluster.attempt("--headend", f"http://{cluster.headend_addresses[0]}", "play", title, "-o", output_path)
    played_bytes = output_path.stat().st_size if output_path.exists() else 0
    assert played_bytes == 0, f"played_bytes={played_bytes} exit_status={result.returncode}"
