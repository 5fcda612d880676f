"""`max_streams` revokes an account's oldest streams, whatever the clocks and faults."""

import time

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
    wait_for_redundancy,
)
from tests.support.gateway_playback import LinkPlayback, RefusablePlayback, open_link, sign_link, sign_link_path
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.programs import run_command
from tests.support.subscription import use_grant
from tests.support.title_transfers import ingest_title
from tests.support.wall_clock import start_with_clock_offset


def admit_stream(cluster, headend_index, **request):
    address = cluster.headend_addresses[headend_index]
    status, content = send_request(address, "POST", "/v1/streams", {"title": "film", **request}, cluster.token)
    assert status == 200, f"admission of request={request}: {format_response(status, content)}"
    return use_grant(content)


@pytest.mark.isolated
def test_stream_limits_revoke_older_stream_despite_clock_skew(start_cluster):
    """`max_streams` must revoke an account's older stream, and `positions` must list its latest one, whatever the
    clocks. The wall clock of headend-1 is 5 s behind. A customer starts a film through headend-0, and starts it
    again 1 s later through headend-1, as after a page reload.
    """
    offset_s = -5
    cluster = start_cluster(headends=2, group_size=3, spares=0, gateways=0)
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.3, 1))
    cluster.kill_processes("headend-1")
    cluster.start_processes("headend-1", prefix=["env", f"LD_PRELOAD={library}"])
    for address in cluster.headend_addresses:
        wait_until(
            lambda: send_request(address, "POST", "/v1/streams", {"title": "film"}, cluster.token)[0] == 200,
            f"admission on address={address}",
            30,
        )
    time.sleep(3)
    first_id = admit_stream(cluster, 0, account="limited", max_streams=1)
    admit_stream(cluster, 0, account="unlimited", start_s=50)
    time.sleep(1)
    second_id = admit_stream(cluster, 1, account="limited", max_streams=1)
    admit_stream(cluster, 1, account="unlimited", start_s=10)
    time.sleep(2)
    states = [get_stream(cluster, stream_id)["state"] for stream_id in (first_id, second_id)]
    positions = [stream["position_s"] for stream in list_account(cluster, "unlimited", "positions")]
    assert states == ["revoked", "playing"] and positions == [10], f"{states}, listed position_s {positions}"


def wait_for_admission(cluster, index):
    wait_until(
        lambda: call_headend(cluster, index, "POST", "/v1/streams", {"title": "film"})[0] == 200, "admission", 30
    )


def test_stream_limits_keep_order_after_owner_restart(start_cluster):
    """`max_streams` must revoke an account's older stream, and `positions` must list its latest one, whatever the
    clocks. The wall clock of headend-1 is 60 s ahead, and headend-0 follows it. A customer starts a film. headend-1
    dies, and headend-0 restarts. The customer then starts the film again, as after a page reload.
    """

    def admit_stream(cluster, **request):
        return use_grant(call_required_headend(cluster, 0, "POST", "/v1/streams", {"title": "film", **request}))

    cluster = start_cluster(headends=2, group_size=3, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.1, 1))
    cluster.kill_processes("headend-1")
    start_with_clock_offset(cluster, 60, "headend-1")
    wait_for_admission(cluster, 1)
    time.sleep(2)
    first_id = admit_stream(cluster, account="limited", max_streams=1)
    admit_stream(cluster, account="unlimited", start_s=50)
    cluster.kill_processes("headend-0", "headend-1")
    cluster.start_processes("headend-0")
    wait_for_admission(cluster, 0)
    second_id = admit_stream(cluster, account="limited", max_streams=1)
    admit_stream(cluster, account="unlimited", start_s=10)
    time.sleep(2)
    states = [get_stream(cluster, stream_id)["state"] for stream_id in (first_id, second_id)]
    positions_s = [stream["position_s"] for stream in list_account(cluster, "unlimited", "positions")]
    assert states == ["revoked", "playing"] and positions_s == [10], f"{states}, listed position_s {positions_s}"


def list_states(cluster, stream_ids):
    return [cluster.call_api("GET", f"/v1/streams/{stream_id}")[1].get("state") for stream_id in stream_ids]


def test_stream_limits_keep_order_with_late_group(start_cluster):
    """The head-end's clock is 60 s ahead while a customer starts a film in one group. The head-end restarts with the
    right clock while that group is down, and the customer starts a film in the other. The first group then returns.
    Expected: the older stream is revoked, and the newer one plays.
    """

    def admit_stream(cluster, title):
        request = {"title": title, "account": "customer", "max_streams": 1}

        def request_grant():
            status, grant = cluster.call_api("POST", "/v1/streams", request)
            return status == 200 and grant

        return use_grant(wait_until(request_grant, "admission", 30, 1))

    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    for seed, title in enumerate(["first", "second"]):
        ingest_title(cluster, title, generate_film(cluster, f"{title}.mp4", 20, 0.1, seed + 1))
    [first_group] = list_replica_groups(cluster, "first")
    assert first_group not in list_replica_groups(cluster, "second"), "the titles are in one group"
    late_nodes = list_group_nodes(cluster, first_group)
    cluster.kill_processes("headend-0")
    start_with_clock_offset(cluster, 60, "headend-0")
    stream_ids = [admit_stream(cluster, "first")]
    time.sleep(1)
    cluster.kill_processes("headend-0", *late_nodes)
    cluster.start_processes("headend-0")
    stream_ids.append(admit_stream(cluster, "second"))
    cluster.start_processes(*late_nodes)
    poll_until(lambda: "revoked" in list_states(cluster, stream_ids), 25, 0.5)
    states = list_states(cluster, stream_ids)
    assert states == ["revoked", "playing"], states


def test_stream_limits_keep_order_of_retried_start(start_cluster):
    """As test_stream_limits_keep_order_after_owner_restart, but the backend's first attempt for the second stream comes
    2 s before headend-0 is back. It repeats the request with `admission_id` and `age_ms`, as docs/accounts.md advises.
    The clock restarts at the last stored start_epoch, and AdmitStream subtracts age_ms from that.
    Expected: the older stream is revoked, and the newer one plays.
    """
    REQUEST = {"title": "film", "account": "alice", "max_streams": 1}
    cluster = start_cluster(headends=2, group_size=3, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.1, 1))
    cluster.kill_processes("headend-1")
    start_with_clock_offset(cluster, 60, "headend-1")
    wait_until(lambda: call_headend(cluster, 1, "POST", "/v1/streams", {"title": "film"})[0] == 200, "admission", 30)
    time.sleep(2)
    older_id = use_grant(call_required_headend(cluster, 0, "POST", "/v1/streams", REQUEST))
    time.sleep(5)
    cluster.kill_processes("headend-0", "headend-1")
    first_attempt_time = time.monotonic()

    def attempt_admission():
        age_ms = int(1000 * (time.monotonic() - first_attempt_time))
        request = {**REQUEST, "admission_id": "00000000000004d2", "age_ms": age_ms}
        status, grant = call_headend(cluster, 0, "POST", "/v1/streams", request)
        return status == 200 and use_grant(grant)

    attempt_admission()
    time.sleep(2)
    cluster.start_processes("headend-0")
    newer_id = wait_until(attempt_admission, "admission after the restart", 20, 0.5)
    time.sleep(3)
    states = [get_stream(cluster, stream_id)["state"] for stream_id in (older_id, newer_id)]
    assert states == ["revoked", "playing"], states


def test_stream_limits_keep_order_after_gateway_change(start_cluster):
    """An account with max_streams=2 plays two streams. The gateway restarts, and the newer playback sends its next
    request first. The account then starts a third stream.
    Expected: the oldest stream is revoked, and the other two play.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    link = sign_link(cluster, title="film", account="customer", max_streams=2)
    playbacks = []
    for _ in range(2):
        playbacks.append(open_link(cluster, link))
        playbacks[-1].report_position(1, "playing")
        time.sleep(1)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, "gateway start", 20)
    for playback in reversed(playbacks):
        playback.report_position(3, "playing")
    playbacks.append(open_link(cluster, link))
    playbacks[-1].report_position(1, "playing")
    time.sleep(6)
    states = [get_stream(cluster, playback.stream_id)["state"] for playback in playbacks]
    expected_states = ["revoked", "playing", "playing"]
    assert states == expected_states, f"states={states}"


def send_reports(playbacks, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for playback in playbacks:
            send_request(playback.address, "POST", playback.path + "position", {"position_s": 1, "state": "playing"})
        time.sleep(2)


@pytest.mark.long
def test_stream_limits_apply_after_outage(start_cluster):
    """The first playback is paused in group 1. Two of that group's three nodes are down while the second starts in
    group 0.
    Expected: 30 s after the group has recovered, only one playback gets segments.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0)
    film, titles_by_group = generate_film(cluster, "film.mp4", 60, 0.2, 1), {}
    for title in ("first", "second"):
        ingest_title(cluster, title, film)
        titles_by_group[list_replica_groups(cluster, title)[0]] = title
    link = call_required_api(cluster, "POST", "/v1/urls", {"all_titles": True, "account": "customer", "max_streams": 1})
    playbacks = [RefusablePlayback(cluster, link, title=titles_by_group[1])]
    playbacks[0].report_position(1, "paused")
    time.sleep(2)
    failed_nodes = list_group_nodes(cluster, 1)[:2]
    cluster.kill_processes(*failed_nodes)
    playbacks.append(RefusablePlayback(cluster, link, title=titles_by_group[0]))
    send_reports([playback for playback in playbacks[1:] if playback.path], 100)
    cluster.start_processes(*failed_nodes)
    wait_for_redundancy(cluster, 2)
    send_reports([playback for playback in playbacks if playback.path], 30)
    playback_count = sum(playback.can_fetch_segment(20) for playback in playbacks)
    assert playback_count, "no playback gets a segment"
    assert playback_count == 1, f"playback_count={playback_count}"


def test_stream_limits_cover_briefly_stopped_stream(start_cluster):
    """The second playback starts in that interval, so its check finds the first one closed. The owner has not polled
    the close yet, and continues the first one on its old reservation without a check. The test makes up to 20
    attempts.
    Expected: a link with max_streams=1 never has two playbacks that still get segments 8 s later.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    pairs = []
    for index in range(20):
        link = sign_link(cluster, title="film", account=f"customer-{index}", max_streams=1)
        first_playback = open_link(cluster, link)
        time.sleep(0.2)
        first_playback.report_position(1, "stopped")
        continuation_time = time.monotonic() + (0.06)
        second_playback = open_link(cluster, link)
        sleep_until(continuation_time)
        pairs.append([first_playback, second_playback])
        for playback in pairs[-1]:
            playback.send_report(1, "playing")
    time.sleep(8)
    escape_count = sum(all(playback.fetch_file("0/0/1.m4s")[0] == 200 for playback in pair) for pair in pairs)
    assert escape_count == 0, escape_count


def test_stream_limits_of_old_link_spare_new_streams(start_cluster):
    """Trigger: an unrelated group is down. A customer starts a stream with max_streams=1, changes plan, and starts two
    more with max_streams=4 within a minute.
    Expected: all three playbacks get segments.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 40, 0.3, 1))
    [group] = list_replica_groups(cluster, "film")
    fail_nodes(cluster, *list_group_nodes(cluster, 1 - group))
    playbacks = [open_link(cluster, sign_link(cluster, title="film", account="customer", max_streams=1))]
    playbacks[0].report_position(0, "playing")
    time.sleep(12)
    link = sign_link(cluster, title="film", account="customer", max_streams=4)
    playbacks += [open_link(cluster, link) for _ in range(2)]
    time.sleep(8)
    statuses = [playback.fetch_file("0/0/3.m4s")[0] for playback in playbacks]
    assert statuses == [200] * 3, f"statuses={statuses}"


def count_served_playbacks(cluster, account, earlier_limit, current_limit, resume_count):
    """Opens three playbacks with `current_limit`, of which the last `resume_count` are resumes."""
    address = cluster.gateway_address
    link_path = sign_link_path(cluster, title="film", account=account, max_streams=earlier_limit)
    stream_ids = [LinkPlayback(address, link_path).report_position(10, "stopped") for _ in range(resume_count)]
    time.sleep(2)
    link_path = sign_link_path(cluster, title="film", account=account, max_streams=current_limit)
    playbacks = []
    for request in [{}] * (3 - resume_count) + [{"stream_id": stream_id} for stream_id in stream_ids]:
        playbacks.append(LinkPlayback(address, link_path, **request))
        time.sleep(1)
    time.sleep(2)
    responses = [playback.fetch_file("0/0/5.m4s") for playback in playbacks]
    print(account, [format_response(*response) for response in responses])
    return sum(status == 200 for status, _ in responses)


def test_stream_limits_of_link_apply_to_resume(start_cluster):
    """Upgrade: a stream is started with max_streams=1 and stopped. A new link with max_streams=4 starts two playbacks
    and resumes that stream.
    Expected: all three play. Downgrade: three streams are started with max_streams=4 and stopped. A new link with
    max_streams=1 resumes them.
    Expected: only one plays.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.7, 1))
    upgrade_count = count_served_playbacks(cluster, "upgraded", earlier_limit=1, current_limit=4, resume_count=1)
    downgrade_count = count_served_playbacks(cluster, "downgraded", earlier_limit=4, current_limit=1, resume_count=3)
    assert (upgrade_count, downgrade_count) == (3, 1), f"{upgrade_count} and {downgrade_count}"


def test_stream_limits_follow_upgrade_and_downgrade(start_cluster):
    """Account "upgraded" stopped a film while its links had max_streams=1. Its links now have max_streams=4; it plays
    two streams and resumes the film as the third. Account "downgraded" stopped three streams while its links had
    max_streams=4, and resumes all of them through a link with max_streams=1.
    Expected: "upgraded" has 3 streams that get segments, and "downgraded" has 1.
    """

    def count_served_playbacks(cluster, account, old_limit, new_limit, new_count, resume_count):
        old_link = sign_link(cluster, title="film", account=account, max_streams=old_limit)
        stopped_ids = []
        for _ in range(resume_count):
            stopped_ids.append(open_link(cluster, old_link).report_position(20, "stopped"))
            time.sleep(1)
        new_link = sign_link(cluster, title="film", account=account, max_streams=new_limit)
        playbacks = []
        for request in [{}] * new_count + [{"stream_id": stream_id} for stream_id in stopped_ids]:
            playbacks.append(open_link(cluster, new_link, **request))
            playbacks[-1].report_position(20, "playing")
            time.sleep(1)
        time.sleep(6)
        responses = [playback.fetch_file("0/0/10.m4s") for playback in playbacks]
        print(f"account={account}:", [format_response(*response) for response in responses])
        return sum(status == 200 for status, _ in responses)

    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    upgraded_count = count_served_playbacks(cluster, "upgraded", old_limit=1, new_limit=4, new_count=2, resume_count=1)
    downgraded_count = count_served_playbacks(
        cluster, "downgraded", old_limit=4, new_limit=1, new_count=0, resume_count=3
    )
    assert (upgraded_count, downgraded_count) == (
        3,
        1,
    ), f"{upgraded_count} of 3 with max_streams=4, and {downgraded_count} of 3 with max_streams=1"
