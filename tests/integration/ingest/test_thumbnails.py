"""Image tiles and I-frames, as they are generated or taken from a package, and as HLS and DASH list them."""

import os
import re
import subprocess
from pathlib import Path
from typing import Any
from urllib.parse import urljoin
from xml.etree import ElementTree

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import generate_sample
from tests.support.polling import wait_until
from tests.support.previews import LEVELS_PER_SECOND, encode_clock_film, read_clock
from tests.support.programs import REPOSITORY
from tests.support.title_tracks import list_tracks

NAMESPACES = {"": "urn:mpeg:dash:schema:mpd:2011"}
# Of the colour conversions, in seconds of the clock film.
TOLERANCE_S = 0.9


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    return start_cluster(group_size=3, spares=0, settings={"headend.spare_delay_s": 600})


def find_directory(client: HlsClient, tag: str) -> str:
    return str(re.findall(rf'^#{tag}:.*URI=".*(previews/\w+/)playlist.m3u8"$', client.master_playlist, re.M)[0])


def list_thumbnails(client: HlsClient) -> list[tuple[float, str, str]]:
    """Returns the start, the image's path and the area of each cue of thumbnails.vtt."""
    directory = find_directory(client, "EXT-X-IMAGE-STREAM-INF")
    text = client.fetch_body(directory + "thumbnails.vtt").decode()
    cues = re.findall(r"00:(\d+):([\d.]+) --> .*\n(.+)#xywh=(\d+),(\d+),(\d+),(\d+)", text)
    return [(60 * int(m) + float(s), directory + name, f"{w}:{h}:{x}:{y}") for m, s, name, x, y, w, h in cues]


def check_thumbnail_times(client: HlsClient, expected_times_s: range) -> None:
    thumbnails = list_thumbnails(client)
    assert [start_s for start_s, _, _ in thumbnails] == list(expected_times_s)
    for start_s, path, area in (thumbnails[0], thumbnails[len(thumbnails) // 2], *thumbnails[-2:]):
        assert read_clock(client.fetch_body(path), area) == pytest.approx(start_s, abs=TOLERANCE_S)


def list_kinds(cluster: LocalCluster, title: str) -> list[str]:
    return [track["kind"] for track in list_tracks(cluster, title)]


@pytest.mark.parametrize("options", ["", "-g 275 -bf 2"], ids=["keyframes", "long-gops"])
def test_generated_previews_show_their_times(cluster: LocalCluster, tmp_path: Path, options: str) -> None:
    saved = cluster.run_json("ingest", encode_clock_film(tmp_path / "film.mp4", options=options), "--thumbnails")[0]
    assert [track["kind"] for track in saved["tracks"]] == ["video", "audio", "thumbnails", "iframes"]
    client = HlsClient(cluster, issue_url(cluster, "film"))
    cluster.kill_node(0, 0)
    check_thumbnail_times(client, range(0, 61, 2))
    directory = find_directory(client, "EXT-X-IMAGE-STREAM-INF")
    playlist = client.fetch_body(directory + "playlist.m3u8").decode()
    assert "#EXTINF:50.000000,\n#EXT-X-TILES:RESOLUTION=240x134,LAYOUT=5x5,DURATION=2.000000\n0.jpg\n" in playlist
    assert client.send_request(directory + "1.jpg").headers["content-type"] == "image/jpeg"
    assert {client.send_request(directory + name).status for name in ("2.jpg", "01.jpg", "0.png", "header.mp4")} == {
        404
    }

    directory = find_directory(client, "EXT-X-I-FRAME-STREAM-INF")
    playlist = client.fetch_body(directory + "playlist.m3u8").decode()
    names = re.findall(r"^\d+\.mp4$", playlist, re.M)
    assert "#EXT-X-I-FRAMES-ONLY" in playlist and len(names) == 31
    header, frames = client.fetch_body(directory + "header.mp4"), [client.fetch_body(directory + n) for n in names]
    assert read_clock(header + frames[17]) == pytest.approx(34, abs=TOLERANCE_S)
    command = "ffprobe -v error -show_entries packet=pts_time,flags -of csv=p=0 -".split()
    packets = subprocess.run(command, input=header + b"".join(frames), capture_output=True, check=True).stdout
    assert packets.decode().split() == [f"{2 * index:.6f},K_" for index in range(31)]
    bandwidth = int(re.findall(r"I-FRAME-STREAM-INF:BANDWIDTH=(\d+)", client.master_playlist)[0])
    assert bandwidth == 4 * max(map(len, frames))

    main, _, trick_mode, images = ElementTree.fromstring(client.fetch_body("manifest.mpd")).iterfind(
        ".//AdaptationSet", NAMESPACES
    )
    assert [item.get("value") for item in trick_mode.iterfind("EssentialProperty", NAMESPACES)] == [main.get("id")]
    for adaptation_set, path in ((trick_mode, directory + "1.mp4"), (images, list_thumbnails(client)[-1][1])):
        template = next(adaptation_set.iterfind(".//SegmentTemplate", NAMESPACES))
        assert template.attrib["media"].replace("$Number$", "1") == path
    # A player that knows no previews still finds the film.
    for name in ("master.m3u8", "manifest.mpd"):
        command = (
            f"ffmpeg -v error -i {urljoin(client.base_url, name)} -an -frames:v 1 -pix_fmt gray -f rawvideo -".split()
        )
        assert len(subprocess.run(command, capture_output=True, check=True).stdout) == 640 * 360


def test_an_existing_title_gets_thumbnails_without_its_source(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_clock_film(tmp_path / "film.ts", 9, "-output_ts_offset 3600")
    cluster.run("ingest", source)
    source.unlink()
    assert "titles convert" in cluster.run("tracks", "add", "film", "--thumbnails", check=False).stderr
    cluster.run("titles", "convert", "film")
    assert list_kinds(cluster, "film") == ["video", "audio"]
    assert len(cluster.run_json("tracks", "add", "film", "--thumbnails")["added_tracks"]) == 2
    assert cluster.run_json("tracks", "add", "film", "--thumbnails")["added_tracks"] == []
    for flags in ((), ("--cdn",)):
        url = issue_url(cluster, "film", *flags)
        playback = cluster.request("POST", urljoin(url, "playbacks"), {}, role=None).json
        image_url = urljoin(urljoin(url, playback["url"] + playback["thumbnails_path"]), "0.jpg")
        image = cluster.request("GET", image_url, role=None).body
        assert read_clock(image, "240:134:720:0") == pytest.approx(6, abs=TOLERANCE_S)
    cluster.run("verify", "film")


def test_an_encode_and_its_thumbnails_keep_the_brightness(cluster: LocalCluster, tmp_path: Path) -> None:
    master = encode_clock_film(tmp_path / "film.mkv", 9, "-vf lutyuv=y=126")
    cluster.run("ingest", master, "--encode", "--thumbnails")
    client = HlsClient(cluster, issue_url(cluster, "film"))
    _, path, area = list_thumbnails(client)[2]
    for clock_s in (read_clock(cluster.export_title("film")), read_clock(client.fetch_body(path), area)):
        assert clock_s * LEVELS_PER_SECOND == pytest.approx(128, abs=1.5)


def test_an_interruption_ends_ffmpeg_and_adds_nothing(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("ingest", encode_clock_film(tmp_path / "film.mp4", 9, "-b:v 4M -x264-params nal-hrd=cbr -bufsize 1M"))
    (tmp_path / "work").mkdir()
    # This program reads nothing, so the export blocks.
    (tmp_path / "ffmpeg").write_text(
        f"#!/bin/sh\necho $$ > {tmp_path}/new; mv {tmp_path}/new {tmp_path}/pid\nexec sleep 300\n"
    )
    (tmp_path / "ffmpeg").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "TMPDIR": str(tmp_path / "work")}
    with cluster.spawn_cli("tracks", "add", "film", "--thumbnails", env=environment) as process:
        wait_until((tmp_path / "pid").exists, "ffmpeg has started")
        process.terminate()
        assert process.wait(60) != 0
    assert not Path("/proc", (tmp_path / "pid").read_text().strip()).exists()
    assert not list((tmp_path / "work").iterdir())
    assert list_kinds(cluster, "film") == ["video", "audio"]


@pytest.mark.parametrize("name", ["one-frame.mp4", "late-video.mkv", "audio-tail.mp4", "rotated.mp4", "hevc.mp4"])
def test_thumbnails_cover_unusual_films(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    saved = cluster.run_json("ingest", generate_sample(tmp_path, name), "--title", "film", "--thumbnails")[0]
    thumbnails = list_thumbnails(HlsClient(cluster, issue_url(cluster, "film")))
    assert 0 < saved["duration_s"] - thumbnails[-1][0] <= 2.1
    width, height = map(int, thumbnails[0][2].split(":")[:2])
    assert width / height == pytest.approx(9 / 16 if name == "rotated.mp4" else 16 / 9, rel=0.03)


def test_encrypted_video_and_a_missing_ffmpeg_are_named(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    result = cluster.run("ingest", REPOSITORY / "tests/browser/encrypted.mp4", "--thumbnails", check=False)
    assert result.returncode == 1 and "the video is saved, but" in result.stderr and "encrypted;" in result.stderr
    cluster.run("ingest", encode_clock_film(tmp_path / "film.mp4", 5))
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(tmp_path))
        result = cluster.run("tracks", "add", "film", "--thumbnails", check=False)
    assert "cannot execute ffmpeg, which --thumbnails needs" in result.stderr
    assert list_kinds(cluster, "film") == ["video", "audio"]


def write_package(directory: Path, format_name: str) -> Path:
    """Its film lasts 30 s, and each image has 2x2 thumbnails of 3 s."""
    directory.mkdir()
    film = encode_clock_film(directory.parent / "source.mp4", 30)
    muxer = "-f dash film.mpd" if format_name == "dash" else "-hls_playlist_type vod -master_pl_name film.m3u8 v.m3u8"
    tiles = "-map 0:v -vf fps=1/3:round=up,scale=160:90,tile=2x2 tile-%d.jpg"
    subprocess.run(f"ffmpeg -v error -i {film} -c copy {muxer} {tiles}".split(), cwd=directory, check=True)
    if format_name == "dash":
        manifest = directory / "film.mpd"
        adaptation_set = (
            '<AdaptationSet mimeType="image/jpeg"><SegmentTemplate media="tile-$Number$.jpg" duration="12"/>'
            '<Representation id="tiles" width="320" height="180"><EssentialProperty value="2x2" '
            'schemeIdUri="http://dashif.org/thumbnail_tile"/></Representation></AdaptationSet>'
        )
        manifest.write_text(manifest.read_text().replace("</Period>", adaptation_set + "</Period>"))
        return manifest
    manifest = directory / "film.m3u8"
    manifest.write_text(manifest.read_text() + '#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=1,RESOLUTION=160x90,URI="t.m3u8"\n')
    entry = "#EXTINF:{},\n#EXT-X-TILES:RESOLUTION=160x90,LAYOUT=2x2,DURATION=3\ntile-{}.jpg\n"
    entries = "".join(entry.format(duration_s, index + 1) for index, duration_s in enumerate((12, 12, 6)))
    (directory / "t.m3u8").write_text(f"#EXTM3U\n#EXT-X-IMAGES-ONLY\n{entries}#EXT-X-ENDLIST\n")
    return manifest


@pytest.mark.parametrize("format_name", ["dash", "hls"])
def test_a_package_brings_its_tiles(cluster: LocalCluster, tmp_path: Path, format_name: str) -> None:
    def ingest_package(*options: str) -> Any:
        return cluster.run_json("ingest", manifest, *options)[0]

    manifest = write_package(tmp_path / "package", format_name)
    assert ingest_package()["warnings"] == []
    client = HlsClient(cluster, issue_url(cluster, "film"))
    assert [start_s for start_s, _, _ in list_thumbnails(client)][:10] == list(range(0, 30, 3))
    _, path, area = list_thumbnails(client)[7]
    assert client.fetch_body(path) == (manifest.parent / "tile-2.jpg").read_bytes()
    assert read_clock(client.fetch_body(path), area) == pytest.approx(21, abs=TOLERANCE_S)
    assert ingest_package()["result"] == "already_saved"

    track_id = list_tracks(cluster, "film", "thumbnails")[0]["track_id"]
    cluster.run("tracks", "remove", "film", track_id)
    assert [t["track_id"] for t in cluster.run_json("tracks", "add", "film", manifest)["added_tracks"]] == [track_id]

    # Faulty thumbnails do not fail the film.
    image = manifest.parent / "tile-2.jpg"
    image.write_bytes(image.read_bytes()[:-20])
    assert "the image is truncated" in ingest_package("--title", "truncated")["warnings"][0]
    image.unlink()
    assert "is missing" in ingest_package("--title", "missing")["warnings"][0]
    assert list_kinds(cluster, "truncated") == list_kinds(cluster, "missing") == ["video", "audio"]
