"""Group ownership through failures of head-ends and etcd."""

import shutil
import time

import pytest

from tests.support.cluster_state import (
    get_server,
    pause_process,
    wait_for_event,
    wait_for_ready_groups,
    wait_for_state,
)
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until


def can_admit_viewer(cluster: LocalCluster, url: str = "") -> bool:
    return cluster.request("POST", f"{url}/v1/streams", {"title": "film"}).status == 200


def list_group_counts(cluster: LocalCluster) -> list[int]:
    return [headend["group_count"] for headend in cluster.get_status()["headends"]]


def list_terms(cluster: LocalCluster) -> list[int]:
    return [group["term"] for group in cluster.get_status()["groups"]]


def list_assignments(cluster: LocalCluster) -> list[tuple[str, int | None, int | None]]:
    return [(node["name"], node["group"], node["slot"]) for node in cluster.get_status()["nodes"]]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_admission_resumes_within_5_s_of_an_owner_failure(
    start_cluster: StartCluster, make_film: MakeFilm, fault: str
) -> None:
    cluster = start_cluster(group_size=4, headends=3, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    playback = cluster.play("film")
    playback.wait_for_unit(0)
    owner = get_server(cluster, cluster.get_status()["groups"][0]["owner"])
    other_url = next(url for url in reversed(cluster.headend_urls) if url != owner["url"])
    start_time = time.monotonic()
    with pause_process(owner["pid"]):
        if fault == "kill":
            kill_process(owner["pid"])
        wait_until(lambda: can_admit_viewer(cluster, other_url), "a viewer is admitted")
        assert time.monotonic() - start_time < 5
    playback.assert_ends_without_stall()
    assert list_terms(cluster) == [2]


@pytest.mark.sanitized
def test_groups_are_shared_evenly_among_live_headends(start_cluster: StartCluster) -> None:
    cluster = start_cluster(groups=4, group_size=3, spares=0, headends=2, gateways=0)
    wait_until(lambda: list_group_counts(cluster) == [2, 2], "each head-end owns two groups")
    assert cluster.request("DELETE", "/v1/headends/headend-1").status == 409
    kill_process(get_server(cluster, "headend-1")["pid"])
    wait_until(lambda: list_group_counts(cluster) == [4, 0], "the survivor owns all groups")
    assert cluster.request("DELETE", "/v1/headends/headend-1").status == 200
    assert len(cluster.request("GET", "/v1/status").json["headends"]) == 1
    cluster.up()
    wait_until(lambda: get_server(cluster, "headend-1").get("group_count") == 2, "the groups are rebalanced")
    wait_for_ready_groups(cluster, group_count=4)


def test_owner_admits_viewers_while_etcd_is_down(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, headends=2, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    assert all(can_admit_viewer(cluster, url) for url in cluster.headend_urls)
    cluster.kill_all("metadata")
    wait_for_event(cluster, "metadata_unavailable", count=2)
    cluster.play("film").assert_ends_without_stall()
    assert all(can_admit_viewer(cluster, url) for url in cluster.headend_urls)
    cluster.up()
    cluster.run("ingest", make_film(), "--title", "second")
    assert list_terms(cluster) == [1]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_each_etcd_member_fails_in_turn(start_cluster: StartCluster, make_film: MakeFilm, fault: str) -> None:
    cluster = start_cluster(group_size=3, headends=2, metadata_members=3, gateways=0)
    for member in cluster.get_status()["metadata"]:
        with pause_process(member["pid"]):
            if fault == "kill":
                kill_process(member["pid"])
            cluster.run("ingest", make_film(), "--title", member["name"])
        cluster.up()
    assert len(cluster.run_json("titles")) == 3
    assert list_terms(cluster) == [1]


@pytest.mark.parametrize("restarts_headends", [False, True])
def test_groups_are_adopted_after_etcd_is_wiped(start_cluster: StartCluster, restarts_headends: bool) -> None:
    cluster = start_cluster(groups=2, group_size=4, headends=2, gateways=0)
    replaced_name = cluster.get_node(1, 2)["name"]
    assert cluster.request("POST", f"/v1/nodes/{replaced_name}/replace").status == 200
    wait_for_state(cluster, replaced_name, "spare")
    assignments, terms = list_assignments(cluster), list_terms(cluster)
    cluster.kill_all("metadata")
    if restarts_headends:
        cluster.kill_all("headends")
    shutil.rmtree(cluster.directory / "data" / "etcd-0")
    cluster.up()
    wait_for_event(cluster, "group_adopted", count=2)
    wait_for_ready_groups(cluster, group_count=2)
    wait_until(lambda: min(list_terms(cluster), default=0) > max(terms), "the terms have risen")
    wait_until(lambda: list_assignments(cluster) == assignments, "the assignments are restored")
    response = cluster.request("POST", get_server(cluster, "etcd-0")["url"] + "/v3/kv/put", {"key": "YQ=="}, role=None)
    assert "user name is empty" in response.json["message"]
