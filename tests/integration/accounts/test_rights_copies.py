"""A title's rights outlast the loss of its only group together with etcd."""

import time

import pytest

from tests.support.api_calls import call_required_api, list_group_nodes, list_replica_groups, wait_for_catalog
from tests.support.backend import Backend
from tests.support.etcd_faults import wipe_etcd
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until

FROM_UNIX_S = 4_000_000_000
MAX_PENDING_WINDOW_COUNT = 256


def make_window(from_unix_s: int) -> dict[str, int]:
    return {"available_from_unix_s": from_unix_s, "available_until_unix_s": 0}


def set_window(cluster: LocalCluster, name: str, from_unix_s: int) -> None:
    path = f"/v1/titles/{name}/rights"
    wait_until(lambda: cluster.call_api("PUT", path, make_window(from_unix_s))[0] == 200, f"{name} has a window")


def abandon_group(cluster: LocalCluster, group: int) -> None:
    wait_until(lambda: cluster.attempt("groups", "abandon", group, "--accept-data-loss").returncode == 0, "removal", 60)


def wait_until_no_window_is_pending(cluster: LocalCluster) -> None:
    """Takes every pending window, which is possible only if no other name has one."""
    for index in range(MAX_PENDING_WINDOW_COUNT):
        set_window(cluster, f"unsaved-{index}", FROM_UNIX_S)


@pytest.mark.parametrize("window_time", ["before_ingest", "after_ingest", "after_deletion"])
def test_an_embargo_survives_the_loss_of_its_group_and_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, window_time: str
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, gateways=0)
    set_window(cluster, "film", FROM_UNIX_S if window_time == "before_ingest" else FROM_UNIX_S - 1)
    cluster.run("ingest", make_film(), "--title", "film")
    [group] = set(list_replica_groups(cluster, "film"))
    if window_time == "after_deletion":
        call_required_api(cluster, "DELETE", "/v1/titles/film")
    if window_time != "before_ingest":
        set_window(cluster, "film", FROM_UNIX_S)
    wait_until_no_window_is_pending(cluster)

    cluster.kill_processes(*list_group_nodes(cluster, group))
    wipe_etcd(cluster)
    abandon_group(cluster, group)
    wait_for_catalog(cluster)
    cluster.run("ingest", make_film(), "--title", "film")
    assert call_required_api(cluster, "GET", "/v1/titles/film/rights")["available_from_unix_s"] == FROM_UNIX_S
    assert Backend(cluster).admit(title="film").status == 403


def test_the_revocation_of_a_lost_title_survives_a_loss_of_etcd(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=2, group_size=5, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    stream_id = Backend(cluster).admit(title="film", account="alice").json["stream_id"]
    cluster.run("backup", cluster.directory / "backup")
    [group] = set(list_replica_groups(cluster, "film"))
    cluster.kill_processes(*list_group_nodes(cluster, group))
    abandon_group(cluster, group)
    time.sleep(5)  # The abandonment sends a tombstone to the other group, which must precede the revocation.
    wait_until(lambda: cluster.attempt("titles", "revoke-streams", "film").returncode == 0, "revocation")
    wipe_etcd(cluster)
    wait_until(lambda: cluster.attempt("restore", cluster.directory / "backup").returncode == 0, "restore", 60)
    assert Backend(cluster).call("POST", stream_id, "resume", body={"allow_stale_position": True}).status == 403
