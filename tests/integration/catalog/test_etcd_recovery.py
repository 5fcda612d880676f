"""The catalog after a wipe of etcd or the restore of a snapshot."""

import json
import shutil
import struct
import subprocess
import threading
import time

import pytest

from tests.support.api_calls import (
    count_replicas,
    fail_nodes,
    fetch_title_names,
    get_node,
    list_draining_groups,
    list_group_nodes,
    list_replica_groups,
    log_events,
    poll_status,
    wait_for_catalog,
    wait_for_redundancy,
)
from tests.support.config_files import get_port
from tests.support.deployed_cluster import ClusterWithSeparateEtcdPorts
from tests.support.etcd_faults import restore_snapshot_data, save_snapshot, wipe_etcd
from tests.support.http_requests import format_response
from tests.support.media_files import compute_sha256, generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.tcp_proxies import TcpProxy
from tests.support.title_transfers import export_sha256, ingest_title

OLD_NODE = "node-3"
TITLE = "unacknowledged-film"


def try_retirement(cluster):
    return cluster.attempt("nodes", "retire", OLD_NODE).returncode == 0


def test_etcd_recovery_refuses_retirement_until_complete(start_cluster):
    """An operator replaces a node and repeats `nodes retire`, because docs/runbooks.md says to keep the old disk until
    that succeeds. etcd is wiped during the rebuild.
    Expected: the command is refused until the rebuild is complete.
    """
    cluster = start_cluster(gateways=0, link_mbit=1)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 600, 1, 1))
    cluster.run("nodes", "replace", OLD_NODE)
    assert not try_retirement(cluster), "the retirement succeeded before the wipe"
    for _ in range(3):
        wipe_etcd(cluster)
        if is_retired := bool(poll_until(lambda: try_retirement(cluster), 8)):
            break
    wait_for_catalog(cluster)
    [group] = poll_status(cluster)["groups"]
    print(f"redundancy={group['redundancy']} is_old_node_running={bool(cluster.get_process_id(OLD_NODE))}")
    assert group["redundancy"] != "full", "the rebuild ended too early"
    assert not is_retired, f"is_retired={is_retired}"


def test_etcd_recovery_keeps_drain_cancelled(start_cluster):
    """A snapshot is taken during a drain, which is then cancelled. After a power loss, the snapshot is restored. The
    head-ends start one after the other, and then the nodes.
    Expected: as after a start with an empty etcd, the group is not draining and keeps its titles.
    """
    nodes = [f"node-{index}" for index in range(16)]
    cluster = start_cluster(groups=2, headends=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    time.sleep(5)
    cluster.run("groups", "drain", 1)
    save_snapshot(cluster)
    cluster.run("groups", "drain", 1, "--cancel")
    time.sleep(2)
    for title in "abcd":
        ingest_title(cluster, title, film)
    time.sleep(2)
    expected_counts = count_replicas(cluster)
    cluster.kill_processes("etcd-0", "headend-0", "headend-1", *nodes)
    restore_snapshot_data(cluster)
    for names in (["etcd-0", "headend-0"], ["headend-1"], nodes):
        cluster.start_processes(*names)
        time.sleep(8)
    cluster.run("catalog", "restore")
    time.sleep(5)
    draining_groups, replica_counts = list_draining_groups(cluster), count_replicas(cluster)
    assert (
        not draining_groups and replica_counts == expected_counts
    ), f"draining_groups={draining_groups} replica_counts={replica_counts}"


def test_etcd_recovery_keeps_drain_cancelled_with_dead_node(start_cluster):
    """Trigger: a snapshot is saved during a drain, which is then cancelled. etcd fails, a node of that group dies, and
    etcd is restored from the snapshot while the head-end runs.
    Expected: the group is restored "with its drain flag" from the nodes, so the drain stays cancelled.
    """
    cluster = start_cluster({"headend.spare_delay_s": 3}, groups=2, group_size=4, gateways=0)
    cluster.run("groups", "drain", 1)
    save_snapshot(cluster)
    cluster.run("groups", "drain", 1, "--cancel")
    film = generate_film(cluster, "film.mp4", 10, 0.2, 1)
    for title in "abcd":
        ingest_title(cluster, title, film)
    assert count_replicas(cluster)[1] > 0, "group 1 has no title"
    node_name = list_group_nodes(cluster, 1)[1]
    time.sleep(1)
    cluster.kill_processes("etcd-0", node_name)
    time.sleep(5)
    restore_snapshot_data(cluster)
    cluster.start_processes("etcd-0")
    cluster.run("catalog", "restore")
    time.sleep(8)
    log_events(cluster, 8)
    draining_groups, replica_counts = list_draining_groups(cluster), count_replicas(cluster)
    assert not draining_groups, f"draining_groups={draining_groups} replica_counts={replica_counts}"


def list_wrong_answers(cluster):
    answers = []
    status, content = cluster.call_api("GET", "/v1/titles")
    if status == 200 and (names := [title["name"] for title in content["titles"]]) != ["new"]:
        answers.append(f"listing: {names}")
    for method, path, body, wrong_status in (
        ("GET", "/v1/titles/new", None, 404),
        ("POST", "/v1/streams", {"title": "new"}, 404),
        ("GET", "/v1/titles/old", None, 200),
    ):
        if cluster.call_api(method, path, body)[0] == wrong_status:
            answers.append(f"{method} {path}: {wrong_status}")
    return answers


def test_etcd_recovery_is_not_validated_by_stale_node(start_cluster):
    """A node dies in a cluster without spares, and a snapshot is taken. Then "new" is ingested and "old" is deleted.
    After a power loss, the snapshot is restored, and etcd, the head-end and the formerly dead node start before the
    other nodes.
    Expected: until the other nodes are back, each request fails with `unavailable` or reflects both changes.
    """
    nodes = [f"node-{index}" for index in range(16)]
    stale_node = "node-3"
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    ingest_title(cluster, "old", film)
    fail_nodes(cluster, stale_node)
    save_snapshot(cluster)
    ingest_title(cluster, "new", film)
    cluster.run("delete", "old")
    time.sleep(3)
    cluster.kill_processes("etcd-0", "headend-0", *nodes)
    restore_snapshot_data(cluster)
    cluster.start_processes("etcd-0", "headend-0", stale_node)
    poll_until(lambda: list_wrong_answers(cluster), 15, 1)
    time.sleep(5)
    wrong_answers = list_wrong_answers(cluster)
    cluster.start_processes(*(name for name in nodes if name != stale_node))
    cluster.run("catalog", "restore")
    print("titles with all nodes running:", fetch_title_names(cluster))
    assert not wrong_answers, f"wrong_answers={wrong_answers}"


@pytest.mark.isolated
def test_etcd_recovery_completes_beside_isolated_headend():
    """Two healthy head-ends must restore a wiped etcd, also if the third cannot reach it. Trigger: etcd is replaced by
    an empty one, which the group's owner cannot reach. All nodes are healthy.
    Expected: the other head-ends restore the group and the catalog, and list the title.
    """
    timeout_s = 60
    with ClusterWithSeparateEtcdPorts() as cluster:
        cluster.run("ingest", generate_film(cluster, "film.mp4", 6, 0.2))
        owner = cluster.get_status()["groups"][0]["owner"]
        healthy = next(headend for headend in cluster.headends if headend != owner)
        cluster.kill_processes(*cluster.members)
        for member in cluster.members:
            shutil.rmtree(cluster.directory / "data" / member)
        cluster.drop_etcd_packets(owner)
        cluster.start_processes(*cluster.members)
        print("started an empty etcd")
        wait_until(lambda: cluster.get_status(healthy)["is_metadata_available"], f"connection of {healthy} to etcd", 30)
        poll_until(lambda: cluster.send_request(healthy, "GET", "/v1/titles")[0] == 200, timeout_s, 1)
        listing, status = cluster.send_request(healthy, "GET", "/v1/titles"), cluster.get_status(healthy)
        print(f"{healthy}: is_metadata_available={status['is_metadata_available']} node_count={len(status['nodes'])}")
        print("admission:", format_response(*cluster.send_request(healthy, "POST", "/v1/streams", {"title": "film"})))
    assert listing[0] == 200 and len(listing[1]["titles"]) == 1, format_response(*listing)


def read_operator_state(cluster):
    titles = json.loads(cluster.run("titles", "--prepared", "--json").stdout)
    spares = [node["name"] for node in poll_status(cluster)["nodes"] if node["state"] == "spare"]
    return {"prepared": [title["name"] for title in titles], "spares": spares}


def test_etcd_recovery_keeps_operator_state(start_cluster):
    """Regression: a wipe of etcd silently drops an acknowledged `titles prepare` and `nodes retire`.
    Expected: afterwards the title is still prepared, and the retired node, whose process still runs, is not a spare.
    """
    expected = {"prepared": ["film"], "spares": []}
    cluster = start_cluster(group_size=3)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    cluster.run("titles", "prepare", "film", "--viewers", 100)
    cluster.run("nodes", "retire", *read_operator_state(cluster)["spares"])
    time.sleep(5)
    assert read_operator_state(cluster) == expected, f"state={read_operator_state(cluster)} before the fault"
    wipe_etcd(cluster)
    time.sleep(20)
    wait_for_catalog(cluster)
    state = read_operator_state(cluster)
    assert state == expected, state


def test_etcd_recovery_keeps_acknowledged_preparation(start_cluster):
    """Regression: a preparation that is acknowledged while its title's group is down does not survive a loss of etcd.
    Expected: the request fails, or the title is still prepared when the group has returned.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.2, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    [title] = [title for title in "ab" if list_replica_groups(cluster, title) == [1]]
    node_names = list_group_nodes(cluster, 1)
    fail_nodes(cluster, *node_names)
    status, _ = cluster.call_api("PUT", f"/v1/titles/{title}/preparation", {"viewers": 1})
    wipe_etcd(cluster)
    time.sleep(2)
    cluster.start_processes(*node_names)
    wait_for_redundancy(cluster, 2)
    wait_for_catalog(cluster)
    _, page = cluster.call_api("GET", "/v1/titles?prepared=true")
    names = [entry["name"] for entry in page["titles"]]
    assert status != 200 or names == [title], f"HTTP {status} and {names}"


def test_etcd_recovery_keeps_name_of_acknowledged_title(start_cluster):
    """The first ingest runs while group 0 is down. Then group 1 goes down, etcd is restored from an earlier snapshot,
    group 0 returns, and the second ingest runs. Finally group 1 returns.
    Expected: the second ingest fails, and the name exports the first film.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    films = [generate_film(cluster, f"{seed}.mp4", 10, 0.2, seed) for seed in (1, 2)]
    group_nodes = [list_group_nodes(cluster, group) for group in range(2)]
    wait_for_catalog(cluster)
    fail_nodes(cluster, *group_nodes[0])
    save_snapshot(cluster)
    ingest_title(cluster, "film", films[0])
    cluster.kill_processes("headend-0", "etcd-0", *group_nodes[1])
    restore_snapshot_data(cluster)
    cluster.start_processes("etcd-0", "headend-0", *group_nodes[0])
    time.sleep(10)
    exit_status = cluster.attempt("ingest", films[1], "--title", "film").returncode
    cluster.start_processes(*group_nodes[1])
    wait_for_redundancy(cluster, 2)
    time.sleep(10)
    wait_for_catalog(cluster)
    titles, digest = fetch_title_names(cluster), export_sha256(cluster, "film")
    content = dict(zip(map(compute_sha256, films), ("the first film", "the second film"))).get(digest, digest)
    assert (
        exit_status != 0 and content == "the first film"
    ), f"exit_status={exit_status}, titles={titles}, and {content}"


class PublishProxy(TcpProxy):
    has_request, response_arrived = False, threading.Event()

    def delay_data(self, data):
        self.has_request |= b"/publish HTTP/" in data
        if self.has_request and data.startswith(b"HTTP/"):
            self.response_arrived.set()
            threading.Event().wait()


def truncate_inside_marker(path, marker_index):
    content, offset, midpoints = path.read_bytes(), 0, []
    while offset < len(content):
        end_offset = offset + 12 + struct.unpack_from("<I", content, offset + 8)[0]
        if TITLE.encode() in content[offset:end_offset]:
            midpoints.append((offset + end_offset) // 2)
        offset = end_offset
    assert len(midpoints) == 3, f"{path} has {len(midpoints)} markers"
    path.write_bytes(content[: midpoints[marker_index]])


@pytest.mark.isolated
def test_etcd_recovery_lists_no_incomplete_title(start_cluster):
    """All servers and the client are killed before the response to the publish arrives. To model torn writes, each
    node's markers.log is truncated inside the commit marker of the last of three tracks. Then etcd is wiped.
    Expected: the title is not listed, or both renditions can be exported.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    nodes, proxy = list_group_nodes(cluster, 0), PublishProxy(get_port(cluster.headend_addresses[0]))
    films = [generate_film(cluster, f"{bitrate}.mp4", 10, bitrate, 1) for bitrate in (0.2, 0.4)]
    arguments = ["--headend", f"http://127.0.0.1:{proxy.port}", "ingest", *films, "--title", TITLE]
    ingest = cluster.spawn_cli(*arguments, stdout=subprocess.DEVNULL)
    assert proxy.response_arrived.wait(30), "no response to the publish"
    ingest.kill()
    cluster.kill_processes("headend-0", "etcd-0", *nodes)
    for name in nodes:
        truncate_inside_marker(cluster.directory / "data" / name / "markers.log", 2)
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes("etcd-0", "headend-0", *nodes)
    wait_for_redundancy(cluster, 1)
    wait_for_catalog(cluster)
    titles = fetch_title_names(cluster)
    exit_statuses = [
        cluster.attempt("export", TITLE, "--rendition", rendition, "-o", cluster.directory / "export.mp4").returncode
        for rendition in range(2)
    ]
    assert not titles or exit_statuses == [0, 0], f"titles={titles} export exit_statuses={exit_statuses}"


def test_etcd_recovery_admits_viewers_of_healthy_group(start_cluster):
    """Trigger: after a power loss, etcd starts empty, and two nodes of group 1 do not start. Every node of group 0
    then stays in the state "rebuilding", with nothing to rebuild.
    Expected: the titles of group 0 play, as the table in docs/design/catalog.md, "After a loss of etcd", promises.
    """
    admission_timeout_s = 60
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 30, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    [title] = [title for title in "ab" if list_replica_groups(cluster, title) == [0]]
    time.sleep(3)
    node_names = (list_group_nodes(cluster, 0)) + list_group_nodes(cluster, 1)
    cluster.kill_processes("etcd-0", "headend-0", *node_names)
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes("etcd-0", "headend-0", *node_names[:-2])

    def admit_viewer():
        return cluster.call_api("POST", "/v1/streams", {"title": title})

    poll_until(lambda: admit_viewer()[0] == 200, admission_timeout_s, 1)
    status, content = admit_viewer()
    states = [node["state"] for node in poll_status(cluster)["nodes"] if node["group"] == 0]
    assert status == 200, f"{format_response(status, content)}, with node states {states}"


def test_etcd_recovery_activates_restarted_nodes(start_cluster):
    """Trigger: group 0 is switched off, and a new title is saved in group 1, as the catalog allows. Two nodes
    of group 1 then restart with intact disks, 15 s apart. etcd has no fault.
    Expected: both nodes become active, and the earlier title of group 1 admits viewers.
    """
    restart_interval_s = 15
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 30, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    [title] = [title for title in "ab" if list_replica_groups(cluster, title) == [1]]
    fail_nodes(cluster, *list_group_nodes(cluster, 0))
    ingest_title(cluster, "new", film)
    for name in list_group_nodes(cluster, 1)[:2]:
        cluster.kill_processes(name)
        cluster.start_processes(name)
        time.sleep(restart_interval_s)
    states = [node["state"] for node in poll_status(cluster)["nodes"] if node["group"] == 1]
    status, content = cluster.call_api("POST", "/v1/streams", {"title": title})
    assert status == 200 and set(states) == {"active"}, f"{format_response(status, content)}, with node states {states}"


def test_etcd_recovery_keeps_maintenance(start_cluster):
    """Trigger: a node has been stopped under `nodes maintenance` for longer than `spare_delay_s`. etcd is restored
    from an earlier snapshot while the head-end runs.
    Expected: the node keeps its slot and its maintenance period, as it does after a wipe ("A snapshot is equally
    safe").
    """
    cluster = start_cluster({"headend.spare_delay_s": 3}, group_size=4, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    save_snapshot(cluster)
    cluster.run("nodes", "maintenance", "node-1")
    cluster.kill_processes("node-1")
    time.sleep(6)
    assert get_node(cluster, "node-1")["slot"] == 1, "node-1 lost its slot before the restore"
    for _ in range(3):
        cluster.kill_processes("etcd-0")
        restore_snapshot_data(cluster)
        cluster.start_processes("etcd-0")
        cluster.run("catalog", "restore")
        time.sleep(4)
        [holder] = [node["name"] for node in poll_status(cluster)["nodes"] if node["slot"] == 1]
        if holder != "node-1":
            break
    log_events(cluster, 8)
    assert holder == "node-1", f"holder={holder}"
