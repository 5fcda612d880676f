"""Shaka Packager's encrypted output is divided into units without a key, and keeps its signalling."""

import base64
import json
import re
import subprocess
import tarfile
from collections.abc import Callable
from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.support.hls_conformance import check_presentation, parse_boxes, parse_tags
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, assert_refused
from tests.support.title_tracks import check_export_hashes, count_samples, get_title, list_fragments, list_tracks

KEYS = {"video": bytes(range(16)).hex(), "audio": bytes(range(16, 32)).hex(), "high video": bytes(range(32, 48)).hex()}
WIDEVINE = "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"
PLAYREADY = "urn:uuid:9a04f079-9840-4286-ab92-e65be0885f95"
FAIRPLAY = "urn:uuid:94ce86fb-07ff-4f43-adb8-93d2fa968ca2"
FAIRPLAY_FORMAT = "com.apple.streamingkeydelivery"


@pytest.fixture
def packages(tmp_path: Path) -> Path:
    """By Shaka Packager 3.4.2 with the keys `KEYS`, from sources with GOPs of 2 s.

    `cenc`, `cbcs` and `rotation` are from `clear.mp4` with `--segment_duration 4`. The first two have `--clear_lead 1`,
    and the last has `--crypto_period_duration 4`. `cenc-ladder` and `cbcs-ladder` are from `high.mp4`, `low.mp4`,
    `fr.m4a` and subtitles, by the recipe of docs/drm.md: they have segment files of 6 s, of which the first is clear.
    """
    for name in ("shaka-packager-3.4.2.tar.xz", "shaka-packager-3.4.2-ladders.tar.xz"):
        with tarfile.open(Path(__file__).with_name(name)) as archive:
            archive.extractall(tmp_path / "packages")
    return tmp_path / "packages"


def hash_samples(content: bytes, stream: str, key: str | None = None) -> list[tuple[float, str]]:
    """Returns the presentation time and the hash of each sample."""
    options = f"-v quiet -select_streams {stream} -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    command = ["ffprobe", *options.split(), *(("-decryption_key", key) if key else ()), "-"]
    # In a seekable file without an index, FFmpeg 5.1 applies the last fragment's parameters to all.
    output = subprocess.check_output(command, input=content)
    return [(round(float(packet["pts_time"]), 3), packet["data_hash"]) for packet in json.loads(output)["packets"]]


def hash_clear_samples(path: Path, stream: str) -> list[tuple[float, str]]:
    options = f"-v quiet -select_streams {stream} -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    packets = json.loads(subprocess.check_output(["ffprobe", *options.split(), path]))["packets"]
    return [(round(float(packet["pts_time"]), 3), packet["data_hash"]) for packet in packets]


def fetch_tracks(cluster: LocalCluster) -> list[bytes]:
    title = SavedTitle(cluster, "film")
    tracks = (track for track in list_tracks(cluster, "film") if track["kind"] != "subtitles")
    return [title.fetch_track(f"tracks/{track['track_id']}/playlist.m3u8") for track in tracks]


@pytest.mark.sanitized
@pytest.mark.parametrize("scheme", ["cenc", "cbcs"])
@pytest.mark.parametrize("manifest_name", ["manifest.mpd", "master.m3u8"])
def test_fragments_are_divided_without_a_key(
    cluster: LocalCluster, packages: Path, scheme: str, manifest_name: str
) -> None:
    assert cluster.run("ingest", packages / scheme / manifest_name, "--title", "film").stderr == ""
    tracks = fetch_tracks(cluster)
    for content, kind in zip(tracks, ("video", "audio"), strict=True):
        expected = hash_clear_samples(packages / "clear.mp4", kind[0])
        assert hash_samples(content, kind[0]) != expected
        assert hash_samples(content, kind[0], KEYS[kind]) == expected
        assert hash_samples(cluster.export_title("film"), kind[0], KEYS[kind]) == expected
        assert all(("saio" in fragment) == ("saiz" in fragment) for fragment in list_fragments(content))
        source_header = dict(parse_boxes((packages / scheme / f"{kind}.mp4").read_bytes()))["moov"]
        key_boxes = [payload for box_type, payload in parse_boxes(source_header) if box_type == "pssh"]
        assert key_boxes and all(box in content for box in key_boxes)
    assert [count_samples(fragment) for fragment in list_fragments(tracks[0])] == [20] * 5
    assert get_title(cluster, "film")["unit_count"] == 5


def list_key_uris(playlist: str) -> dict[str, str]:
    return {tag["KEYFORMAT"]: tag["URI"] for tag in parse_tags(re.sub(",IV=0x[0-9a-f]+", "", playlist), "KEY")}


def list_protection(manifest: bytes) -> dict[str, dict[str, list[str | None]]]:
    """Returns the children's text of each ContentProtection element, by the default key id and the system."""
    protection = {}
    for parent in ElementTree.fromstring(manifest).findall(".//{*}ContentProtection/.."):
        scheme, *systems = parent.findall("{*}ContentProtection")
        key_id = scheme.attrib["{urn:mpeg:cenc:2013}default_KID"]
        protection[key_id] = {system.attrib["schemeIdUri"]: [child.text for child in system] for system in systems}
    return protection


@pytest.mark.parametrize("scheme", ["cenc", "cbcs"])
@pytest.mark.parametrize("manifest_name", ["manifest.mpd", "master.m3u8", "."])
def test_ladder_keeps_its_keys_and_systems(
    cluster: LocalCluster, packages: Path, scheme: str, manifest_name: str
) -> None:
    directory = packages / f"{scheme}-ladder"
    for path in directory.glob("*/init.mp4"):  # Only the manifests signal the systems.
        path.write_bytes(path.read_bytes().replace(b"pssh", b"free"))
    assert "warning" not in cluster.run("ingest", directory / manifest_name, "--title", "film").stderr
    check_export_hashes(cluster, "film")
    title = SavedTitle(cluster, "film")
    check_presentation(title.client)
    assert "00:00:11.000 --> 00:00:13.000" in title.fetch_subtitles()[0]
    expected_tracks = {
        ("video", 54): ("high", "high.mp4", KEYS["high video"]),
        ("video", 36): ("low", "low.mp4", KEYS["video"]),
        ("audio", "en"): ("en", "high.mp4", KEYS["audio"]),
        ("audio", "fr"): ("fr", "fr.m4a", KEYS["audio"]),
    }
    for track in list_tracks(cluster, "film", "video") + list_tracks(cluster, "film", "audio"):
        name, source, key = expected_tracks.pop((track["kind"], track["height"] or track["language"]))
        playlist_uri, stream = f"tracks/{track['track_id']}/playlist.m3u8", track["kind"][0]
        assert hash_samples(title.fetch_track(playlist_uri), stream, key) == hash_clear_samples(
            packages / source, stream
        )
        expected_uris = list_key_uris((directory / f"{name}.m3u8").read_text())
        uris = list_key_uris(title.client.fetch_body(playlist_uri).decode())
        if manifest_name == "manifest.mpd" and scheme == "cbcs":  # Shaka Packager's MPD does not state FairPlay's URI.
            assert uris.pop(FAIRPLAY_FORMAT).startswith("skd://") and expected_uris.pop(FAIRPLAY_FORMAT)
        assert uris.items() >= expected_uris.items() and WIDEVINE in uris
    assert not expected_tracks

    protection = list_protection(title.client.fetch_body("manifest.mpd"))
    expected_protection = list_protection((directory / "manifest.mpd").read_bytes())
    assert protection.keys() == expected_protection.keys() and len(protection) == 3
    for key_id, systems in protection.items():
        if scheme == "cbcs" and manifest_name != "manifest.mpd":
            assert base64.b64decode(systems.pop(FAIRPLAY)[0] or "").endswith(b"skd://film-7")
        assert systems == expected_protection[key_id] and systems.keys() == {WIDEVINE, PLAYREADY}


def test_encrypted_dub_is_added(cluster: LocalCluster, packages: Path) -> None:
    master = packages / "cbcs-ladder/master.m3u8"
    master.write_text(re.sub('.*URI="fr.m3u8".*\n', "", master.read_text()))
    cluster.run("ingest", master, "--title", "film")
    (track,) = cluster.run_json("tracks", "add", "film", master.with_name("fr.m3u8"))["added_tracks"]
    title, playlist_uri = SavedTitle(cluster, "film"), f"tracks/{track['track_id']}/playlist.m3u8"
    assert hash_samples(title.fetch_track(playlist_uri), "a", KEYS["audio"]) == hash_clear_samples(
        packages / "fr.m4a", "a"
    )
    assert list_key_uris(title.client.fetch_body(playlist_uri).decode())[FAIRPLAY_FORMAT] == "skd://film-7"

    playlist = master.with_name("high.m3u8")
    playlist.write_text(playlist.read_text().replace("film-7", "film-8"))
    assert "--replace" in cluster.run("ingest", master, "--title", "film", check=False).stderr


def test_rotating_keys_stay_with_their_samples(cluster: LocalCluster, packages: Path) -> None:
    def list_parameters(content: bytes) -> tuple[list[bytes], bytes]:
        fragments = list_fragments(content)
        assert all(fragment["sbgp"][8:16] == (1).to_bytes(4) + fragment["trun"][4:8] for fragment in fragments)
        groups = [fragment["sgpd"] for fragment in fragments for _ in range(count_samples(fragment))]
        return groups, b"".join(fragment["senc"][8:] for fragment in fragments)

    cluster.run("ingest", packages / "rotation/manifest.mpd", "--title", "film")
    for content, kind in zip(fetch_tracks(cluster), ("video", "audio"), strict=True):
        expected = list_parameters((packages / f"rotation/{kind}.mp4").read_bytes())
        assert len(set(expected[0])) > 1
        assert list_parameters(content) == expected
        assert all(b"pssh" in moof for box_type, moof in parse_boxes(content) if box_type == "moof")


@pytest.mark.parametrize(
    "edit_content, expected_cause",
    [
        (lambda content: content[:-100], "truncated"),
        (lambda content: content.replace(b"saiz\0\0\0\0\x10", b"saiz\0\0\0\0\x0f"), "bytes of encryption parameters"),
    ],
)
def test_damaged_encrypted_track_is_refused(
    cluster: LocalCluster, packages: Path, edit_content: Callable[[bytes], bytes], expected_cause: str
) -> None:
    path = packages / "cenc/video.mp4"
    path.write_bytes(edit_content(path.read_bytes()))
    assert_refused(cluster, path, expected_cause)


def test_key_tags_that_cannot_be_kept_are_named(cluster: LocalCluster, packages: Path) -> None:
    master = packages / "cbcs-ladder/master.m3u8"
    playlist = master.with_name("high.m3u8")
    text = playlist.read_text()
    playlist.write_text(text.replace("METHOD=SAMPLE-AES", "METHOD=AES-128"))
    assert_refused(cluster, master, 'the method "AES-128"')
    rotation = f'#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://later",KEYFORMAT="{FAIRPLAY_FORMAT}"\n#EXTINF:2'
    for edited_text, expected_warning in (
        (text.replace("skd://film-7", "key.bin"), "its URI is relative"),
        (text.replace("#EXTINF:2", rotation), "key rotation"),
    ):
        playlist.write_text(edited_text)
        assert expected_warning in cluster.run("ingest", master, "--replace").stderr
