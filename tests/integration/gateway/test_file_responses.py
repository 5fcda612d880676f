"""A gateway answers ranges, preconditions and content negotiation as a file server does."""

import gzip
import http.client
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film

Answer = tuple[int, http.client.HTTPMessage, bytes]


@pytest.fixture
def client(start_cluster: StartCluster, make_film: MakeFilm) -> HlsClient:
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    return HlsClient(cluster, ingest_film(cluster, make_film()))


def send_request(url: str, method: str = "GET", **headers: str) -> Answer:
    parts = urlsplit(url)
    with closing(http.client.HTTPConnection(parts.netloc)) as connection:
        target = url[url.index(parts.path) :]
        connection.request(method, target, headers={name.replace("_", "-"): value for name, value in headers.items()})
        response = connection.getresponse()
        return response.status, response.headers, response.read()


@pytest.mark.sanitized
def test_ranges_from_two_gateways_join(client: HlsClient) -> None:
    for path in ("0/0/1.m4s", "0/1/1.m4s", "0/0/init.mp4", "0/0/playlist.m3u8"):
        url = client.base_url + path
        other_url = url.replace(client.cluster.gateway_urls[0], client.cluster.gateway_urls[1])
        _, headers, body = send_request(url)
        for text, expected in (("100-", body[100:]), ("7-99", body[7:100]), ("-50", body[-50:]), ("0-9999999", body)):
            status, range_headers, part = send_request(other_url, range=f"bytes={text}", if_range=headers["etag"])
            assert (status, part) == (206, expected)
            assert range_headers["content-range"].endswith(f"/{len(body)}")
        assert send_request(url, range="bytes=5-", if_range='"other"')[::2] == (200, body)
        status, range_headers, _ = send_request(url, range=f"bytes={len(body)}-")
        assert (status, range_headers["content-range"]) == (416, f"bytes */{len(body)}")


def test_preconditions_compare_the_entity_tag_but_skip_no_revocation(client: HlsClient) -> None:
    url = client.base_url + "0/0/1.m4s"
    tag = send_request(url)[1]["etag"]
    assert send_request(client.base_url + "0/0/2.m4s")[1]["etag"] != tag
    assert send_request(url, if_none_match=f'"other", W/{tag}')[::2] == (304, b"")
    assert send_request(url, if_none_match='"other"')[0] == 200
    assert [send_request(url, if_match=value)[0] for value in (tag, '"other"')] == [200, 412]
    client.cluster.request("DELETE", f"/v1/streams/{client.report_position(0)}")
    assert send_request(url, if_none_match=tag)[0] == 403


def test_only_text_is_compressed(client: HlsClient) -> None:
    for path in ("master.m3u8", "manifest.mpd", "0/0/playlist.m3u8"):
        _, plain_headers, expected_body = send_request(client.base_url + path, accept_encoding="gzip;q=0, br")
        _, headers, body = send_request(client.base_url + path, accept_encoding="br, GZIP;q=0.5")
        assert gzip.decompress(body) == expected_body and headers["content-encoding"] == "gzip"
        assert headers["etag"] != plain_headers["etag"] and "accept-encoding" in headers["vary"]
    for path in ("0/0/init.mp4", "0/0/0.m4s"):
        assert "content-encoding" not in send_request(client.base_url + path, accept_encoding="gzip")[1]


def test_query_may_have_the_characters_that_browsers_leave_unencoded(client: HlsClient) -> None:
    expected_body = client.fetch_body("master.m3u8")
    for query in ("a[0]=1", "a=x|y", "a={b}", "a=^`\\", "a=100%", 'CMCD=sid="1"'):
        assert send_request(f"{client.base_url}master.m3u8?{query}")[::2] == (200, expected_body)


def test_player_that_sends_credentials_may_read_the_responses(client: HlsClient) -> None:
    origin = "https://shop.example.net"
    for method in ("GET", "OPTIONS"):
        _, headers, _ = send_request(
            client.base_url + "master.m3u8", method, origin=origin, access_control_request_headers="cmcd-object"
        )
        assert (headers["access-control-allow-origin"], headers["access-control-allow-credentials"]) == (origin, "true")
    assert headers["access-control-allow-headers"] == "cmcd-object"
