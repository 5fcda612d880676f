"""The map with which a loader finds the units of a segment at the nodes."""

import re
from pathlib import Path
from urllib.parse import urljoin

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, resume_playback
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.polling import wait_until
from tests.support.stream_records import sum_metric
from tests.support.title_tracks import list_tracks


def open_playback(cluster: LocalCluster, url: str, delivery: str) -> HlsClient:
    response = cluster.request("POST", urljoin(url, "playbacks"), {"delivery": delivery}, role=None)
    assert response.status == 200, response.body
    return HlsClient(cluster, urljoin(url, response.json["url"] + "master.m3u8"))


@pytest.mark.parametrize("parity_count", [1, 2])
def test_every_listed_sender_has_the_gateways_bytes(
    start_cluster: StartCluster, tmp_path: Path, parity_count: int
) -> None:
    cluster = start_cluster(group_size=7, parity_count=parity_count, spares=0)
    # Segments of several units, in two timescales.
    films = [
        encode_media(tmp_path / f"{rate}.mp4", f"{H264} {AAC} -s {size} -r {rate} -g {6 * rate} -sc_threshold 0", 18)
        for size, rate in (("320x180", 30), ("160x90", 25))
    ]
    client = open_playback(cluster, ingest_film(cluster, *films), "direct")
    tracks = set(re.findall(r"tracks/([^/]+)/", client.master_playlist))
    assert len(tracks) >= 3
    for track in tracks:
        segment_map = client.send_request(f"tracks/{track}/map.json").json
        nodes, first_units = segment_map["nodes"], segment_map["segment_first_units"]
        names = re.findall(r"^.*\.m4s$", client.fetch_body(f"tracks/{track}/playlist.m3u8").decode(), re.MULTILINE)
        assert (segment_map["kind"] == "video") == (track in client.video_tracks)
        assert segment_map["segment_times"][-1] / segment_map["timescale"] == pytest.approx(18, abs=0.2)
        assert len(names) == len(first_units) - 1 == 3
        for index, name in enumerate(names):
            units = range(first_units[index], first_units[index + 1])
            assert name == f"{units[0]}-{units[-1]}.m4s"
            bodies = [client.fetch_body(f"tracks/{track}/{unit}-{unit}.m4s") for unit in units]
            assert b"".join(bodies) == client.fetch_body(f"tracks/{track}/t{segment_map['segment_times'][index]}.m4s")
            for unit, body in zip(units, bodies):
                assert segment_map["unit_lengths"][unit] == pytest.approx(len(body), abs=2000)
                avoided_slots = 0
                for slot in [nodes["holders"][unit], *nodes["alternates"][unit * parity_count :][:parity_count]]:
                    url = f"{nodes['node_urls'][slot]}/units/{nodes['ticket']}/{track}/{unit}?avoid={avoided_slots}"
                    assert cluster.request("GET", url + "&deadline_ms=4000", role=None).body == body
                    avoided_slots |= 1 << slot


@pytest.mark.parametrize("delivery, extension", [("gateway", "mp4"), ("direct", "ts")])
def test_a_gateway_playback_learns_no_node(
    cluster: LocalCluster, make_film: MakeFilm, delivery: str, extension: str
) -> None:
    url = ingest_film(cluster, make_film(extension=extension))
    client = open_playback(cluster, url, delivery)
    segment_map = client.send_request(f"tracks/{client.video_tracks[0]}/map.json").json
    assert len(segment_map["segment_times"]) == 9 and "nodes" not in segment_map
    assert client.send_request("tracks/0123456789abcdef/map.json").status == 404
    response = cluster.request("POST", urljoin(url, "playbacks"), {"delivery": "push"}, role=None)
    assert response.status == 400 and "must be gateway or direct" in response.json["error"]["message"]


def test_a_conversion_keeps_the_tracks_and_takes_no_stream_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    films = [encode_media(tmp_path / f"{size}.mp4", f"{H264} {AAC} -s {size}") for size in ("320x180", "160x90")]
    url = ingest_film(cluster, *films)
    client = open_playback(cluster, url, "direct")
    stream_id = client.report_position(0)
    series = "gateway_reserved_bits_per_second"
    wait_until(lambda: sum_metric(cluster, "gateways", series) > 0, "the gateway reserves its share")
    direct_rate = sum_metric(cluster, "gateways", series)
    removed_id = list_tracks(cluster, "film", "video")[1]["track_id"]
    cluster.run("tracks", "remove", "film", removed_id)

    path = f"tracks/{removed_id}/1-1.m4s?delivery=gateway"
    assert b"mdat" in client.fetch_body(path)
    wait_until(lambda: sum_metric(cluster, "gateways", series) > 40 * direct_rate, "it reserves the whole rate")

    other_client, _ = resume_playback(cluster, url, stream_id)
    assert client.send_request(path).status == 403
    assert b"mdat" in other_client.fetch_body("0/0/1.m4s")
