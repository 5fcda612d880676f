"""Accounts, through the CLI, the HTTP API and a gateway."""

import shutil
from urllib.parse import urljoin

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.subscription import use_grant

ACCOUNT = "customer 17/é"


def list_stream_ids(cluster: LocalCluster, account: str = ACCOUNT) -> list[str]:
    return [stream["stream_id"] for stream in cluster.run_json("accounts", "streams", account)]


def test_streams_positions_and_limit_span_groups(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=4, headends=2, spares=0)
    for seed, title in enumerate(("first", "second")):
        cluster.run("ingest", make_film(seed=seed), "--title", title)
    backend = Backend(cluster)
    other_id = backend.admit(title="first", account="other").json["stream_id"]
    starts = [("first", 8), ("second", 6), ("first", 4)]
    ids = [use_grant(backend.admit(title=title, start_s=start_s, account=ACCOUNT).json) for title, start_s in starts]
    assert list_stream_ids(cluster) == ids[::-1]
    positions = cluster.run_json("accounts", "positions", ACCOUNT)
    assert [(stream["title"], stream["position_s"]) for stream in positions] == [("first", 4), ("second", 6)]

    assert backend.admit(title="first", max_streams=2).status == 400
    latest_id = use_grant(backend.admit(title="second", account=ACCOUNT, max_streams=2).json)
    wait_until(lambda: list_stream_ids(cluster) == [latest_id, ids[2]], "the two oldest streams are revoked")
    player = HlsClient(cluster, issue_url(cluster, "first", "--account", ACCOUNT, "--max-streams", 1))
    player_id = player.report_position(0)
    wait_until(lambda: list_stream_ids(cluster) == [player_id], "only the player's stream is active")

    cluster.kill_node(1, 0)
    assert list_stream_ids(cluster, "other") == [other_id]
    for slot in (1, 2):
        cluster.kill_node(1, slot)
    assert cluster.request("GET", "/v1/accounts/other/streams").json["error"]["code"] == "unavailable"


def test_title_lookup_of_a_gateway_omits_the_replicas(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    location = cluster.request("GET", "/v1/titles/film").json
    assert location["replicas"]
    assert cluster.request("GET", "/v1/titles/film?replicas=false&cached=true").json == location | {"replicas": []}


def test_revocations_survive_a_restart_without_etcd(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    links = [cluster.run_json("url", "film", "--account", account) for account in ("other", "other", ACCOUNT)]
    players = [HlsClient(cluster, link["url"]) for link in links]

    def reload_links() -> list[int]:
        return [cluster.request("GET", link["url"], role=None).status for link in links]

    def report_positions() -> list[int]:
        return [player.send_request("position", {"position_s": 0, "state": "playing"}).status for player in players]

    assert len(cluster.run_json("accounts", "revoke-url", links[0]["link_id"])) == 1
    assert [stream["state"] for stream in cluster.run_json("accounts", "revoke", ACCOUNT)] == ["revoked"]
    wait_until(lambda: report_positions() == [403, 200, 403], "the revoked players are evicted")
    assert reload_links() == [403, 200, 403]

    cluster.down()
    for directory in cluster.directory.glob("data/etcd-*"):
        shutil.rmtree(directory)
    cluster.up()
    assert reload_links() == [403, 200, 403]
    assert [stream["state"] for stream in cluster.run_json("accounts", "positions", ACCOUNT)] == ["revoked"]
    assert cluster.request("GET", issue_url(cluster, "film", "--account", ACCOUNT), role=None).status == 200


def test_positions_list_a_playback_as_soon_as_its_start_is_answered(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    link_url, token = issue_url(cluster, "film", "--account", "customer"), cluster.issue_token("backend")
    HlsClient(cluster, link_url).report_position(
        0, "paused"
    )  # The gateway needs no node for a title that it has loaded.
    for _ in range(12):
        stream_id = cluster.request("POST", urljoin(link_url, "playbacks"), {}, role=None).json["stream_id"]
        [listed] = cluster.request("GET", "/v1/accounts/customer/positions", token=token).json["streams"]
        assert listed["stream_id"] == stream_id
        assert cluster.request("DELETE", f"/v1/streams/{stream_id}", token=token).status == 200
