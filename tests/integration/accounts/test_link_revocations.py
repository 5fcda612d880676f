"""A link's revocation ends exactly the playbacks of that link."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import (
    call_required_api,
    fail_nodes,
    find_distinct_owners,
    get_metric,
    get_stream,
    list_gateway_addresses,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_redundancy,
)
from tests.support.config_files import get_port, replace_in_config
from tests.support.gateway_playback import LinkPlayback, RefusablePlayback, open_link, sign_link, sign_link_path
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.polling import wait_until
from tests.support.tcp_proxies import TcpProxy
from tests.support.title_transfers import ingest_title


def test_link_revocations_spare_viewer_of_later_link(start_cluster):
    """A backend admits a stream without a link. The customer resumes it through one link, and later through a second.
    The first link is then revoked.
    Expected: the second link's playback continues, since a link covers only what it started or resumed last.
    """
    cluster = start_cluster(spares=0)
    claims = {"title": "film", "account": "customer"}
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
    stream_id = call_required_api(cluster, "POST", "/v1/streams", claims)["stream_id"]
    earlier_link, later_link = sign_link(cluster, **claims), sign_link(cluster, **claims)
    open_link(cluster, earlier_link, stream_id=stream_id).report_position(5, "stopped")
    playback = open_link(cluster, later_link, stream_id=stream_id)
    playback.report_position(5, "playing")
    call_required_api(cluster, "DELETE", "/v1/urls/" + earlier_link["link_id"])
    time.sleep(1)
    actual = get_stream(cluster, stream_id)["state"], playback.fetch_file("0/0/3.m4s")[0]
    assert actual == ("playing", 200), f"state={actual[0]} and HTTP {actual[1]}"


def test_link_revocations_refuse_head_request(start_cluster):
    """HEAD of a revoked playback's file must get 403, as GET does."""
    cluster = start_cluster()
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 1, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    assert cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation"
    time.sleep(2)
    method = "HEAD"
    statuses = {
        uri: send_request(playback.address, method, playback.path + uri)[0] for uri in ("master.m3u8", "0/0/1.m4s")
    }
    assert set(statuses.values()) == {403}, statuses


def test_link_revocations_hold_during_pending_renewal(start_cluster):
    """A revoked playback must get 403 for every file, also if two nodes were down for 7 s during its pause."""
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="film", account="customer"))
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(3)
    stopped_nodes = list_group_nodes(cluster, 0)[:2]
    cluster.kill_processes(*stopped_nodes)
    time.sleep(7)
    cluster.start_processes(*stopped_nodes)
    wait_for_redundancy(cluster, 1)
    time.sleep(5)
    status, content = cluster.call_api("DELETE", "/v1/accounts/customer/streams")
    assert status == 200 and len(content["streams"]) == 1, f"revocation: {status} {content}"
    time.sleep(5)
    statuses = {
        uri: playback.fetch_file(uri)[0]
        for uri in ("master.m3u8", "0/0/init.mp4", "0/0/1.m4s", "0/0/2.m4s", "0/1/2.m4s")
    }
    assert set(statuses.values()) == {403}, statuses


def open_links(cluster, links):
    return {name: send_request(cluster.gateway_address, "GET", link["hls_path"])[0] for name, link in links.items()}


def test_link_revocations_work_after_power_loss(start_cluster):
    """All processes are killed and started again, except one node. A link and an account are revoked. The last node
    then starts, and with full redundancy both revocations are repeated until they succeed.
    Expected: both links get HTTP 403.
    """
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.3, 1))
    links = {
        "revoked link": cluster.call_api("POST", "/v1/urls", {"title": "film"})[1],
        "link of revoked account": cluster.call_api("POST", "/v1/urls", {"title": "film", "account": "customer"})[1],
    }
    paths = ["/v1/urls/" + links["revoked link"]["link_id"], "/v1/accounts/customer/streams"]
    names = ["etcd-0", "headend-0", "gateway-0", *list_group_nodes(cluster, 0)]
    cluster.kill_processes(*names)
    cluster.start_processes(*names[:-1])
    wait_until(lambda: any(group["is_admitting"] for group in poll_status(cluster)["groups"]), "admission", 30)
    print("first revocations:", [cluster.call_api("DELETE", path)[0] for path in paths])
    print("links:", open_links(cluster, links))
    cluster.start_processes(names[-1])
    wait_for_redundancy(cluster, 1)
    time.sleep(2)
    for path in paths:
        wait_until(lambda: cluster.call_api("DELETE", path)[0] == 200, f"success of DELETE {path}", 30)
    statuses = open_links(cluster, links)
    assert set(statuses.values()) == {403}, statuses


def test_link_revocations_hold_with_two_nodes_down(start_cluster):
    """A second group was added after the revocation. Six of the oldest group's eight nodes answer, which
    docs/accounts.md calls available, and account lists succeed.
    Expected: the link gets HTTP 403.
    """
    cluster = start_cluster(spares=8)
    film = generate_film(cluster, "film.mp4", 20, 0.3, 1)
    ingest_title(cluster, "old", film)
    link = cluster.call_api("POST", "/v1/urls", {"all_titles": True})[1]
    assert cluster.call_api("DELETE", "/v1/urls/" + link["link_id"])[0] == 200, "the revocation failed"
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    ingest_title(cluster, "new", film)
    fail_nodes(cluster, *list_group_nodes(cluster, 0)[:2])
    assert cluster.call_api("GET", "/v1/accounts/customer/positions")[0] == 200, "group 0 is unavailable"
    response = send_request(cluster.gateway_address, "POST", link["link_path"] + "playbacks", {"title": "new"})
    assert response[0] == 403, format_response(*response)


class AdmissionProxy(TcpProxy):
    admission_arrived = threading.Event()

    def delay_data(self, data):
        if data.startswith(b"POST /v1/streams "):
            self.admission_arrived.set()
            time.sleep(0.2)


@pytest.mark.isolated
def test_link_revocations_cover_concurrent_start(start_cluster):
    """A proxy delays the gateway's admission request by 200 ms, as one TCP retransmission does. The revocation runs in
    that interval, after the gateway has checked the URL.
    Expected: the playback is refused, or gets no segment 5 s after the revocation.
    """
    cluster = start_cluster(group_size=3, spares=0)
    with ThreadPoolExecutor(1) as executor:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.2, 1))
        proxy = AdmissionProxy(get_port(cluster.headend_addresses[0]))
        cluster.kill_processes("gateway-0")
        replace_in_config(cluster, "gateway-0", f":{proxy.target_port}'", f":{proxy.port}'")
        cluster.start_processes("gateway-0")
        link = call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"})
        wait_until(lambda: RefusablePlayback(cluster, link).can_fetch_segment(0), "segment before the revocation", 20)
        proxy.admission_arrived.clear()
        start = executor.submit(RefusablePlayback, cluster, link)
        assert proxy.admission_arrived.wait(10), "the gateway sent no admission request"
        call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
        time.sleep(5)
        has_segment = start.result().can_fetch_segment(10)
    assert not has_segment, f"has_segment={has_segment}"


def test_link_revocations_cover_resumed_stream(start_cluster):
    """Regression: a playback that resumed an earlier stream through a URL keeps playing after that URL is revoked.
    Expected: the playback gets no segment 5 s after the revocation.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    links = [call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"}) for _ in range(2)]
    stream_id = RefusablePlayback(cluster, links[0]).report_position(1, "stopped")
    playback = RefusablePlayback(cluster, links[1], **({"stream_id": stream_id}))
    assert playback.can_fetch_segment(0), f"no segment before the revocation; status={playback.status}"
    call_required_api(cluster, "DELETE", f"/v1/urls/{links[1]['link_id']}")
    time.sleep(5)
    response = playback.fetch_file("0/0/20.m4s")
    assert response[0] == 403, format_response(*response)


def test_link_revocations_refuse_title_listing(start_cluster):
    """Regression: a revoked URL for the whole catalog still lists titles, including one that was saved after the
    revocation.
    Expected: GET /links/TOKEN/titles gets HTTP 403.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = generate_film(cluster, "film.mp4", 6, 0.2, 1)
    ingest_title(cluster, "earlier", film)
    link = call_required_api(cluster, "POST", "/v1/urls", {"all_titles": True})
    call_required_api(cluster, "DELETE", f"/v1/urls/{link['link_id']}")
    ingest_title(cluster, "later", film)
    method, resource, body = ("GET", "titles", None)
    status, content = send_request(cluster.gateway_address, method, link["link_path"] + resource, body)
    names = [title["name"] for title in content.get("titles", [])]
    assert status == 403, f"HTTP {status} with titles={names}"


def test_link_revocations_cover_interrupted_resume(start_cluster):
    """Trigger: a stopped playback's title has moved to another group. The owner of the stream's home group crashes
    during a renewal, after it has asked the other owner for the reservation; a pause of 0.3 s of that owner widens
    the window. The account is then revoked with everything healthy. Later the title is in the stream's home group
    again.
    Expected: the stream is revoked, and its playback URL gets HTTP 403.
    """
    cluster = start_cluster(headends=2, groups=2, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 40, 0.3, 1))
    [home_group] = list_replica_groups(cluster, "film")
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(10, "stopped")
    cluster.run("groups", "drain", home_group, "--wait")
    cluster.run("groups", "drain", home_group, "--cancel")
    owners = wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    request = {"resume_epoch": get_stream(cluster, playback.stream_id)["resume_epoch"]}
    address = cluster.headend_addresses[int(owners[home_group][-1])]
    cluster.signal_process(owners[1 - home_group], signal.SIGSTOP)
    send_request(address, "POST", f"/v1/streams/{playback.stream_id}/renew", request, cluster.token, timeout_s=0.3)
    cluster.kill_processes(owners[home_group])
    cluster.signal_process(owners[1 - home_group], signal.SIGCONT)
    cluster.start_processes(owners[home_group])
    time.sleep(5)
    wait_until(lambda: cluster.call_api("DELETE", "/v1/accounts/customer/streams")[0] == 200, "revocation", 30)
    state = get_stream(cluster, playback.stream_id)["state"]
    cluster.run("groups", "drain", 1 - home_group, "--wait")
    statuses = [playback.fetch_file(f"0/0/{index}.m4s")[0] for index in (8, 12, 16)]
    assert state == "revoked" and statuses == [403] * 3, f"state={state} and statuses={statuses}"


def test_link_revocations_hold_on_previous_gateway(start_cluster):
    """A player fetches a segment from gateway-0, requests nothing for 5 s, and continues on gateway-1. The stream is
    revoked.
    Expected: gateway-0 frees its reservation after the takeover, and answers 403 to every request after the
    revocation.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
    addresses = list_gateway_addresses(cluster, 2)
    playback = LinkPlayback(addresses[0], sign_link_path(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    time.sleep(5)
    playback.address = addresses[1]
    playback.fetch_required_file("0/0/1.m4s")
    time.sleep(3)
    assert cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation"
    time.sleep(20)
    reserved_rate = get_metric(cluster.read_config("gateway-0")["metrics_listen"], "gateway_reserved_bits_per_second")
    playback.address = addresses[0]
    statuses = {uri: playback.fetch_file(uri)[0] for uri in ("master.m3u8", "0/0/init.mp4", "0/0/3.m4s")}
    assert reserved_rate == 0 and set(statuses.values()) == {
        403
    }, f"reserved_bits_per_second={reserved_rate:.0f} and {statuses}"
