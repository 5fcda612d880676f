"""The admission promise and the backend's stream API, on real processes."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas


def fill_cluster(backend: Backend) -> list[Any]:
    """Admits streams at spread positions until every position is refused, and returns their grants."""
    grants: list[Any] = []
    while True:
        responses = [backend.admit(title="film", start_s=start_s) for start_s in range(0, 60, 3)]
        grants += [response.json for response in responses if response.status == 200]
        if all(response.status != 200 for response in responses):
            return grants


def test_full_cluster_refuses_only_new_viewers_also_after_a_headend_restart(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    settings = {"headend.catalog.mirrors": "off", "headend.admission.reconnect_grace_s": 600}
    cluster = start_cluster(settings, link_mbit=10, headends=2)
    # The forecast ignores titles with fewer than 4 streams, so the capacity depends on neither time nor position.
    titles = [f"clip-{index}" for index in range(17)]
    for title in titles:
        cluster.run("ingest", make_film(duration_s=8), "--title", title)
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    backend = Backend(cluster)
    playback = cluster.play("film")
    playback.wait_for_unit(0)
    responses = [backend.admit(title=title) for title in 3 * titles]
    grants = [response.json for response in responses if response.status == 200]
    assert 10 <= len(grants) <= 50

    cluster.kill_all("headends")
    cluster.up()
    for grant in grants:
        assert backend.call("POST", grant["stream_id"], "resume").json["start_s"] == grant["start_s"]
    for _ in cluster.headend_urls:
        refusal = backend.admit(title=titles[-1])
        assert refusal.json["error"]["code"] == "resource_exhausted"
        assert "resource=link" in refusal.json["error"]["message"]
        assert 0.5 <= refusal.json["error"]["retry_after_s"] <= int(refusal.headers["Retry-After"]) <= 2
    assert backend.call("DELETE", grants[0]["stream_id"]).json["state"] == "revoked"
    assert [backend.admit(title=titles[0]).status for _ in range(2)] == [200, 503]
    playback.wait_for_unit(playback.unit_indexes[-1] + 4)
    assert playback.stall_count == 0


def test_mirror_layer_admits_more_viewers_whose_reservations_survive_a_headend_restart(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    settings = {"headend.catalog.max_storage_overhead": 1.45, "headend.admission.reconnect_grace_s": 600}
    cluster = start_cluster(settings, link_mbit=10, headends=2)
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    backend = Backend(cluster)
    unmirrored_grants = fill_cluster(backend)
    wait_until(lambda: list_replicas(cluster, "film")[0]["mirror_level"] >= 1, "a mirror layer exists")
    for grant in unmirrored_grants:
        backend.call("DELETE", grant["stream_id"])
    grants = fill_cluster(backend)
    assert 10 <= len(unmirrored_grants) < len(grants) <= 50

    def wait_for_utilization() -> float:
        def read_full_group() -> Any:
            group = cluster.get_status()["groups"][0]
            return group if group["admitted_viewers"] == len(grants) else None

        full_group: Any = wait_until(read_full_group, "all reservations are counted")
        return float(full_group["utilization"])

    utilization = wait_for_utilization()
    cluster.kill_all("headends")
    cluster.up()
    # Without its mirror level, each reservation would cost 18% more.
    assert wait_for_utilization() == pytest.approx(utilization, rel=0.05)
    for grant in grants:
        assert backend.call("POST", grant["stream_id"], "resume").json["start_s"] == grant["start_s"]


@pytest.mark.parametrize("mirror_level", [0, 1, 6])
def test_group_that_one_title_fills_stays_full_and_plays_through_a_headend_restart(
    start_cluster: StartCluster, make_film: MakeFilm, mirror_level: int
) -> None:
    cluster = start_cluster(link_mbit=10, headends=2)
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    viewer_capacity = 0
    while list_replicas(cluster, "film")[0]["mirror_level"] < mirror_level:
        preparation = cluster.run_json("titles", "prepare", "film", "--viewers", viewer_capacity + 1)
        viewer_capacity = preparation["capacity_viewers"]
    # A further layer would add capacity during the test, and a refused crowd's layers may exceed any storage budget.
    cluster.kill_all("headends")
    cluster.up({"headend.catalog.mirrors": "off"})
    backend = Backend(cluster)
    playback = cluster.play("film", "--from", 40)
    playback.wait_for_unit(20)
    grants = fill_cluster(backend)
    # A burst of admissions can be refused before the group is full.
    playback.wait_for_unit(playback.unit_indexes[-1] + 1)
    grants += fill_cluster(backend)
    assert 10 <= len(grants) <= 50

    cluster.kill_all("headends")
    cluster.up()
    for grant in grants:
        assert backend.call("POST", grant["stream_id"], "resume").json["start_s"] == grant["start_s"]
    # The resumes move the playheads, and with them the forecast, so a few more streams may fit, or a few fewer.
    assert len(fill_cluster(backend)) <= 0.15 * len(grants)
    wait_until(
        lambda: backend.admit(title="film").json.get("error", {}).get("code") == "resource_exhausted", "a refusal", 5
    )
    for grant in grants[::2]:
        assert backend.call("DELETE", grant["stream_id"]).json["state"] == "revoked"
    wait_until(lambda: fill_cluster(backend), "the released capacity admits a stream", 5)
    playback.assert_ends_without_stall()
    assert list_replicas(cluster, "film")[0]["mirror_level"] == mirror_level


def test_reservation_of_a_crashed_viewer_lapses_and_its_position_stays(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 1})
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    playback = cluster.play("film", "--from", 10)
    playback.wait_for_unit(5)
    assert backend.call("GET", playback.stream_id).json["state"] == "playing"
    playback.kill()
    wait_until(lambda: backend.call("GET", playback.stream_id).json["state"] == "stopped", "the reservation lapses")

    resumed = cluster.play("--resume", playback.stream_id)
    resumed.assert_ends_without_stall()
    assert playback.unit_indexes[-1] - resumed.unit_indexes[0] in (0, 1)
    wait_until(lambda: cluster.get_status()["groups"][0]["admitted_viewers"] == 0, "the reservation ends", 10)


def test_repeated_idempotency_key_gets_one_stream(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(headends=3)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)

    def admit_account(account: str) -> str:
        return str(backend.admit(title="film", account=account, idempotency_key="order-1").json["stream_id"])

    with ThreadPoolExecutor(9) as executor:
        (stream_id,) = set(executor.map(admit_account, ["käyttäjä-1"] * 9))
    assert admit_account("another") != stream_id
    info = backend.call("GET", stream_id).json
    assert (info["account"], info["title"]) == ("käyttäjä-1", "film")
    wait_until(lambda: cluster.get_status()["groups"][0]["admitted_viewers"] == 2, "two streams are reserved", 10)


@pytest.mark.sanitized
def test_resume_and_revocation_evict_the_viewer(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    backend = Backend(cluster)
    first = cluster.play("film")
    first.wait_for_unit(0)
    second = cluster.play("--resume", first.stream_id)
    assert first.wait_for_exit(20) != 0
    assert "resumed by another viewer" in str(first.events)

    second.wait_for_unit(1)
    assert backend.call("DELETE", first.stream_id).status == 200
    assert second.wait_for_exit(20) != 0
    assert "revoked" in str(second.events)
    assert backend.call("POST", first.stream_id, "resume").status == 403


def test_delayed_resume_does_not_evict_a_later_viewer(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    stream_id = backend.admit(title="film", start_s=10).json["stream_id"]
    delayed_request = {"viewer_epoch": backend.call("GET", stream_id).json["viewer_epoch"]}
    playback = cluster.play("--resume", stream_id)
    playback.wait_for_unit(5)
    assert backend.call("POST", stream_id, "resume", body=delayed_request).status == 409
    playback.assert_ends_without_stall()


def test_invalid_requests_name_their_cause(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    for response, status, cause in [
        (backend.admit(), 400, "title"),
        (backend.admit(title="missing"), 404, "missing"),
        (backend.admit(title="film", rendition=1), 404, "rendition 1"),
        (backend.admit(title="film", title_version=9), 404, "version"),
        (backend.admit(title="film", start_s=-1), 400, "-1"),
        (backend.admit(title="film", start_s=1e300), 400, "lasts"),
        (backend.admit(title="film", start_s="0"), 400, "start_s"),
        (backend.admit(title="film", account="a" * 129), 400, "128 bytes"),
        (backend.call("GET", "xyz"), 400, "hexadecimal"),
        (backend.call("POST", "f" * 16, "resume"), 404, "does not exist"),
        (backend.call("POST", "0" * 16, "renew"), 400, "resume_epoch"),
        (cluster.request("POST", "/v1/streams", {"title": "film"}, role="ingest"), 403, "backend"),
    ]:
        assert response.status == status, response.json
        assert cause in response.json["error"]["message"]
