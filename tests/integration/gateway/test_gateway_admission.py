"""Every way into a gateway observes its limits, and no admitted viewer is refused for them."""

import re
import time
from urllib.parse import urljoin

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, count_reservations, ingest_film, issue_url, look_up_stream
from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until


def send_start(cluster: LocalCluster, url: str, **fields: str) -> Response:
    return cluster.request("POST", urljoin(url, "playbacks"), fields, role=None)


def start_paused(cluster: LocalCluster, gateway_url: str) -> tuple[HlsClient, str]:
    """Returns the playback and its stream id."""
    client = HlsClient(cluster, issue_url(cluster, "film").replace(cluster.gateway_url, gateway_url))
    return client, client.report_position(0, "paused")


def start_two_gateways(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    """Two playbacks of "film" fit without one of the gateways."""
    cluster = start_cluster({"gateway.link_mbit": 3}, group_size=3, spares=0, gateways=2)
    ingest_film(cluster, make_film(bitrate_mbit=1))
    wait_until(lambda: count_live_gateways(cluster) == 2, "both gateways have reported")
    time.sleep(2)  # Each gets the cluster's limit with its next report.
    return cluster


def count_live_gateways(cluster: LocalCluster) -> int:
    return sum(gateway["capacity_mbit"] > 0 for gateway in cluster.request("GET", "/v1/status").json["gateways"])


def test_starts_at_several_gateways_leave_the_reserve(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_two_gateways(start_cluster, make_film)
    url = issue_url(cluster, "film")
    urls = [url.replace(cluster.gateway_url, gateway_url) for gateway_url in cluster.gateway_urls]
    assert [send_start(cluster, url).status for url in urls * 2] == [200, 200, 503, 503]


def test_ended_playback_is_admitted_again_as_a_new_one(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_two_gateways(start_cluster, make_film)
    ended, stream_id = start_paused(cluster, cluster.gateway_urls[0])
    ended.report_position(0, "stopped")
    wait_until(lambda: count_reservations(cluster) == [0], "the reservation has ended")
    start_paused(cluster, cluster.gateway_urls[0])
    other, _ = start_paused(cluster, cluster.gateway_urls[1])
    response = ended.send_request("0/0/1.m4s")
    assert response.status == 503 and "the loss of one" in response.json["error"]["message"]
    assert look_up_stream(cluster, stream_id)["state"] == "stopped"
    ended.report_position(1, "playing")
    assert ended.send_request("0/0/1.m4s").status == 503
    other.report_position(0, "stopped")
    wait_until(lambda: ended.send_request("0/0/1.m4s").status == 200, "the playback is admitted again")


def test_reserve_waits_for_the_players_of_a_lost_gateway(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_two_gateways(start_cluster, make_film)
    lost_url, other_url = cluster.gateway_urls
    clients = [start_paused(cluster, lost_url)[0] for _ in range(2)]
    url = issue_url(cluster, "film").replace(lost_url, other_url)
    cluster.kill_processes("gateway-0")
    wait_until(lambda: count_live_gateways(cluster) == 1, "the gateway is down")
    time.sleep(2)  # The other one gets its new limit.
    assert send_start(cluster, url).status == 503
    for client in clients:
        client.base_url = client.base_url.replace(lost_url, other_url)
        assert b"mdat" in client.fetch_body("0/0/0.m4s")
    time.sleep(2)  # The takeovers are reported.
    clients[0].report_position(0, "stopped")
    wait_until(lambda: send_start(cluster, url).status == 200, "a new playback gets the capacity")


def test_ended_playbacks_count_toward_the_url_limit(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1}, group_size=3, spares=0, gateways=2)
    url = ingest_film(cluster, make_film())
    ended = HlsClient(cluster, url)
    ended.report_position(0, "stopped")
    wait_until(lambda: count_reservations(cluster) == [0], "the reservation has ended")
    other = HlsClient(cluster, url.replace(cluster.gateway_url, cluster.gateway_urls[1]))
    response = ended.send_request("position", {"position_s": 1, "state": "playing"})
    assert response.status == 503 and "which is its limit" in response.json["error"]["message"]
    other.report_position(0, "stopped")
    assert b"mdat" in ended.fetch_body("0/0/1.m4s")


def test_full_gateway_resumes_its_stream_with_any_link(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.link_mbit": 1.6}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film(bitrate_mbit=1))
    _, stream_id = start_paused(cluster, cluster.gateway_url)
    assert send_start(cluster, url).status == 503
    for _ in range(8):  # Each link has one of the four worker threads.
        assert send_start(cluster, issue_url(cluster, "film"), stream_id=stream_id).status == 200


def test_resume_gets_the_rendition_that_the_gateway_can_carry(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.link_mbit": 4}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film(bitrate_mbit=2), make_film(bitrate_mbit=0.3))
    stream_id = HlsClient(cluster, url).report_position(2, "stopped")
    assert start_paused(cluster, cluster.gateway_url)[0].renditions == [0, 1]
    response = send_start(cluster, url, stream_id=stream_id)
    assert response.status == 200, response.body
    assert HlsClient(cluster, urljoin(url, response.json["url"] + "master.m3u8")).renditions == [1]


def test_loader_without_direct_delivery_gets_a_rendition_that_fits(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster({"gateway.link_mbit": 4}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film(bitrate_mbit=2), make_film(bitrate_mbit=0.3))
    cluster.kill_processes("node-0")
    path = cluster.directory / "config/node-0.toml"
    path.write_text(re.sub(r"^(public_url|unit_listen) *=.*\n", "", path.read_text(), flags=re.MULTILINE))
    cluster.start_processes("node-0")
    wait_until(lambda: "players use gateways" in cluster.run("status", check=False).stdout, "the node has no URL")
    start_paused(cluster, cluster.gateway_url)
    response = send_start(cluster, url, delivery="direct")
    assert response.status == 200, response.body
    assert HlsClient(cluster, urljoin(url, response.json["url"] + "master.m3u8")).renditions == [1]
    wait_until(lambda: count_reservations(cluster) == [2], "the first attempt has left no reservation", timeout_s=15)


def test_link_starts_a_new_playback_in_place_of_a_revoked_one(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film())
    url = issue_url(cluster, "film", "--account", "alice", "--max-streams", 1)
    for _ in range(4):
        HlsClient(cluster, url)
        (stream,) = cluster.request("GET", "/v1/accounts/alice/streams").json["streams"]
        assert cluster.request("DELETE", f"/v1/streams/{stream['stream_id']}").status == 200


def test_head_of_a_segment_map_restarts_no_stream(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    stream_id = client.report_position(0, "stopped")
    map_url = urljoin(client.base_url, f"tracks/{client.video_tracks[0]}/map.json")
    assert cluster.request("HEAD", map_url, role=None).status == 200
    assert look_up_stream(cluster, stream_id)["state"] == "stopped"


def test_downloads_do_not_change_the_groups_capacity(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film(bitrate_mbit=1))
    idle_capacity = cluster.get_status()["groups"][0]["capacity_viewers"]
    HlsClient(cluster, issue_url(cluster, "film", "--download"))
    wait_until(lambda: count_reservations(cluster) == [1], "the status has the download")
    assert cluster.get_status()["groups"][0]["capacity_viewers"] < 4 * idle_capacity
