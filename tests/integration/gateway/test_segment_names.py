"""A segment's name never gets other media, even if the playlist came from another release."""

import base64
import hmac
import json
import re
from pathlib import Path

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.media_samples import AAC, H264, encode_media

# PlaybackClaims.segment_indexes with one entry, which has a checksum, and the tag of duration_s.
SEGMENT_INDEXES = re.compile(rb"\x5a\x05\x15....(?=\x68)", re.DOTALL)
STILL_PICTURE = "-vf \"select='not(between(t,4,12))'\" -fps_mode vfr -g 1000"


def replace_segment_indexes(client: HlsClient, replacement: bytes) -> None:
    """Gives `client` the token that a release with these encoded segment indexes would have issued."""
    token = client.base_url.split("/")[-2]
    key_id, payload, _ = token.split(".")
    claims, match_count = SEGMENT_INDEXES.subn(lambda _: replacement, base64.urlsafe_b64decode(payload + "=="))
    assert match_count == 1
    keys = json.loads(client.cluster.key_file.with_name("gateway-keys.json").read_text())
    text = f"{key_id}.{base64.urlsafe_b64encode(claims).decode().rstrip('=')}"
    message = f"stripecast.proto.PlaybackClaims.{text}".encode()
    signature = base64.urlsafe_b64encode(hmac.digest(base64.b64decode(keys["keys"][0]["secret"]), message, "sha256"))
    client.base_url = client.base_url.replace(token, f"{text}.{signature.decode().rstrip('=')}")


def assert_is_refused(client: HlsClient) -> None:
    for path in ("0/0/1.m4s", "0/0/playlist.m3u8", "manifest.mpd"):
        response = client.send_request(path)
        assert response.status == 404 and "other segments" in response.json["error"]["message"]


def test_playback_with_other_segment_boundaries_is_refused(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    replace_segment_indexes(client, b"\x5a\x05\x15\0\0\0\1")
    assert_is_refused(client)


def test_playback_of_an_earlier_release_continues_only_if_all_releases_agree(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    expected_segment = client.fetch_body("0/0/1.m4s")
    replace_segment_indexes(client, b"")
    assert client.fetch_body("0/0/1.m4s") == expected_segment

    for title, arguments in (("slides", STILL_PICTURE), ("cut", "-output_ts_offset -1.4")):
        cluster.run("ingest", encode_media(tmp_path / f"{title}.mp4", f"{H264} {AAC} {arguments}", duration_s=20))
        client = HlsClient(cluster, issue_url(cluster, title))
        assert b"mdat" in client.fetch_body("0/0/1.m4s")
        replace_segment_indexes(client, b"")
        assert_is_refused(client)


def test_playback_of_an_earlier_release_keeps_its_decode_times(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The video follows the audio's first frame by 21 ms, which 0.3.0 did not add to its decode times."""

    def read_decode_time(segment: bytes) -> int:
        return int.from_bytes(segment[segment.index(b"tfdt") + 8 :][:8], "big")

    def read_edit_time(init_segment: bytes) -> int:
        if b"elst" not in init_segment:
            return 0
        entry = init_segment[init_segment.index(b"elst") + 4 :]
        return int.from_bytes(entry[16:24] if entry[0] == 1 else entry[12:16], "big")

    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, encode_media(tmp_path / "film.ts", f"{H264} {AAC}")))

    def fetch_times() -> list[int]:
        decode_times = [read_decode_time(client.fetch_body(f"0/0/{index}.m4s")) for index in (0, 1)]
        return [*decode_times, read_edit_time(client.fetch_body("0/0/init.mp4"))]

    times = fetch_times()
    replace_segment_indexes(client, b"")
    assert times[0] > 0 and fetch_times() == [time - times[0] for time in times]
