"""A stream resumes at its position despite faults and changes of its title."""

import re
import resource
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import (
    call_required_api,
    get_stream,
    list_account,
    list_group_nodes,
    list_owners,
    list_replica_groups,
    map_reservation_counts,
    poll_status,
    wait_for_node_state,
    wait_for_redundancy,
)
from tests.support.disks import fill_disk, move_data_to_tmpfs
from tests.support.gateway_playback import LinkPlayback, open_link, sign_link, sign_link_path, start_playback
from tests.support.http_requests import RequestFailed, assert_all_succeed, format_response, send_request
from tests.support.isolation import KnownIssue
from tests.support.media_files import generate_film
from tests.support.players import TimedPlayer
from tests.support.polling import poll_until, wait_until
from tests.support.position_files import add_archived_positions, encode_position_frame
from tests.support.title_replicas import list_replicas
from tests.support.title_transfers import ingest_two_renditions, ingest_title

# The encoding of PositionFrame.catch_up_mark, up to the value of its last field.
MARK_PATTERN = re.compile(rb"(\x22.\x09.{8}\x10[\x80-\xff]*[\x00-\x7f]\x18.\x20)\x01", re.DOTALL)


@pytest.mark.long
def test_resumes_succeed_after_drain(start_cluster):
    """After 200 playbacks of a title with two renditions have stopped, its group
    is drained. Each stream is then resumed once on the gateway. No process fails.
    Expected: every resume succeeds.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0)
    ingest_two_renditions(cluster, "film", 40)
    source_group = list_replicas(cluster, "film")[0]["group"]
    stream_ids, errors = [start_playback(cluster, "film").report_position(11, "stopped") for _ in range(200)], []
    cluster.run("groups", "drain", source_group, "--wait")
    time.sleep(2)
    for stream_id in stream_ids:
        time.sleep(0.2)
        path = sign_link_path(cluster, title="film") + "playbacks"
        response = send_request(cluster.gateway_address, "POST", path, {"stream_id": stream_id})
        if response[0] == 200:
            report = {"position_s": 11, "state": "stopped"}
            send_request(cluster.gateway_address, "POST", urljoin(path, response[1]["url"]) + "position", report)
        elif response[0] != 503:
            errors.append(format_response(*response))
    assert not errors, f"{len(errors)} failed {errors[:1]}"


def test_resumes_succeed_with_dead_node_in_group_of_three(start_cluster):
    """Regression: after a power loss that leaves one node of three dead and no spare, a stopped stream cannot resume.
    Expected: a resume succeeds at the stored position, because only one node has failed.
    """
    cluster = start_cluster(group_size=3, spares=0)
    names = ["etcd-0", "headend-0", "gateway-0", *list_group_nodes(cluster, 0)]
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes(*names)
    cluster.start_processes(*(names[:-1]))
    wait_until(lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, "admission", 40)
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 5, 1)
    status, content = cluster.call_api("POST", resume_path)
    assert status == 200 and 28 <= content["start_s"] <= 31, format_response(status, content)


def test_resumes_succeed_after_power_loss_with_dead_node(start_cluster):
    """Regression: after a power loss that leaves one node of eight dead and no spare, a stopped stream cannot resume.
    Expected: a resume succeeds at the stored position within 60 s, because only one node has failed.
    """
    cluster = start_cluster(spares=0)
    names = ["etcd-0", "headend-0", "gateway-0", *list_group_nodes(cluster, 0)]
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes(*names)
    cluster.start_processes(*(names[:-1]))
    wait_until(lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, "admission", 60)
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 60, 1)
    status, content = cluster.call_api("POST", resume_path)
    assert status == 200 and 28 <= content["start_s"] <= 31, format_response(status, content)


def clear_spare_copy_flags(path):
    """Returns the number of frames that had the flag."""
    content, offset, flag_count = bytearray(path.read_bytes()), 0, 0
    while length := struct.unpack_from("<I", content, offset + 8)[0]:
        message, count = MARK_PATTERN.subn(lambda match: match[1] + b"\0", bytes(content[offset + 12 :][:length]))
        content[offset : offset + 12 + length] = encode_position_frame(message)
        offset, flag_count = offset + 12 + length, flag_count + count
    path.write_bytes(content)
    return flag_count


@pytest.mark.xfail(raises=KnownIssue, reason="known issue")
def test_resumes_succeed_after_upgrade_with_dead_node(start_cluster):
    """The test clears `has_spare_copies` in every position log, which is how 0.2.0 leaves them, and starts seven of
    the eight nodes.
    Expected: a resume succeeds at the stored position, because only one node has failed.
    """
    cluster = start_cluster(spares=0)
    node_names = list_group_nodes(cluster, 0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes(*node_names)
    for name in node_names:
        log_paths = (cluster.directory / "data" / name).glob("positions/log-*")
        assert sum(map(clear_spare_copy_flags, log_paths)), f"{name} has no flag"
    cluster.start_processes(*node_names[:-1])
    wait_until(lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, "admission", 40)
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 5, 1)
    status, content = cluster.call_api("POST", resume_path)
    if not (status == 200 and 28 <= content["start_s"] <= 31):
        raise KnownIssue(format_response(status, content))


@pytest.mark.xfail(raises=KnownIssue, reason="known issue")
def test_resumes_succeed_after_headend_restart_without_etcd(start_cluster):
    """Known issue: a head-end that starts while etcd is down has no catalog, so it resumes no one although all nodes
    run.
    Expected: a paused stream resumes within 12 s.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(11, 'paused')}/resume"
    time.sleep(1)
    cluster.kill_processes("etcd-0", "headend-0")
    cluster.start_processes("headend-0")
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 12, 1)
    response = cluster.call_api("POST", resume_path)
    if not (response[0] == 200):
        raise KnownIssue(format_response(*response))


def test_resumes_succeed_in_draining_group_without_etcd(start_cluster):
    """Regression: if the owner of a draining group dies while etcd is down, no other head-end resumes its streams.
    Expected: a paused stream, which has a reservation, resumes within 15 s.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, headends=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    [group] = list_replica_groups(cluster, "film")
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(11, 'paused')}/resume"
    cluster.run("groups", "drain", group)
    time.sleep(5)
    cluster.kill_processes("etcd-0", poll_status(cluster)["groups"][group]["owner"])
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 15, 1)
    response = cluster.call_api("POST", resume_path)
    assert response[0] == 200, format_response(*response)


def test_resumes_succeed_after_owner_failure_without_etcd(start_cluster):
    """Regression: if a group's owner dies while etcd is down, the other head-end admits and resumes no one, although
    all nodes run.
    Expected: a paused stream, which has a reservation, resumes within 40 s.
    """
    cluster = start_cluster(group_size=3, spares=0, headends=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    resume_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(11, 'paused')}/resume"
    time.sleep(2)
    cluster.kill_processes("etcd-0", *list_owners(cluster))
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 40, 1)
    print("admission:", format_response(*cluster.call_api("POST", "/v1/streams", {"title": "film"})))
    response = cluster.call_api("POST", resume_path)
    assert response[0] == 200, format_response(*response)


def test_resumes_stay_within_shorter_replacement(start_cluster):
    """Trigger: a customer stops at 50 s of a 60 s title, which is then replaced by a cut of 20 s.
    Expected: "To continue watching, resume its `stream_id`, or admit a viewer at its `position_s`" works both ways,
    and gives a position within the title.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "long.mp4", 60, 0.3, 1))
    link, duration_s = sign_link(cluster, title="film", account="customer"), 20
    open_link(cluster, link).report_position(51, "stopped")
    time.sleep(2)
    ingest_title(cluster, "film", generate_film(cluster, "short.mp4", duration_s, 0.3, 2), "--replace")
    [stream] = list_account(cluster, "customer", "positions")
    response = cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": stream["position_s"]})
    position_s = open_link(cluster, link, stream_id=stream["stream_id"]).position_s
    assert (
        response[0] == 200 and position_s <= duration_s + 1
    ), f"{format_response(*response)} and position_s={position_s}"


@pytest.mark.isolated
def test_resumes_succeed_with_full_disks(start_cluster):
    """Regression: a node with a full disk fails reads of positions, once the cluster has positions that are 32 days
    old. It rewrites an archive file that has an expired record before it answers a read of that file. Three disks of
    the group are full, and each bucket file has a record that has just expired, as it has in a cluster that has run for
    32 days.
    Expected: a stopped stream can be looked up and resumed.
    """
    cluster = start_cluster()
    data_directories = [move_data_to_tmpfs(cluster, name) for name in list_group_nodes(cluster, 0)[-3:]]
    wait_for_redundancy(cluster, 1)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.1, 1))
    add_archived_positions(cluster, records_per_bucket=1, age_s=(32) * 86400)
    for data_directory in data_directories:
        fill_disk(data_directory)
    stream_path = f"/v1/streams/{start_playback(cluster, 'film').report_position(31, 'stopped')}"
    time.sleep(3)
    responses = {
        "lookup": cluster.call_api("GET", stream_path),
        "resume": cluster.call_api("POST", f"{stream_path}/resume"),
    }
    status = poll_status(cluster)
    print(f"redundancy={status['groups'][0]['redundancy']}", [node["state"] for node in status["nodes"]])
    assert_all_succeed(responses)


@pytest.mark.isolated
def test_resumes_succeed_with_full_archive(start_cluster):
    """The bucket files have the size that journal/positions.md gives for 30 days: 0.9 GB, which the test needs once in
    TMPDIR. The viewers are paused, so that they need no CPU time. Each attempt to recover their reservations makes
    each node decode about 900 bucket files, which takes longer than the request's timeout. The owner repeats the
    request without end.
    Expected: a resume succeeds within 60 s of the restart.
    """
    viewer_count = 2000

    def attempt_playback(link):
        """Returns None after a refusal."""
        try:
            return open_link(cluster, link)
        except RequestFailed as error:
            assert "HTTP 503" in str(error), error
            return None

    def start_paused_stream(index):
        link = sign_link(cluster, title="film", account=f"customer-{index}")
        return wait_until(lambda: attempt_playback(link), "admission", 30, 0.3).report_position(10, "paused")

    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert max_descriptor_count > 9 * viewer_count, f"max_descriptor_count={max_descriptor_count} is too low"
    cluster = start_cluster(spares=0, headends=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.1, 1))
    add_archived_positions(cluster, records_per_bucket=2100, age_s=15 * 86400)
    with ThreadPoolExecutor(4) as executor:
        stream_ids = list(executor.map(start_paused_stream, range(viewer_count)))
    time.sleep(3)
    print("reservations:", map_reservation_counts(cluster))
    [owner] = [group["owner"] for group in poll_status(cluster)["groups"]]
    cluster.kill_processes(owner)
    cluster.start_processes(owner)
    resume_path = f"/v1/streams/{stream_ids[0]}/resume"
    poll_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 60, 1)
    print("groups:", [(group["redundancy"], group["is_admitting"]) for group in poll_status(cluster)["groups"]])
    response = cluster.call_api("POST", resume_path)
    assert_all_succeed({"resume": response})


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "power-loss"])
def test_resumes_succeed_after_removal_and_restart(start_cluster, variant):
    """Trigger: each node of group 0 has the group's 250,000 positions, which are ten days old. The empty group 1 is
    drained and removed. The nodes of group 0 are then restarted one at a time, as in "Upgrade" in docs/runbooks.md.
    Expected: a stream resumes and a link opens within 15 s. Variant "power-loss": all nodes and the head-end are
    killed and restarted at once instead. Admissions then fail too.
    """
    timeout_s = 15
    cluster = start_cluster(group_size=4, spares=4, link_mbit=100)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 20, 0.3, 1))
    add_archived_positions(cluster, records_per_bucket=61, age_s=10 * 86400)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    cluster.run("groups", "drain", 1, "--wait")
    cluster.run("groups", "remove", 1)
    stream_id = call_required_api(cluster, "POST", "/v1/streams", {"title": "film", "start_s": 10})["stream_id"]
    link_path = sign_link_path(cluster, title="film")
    time.sleep(2)
    names = list_group_nodes(cluster, 0)
    if variant == "power-loss":
        cluster.kill_processes(*names, "headend-0")
        cluster.start_processes(*names, "headend-0")
        time.sleep(5)
    else:
        for name in names:
            wait_until(lambda: cluster.attempt("nodes", "maintenance", name).returncode == 0, "maintenance", 200)
            cluster.kill_processes(name)
            cluster.start_processes(name)
            time.sleep(2)
            cluster.run("nodes", "maintenance", name, "--end")
            wait_for_node_state(cluster, name, ["active"], 200)
            wait_for_redundancy(cluster, 1, 200)
    start_time, responses = time.monotonic(), {}

    def send_requests():
        responses["resume"] = cluster.call_api("POST", f"/v1/streams/{stream_id}/resume", {})
        responses["admission"] = cluster.call_api("POST", "/v1/streams", {"title": "film"})
        responses["link"] = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=20)
        return all(status == 200 for status, _ in responses.values())

    poll_until(send_requests, timeout_s, 0.5)
    status = poll_status(cluster)
    print(f"elapsed_s={time.monotonic() - start_time:.0f}", [group["redundancy"] for group in status["groups"]])
    assert_all_succeed(responses)


@pytest.mark.isolated
def test_resumes_skip_nothing_after_blocked_pipe(start_cluster):
    """The reader of `play -o -` stops reading in the middle of unit 2. Later the user ends `play`, and resumes the
    stream.
    Expected: the resumed output starts at or before the first byte that the first `play` did not write.
    """
    cluster = start_cluster(group_size=3, gateways=0, spares=0)
    film = generate_film(cluster, "film.mp4", 30, 2, 1)
    ingest_title(cluster, "film", film)
    source = film.read_bytes()
    player = TimedPlayer(cluster, "film", output_path="-", stdout=subprocess.PIPE)
    stream_id = player.wait_for_event("admitted")["stream_id"]
    output = player.process.stdout.read(len(source) * 45 // 300)  # 4.5 s of 30 s.
    interrupt_timer = threading.Timer(6, player.process.send_signal, [signal.SIGINT])
    interrupt_timer.start()
    interrupt_timer.join()
    time.sleep(1)
    output += player.process.stdout.read()  # Includes what the pipe holds.
    assert source.startswith(output), "the output is not a prefix of the source"
    rest_path = cluster.directory / "rest.mp4"
    resumed_player = TimedPlayer(cluster, "--resume", stream_id, output_path=rest_path)
    first_unit = resumed_player.wait_for_event("unit")["index"]
    time.sleep(1)
    rest = rest_path.read_bytes()
    resume_offset = source.find(rest[rest.index(b"moof") - 4 :])
    assert resume_offset >= 0, "the resumed output is not a range of the source"
    assert resume_offset <= len(output), f"a resume at byte {resume_offset} (unit {first_unit})"


def test_resumes_inherit_no_position_of_deleted_film(start_cluster):
    """A stream at 50 s is revoked, as max_streams does. The title is deleted, and another film gets its name. The
    player page's request (`stream_id` with `replaces_revoked_stream`) must get 404 or position 0.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "1.mp4", 60, 0.3, 1))
    link_path = sign_link_path(cluster, account="alice")
    playback = LinkPlayback(cluster.gateway_address, link_path, title="film")
    report = {"position_s": 50, "state": "stopped"}
    assert send_request(playback.address, "POST", playback.path + "position", report)[0] == 200, "report"
    assert cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation"
    assert cluster.call_api("DELETE", "/v1/titles/film")[0] in (200, 204), "deletion"
    ingest_title(cluster, "film", generate_film(cluster, "2.mp4", 60, 0.3, 2))
    request = {"title": "film", "stream_id": playback.stream_id, "replaces_revoked_stream": True}
    status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    assert status in (200, 404), f"status={status} content={content}"
    position_s = content.get("position_s", 0)
    assert position_s < 1, f"HTTP {status} and position_s={position_s}"


def test_resumes_succeed_for_deleted_title(start_cluster):
    """An admitted viewer finishes a deleted title, also if it reconnects by stream id within its reservation (promise
    5, CAT-3). The viewer pauses, the title is deleted, and the viewer resumes through the gateway with its link.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    link = sign_link(cluster, title="film")
    playback = open_link(cluster, link)
    playback.report_position(10, "paused")
    cluster.run("delete", "film")
    playback.fetch_required_file("0/0/5.m4s")
    assert get_stream(cluster, playback.stream_id)["state"] == "paused", "the stream has no reservation"
    response = send_request(
        cluster.gateway_address, "POST", link["link_path"] + "playbacks", {"stream_id": playback.stream_id}
    )
    assert response[0] == 200, format_response(*response)
