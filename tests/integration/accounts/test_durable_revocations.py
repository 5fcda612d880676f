"""Revocations survive faults and the removal of groups."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import (
    call_required_api,
    find_distinct_owners,
    get_stream,
    list_account,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_redundancy,
)
from tests.support.gateway_playback import open_link, sign_link, start_playback
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.packet_filters import drop_headend_packets, restart_headends_with_group_ids
from tests.support.players import Player
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.programs import run_command
from tests.support.title_transfers import ingest_title
from tests.support.viewer_frames import encode_viewer_frame


def count_received_bytes(address, ticket):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=2) as connection:
        connection.sendall(encode_viewer_frame(ticket, {1: 1, 3: 3, 6: 1, 8: 1}))
        byte_count = 0
        try:
            while data := connection.recv(1 << 20):
                byte_count += len(data)
        except OSError:
            pass
        return byte_count


@pytest.mark.isolated
@pytest.mark.long
def test_durable_revocations_hold_after_archiving(start_cluster):
    """The ticket of a revoked stream must get no media, also after the nodes have archived its record. A stream is
    revoked. Every server then restarts with its wall clock 61 minutes ahead, in place of a wait of that length; the
    ticket is valid for 12 hours. After one archive cycle, a viewer presents it to each node.
    """
    offset_s = 3660
    archive_cycle_s = 70
    max_control_byte_count = 10_000
    cluster = start_cluster(group_size=4, spares=0, gateways=0)
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 1, 1))
    grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "film"})
    addresses = [slot["viewer_address"] for slot in grant["group"]["slots"]]
    print("before the revocation:", [count_received_bytes(address, grant["ticket"]) for address in addresses])
    call_required_api(cluster, "DELETE", f"/v1/streams/{grant['stream_id']}")
    time.sleep(1)
    names = ["headend-0", *list_group_nodes(cluster, 0)]
    cluster.kill_processes(*names)
    cluster.start_processes(*names, prefix=["env", f"LD_PRELOAD={library}"])
    time.sleep(archive_cycle_s)
    other_grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "film"})
    for address in addresses:  # Another viewer loads the manifest and fills the cache.
        count_received_bytes(address, other_grant["ticket"])
    byte_counts = [count_received_bytes(address, grant["ticket"]) for address in addresses]
    assert max(byte_counts) < max_control_byte_count, f"byte_counts={byte_counts}"


@pytest.mark.isolated
def test_durable_revocations_complete_with_partitioned_headends(start_cluster):
    """Trigger: packets between the head-ends' RPC ports are dropped. Each owns one of two groups.
    Expected: "Any head-end answers any call", and a head-end that can reach a group takes it. Within 30 s, at least
    one head-end completes an account's revocation, and at least one resumes a stream whose title has moved to the
    other group.
    """
    cluster = start_cluster(headends=2, groups=2, group_size=4, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.3, 1))
    stream_id = start_playback(cluster, "film").report_position(10, "stopped")
    cluster.run("groups", "drain", *list_replica_groups(cluster, "film"), "--wait")
    restart_headends_with_group_ids(cluster, 2)
    wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    for index in (0, 1):
        drop_headend_packets(cluster, index, [f"headend-{1 - index}"])
    time.sleep(10)
    requests = {
        "resume": ("POST", f"/v1/streams/{stream_id}/resume", {}),
        "revocation": ("DELETE", "/v1/accounts/customer/streams", None),
    }
    responses = dict.fromkeys(requests, (0, {}))

    def attempt_requests():
        for address in cluster.headend_addresses:
            for name, request in requests.items():
                if responses[name][0] != 200:
                    responses[name] = send_request(address, *request, cluster.token)
        return all(status == 200 for status, _ in responses.values())

    poll_until(attempt_requests, 30, 1)
    print("head-ends:", [(entry["name"], entry["state"]) for entry in poll_status(cluster)["headends"]])
    assert_all_succeed(responses)


def test_durable_revocations_of_link_survive_abandonment(start_cluster):
    """Trigger: a link and an account are revoked. The only group is lost and abandoned, and a new one gets the title.
    Expected: both links get 403, and links that are signed afterwards start playbacks.
    """
    cluster = start_cluster(group_size=3, spares=3)

    def request_playback(link):
        path = link["link_path"] + "playbacks"
        return send_request(cluster.gateway_address, "POST", path, {"title": "film"}, timeout_s=20)[0]

    film = generate_film(cluster, "film.mp4", 10, 0.2, 1)
    ingest_title(cluster, "film", film)
    revoked_links = [sign_link(cluster), sign_link(cluster, title="film", account="customer")]
    call_required_api(cluster, "DELETE", f"/v1/urls/{revoked_links[0]['link_id']}")
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    cluster.kill_processes(*list_group_nodes(cluster, 0))
    wait_until(lambda: cluster.call_api("POST", "/v1/groups/0/abandon")[0] == 200, "abandonment", 30, 1)
    wait_until(lambda: cluster.call_api("POST", "/v1/groups", {"count": 1})[0] == 200, "a new group", 30, 1)
    wait_for_redundancy(cluster, 1)
    ingest_title(cluster, "film", film)
    wait_until(lambda: request_playback(revoked_links[0]) != 503, "an answer", 20)
    new_links = [sign_link(cluster), sign_link(cluster, title="film", account="customer")]
    statuses = [request_playback(link) for link in revoked_links + new_links]
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    statuses.append(request_playback(new_links[1]))
    expected_statuses = [403, 403, 200, 200, 403]
    assert statuses == expected_statuses, f"statuses={statuses}"


def test_durable_revocations_of_account_survive_abandonment(start_cluster):
    """A playback starts in group 0, and continues in group 1 after its title has moved. The account is revoked with
    success. Group 1 is then lost and abandoned, and the title is back in group 0, whose pointer was never marked as
    revoked.
    Expected: the revoked playback's URL gets no segment, and the stream cannot be resumed.
    """

    def move_titles_from(group):
        cluster.run("groups", "drain", group, "--wait")
        cluster.run("groups", "drain", group, "--cancel")

    cluster = start_cluster(group_size=4, spares=4)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(51, "stopped")
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    move_titles_from(0)
    playback.report_position(11, "stopped")
    assert get_stream(cluster, playback.stream_id)["group"] == 1, "the stream has not moved to group 1"
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    assert playback.fetch_file("0/0/5.m4s")[0] == 403, "the revoked playback gets no HTTP 403"
    move_titles_from(1)
    cluster.kill_processes(*list_group_nodes(cluster, 1))
    wait_until(lambda: cluster.call_api("POST", "/v1/groups/1/abandon")[0] == 200, "abandonment", 30, 1)
    time.sleep(3)
    segment = playback.fetch_file("0/0/5.m4s")
    resume = cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume")
    assert {segment[0], resume[0]} <= {
        403,
        404,
    }, f"{format_response(*segment)} and {format_response(*resume)} with start_s={resume[1].get('start_s')}"


def test_durable_revocations_work_after_abandonment_of_other_group(start_cluster):
    """A drain has moved the title, and the stream has been resumed in the other group. The emptied group then loses
    its nodes before its removal, and is abandoned. The stream's record is intact in the healthy group.
    Expected: a lookup of the playing stream succeeds, and its revocation ends the player.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=4)
    film = generate_film(cluster, "film.mp4", 120, 0.2, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    title = next(title for title in "ab" if list_replica_groups(cluster, title) == [1])
    link = sign_link(cluster, title=title, account="customer")
    stream_id = open_link(cluster, link).report_position(11, "stopped")
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 3)
    time.sleep(2)
    cluster.run("groups", "drain", 1, "--wait")
    player = Player(cluster, "--resume", stream_id)
    player.wait_for_event("unit")
    assert get_stream(cluster, stream_id)["group"] == 2, "the stream has not moved to group 2"
    cluster.kill_processes(*list_group_nodes(cluster, 1))
    wait_until(lambda: cluster.call_api("POST", "/v1/groups/1/abandon")[0] == 200, "abandonment", 30, 1)
    time.sleep(3)
    print("the account's streams:", list_account(cluster, "customer", "streams"))
    lookup = cluster.call_api("GET", f"/v1/streams/{stream_id}")
    revocation = cluster.call_api("DELETE", f"/v1/streams/{stream_id}")
    has_ended = bool(poll_until(lambda: player.list_events("error"), 8))
    assert (
        lookup[0] == revocation[0] == 200 and has_ended
    ), f"{format_response(*lookup)} and HTTP {revocation[0]}, and has_ended={has_ended}"


def test_durable_revocations_of_paused_headend_spare_new_urls(start_cluster):
    """Twelve accounts are revoked with the CLI while one of two head-ends, which owns no group, is paused. Each
    command exits 0. Each account then gets a new URL and starts a playback, as after a change of password.
    Expected: all new playbacks and URLs still work after the head-end continues.
    """

    def revoke_and_play(account):
        cluster.run("accounts", "revoke", account)
        link = sign_link(cluster, title="film", account=account)
        playback = open_link(cluster, link)
        playback.fetch_required_file("0/0/0.m4s")
        return link, playback

    cluster = start_cluster(headends=2, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    [owner_index] = [int(group["owner"].removeprefix("headend-")) for group in poll_status(cluster)["groups"]]
    cluster.headend_addresses, standby = [cluster.headend_addresses[owner_index]], f"headend-{1 - owner_index}"
    pause_end_time = time.monotonic() + 4
    cluster.signal_process(standby, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(12) as executor:
            results = list(executor.map(revoke_and_play, [f"customer-{index}" for index in range(12)]))
        sleep_until(pause_end_time)
    finally:
        cluster.signal_process(standby, signal.SIGCONT)
    time.sleep(3)
    playback_count = sum(playback.fetch_file("0/0/1.m4s")[0] == 200 for _, playback in results)
    link_count = sum(send_request(cluster.gateway_address, "GET", link["hls_path"])[0] == 200 for link, _ in results)
    assert playback_count == link_count == 12, f"{playback_count} playbacks and {link_count} URLs"
