"""`groups abandon` refuses a group that is only unreachable."""

import time

import pytest

from tests.support.api_calls import (
    find_distinct_owners,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_catalog,
)
from tests.support.config_files import get_listen_port
from tests.support.etcd_faults import wipe_etcd
from tests.support.http_requests import send_request
from tests.support.isolation import KnownIssue
from tests.support.media_files import compute_sha256, generate_film
from tests.support.packet_filters import (
    ISOLATED_GROUP_ID,
    drop_headend_packets,
    restart_headends_with_group_ids,
    restart_nodes_with_group_id,
)
from tests.support.players import Player
from tests.support.polling import wait_until
from tests.support.programs import run_command
from tests.support.title_transfers import export_sha256, ingest_title


@pytest.mark.isolated
def test_abandonment_is_refused_by_cut_off_headend(start_cluster):
    """Trigger: the head-end cannot reach four of the eight nodes of a group (one rack). All eight run, reach each
    other and serve a viewer. `groups abandon` names that group, because the status says `unavailable`.
    Expected: the request is refused, and the title exports after the partition. docs/cli.md: "Refused while any
    head-end or its own nodes reach all but one of its nodes."
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 90, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    [group] = list_replica_groups(cluster, "film")
    restart_headends_with_group_ids(cluster, 2)
    player = Player(cluster, "film")
    time.sleep(4)
    drop_headend_packets(cluster, 0, list_group_nodes(cluster, group)[:4])
    time.sleep(8)
    assert player.process.poll() is None and not player.has_stall_or_error(), "the viewer does not play"
    print("redundancy:", poll_status(cluster)["groups"][group]["redundancy"])
    result = cluster.attempt("groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(6)
    sha256 = export_sha256(cluster, "film")
    assert (
        sha256 == expected_sha256
    ), f"{result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}"


@pytest.mark.isolated
def test_abandonment_is_refused_for_unreached_group(start_cluster):
    """Trigger: the head-end cannot connect to any node of a group, which still register with it, and the API is asked
    to abandon the group. Then they cannot connect to the head-end either, and `groups abandon` runs on a machine
    that reaches them.
    Expected: both requests are refused, and the title exports after the partition.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    [group] = list_replica_groups(cluster, "film")
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, list_group_nodes(cluster, group))
    time.sleep(9)
    api_status, _ = cluster.call_api("POST", f"/v1/groups/{group}/abandon")
    # The nodes have this script's group id, unlike the head-end, which also calls its own port.
    run_command("nft", f"add rule ip faults output meta skgid 0 tcp dport {get_listen_port(cluster, 'headend-0')} drop")
    time.sleep(5)
    result = cluster.attempt("groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(4)
    sha256 = export_sha256(cluster, "film")
    assert (
        api_status != 200 and "reach the others" in result.stderr and sha256 == expected_sha256
    ), f"{api_status}, {result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}"


@pytest.mark.isolated
def test_abandonment_is_refused_for_isolated_group(start_cluster):
    """Trigger: the head-end and a group cannot connect to each other, and the client asks none of its nodes.
    Expected: the request is refused.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, list_group_nodes(cluster, 1))
    run_command("nft", f"add rule ip faults output meta skgid 0 tcp dport {get_listen_port(cluster, 'headend-0')} drop")
    time.sleep(9)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
    assert status != 200, f"{status} {content}"


@pytest.mark.isolated
def test_abandonment_is_refused_for_isolated_group_after_wipe(start_cluster):
    """Only the stamp on the other nodes then has addresses of the group. Trigger: the head-end and a group cannot
    connect to each other, and etcd is wiped.
    Expected: the request is refused.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    restart_nodes_with_group_id(cluster, list_group_nodes(cluster, 1))
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, list_group_nodes(cluster, 1))
    port = get_listen_port(cluster, "headend-0")
    rule = f"add rule ip faults output meta skgid {ISOLATED_GROUP_ID} tcp dport {port} drop"
    run_command("nft", rule)
    wipe_etcd(cluster)
    time.sleep(12)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
    assert status != 200, f"{status} {content}"


@pytest.mark.isolated
@pytest.mark.xfail(raises=KnownIssue, reason="known issue")
def test_abandonment_is_refused_for_totally_isolated_group(start_cluster):
    """Trigger: the group's nodes reach only each other, and nothing else reaches them.
    Expected: the request is refused.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    node_names = list_group_nodes(cluster, 1)
    restart_nodes_with_group_id(cluster, node_names)
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, node_names)
    rule = "add rule ip faults output meta skgid {} tcp dport {{ {} }} drop"
    run_command("nft", rule.format(ISOLATED_GROUP_ID, get_listen_port(cluster, "headend-0")))
    run_command("nft", rule.format(0, ", ".join(get_listen_port(cluster, name) for name in node_names)))
    time.sleep(9)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
    if not (status != 200):
        raise KnownIssue(f"{status} {content}")


@pytest.mark.isolated
def test_abandonment_is_refused_by_isolated_headend(start_cluster):
    """Trigger: a head-end that owns nothing cannot reach the owner and two nodes (one rack), but reaches etcd. `groups
    abandon` of that group goes to it, because of a wrong index or because its own status says `unavailable`.
    Expected: the request is refused ("its titles are readable"), and the title exports after the partition.
    """
    cluster = start_cluster(headends=3, groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    [group] = list_replica_groups(cluster, "film")
    restart_headends_with_group_ids(cluster, 2)
    time.sleep(12)
    owners = wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    [index] = [index for index in range(3) if f"headend-{index}" not in owners.values()]
    drop_headend_packets(cluster, index, [owners[group], *list_group_nodes(cluster, group)[:2]])
    time.sleep(5)
    statuses = [
        send_request(address, "GET", "/v1/status", None, cluster.token)[1] for address in cluster.headend_addresses
    ]
    print("redundancy on each head-end:", [status["groups"][group]["redundancy"] for status in statuses])
    url = f"http://{cluster.headend_addresses[index]}"
    result = cluster.attempt("--headend", url, "groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(8)
    sha256 = export_sha256(cluster, "film")
    assert (
        sha256 == expected_sha256
    ), f"{result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}"


def test_abandonment_is_refused_after_refused_confirmation(start_cluster):
    """Trigger: two nodes of group 1 are down with intact disks, and a script passes its confirmation variable as the
    flag's value. Other flags, such as `nodes replace --force=false`, honor that syntax.
    Expected: the command fails, and the group's title is readable after the two nodes have returned.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    [title] = [title for title in "ab" if list_replica_groups(cluster, title) == [1]]
    node_names = list_group_nodes(cluster, 1)[-2:]
    cluster.kill_processes(*node_names)
    wait_until(lambda: [node["state"] for node in poll_status(cluster)["nodes"]].count("down") == 2, "2 down nodes", 20)
    result = cluster.attempt("groups", "abandon", 1, "--accept-data-loss=false")
    cluster.start_processes(*node_names)
    time.sleep(5)
    wait_for_catalog(cluster)
    digest = export_sha256(cluster, title)
    is_readable = digest == compute_sha256(film)
    assert (
        result.returncode != 0 and is_readable
    ), f"exit status {result.returncode} {result.stdout!r}, and {'a readable title' if is_readable else digest}"
