"""Publishing, replacing, deleting and restoring titles, on real processes."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.title_replicas import count_replica_files, list_replicas


RENDITION = dict.fromkeys(["manifest_sha256", "sha256", "source_sha256"], "a" * 64) | dict.fromkeys(
    ["duration_us", "unit_count", "data_bytes", "parity_bytes", "max_unit_length"], 1
)


def begin_ingest(cluster: LocalCluster, name: str) -> str:
    """Returns the path of the new ingest."""
    grant = cluster.request("POST", f"/v1/titles/{name}/ingests", {"rendition_count": 1}, role="ingest").json
    return f"/v1/titles/{name}/ingests/{grant['ingest_id']}"


def read_catalog(cluster: LocalCluster) -> list[Any]:
    return [(title, list_replicas(cluster, title["name"])) for title in cluster.run_json("titles")]


def wait_for_titles(cluster: LocalCluster, url: str) -> Any:
    """Returns the first listing of the head-end at `url`. Each one ends its own `unavailable` period after a wipe."""

    def read_page() -> Any:
        page = cluster.request("GET", f"{url}/v1/titles").json
        return None if page.get("error", {}).get("code") == "unavailable" else page

    first_page: Any = wait_until(read_page, f"{url} lists the titles", 15)
    return first_page["titles"]


def test_parallel_ingests_are_spread_evenly_and_listed_in_pages(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, headends=3, gateways=0)
    film = make_film()
    names = [f"film-{index:02}" for index in range(12)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: cluster.run("ingest", film, "--title", name), names))
    assert [group["replica_count"] for group in cluster.run_json("catalog", "summary")["groups"]] == [4, 4, 4]

    after = ""
    for index, url in enumerate(cluster.headend_urls):
        page = cluster.request("GET", f"{url}/v1/titles?limit=4&after={after}", role="backend").json
        assert [title["name"] for title in page["titles"]] == names[4 * index :][:4]
        after = page["next_after"]
    assert after == ""
    assert cluster.request("GET", "/v1/titles?limit=1001").status == 400


@pytest.mark.sanitized
def test_viewers_finish_a_replaced_and_a_deleted_version(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, headends=2, gateways=0)
    films = [make_film(), make_film(seed=1)]
    playbacks, catalogs = [], []
    for film in films:
        cluster.run("ingest", film, "--title", "film", "--replace")
        catalogs += read_catalog(cluster)
        playbacks.append(cluster.play("film", output=cluster.directory / film.name))
        playbacks[-1].wait_for_unit(0)
    cluster.run("delete", "film")
    assert Backend(cluster).admit(title="film").status == 404
    cluster.kill_all("headends")
    cluster.up()

    for film, playback in zip(films, playbacks):
        playback.assert_ends_without_stall()
        assert (cluster.directory / film.name).read_bytes() == film.read_bytes()
    title, replicas = catalogs[-1]
    wait_until(lambda: not any(count_replica_files(cluster, replica) for replica in replicas), "the files are removed")
    cluster.run("ingest", films[0], "--title", "film")
    assert [(info["title_id"], info["version"]) for info in cluster.run_json("titles")] == [(title["title_id"], 3)]


def test_publish_fails_after_a_slot_change_or_expiry(start_cluster: StartCluster) -> None:
    cluster = start_cluster({"headend.catalog.ingest_timeout_s": 8}, group_size=3, gateways=0)
    assert cluster.list_title_names() == []
    assert cluster.request("DELETE", "/v1/titles/unknown/ingests/0000000000000001").status == 200
    path = begin_ingest(cluster, "film")
    cluster.run("nodes", "replace", cluster.get_node(0, 1)["name"])
    body = {"renditions": [RENDITION]}
    assert "changed its node" in cluster.request("POST", path + "/publish", body).json["error"]["message"]

    wait_until(lambda: not cluster.run_json("catalog", "summary")["groups"][0]["replica_count"], "the ingest expires")
    assert "has expired" in cluster.request("POST", path + "/publish", body).json["error"]["message"]
    assert cluster.list_title_names() == []


@pytest.mark.parametrize("restarts_headends", [False, True])
def test_catalog_is_the_same_after_etcd_is_wiped(
    start_cluster: StartCluster, make_film: MakeFilm, restarts_headends: bool
) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, headends=2, gateways=0)
    for name in ("deleted", "replaced", "../千と千尋"):
        cluster.run("ingest", make_film(), "--title", name)
    playback = cluster.play("deleted")
    playback.wait_for_unit(0)
    cluster.run("ingest", make_film(seed=1), "--title", "replaced", "--replace")
    cluster.kill_node(list_replicas(cluster, "deleted")[0]["group"], 0)  # It keeps a stale commit marker.
    cluster.run("delete", "deleted")
    expected_catalog = read_catalog(cluster)
    expected_titles = cluster.request("GET", "/v1/titles").json["titles"]

    cluster.kill_all("metadata")
    if restarts_headends:
        cluster.kill_all("headends")
    shutil.rmtree(cluster.directory / "data" / "etcd-0")
    cluster.up()
    assert all(Backend(cluster).admit(title=title["name"]).status == 200 for title, _ in expected_catalog)
    for url in cluster.headend_urls:
        assert wait_for_titles(cluster, url) == expected_titles
    assert read_catalog(cluster) == expected_catalog
    assert cluster.run_json("catalog", "restore")["renamed_titles"] == []
    assert read_catalog(cluster) == expected_catalog
    assert cluster.export_title("replaced") == make_film(seed=1).read_bytes()
    playback.assert_ends_without_stall()


def test_restore_updates_an_old_etcd_backup(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    etcd_directory, backup_directory = cluster.directory / "data" / "etcd-0", cluster.directory / "data" / "backup"
    for name in ("deleted", "replaced"):
        cluster.run("ingest", make_film(), "--title", name)
    cluster.kill_all("metadata")
    shutil.copytree(etcd_directory, backup_directory)
    cluster.up()
    cluster.run("delete", "deleted")
    for name in ("added", "replaced"):
        cluster.run("ingest", make_film(seed=1), "--title", name, "--replace")
    expected_catalog = read_catalog(cluster)

    cluster.kill_all("metadata")
    shutil.rmtree(etcd_directory)
    backup_directory.rename(etcd_directory)
    cluster.up()
    cluster.run("catalog", "restore")
    assert read_catalog(cluster) == expected_catalog
    assert cluster.export_title("replaced") == make_film(seed=1).read_bytes()
