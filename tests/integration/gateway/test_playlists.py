"""What HLS playlists and DASH manifests state about a title."""

from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.hls_conformance import check_presentation, parse_tags
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, SAMPLES, encode_media, generate_sample
from tests.support.programs import REPOSITORY


def test_playlists_describe_tracks_and_keep_user_text_as_text(cluster: LocalCluster, tmp_path: Path) -> None:
    arguments = SAMPLES["subtitles.mkv"] + " -metadata:s:a:0 'title=\"<Режија>\"\n#EXT&' -c:a:1 ac3"
    title = '../"<b>Филм</b>" & ?#%'
    cluster.run("ingest", encode_media(tmp_path / "film.mkv", arguments), "--title", title)
    client = HlsClient(cluster, issue_url(cluster, title))
    assert 'NAME="\'<Режија>\' #EXT&",LANGUAGE="en",DEFAULT=YES' in client.master_playlist
    assert 'CODECS="avc1.64000c,ac-3,mp4a.40.2",RESOLUTION=320x180,FRAME-RATE=25.000' in client.master_playlist
    assert 'CODECS="avc1.64000c,mp4a.40.2"' in client.master_playlist
    assert client.fetch_durations("0/0") == pytest.approx([2, 2, 2, 1], abs=0.03)
    assert "Fish &amp; <i>chips</i> --&gt; 2 &lt; 3" in client.fetch_body("subtitles/0/cues.vtt").decode()
    manifest = client.send_request("manifest.mpd")
    assert manifest.headers["access-control-allow-origin"] == "*"
    labels = [label.text for label in ElementTree.fromstring(manifest.body).findall(".//{*}Label")]
    assert labels == ["'<Режија>' #EXT&", "fra", "srp"]


def test_playlists_and_init_segments_follow_rfc_8216(cluster: LocalCluster, tmp_path: Path) -> None:
    arguments = SAMPLES["variable-rate.mkv"] + " -c:a pcm_s16le -metadata:s:a 'title=Cafe\u0301\u0085noir'"
    client = HlsClient(cluster, ingest_film(cluster, encode_media(tmp_path / "film.mkv", arguments, 10)))
    assert 'NAME="Caf\u00e9 noir"' in client.master_playlist and "FRAME-RATE=25.000" in client.master_playlist
    assert b"iso6" in client.fetch_body("0/0/init.mp4").partition(b"moov")[0]


def test_playlists_state_the_longest_segment_of_any_rendition(cluster: LocalCluster, tmp_path: Path) -> None:
    encodes = [encode_media(tmp_path / f"{size}.mp4", f"{H264} -an -g {size}") for size in (50, 125)]
    client = HlsClient(cluster, ingest_film(cluster, *encodes))
    assert b"#EXT-X-TARGETDURATION:5\n" in client.fetch_body("0/0/playlist.m3u8")
    assert b'minBufferTime="PT5.000S"' in client.fetch_body("manifest.mpd")


def test_source_without_a_file_type_box_gets_one(cluster: LocalCluster, tmp_path: Path) -> None:
    path = generate_sample(tmp_path, "fragmented.mp4")
    path.write_bytes(path.read_bytes().replace(b"ftyp", b"free", 1))
    check_presentation(HlsClient(cluster, ingest_film(cluster, path)))


def test_encrypted_title_has_a_key_tag_also_without_a_pssh_box(cluster: LocalCluster, tmp_path: Path) -> None:
    content = (REPOSITORY / "tests/browser/encrypted.mp4").read_bytes().replace(b"\x11" * 16, b"\xab" * 16)
    playlists = []
    for box_type in ("pssh", "free"):
        (tmp_path / f"{box_type}.mp4").write_bytes(content.replace(b"pssh", box_type.encode()))
        cluster.run("ingest", tmp_path / f"{box_type}.mp4")
        client = HlsClient(cluster, issue_url(cluster, box_type))
        check_presentation(client)
        playlists.append(client.fetch_body("0/0/playlist.m3u8").decode())
    assert playlists[0] == playlists[1] and f"KEYID=0x{'AB' * 16}" in playlists[0]


def test_one_track_of_each_language_is_autoselected(cluster: LocalCluster, tmp_path: Path) -> None:
    arguments = f"{H264} {AAC} -map 0 -disposition:a:0 0 -disposition:a:1 default"
    for index, language in enumerate(("eng", "eng", "fra", "fra")):
        arguments += f" -map 1 -metadata:s:a:{index} language={language}"
    client = HlsClient(cluster, ingest_film(cluster, encode_media(tmp_path / "film.mkv", arguments, 2)))
    assert [tag["AUTOSELECT"] for tag in parse_tags(client.master_playlist, "MEDIA")] == ["NO", "YES", "YES", "NO"]


def test_bandwidth_includes_subtitles(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "long.srt").write_text("1\n00:00:00,000 --> 00:00:01,000\n" + "text\n" * 400)
    path = encode_media(tmp_path / "film.mkv", f"-i long.srt {H264} -an", 2)
    check_presentation(HlsClient(cluster, ingest_film(cluster, path)))


def test_ingest_warns_of_renditions_with_unequal_durations(cluster: LocalCluster, tmp_path: Path) -> None:
    short, long = (encode_media(tmp_path / f"{duration_s}.mp4", f"{H264} -an", duration_s) for duration_s in (2, 7))
    assert "durations differ by 5 s" in cluster.run("ingest", short, long, "--title", "unequal").stderr
    assert cluster.run("ingest", long, long, "--title", "equal").stderr == ""
