"""An account's lists of positions and streams are complete and exact, or fail."""

import collections
import shutil
import threading
import time
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import (
    call_headend,
    call_required_api,
    call_required_headend,
    fail_nodes,
    get_stream,
    list_account,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_catalog,
    wait_for_redundancy,
)
from tests.support.disks import get_data_directory
from tests.support.etcd_faults import wipe_etcd
from tests.support.gateway_playback import LinkPlayback, open_link, sign_link, sign_link_path
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.players import Player
from tests.support.polling import wait_until
from tests.support.position_files import add_archived_positions
from tests.support.tcp_proxies import relay_etcd_connection
from tests.support.tcp_proxies import TcpRelay
from tests.support.title_transfers import ingest_two_renditions, ingest_title
from tests.support.wall_clock import install_wall_clock


def test_position_lists_omit_deleted_title_without_etcd(start_cluster):
    """An account stops two titles at 11 s. The operator deletes one of them, and etcd is killed afterwards.
    Expected: GET /v1/accounts/{account}/positions lists the remaining title, since every group is available.
    """
    cluster = start_cluster(spares=0)
    film = generate_film(cluster, "film.mp4", 20, 0.2, 1)
    for title in ("withdrawn", "current"):
        ingest_title(cluster, title, film)
        open_link(cluster, sign_link(cluster, title=title, account="customer")).report_position(11, "stopped")
    call_required_api(cluster, "DELETE", "/v1/titles/withdrawn")
    time.sleep(5)
    expected_titles = [stream["title"] for stream in list_account(cluster, "customer", "positions")]
    cluster.kill_processes("etcd-0")
    time.sleep(3)
    status, content = cluster.call_api("GET", "/v1/accounts/customer/positions", timeout_s=20)
    titles = [stream["title"] for stream in content["streams"]] if status == 200 else None
    assert titles == expected_titles, titles or format_response(status, content)


def test_position_lists_are_admissible_after_shorter_replacement(start_cluster):
    """A customer pauses at 51 s of a 60 s title, which is then replaced by a cut of 20 s. The customer later stops,
    and opens the title again in a player that sends no report.
    Expected: an admission at the listed `position_s` gets HTTP 200 in each of these states.
    """

    def admit_at_listed_position():
        [stream] = list_account(cluster, "customer", "positions")
        print({key: stream[key] for key in ("state", "title_version", "position_s")})
        return cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": stream["position_s"]})

    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "long.mp4", 60, 0.3, 1))
    link = sign_link(cluster, title="film", account="customer")
    playback = open_link(cluster, link)
    playback.report_position(51, "paused")
    ingest_title(cluster, "film", generate_film(cluster, "short.mp4", 20, 0.3, 2), "--replace")
    responses = {"paused": admit_at_listed_position()}
    playback.report_position(51, "stopped")
    time.sleep(1)
    responses["stopped"] = admit_at_listed_position()
    open_link(cluster, link, stream_id=playback.stream_id)
    time.sleep(1)
    responses["resumed"] = admit_at_listed_position()
    assert_all_succeed(responses)


@pytest.mark.long
def test_position_lists_ignore_report_of_old_tab(start_cluster):
    """A playback reports 10 s and is then silent until its reservation ends, as on a suspended laptop. A second
    playback of the account stops at 80 s. The first then reports `stopped` at 10 s, as the player page does when
    its tab is closed.
    Expected: the account's position of the title is 78 to 80 s.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.3, 1))
    link_path = sign_link_path(cluster, title="film", account="customer")
    old_playback = LinkPlayback(cluster.gateway_address, link_path)
    old_playback.report_position(10, "playing")
    wait_until(lambda: get_stream(cluster, old_playback.stream_id)["state"] == "stopped", "expiry", 90, 1)
    LinkPlayback(cluster.gateway_address, link_path).report_position(80, "stopped")
    time.sleep(1)
    old_playback.send_report(10, "stopped")
    time.sleep(1)
    [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
    assert 78 <= stream["position_s"] <= 80, f"position_s={stream['position_s']}"


def test_position_lists_ignore_closing_of_old_tab(start_cluster):
    """Each of ten customers pauses a playback at 10 s until its reservation ends (max_pause_s=3 stands for 30
    minutes), and watches the title in a new playback up to 80 s. The first player is then closed, and reports
    `stopped` as the web page does on `pagehide`. The links have max_streams=1.
    Expected: each account's positions list the second stream at 80 s, and that stream still gets segments.
    """
    accounts = [f"customer-{index}" for index in range(10)]
    cluster = start_cluster({"headend.admission.max_pause_s": 3}, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 100, 0.2, 1))
    links = {account: sign_link(cluster, title="film", account=account, max_streams=1) for account in accounts}
    old_playbacks = {account: open_link(cluster, link) for account, link in links.items()}
    old_ids = [playback.report_position(10, "paused") for playback in old_playbacks.values()]
    wait_until(
        lambda: all(get_stream(cluster, stream_id)["state"] == "stopped" for stream_id in old_ids),
        "end of the paused reservations",
        30,
    )
    time.sleep(2)
    wrong_position_count = revoked_count = 0
    for account in accounts:
        playback = open_link(cluster, links[account])
        playback.report_position(80, "playing")
        time.sleep(0.5)
        old_playbacks[account].send_report(10, "stopped")
        time.sleep(1)
        response = playback.fetch_file("0/0/40.m4s")
        [listed] = list_account(cluster, account, "positions")
        print(f"account={account} position_s={listed['position_s']} segment: {format_response(*response)}")
        wrong_position_count += listed["stream_id"] != playback.stream_id
        revoked_count += response[0] != 200
    assert wrong_position_count == revoked_count == 0, f"{wrong_position_count} such lists, and {revoked_count} revoked"


@pytest.mark.isolated
@pytest.mark.long
def test_position_lists_are_complete_after_etcd_wipe(start_cluster):
    """Four clients list the positions of an account with one stopped stream, while etcd is wiped up to 15 times as
    docs/runbooks.md describes. The head-ends keep running.
    Expected: each response has the stream, or is an error.
    """
    counts, stop_event = collections.Counter(), threading.Event()

    def list_positions(cluster, address):
        while not stop_event.is_set():
            status, content = send_request(address, "GET", "/v1/accounts/customer/positions", None, cluster.token)
            counts["error" if status != 200 else "complete" if content["streams"] else "empty"] += 1

    cluster = start_cluster(headends=2, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.3, 1))
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "account": "customer", "start_s": 20})
    assert status == 200, f"admission: {content}"
    for address in cluster.headend_addresses * 2:
        threading.Thread(target=list_positions, args=(cluster, address), daemon=True).start()
    for _ in range(15):
        wipe_etcd(cluster)
        time.sleep(3)
        wait_for_catalog(cluster)
        if counts["empty"]:
            break
    stop_event.set()
    assert counts["complete"], "no listing succeeded"
    assert not counts["empty"], dict(counts)


@pytest.mark.isolated
def test_position_lists_of_isolated_headend_include_new_group(start_cluster):
    """headend-1 reaches etcd through a TCP relay, which stops. The operator adds a group and saves a title there, and
    a customer plays it. headend-1 still passes /healthz, and reaches every node and the other head-end.
    Expected: on headend-1, the account's lists have the stream or fail, and its revocation ends the playback or
    fails.
    """
    cluster = start_cluster(headends=2, spares=8)
    film = generate_film(cluster, "film.mp4", 60, 0.3, 1)
    ingest_title(cluster, "old", film)
    etcd_port = int(cluster.read_config("headend-1")["etcd"]["endpoints"][0].rpartition(":")[2])
    relay, config_path = TcpRelay(etcd_port), cluster.directory / "config/headend-1.toml"
    cluster.kill_processes("headend-1")
    wait_until(lambda: [group["owner"] for group in poll_status(cluster)["groups"]] == ["headend-0"], "takeover", 20)
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}'", f":{relay.port}'"))
    cluster.start_processes("headend-1")
    address = cluster.headend_addresses[1]
    wait_until(lambda: send_request(address, "GET", "/v1/titles", None, cluster.token)[0] == 200, "start", 20)
    relay.close_connections()
    time.sleep(12)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    ingest_title(cluster, "new", film)
    assert list_replica_groups(cluster, "new") == [1], "the title is not in the new group"
    link_path = cluster.call_api("POST", "/v1/urls", {"title": "new", "account": "customer"})[1]["link_path"]
    status, playback = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=30)
    assert status == 200, f"playback: {playback}"
    problems = []
    for name in ("streams", "positions"):
        status, content = send_request(address, "GET", f"/v1/accounts/customer/{name}", None, cluster.token)
        if status == 200 and not content["streams"]:
            problems.append(f"an empty list of {name}")
    status, _ = send_request(address, "DELETE", "/v1/accounts/customer/streams", None, cluster.token)
    time.sleep(5)
    segment_path = urljoin(link_path, playback["url"]) + "0/0/10.m4s"
    if status == 200 and send_request(cluster.gateway_address, "GET", segment_path)[0] == 200:
        problems.append("a segment 5 s after the acknowledged revocation")
    assert not problems, ", ".join(problems) or "the same"


def test_position_lists_are_not_read_from_stale_nodes(start_cluster):
    """Trigger, in a group of three: node-0 is down while a customer seeks back from 50 s to 10 s, and a link is
    revoked. After a power loss, node-2 stays dead and node-1 starts on an older copy of its disk. A lookup of the
    stream fails with `unavailable`, as it should, and node-2 still has both records.
    Expected: the list has 10 s or fails, and the link gets 403 or 503.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.3, 1))
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    link, backup_directory = sign_link(cluster, title="film"), cluster.directory / "backup"
    playback.report_position(51, "paused")
    fail_nodes(cluster, "node-0")
    playback.report_position(51, "paused")
    shutil.copytree(get_data_directory(cluster, "node-1"), backup_directory)
    playback.report_position(11, "stopped")
    call_required_api(cluster, "DELETE", f"/v1/urls/{link['link_id']}")
    cluster.kill_processes("node-1", "node-2", "headend-0", "gateway-0")
    shutil.rmtree(get_data_directory(cluster, "node-1"))
    backup_directory.rename(get_data_directory(cluster, "node-1"))
    cluster.start_processes("node-0", "node-1", "headend-0", "gateway-0")
    wait_until(lambda: any(group["is_admitting"] for group in poll_status(cluster)["groups"]), "admission", 30)
    time.sleep(3)
    print("status of the lookup:", cluster.call_api("GET", f"/v1/streams/{playback.stream_id}")[0])
    streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1].get("streams", [])
    positions_s = [round(stream["position_s"]) for stream in streams]
    link_status = send_request(cluster.gateway_address, "POST", link["link_path"] + "playbacks", {}, timeout_s=20)[0]
    assert positions_s in ([], [8], [10]) and link_status != 200, f"positions_s={positions_s} link_status={link_status}"


@pytest.mark.isolated
def test_position_lists_of_isolated_headend_are_exact(start_cluster):
    """headend-1 loses its path to etcd. The operator replaces a title of 20 s with one of 120 s, and a customer stops
    the new version at 100 s.
    Expected: on headend-1, the account's `positions` and the stream's lookup give the stored position, or fail.
    """
    cluster = start_cluster(headends=2, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "short.mp4", 20, 0.2, 1))
    relay = relay_etcd_connection(cluster)
    relay.close_connections()
    ingest_title(cluster, "film", generate_film(cluster, "long.mp4", 120, 0.2, 2), "--replace")
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(100, "stopped")
    time.sleep(1)
    stream_path = f"/v1/streams/{playback.stream_id}"
    stored_s = call_required_headend(cluster, 0, "GET", stream_path)["position_s"]
    assert 98 <= stored_s <= 100, f"position_s={stored_s} on headend-0"
    positions_s = {}
    status, content = call_headend(cluster, 1, "GET", "/v1/accounts/customer/positions")
    if status == 200:
        positions_s["positions"] = content["streams"][0]["position_s"] if content["streams"] else None
    status, content = call_headend(cluster, 1, "GET", stream_path)
    if status == 200:
        positions_s["lookup"] = content["position_s"]
    assert set(positions_s.values()) <= {stored_s}, f"HTTP 200 with {positions_s}"


@pytest.mark.isolated
def test_position_lists_last_thirty_days(start_cluster):
    """A stream stops at 31 s. The wall clock of every process then advances by 30 days, all restart, and each node
    gets an empty position directory in turn, so that only a catch-up of records of that age can keep the position.
    Expected: the account's list and a resume have the position.
    """
    set_clock_offset = install_wall_clock()
    cluster = start_cluster(group_size=3, spares=0)
    node_names = list_group_nodes(cluster, 0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(31, "stopped")
    time.sleep(2)
    cluster.kill_processes("gateway-0", "headend-0", *node_names)
    set_clock_offset(30 * 86400)
    cluster.start_processes("headend-0", *node_names)
    stream_path = f"/v1/streams/{playback.stream_id}"
    for name in node_names:
        wait_until(lambda: cluster.call_api("GET", stream_path)[0] in (200, 404), "answer to a lookup", 20)
        cluster.kill_processes(name)
        shutil.rmtree(cluster.directory / "data" / name / "positions")
        cluster.start_processes(name)
        wait_until(lambda: any((cluster.directory / "data" / name).glob("positions/log-*")), "a position log", 20)
        time.sleep(2)
        wait_for_redundancy(cluster, 1)
    wait_until(lambda: cluster.call_api("GET", stream_path)[0] in (200, 404), "answer to a lookup", 20)
    positions_s = [stream["position_s"] for stream in list_account(cluster, "customer", "positions")]
    positions_s.append(cluster.call_api("POST", f"{stream_path}/resume")[1].get("start_s"))
    assert len(positions_s) == 2 and all(
        28 <= (position_s or 0) <= 31 for position_s in positions_s
    ), f"positions_s={positions_s}"


@pytest.mark.long
def test_position_lists_include_long_playing_stream(start_cluster):
    """The customer starts a title with two renditions on the gateway and continues with `play --resume`, for longer
    than an unused reservation lasts.
    Expected: the account's streams list the stream while it plays, and a later admission with max_streams=1 revokes
    it.
    """
    cluster = start_cluster(spares=0)
    ingest_two_renditions(cluster, "film", 120)
    link = sign_link(cluster, title="film", account="customer", max_streams=1)
    stream_id = open_link(cluster, link).report_position(10, "paused")
    player = Player(cluster, "--resume", stream_id)
    player.wait_for_event("unit")
    time.sleep(40)
    state = get_stream(cluster, stream_id)["state"]
    assert state == "playing" and not player.list_events("error"), f"the resumed stream has state={state}"
    listed_ids = [stream["stream_id"] for stream in list_account(cluster, "customer", "streams")]
    print("positions:", list_account(cluster, "customer", "positions"))
    open_link(cluster, link).report_position(0, "playing")
    time.sleep(8)
    final_state = get_stream(cluster, stream_id)["state"]
    assert listed_ids == [stream_id] and final_state == "revoked", f"streams={listed_ids}, and state={final_state}"


def test_position_lists_work_with_long_history(start_cluster):
    """The bucket files have the size that journal/positions.md gives for 30 days: 0.9 GB, which the test needs once in
    TMPDIR. The test first waits until the nodes have read every file once. No process is faulty.
    Expected: one of five revocations succeeds and ends the account's player, and the account's positions are
    listed.
    """
    account = "customer-1"
    stream_count = 1000
    cluster = start_cluster(spares=0, gateways=0, group_size=3)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 200, 0.1, 1))
    add_archived_positions(cluster, 2100, 15 * 86400, {4 * index: account for index in range(stream_count)})
    wait_until(lambda: cluster.call_api("GET", "/v1/accounts/other/positions")[0] == 200, "listing", 120, 20)
    time.sleep(5)
    player = Player(cluster, "film", "--account", account)
    player.wait_for_event("unit")
    for _ in range(5):
        revocation = cluster.call_api("DELETE", f"/v1/accounts/{account}/streams", timeout_s=60)
        print("revocation:", format_response(*revocation))
        time.sleep(6)
        if revocation[0] == 200:
            break
    print("another account:", format_response(*cluster.call_api("GET", "/v1/accounts/other/positions")))
    listing = cluster.call_api("GET", f"/v1/accounts/{account}/positions", timeout_s=60)
    has_ended = bool(player.list_events("error"))
    assert (
        revocation[0] == listing[0] == 200 and has_ended
    ), f"HTTP {revocation[0]} and HTTP {listing[0]}, and has_ended={has_ended}"
