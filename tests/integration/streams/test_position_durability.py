"""An acknowledged position survives faults."""

import contextlib
import shutil
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import (
    fail_nodes,
    find_distinct_owners,
    list_group_nodes,
    list_replica_groups,
    wait_for_catalog,
    wait_for_redundancy,
)
from tests.support.config_files import change_keys
from tests.support.gateway_playback import SEGMENT_DURATION_S, open_link, sign_link, sign_link_path, start_playback
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.players import TimedPlayer, summarize_stalls
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.position_files import add_archived_positions
from tests.support.title_transfers import ingest_title
from tests.support.viewer_network import ViewerNetwork
from tests.support.wall_clock import start_with_clock_offset


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("outage", marks=pytest.mark.slow)])
def test_position_durability_holds_with_renewed_ticket(start_cluster, variant):
    """The viewers play on for 10 s and quit. They resume after the node's return. No other node is ever faulty.
    Expected: each resume starts at the unit that was playing, or at the one before it. Variant "outage": no key is
    activated; the viewers renew their tickets because their own network is down for 13 s.
    """
    NODE, viewer_count, has_outage = "node-1", 3, variant == "outage"
    group_id = None
    if has_outage:
        network = ViewerNetwork()
        group_id = network.add_path()
    cluster = start_cluster(gateways=0, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.2, 1))
    players = [TimedPlayer(cluster, "film", group_id=group_id) for _ in range(viewer_count)]
    stream_ids = [player.wait_for_event("admitted")["stream_id"] for player in players]
    for player in players:
        player.wait_for_event("unit")
    if has_outage:
        network.set_blocked(group_id, True)
        time.sleep(13)
        network.set_blocked(group_id, False)
    else:
        change_keys(cluster, "add")
        cluster.run("keys", "activate", 2)
    time.sleep(11)
    cluster.kill_processes(NODE)
    cluster.start_processes(NODE)
    time.sleep(15)  # The viewers reconnect, and end their exclusion of the node.
    wait_for_redundancy(cluster, 1)
    cluster.kill_processes(NODE)
    time.sleep(10)
    assert all(player.process.poll() is None for player in players), summarize_stalls(players)[1]
    for player in players:
        player.process.terminate()
        player.process.wait()
    cluster.start_processes(NODE)
    time.sleep(3)
    wait_for_redundancy(cluster, 1)
    played_units = [player.list_events("unit")[-1]["index"] for player in players]
    resumed_units = [
        TimedPlayer(cluster, "--resume", stream_id).wait_for_event("unit")["index"] for stream_id in stream_ids
    ]
    assert all(
        played - 1 <= resumed <= played for played, resumed in zip(played_units, resumed_units)
    ), f"resumes at units {resumed_units}"


def test_position_durability_holds_for_reporting_player_after_power_loss(start_cluster):
    """After a power loss on all servers, a player that reports every 2 s resumes at the playing unit or the one before
    (promise 3). The player's reports fall 0.1 s before the ends of units. The servers die 0.15 s after an
    acknowledged report, when the next unit has begun.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    playback, nodes = open_link(cluster, sign_link(cluster, title="film")), list_group_nodes(cluster, 0)
    start_time = time.monotonic()
    for position_s in (1.9, 3.9, 5.9, 7.9):
        sleep_until(start_time + position_s)
        playback.report_position(position_s, "playing")
    sleep_until(start_time + (8.05))
    playing_unit = int((time.monotonic() - start_time) / SEGMENT_DURATION_S)
    cluster.kill_processes(*nodes, "gateway-0", "headend-0", "etcd-0")
    cluster.up()
    wait_for_redundancy(cluster, 1)
    resumed_unit = int(
        open_link(cluster, sign_link(cluster, title="film"), stream_id=playback.stream_id).position_s
        / SEGMENT_DURATION_S
        + 0.05
    )
    assert playing_unit - resumed_unit in (0, 1), f"unit {resumed_unit}"


def resume_playback(playback, link_path):
    def request_url():
        body = {"stream_id": playback.stream_id}
        return send_request(playback.address, "POST", link_path + "playbacks", body, timeout_s=60)[1].get("url")

    playback.path = urljoin(link_path, wait_until(request_url, "resume", 60, 0.5))


def run_attempt(cluster, title):
    """Returns the final positions in seconds."""
    owners = wait_until(lambda: find_distinct_owners(cluster), "one group for each head-end", 30)
    [home_group] = list_replica_groups(cluster, title)
    playbacks = [start_playback(cluster, title) for _ in range(30)]
    link_paths = [sign_link_path(cluster, title=title) for _ in playbacks]
    for playback in playbacks:
        playback.report_position(101, "stopped")
    cluster.run("groups", "drain", home_group, "--wait")
    cluster.run("groups", "drain", home_group, "--cancel")
    slow_node = list_group_nodes(cluster, home_group)[0]
    cluster.signal_process(slow_node, signal.SIGSTOP)
    with ThreadPoolExecutor(len(playbacks)) as executor:
        resumes = []
        for index, arguments in enumerate(zip(playbacks, link_paths)):
            resumes.append(executor.submit(resume_playback, *arguments))
            time.sleep(0.002)
            if index == 20:
                cluster.signal_process(owners[home_group], signal.SIGSTOP)
                cluster.signal_process(slow_node, signal.SIGCONT)
    for playback, resume in zip(playbacks, resumes):
        resume.result()
        playback.report_position(11, "seeking")
        playback.report_position(11, "stopped")
    cluster.signal_process(owners[home_group], signal.SIGCONT)
    time.sleep(8)
    paths = [f"/v1/streams/{playback.stream_id}" for playback in playbacks]
    return [round(wait_until(lambda: cluster.call_api("GET", path)[1].get("position_s"), path, 20)) for path in paths]


@pytest.mark.long
def test_position_durability_holds_against_deposed_owner(start_cluster):
    """Thirty playbacks stop at 101 s, and a drain moves their title to the other group. The owner of their home group
    pauses while they are being resumed. The resumes succeed through the other head-end, and each player seeks back
    to 11 s and stops. The paused head-end then wakes. The pause must begin during a resume's read. One node is
    therefore paused for 50 ms, which prolongs the reads, and the sequence is tried up to three times.
    Expected: every stream's position is 8 or 10 s.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.2, 1))
    for attempt in range(3):
        wrong_positions_s = [position_s for position_s in run_attempt(cluster, "film") if position_s not in (8, 10)]
        print(f"attempt={attempt} wrong_positions_s={wrong_positions_s}")
        if wrong_positions_s:
            break
    assert not wrong_positions_s, f"wrong_positions_s={wrong_positions_s}"


def test_position_durability_holds_with_stale_disk_after_power_loss(start_cluster):
    """The third node is down during the seek. After a power loss, one node that stored the seek stays dead, the other
    returns with an older copy of its disk, and a spare replaces the dead node.
    Expected: a resume fails, or starts at 11 s or up to one unit earlier.
    """
    cluster = start_cluster(group_size=3)
    stale_node, dead_node, restarted_node = list_group_nodes(cluster, 0)
    data_directory, backup_directory = cluster.directory / "data" / stale_node, cluster.directory / "backup"
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playback = start_playback(cluster, "film")
    playback.report_position(51, "paused")
    time.sleep(1.5)
    shutil.copytree(data_directory, backup_directory)
    cluster.kill_processes(restarted_node)
    playback.report_position(11, "paused")
    cluster.kill_processes("gateway-0", "headend-0", stale_node, dead_node)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.start_processes("headend-0", stale_node, restarted_node)
    resume_path = f"/v1/streams/{playback.stream_id}/resume"
    start_s = poll_until(lambda: cluster.call_api("POST", resume_path)[1].get("start_s"), 45, 0.5)
    assert start_s is None or 8 <= start_s <= 11, f"start_s={start_s}"


@pytest.mark.long
def test_position_durability_holds_with_stale_disk_and_spare(start_cluster):
    """The third node restarts during the seek. Then one node that stored the seek dies, the other returns with an
    older copy of its disk, and a spare replaces the dead node.
    Expected: a resume fails, or starts at 11 s or up to one unit earlier.
    """
    cluster = start_cluster(group_size=3)
    stale_node, dead_node, restarted_node = list_group_nodes(cluster, 0)
    data_directory, backup_directory = cluster.directory / "data" / stale_node, cluster.directory / "backup"
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playback = start_playback(cluster, "film")
    playback.report_position(51, "paused")
    time.sleep(1.5)
    shutil.copytree(data_directory, backup_directory)
    cluster.kill_processes(restarted_node)
    playback.report_position(11, "paused")
    cluster.kill_processes("gateway-0", stale_node, dead_node)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.start_processes(stale_node, restarted_node)
    resume_path = f"/v1/streams/{playback.stream_id}/resume"
    start_s = poll_until(lambda: cluster.call_api("POST", resume_path)[1].get("start_s"), 60, 0.5)
    assert start_s is None or 8 <= start_s <= 11, f"start_s={start_s}"


def test_position_durability_holds_for_short_seek(start_cluster):
    """Trigger: a player reports `playing` at 10.5 s, and `seeking` at 14.4 s just before a power loss of all servers.
    The nodes are paused before the second report, so that none of them can store it.
    Expected: the report is not acknowledged, or the stream resumes at 12 s or later (its unit or the previous one).
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 40, 0.3, 1))
    playback, nodes = start_playback(cluster, "film"), list_group_nodes(cluster, 0)
    playback.fetch_required_file("0/0/5.m4s")
    playback.report_position(10.5, "playing")
    for name in nodes:
        cluster.signal_process(name, signal.SIGSTOP)
    report = {"position_s": 14.4, "state": "seeking"}
    status, _ = send_request(playback.address, "POST", playback.path + "position", report, timeout_s=1)
    names = [*nodes, "gateway-0", "headend-0"]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    wait_for_redundancy(cluster, 1)
    path = f"/v1/streams/{playback.stream_id}/resume"
    start_s = wait_until(lambda: cluster.call_api("POST", path, {})[1].get("start_s"), "resume", 30)
    assert status != 200 or start_s >= 11.9, f"status={status} start_s={start_s}"


@pytest.mark.slow
def test_position_durability_holds_with_wrong_clocks(start_cluster):
    """Regression: if the clocks of all servers are 40 days ahead for a while, their positions expire for good.
    Expected: after the clocks are corrected, a stopped stream resumes at its position.
    """
    cluster = start_cluster(group_size=3, spares=0)
    node_names = list_group_nodes(cluster, 0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes("headend-0", *node_names)
    start_with_clock_offset(cluster, 40 * 86400, "headend-0", *node_names)
    time.sleep(70)
    other_id = cluster.call_api("POST", "/v1/streams", {"title": "film"})[1]["stream_id"]
    for _ in range(2000):  # Fills the log, so that a checkpoint drops the expired record.
        cluster.call_api("POST", f"/v1/streams/{other_id}/resume")
    cluster.kill_processes("headend-0", *node_names)
    cluster.start_processes("headend-0", *node_names)
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] in (200, 404), "an answer", 30, 1)
    status, content = cluster.call_api("POST", resume_path)
    assert status == 200 and 28 <= content["start_s"] <= 31, format_response(status, content)


@pytest.mark.slow
def test_position_durability_holds_with_missing_position_file(start_cluster):
    """Two nodes of a group of three lose the same bucket file, one after the other, and the group is `full` after
    each. Then the third node dies.
    Expected: the archived stream is still found, or the lookup fails with 503.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    add_archived_positions(cluster, records_per_bucket=1, age_s=86400)
    nodes = list_group_nodes(cluster, 0)
    paths = [cluster.directory / "data" / name / "positions/bucket-0100" for name in nodes]
    content = paths[0].read_bytes()
    [stream_id] = struct.unpack_from("<Q", content, content.index(b"\x09\x00\x00", 12) + 1)
    stream_path = f"/v1/streams/{stream_id:016x}"
    time.sleep(2)
    assert cluster.call_api("GET", stream_path)[0] == 200, "the archived stream is not found before the faults"
    for name, path in zip(nodes[:2], paths):
        cluster.kill_processes(name)
        path.unlink()
        cluster.start_processes(name)
        time.sleep(4)
        cluster.call_api("GET", "/v1/accounts/customer/positions")
        time.sleep(3)
        wait_for_redundancy(cluster, 1)
    fail_nodes(cluster, nodes[2])
    response = cluster.call_api("GET", stream_path)
    assert response[0] in (200, 503), format_response(*response)


def test_position_durability_holds_for_restore_after_abandonment(start_cluster):
    """A customer stops at 40 s. A drain moves the title to the other group, and the first group stays in the cluster
    with the position. The other group is lost and abandoned, and the operator ingests the same file again. No one
    deletes the title.
    Expected: the account's list has the position, and the stream resumes at 38 to 40 s.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    wait_for_redundancy(cluster, 2)
    film = generate_film(cluster, "film.ts", 60, 0.2, 1)
    ingest_title(cluster, "film", film)
    [first_group] = list_replica_groups(cluster, "film")
    played = cluster.spawn_cli("play", "film", "--account", "customer", "--from", 39, "-o", "/dev/null")
    time.sleep(2)
    played.terminate()
    played.wait()
    [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
    cluster.run("groups", "drain", first_group, "--wait")
    cluster.run("groups", "drain", first_group, "--cancel")
    assert list_replica_groups(cluster, "film") == [1 - first_group], "the title has not moved"
    cluster.kill_processes(*list_group_nodes(cluster, 1 - first_group))
    arguments = ("groups", "abandon", 1 - first_group, "--accept-data-loss")
    wait_until(lambda: cluster.attempt(*arguments).returncode == 0, "abandonment", 30, 1)
    wait_for_catalog(cluster)
    ingest_title(cluster, "film", film)
    status, listing = cluster.call_api("GET", "/v1/accounts/customer/positions")
    assert status == 200, f"listing: {listing}"
    status, grant = cluster.call_api("POST", f"/v1/streams/{stream['stream_id']}/resume", {})
    positions_s = [entry["position_s"] for entry in listing["streams"]]
    assert (
        positions_s == [stream["position_s"]] and status == 200
    ), f"positions_s={positions_s} and HTTP {status} {grant.get('error', '')}"


class EtcdProxy:
    """Forwards TCP connections. While `is_armed`, the next transaction clears `is_connected`."""

    def __init__(self, etcd_port):
        self.etcd_port, self.is_armed, self.is_connected = etcd_port, False, threading.Event()
        self.is_connected.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.etcd_port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_connected.wait()
                if self.is_armed and data.startswith(b"POST /v3/kv/txn"):
                    self.is_armed = False
                    self.is_connected.clear()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


@pytest.mark.isolated
@pytest.mark.long
def test_position_durability_holds_for_removal_during_etcd_outage(start_cluster):
    """A proxy passes the removal's transaction to etcd, and then holds all traffic for 35 s. After 30 s the owner
    accepts writes again: one stream resumes in group 2 and seeks from 51 s to 11 s, and another is revoked. When
    the traffic continues, the removal completes without another copy of the group's records.
    Expected: each of those changes fails, or else survives the removal.
    """

    def is_removal_started():
        status, content = cluster.call_api("DELETE", "/v1/groups/1")
        return status == 200 or "being recorded" in format_response(status, content) or not proxy.is_connected.is_set()

    cluster = start_cluster(groups=2, group_size=4, spares=4)
    etcd_port = int(cluster.read_config("headend-0")["etcd"]["endpoints"][0].rsplit(":", 1)[1])
    proxy, config_path = EtcdProxy(etcd_port), cluster.directory / "config/headend-0.toml"
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}", f":{proxy.listener.getsockname()[1]}"))
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0")
    wait_for_redundancy(cluster, 2)
    film = generate_film(cluster, "film.mp4", 60, 0.2, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    link = sign_link(cluster, title=next(title for title in "ab" if list_replica_groups(cluster, title) == [1]))
    playback = open_link(cluster, link)
    playback.report_position(51, "stopped")
    revoked_id = open_link(cluster, link).report_position(51, "stopped")
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 3)
    time.sleep(2)
    cluster.run("groups", "drain", 1, "--wait")
    time.sleep(3)
    proxy.is_armed = True
    wait_until(is_removal_started, "start of the removal", 30)
    time.sleep(35)
    report = playback.send_report(11, "stopped")
    revocation = cluster.call_api("DELETE", f"/v1/streams/{revoked_id}")
    print(f"report: {format_response(*report)}; revocation: {format_response(*revocation)}")
    proxy.is_connected.set()
    time.sleep(10)
    cluster.run("groups", "remove", 1)
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{revoked_id}")[0] != 503, "answer to a lookup", 30)
    start_s = cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume")[1].get("start_s", -1)
    revoked_status = cluster.call_api("POST", f"/v1/streams/{revoked_id}/resume")[0]
    assert (report[0] != 200 or 8 <= start_s <= 11) and (
        revocation[0] != 200 or revoked_status == 403
    ), f"start_s={start_s} after HTTP {report[0]}, and revoked_status={revoked_status} after HTTP {revocation[0]}"


@pytest.mark.slow
def test_position_durability_holds_for_imported_positions(start_cluster):
    """One node of the successor is down during `groups remove`. Then one of the others dies, the second returns with
    an older copy of its disk, and a spare replaces the dead node. The removed group's nodes are shut down. The
    head-end and etcd run throughout.
    Expected: the imported stream resumes at 31 s, like a stream that the successor stored itself at the same time.
    """
    cluster = start_cluster({"headend.spare_delay_s": 8}, group_size=3, spares=4)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    stream_ids = {"imported": start_playback(cluster, "film").report_position(31, "stopped")}
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    cluster.run("groups", "drain", 0, "--wait")
    stale_node, dead_node, restarted_node = list_group_nodes(cluster, 1)
    data_directory, backup_directory = cluster.directory / "data" / stale_node, cluster.directory / "backup"
    time.sleep(2)
    shutil.copytree(data_directory, backup_directory)
    time.sleep(4)
    removed_nodes = list_group_nodes(cluster, 0)
    cluster.kill_processes(restarted_node)
    cluster.run("groups", "remove", 0)
    cluster.kill_processes(*removed_nodes)
    stream_ids["own"] = start_playback(cluster, "film").report_position(31, "stopped")
    time.sleep(2)
    cluster.kill_processes(stale_node, dead_node)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.start_processes(stale_node, restarted_node)
    # After a restore, no spare replaces a dead node without the operator's consent.
    wait_until(lambda: cluster.attempt("nodes", "replace", dead_node, "--force").returncode == 0, "a replacement")
    results = {}
    for name, stream_id in stream_ids.items():
        path = f"/v1/streams/{stream_id}"
        wait_until(lambda: cluster.call_api("GET", path)[0] != 503, "an answer", 60, 0.5)
        status, content = cluster.call_api("POST", path + "/resume")
        results[name] = round(content["start_s"]) if status == 200 else f"HTTP {status}"
    assert set(results.values()) == {30}, results
