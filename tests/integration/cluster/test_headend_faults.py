"""Head-ends that are partitioned from etcd or from nodes."""

import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import list_group_nodes, poll_status
from tests.support.deployed_cluster import ClusterWithSeparateEtcdPorts, DeployedCluster
from tests.support.http_requests import assert_all_succeed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.packet_filters import drop_headend_packets, restart_headends_with_group_ids
from tests.support.polling import poll_until, wait_until
from tests.support.title_transfers import ingest_title

PLAYBACK_COUNT, LISTING_COUNT, ROUND_COUNT = 24, 12, 3


def request_playback(cluster, signing_headend):
    status, link = cluster.send_request(signing_headend, "POST", "/v1/urls", {"title": "film"})
    assert status == 200, f"link: {format_response(status, link)}"
    return format_response(*cluster.send_request("gateway-1", "GET", link["hls_path"], timeout_s=40))


def count_admissions(cluster, headend):
    metrics = cluster.send_request(headend, "GET", "/metrics")[1].decode()
    return float(re.search(r"^stripecast_admissions_total (\S+)", metrics, re.MULTILINE)[1])


def run_round(cluster, signing_headend):
    """Returns the numbers of failed playbacks and of failed listings."""
    with ThreadPoolExecutor(PLAYBACK_COUNT + LISTING_COUNT) as executor:
        playbacks = [executor.submit(request_playback, cluster, signing_headend) for _ in range(PLAYBACK_COUNT)]
        listings = [executor.submit(cluster.attempt, "titles") for _ in range(LISTING_COUNT)]
    responses = Counter(playback.result() for playback in playbacks)
    errors = Counter(listing.result().stderr.strip() for listing in listings if listing.result().returncode)
    print(f"playbacks: {dict(responses)}; listing errors: {dict(errors)}")
    return PLAYBACK_COUNT - responses["HTTP 200"], errors.total()


@pytest.mark.isolated
def test_headend_faults_move_clients_from_headend_without_etcd():
    """Gateways and the CLI must fail over from a head-end that cannot reach etcd. Trigger: in the deployment of
    docs/deployment.md, the packets from one of three head-ends to etcd are dropped.
    Expected: after the other head-ends have taken its groups, every playback starts and every `stripecast titles`
    succeeds.
    """
    with ClusterWithSeparateEtcdPorts() as cluster:
        cluster.run("ingest", generate_film(cluster, "film.mp4", 20, 0.2))
        assert run_round(cluster, "headend-1") == (0, 0), "requests fail without a fault"
        isolated, healthy, _ = sorted(cluster.headends, key=lambda headend: -count_admissions(cluster, headend))
        cluster.drop_etcd_packets(isolated)
        wait_until(lambda: cluster.get_status(healthy)["groups"][0]["owner"] != isolated, "another owner", 30)
        print(f"{isolated} cannot reach etcd and owns no group")
        time.sleep(10)
        for _ in range(ROUND_COUNT):
            playback_failure_count, listing_failure_count = run_round(cluster, healthy)
        print(f"/healthz of {isolated}: {cluster.send_request(isolated, 'GET', '/healthz')}")
    assert playback_failure_count == listing_failure_count == 0, (
        f"{playback_failure_count} of {PLAYBACK_COUNT} playbacks and "
        f"{listing_failure_count} of {LISTING_COUNT} listings failed"
    )


def list_terms(cluster):
    return [group["term"] for group in cluster.get_status()["groups"]]


def run_required_etcdctl(cluster, member, *arguments):
    result = cluster.run_etcdctl(member, *arguments)
    assert result.returncode == 0, f"etcdctl {arguments}: {result.stderr}"
    return result.stdout


@pytest.mark.isolated
def test_headend_faults_exclude_full_etcd():
    """While etcd refuses writes, running head-ends must stay `up`, and must keep their groups when it recovers.
    Trigger: etcd reaches its space quota for 15 s, so it serves reads and refuses writes. The alarm is then
    disarmed.
    Expected: /v1/status lists every head-end as `up`, and no group changes its term.
    """
    quota_bytes, value_length, max_key_count = 1 << 20, 100_000, 15
    with DeployedCluster(3, spare_count=0, etcd_flags=[f"--quota-backend-bytes={quota_bytes}"]) as cluster:
        time.sleep(5)
        initial_terms = list_terms(cluster)
        for index in range(max_key_count):
            if cluster.run_etcdctl("etcd-1", "put", f"padding-{index}", "x" * value_length).returncode:
                break
        has_alarm = "NOSPACE" in run_required_etcdctl(cluster, "etcd-1", "alarm", "list")
        assert has_alarm, f"has_alarm={has_alarm}"
        time.sleep(15)
        states = [headend["state"] for headend in cluster.get_status()["headends"]]
        status = cluster.attempt("status")
        print(f"`stripecast status` mentions etcd: {'etcd' in status.stdout + status.stderr}")

        deletion = run_required_etcdctl(cluster, "etcd-1", "del", "--prefix", "padding-", "-w", "fields")
        revision = deletion.split('"Revision" : ')[1].split()[0]
        run_required_etcdctl(cluster, "etcd-1", "compact", "--physical", revision)
        for member in cluster.members:
            run_required_etcdctl(cluster, member, "defrag")
        run_required_etcdctl(cluster, "etcd-1", "alarm", "disarm")
        time.sleep(8)
        assert cluster.get_status()["is_metadata_available"], "etcd has not recovered"
        owner_change_count = sum(list_terms(cluster)) - sum(initial_terms)
    assert "down" not in states and owner_change_count == 0, f"states={states}, owner_change_count={owner_change_count}"


def get_owner(cluster, headend):
    return wait_until(lambda: cluster.get_status(headend)["groups"], f"status of {headend}", 30)[0]["owner"]


def restart_headend(cluster, headend):
    time.sleep(random.uniform(0, 0.5))
    cluster.kill_processes(headend)
    cluster.start_processes(headend)
    time.sleep(2)
    wait_until(lambda: [g["redundancy"] for g in cluster.get_status(headend)["groups"]] == ["full"], "redundancy", 30)


def sample_node_states(cluster, headend, duration_s):
    """Returns how often `headend` reported each state for node-2."""
    states, deadline = Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        states.update(node["state"] for node in cluster.get_status(headend)["nodes"] if node["name"] == "node-2")
        time.sleep(0.04)
    return states


def request_maintenance(cluster, headend):
    return cluster.send_request(headend, "PUT", "/v1/nodes/node-3/maintenance", {"duration_s": 60})[0] == 200


@pytest.mark.isolated
@pytest.mark.slow
def test_headend_faults_do_not_keep_dead_node_active():
    """A group's owner must notice a dead node, also while the previous owner cannot reach etcd. Trigger: the owner's
    packets to etcd are dropped, and another head-end takes the group. Later, a node is killed.
    Expected: from 4 s after the kill, the new owner never lists the node as `active`. The result depends on the
    phases of the head-ends' poll timers, so each trial begins with a restart of the new owner.
    """
    trial_period_s = 150
    with ClusterWithSeparateEtcdPorts(group_size=8) as cluster:
        restart_headend(cluster, get_owner(cluster, "headend-1"))
        owner = previous_owner = get_owner(cluster, "headend-1")
        cluster.drop_etcd_packets(previous_owner)
        owner = next(headend for headend in cluster.headends if headend != previous_owner)
        wait_until(lambda: get_owner(cluster, owner) != previous_owner, "another owner", 30)
        deadline, trial_count, states, details = time.monotonic() + trial_period_s, 0, Counter(), ""
        while time.monotonic() < deadline and not states["active"]:
            if trial_count > 0:
                cluster.start_processes("node-2")
            trial_count += 1
            restart_headend(cluster, get_owner(cluster, owner))
            owner = get_owner(cluster, owner)
            cluster.kill_processes("node-2")
            time.sleep(4)
            states = sample_node_states(cluster, owner, 1)
            print(f"trial {trial_count}: {owner} reports {dict(states)} for the dead node")
        if states["active"]:
            grants_maintenance = bool(poll_until(lambda: request_maintenance(cluster, owner), 2))
            details = f"; maintenance of a second node granted: {grants_maintenance}"
    assert not states["active"], f"{dict(states)} in trial {trial_count}{details}"


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("two", marks=pytest.mark.slow)])
def test_headend_faults_move_group_from_owner_with_five_nodes(start_cluster, variant):
    """Trigger: the owner's packets to three nodes are dropped. All nodes are healthy and reach each other.
    Expected: "A head-end cannot reach a group: One that can takes the group" in about 4 s, so a resume and an
    admission through the other head-end succeed within 40 s. Variant "two": its packets to two nodes are dropped.
    """
    cluster = start_cluster(headends=2, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.3, 1))
    restart_headends_with_group_ids(cluster, 1)
    stream_id = wait_until(
        lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[1].get("stream_id"), "stream", 20
    )
    owner_index = int(poll_status(cluster)["groups"][0]["owner"][-1])
    node_count = 2 if variant == "two" else 3
    drop_headend_packets(cluster, owner_index, list_group_nodes(cluster, 0)[:node_count])
    time.sleep(5)
    address, responses = cluster.headend_addresses[1 - owner_index], {}

    def attempt_requests():
        responses["resume"] = send_request(address, "POST", f"/v1/streams/{stream_id}/resume", {}, cluster.token)
        responses["admission"] = send_request(address, "POST", "/v1/streams", {"title": "film"}, cluster.token)
        return all(status == 200 for status, _ in responses.values())

    poll_until(attempt_requests, 40, 1)
    [group] = send_request(address, "GET", "/v1/status", None, cluster.token)[1]["groups"]
    print(f"first owner=headend-{owner_index} owner={group['owner']} redundancy={group['redundancy']}")
    assert_all_succeed(responses)


@pytest.mark.long
def test_headend_faults_do_not_change_count_of_added_groups(start_cluster):
    """Trigger: three head-ends, as docs/deployment.md prescribes, and `groups remove N && groups add`. The command
    computes the new total from /v1/status of any head-end, which may not have read the previous change yet.
    Expected: each successful `groups add` forms exactly one group.
    """
    round_count = 10
    settling_time_s = 3
    cluster = start_cluster(groups=2, group_size=3, spares=6, headends=3, gateways=0)
    groups = [0, 1]
    for round_index in range(round_count):
        cluster.run("groups", "drain", groups[-1], "--wait")
        cluster.run("groups", "remove", groups[-1])
        result = cluster.run("groups", "add")
        time.sleep(settling_time_s)
        status = poll_status(cluster)
        groups = [group["group"] for group in status["groups"]]
        print(f"round {round_index}: {result.stdout.strip()!r} groups={groups} spares={status['spare_count']}")
        if len(groups) != 2:
            break
    assert len(groups) == 2, f"{len(groups)} groups {groups} in round {round_index}"


@pytest.mark.slow
def test_headend_faults_are_absent_after_cluster_up(start_cluster):
    """`cluster up` restarts an existing cluster up to 20 times.
    Expected: when the command returns, each head-end lists every group as `full`.
    """
    cluster = start_cluster(groups=5, group_size=3, headends=3, gateways=0)
    for restart_count in range(1, 21):
        cluster.down()
        cluster.up()
        statuses = [
            send_request(address, "GET", "/v1/status", None, cluster.token)[1] for address in cluster.headend_addresses
        ]
        unready_groups = [
            (status["headend"], group["group"], group["redundancy"])
            for status in statuses
            for group in status["groups"]
            if group["redundancy"] != "full"
        ]
        if unready_groups:
            break
    assert not unready_groups, f"{unready_groups} after restart {restart_count}"
