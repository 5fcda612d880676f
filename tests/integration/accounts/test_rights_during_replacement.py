"""A change of rights or of the preparation does not wait for the prepared copies of a new version."""

import pytest

from tests.support.api_calls import (
    call_required_api,
    fail_nodes,
    list_group_nodes,
    list_replica_groups,
    wait_for_catalog,
)
from tests.support.backend import Backend
from tests.support.etcd_faults import wipe_etcd
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until

WINDOW = {"available_from_unix_s": 4_000_000_000, "available_until_unix_s": 0}


def get_version(cluster: LocalCluster) -> int | None:
    status, content = cluster.call_api("GET", "/v1/titles/film")
    return int(content["title"]["version"]) if status == 200 else None


@pytest.mark.parametrize("is_new_version_lost", [False, True])
def test_rights_change_is_acknowledged_and_durable_while_a_replacement_waits(
    start_cluster: StartCluster, make_film: MakeFilm, is_new_version_lost: bool
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, headends=1, gateways=0)
    old_film, new_film = make_film(), make_film(seed=1)
    cluster.run("ingest", old_film, "--title", "film")
    new_group, old_group = cluster.run_json("titles", "prepare", "film", "--replicas", 2)["groups"]
    [empty_group] = {0, 1, 2} - {new_group, old_group}
    new_nodes, empty_nodes = list_group_nodes(cluster, new_group), list_group_nodes(cluster, empty_group)
    # With one group down and one draining, the second copy cannot start, so the replacement stays unacknowledged.
    fail_nodes(cluster, *empty_nodes)
    cluster.run("groups", "drain", old_group)
    with cluster.spawn_cli("ingest", new_film, "--title", "film", "--replace") as replacement:
        try:
            wait_until(lambda: get_version(cluster) == 2, "version 2 is in the catalog", 60)
            assert set(list_replica_groups(cluster, "film")) == {new_group}
            cluster.run("titles", "revoke-streams", "film")
            call_required_api(cluster, "PUT", "/v1/titles/film/preparation", {"replicas": 2})
            call_required_api(cluster, "PUT", "/v1/titles/film/rights", WINDOW)
            assert replacement.poll() is None
        finally:
            replacement.kill()

    if is_new_version_lost:
        cluster.kill_processes(*new_nodes)
    cluster.kill_processes("headend-0")  # It would answer from its memory until it notices the loss of etcd.
    wipe_etcd(cluster)
    cluster.start_processes("headend-0", *empty_nodes)
    if is_new_version_lost:
        abandonment = ("groups", "abandon", new_group, "--accept-data-loss")
        wait_until(lambda: cluster.attempt(*abandonment).returncode == 0, "the group is abandoned", 60)
    expected_version = 1 if is_new_version_lost else 2
    wait_until(lambda: get_version(cluster) == expected_version, f"version {expected_version} is current", 60)
    wait_for_catalog(cluster)
    rights = call_required_api(cluster, "GET", "/v1/titles/film/rights")
    assert rights["available_from_unix_s"] == WINDOW["available_from_unix_s"]
    assert Backend(cluster).admit(title="film").status == 403
