"""`tracks add` and `tracks remove` change a title without its other sources."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.hls_client import HlsClient, count_reservations, issue_url, look_up_stream
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle
from tests.support.media_samples import AAC, H264, SUBTITLES, encode_media
from tests.support.playback import Playback
from tests.support.polling import wait_until
from tests.support.stored_files import destroy_node
from tests.support.title_replicas import list_replicas
from tests.support.title_tracks import assert_same_media, check_export_hashes, export_to_file, get_title, list_tracks

TTML = (
    '<tt xmlns="http://www.w3.org/ns/ttml" xmlns:ttp="http://www.w3.org/ns/ttml#parameter" ttp:frameRate="25" '
    'xml:lang="{}"><body><div><p begin="00:00:01:05" end="00:00:03:00">Hallo &amp; tot</p>'
    '<p begin="2s" end="4s">ziens</p></div></body></tt>'
)


@pytest.fixture
def film(cluster: LocalCluster, tmp_path: Path) -> Path:
    """The source of the title "film", with English audio."""
    source = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -metadata:s:a language=eng")
    cluster.run("ingest", source)
    return source


def encode_dub(path: Path, arguments: str = AAC, duration_s: float = 7) -> Path:
    return encode_media(path, f"-vn -ar 44100 {arguments}", duration_s)


def list_audio_packets(path: Path, index: int = 0) -> list[dict[str, Any]]:
    options = f"-v error -select_streams a:{index} -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    return list(json.loads(subprocess.check_output(["ffprobe", *options.split(), path]))["packets"])


def list_track_ids(cluster: LocalCluster, kind: str | None = None) -> list[str]:
    return [track["track_id"] for track in list_tracks(cluster, "film", kind)]


@pytest.mark.sanitized
def test_added_tracks_rewrite_nothing_and_are_in_exports_and_backups(
    cluster: LocalCluster, film: Path, tmp_path: Path
) -> None:
    original, original_replicas = get_title(cluster, "film"), list_replicas(cluster, "film")
    film.unlink()
    dub = encode_dub(tmp_path / "film.fr.m4a")
    (tmp_path / "film.itt").write_text(TTML.format("de"))
    (tmp_path / "other.ttml").write_text(TTML.format("nl"))
    files = [
        dub,
        tmp_path / "film.itt",
        tmp_path / "other.ttml",
        encode_media(tmp_path / "low.mkv", f"{H264} -s 96x54 -an"),
    ]
    added = cluster.run_json("tracks", "add", "film", *files)["added_tracks"]
    assert [(track["kind"], track["language"], track["height"]) for track in added] == [
        ("audio", "fr", 0),
        ("video", "", 54),
        ("subtitles", "de", 0),
        ("subtitles", "nl", 0),
    ]
    title = get_title(cluster, "film")
    assert (title["version"], title["sha256"]) == (original["version"], original["sha256"])
    assert title["tracks"] == original["tracks"] + added
    replica_ids = {replica["replica_id"] for replica in list_replicas(cluster, "film")}
    assert replica_ids > {replica["replica_id"] for replica in original_replicas}
    tracks = cluster.request("GET", "/v1/titles/film").json["title"]["tracks"]
    assert len({track["boundary_hash"] for track in tracks if track["kind"] != "subtitles"}) == 1
    check_export_hashes(cluster, "film")
    assert list_audio_packets(export_to_file(cluster, "film", tmp_path / "low.mp4", "--rendition", 1))
    assert cluster.run_json("tracks", "add", "film", *files)["added_tracks"] == []
    assert get_title(cluster, "film") == title

    warning = cluster.run("export", "film", "-o", tmp_path / "default.mp4").stderr
    assert "leaves out 1 of 2 renditions and 1 audio track and 2 subtitle tracks" in warning
    exported = export_to_file(cluster, "film", tmp_path / "all.mp4", "--all-tracks")
    assert [packet["data_hash"] for packet in list_audio_packets(exported, 1)] == [
        packet["data_hash"] for packet in list_audio_packets(dub)
    ]
    options = "-v error -show_entries stream=codec_type:stream_tags=language -of csv=p=0"
    streams = subprocess.check_output(["ffprobe", *options.split(), exported], text=True).split()
    assert streams == ["video,und", "audio,eng", "audio,fra", "video,und", "subtitle,deu", "subtitle,nld"]
    cues = subprocess.check_output(
        ["ffmpeg", "-v", "error", "-copyts", "-i", exported, "-map", "s:1", "-f", "webvtt", "-"], text=True
    )
    # FFmpeg 5.1 reads no durations from the fragments of a subtitle track.
    assert re.findall(r"(\S+) -->.*\n((?:.+\n)+)", cues) == [
        ("00:01.200", "Hallo & tot\n"),
        ("00:02.000", "Hallo & tot\nziens\n"),
        ("00:03.000", "ziens\n"),
    ]
    backup = export_to_file(cluster, "film", tmp_path / "film.stripecast", "--backup")
    cluster.run("tracks", "remove", "film", added[0]["track_id"])
    assert "without 1 of its tracks" in cluster.run("ingest", backup, check=False).stderr
    smaller_backup = export_to_file(cluster, "film", tmp_path / "smaller.stripecast", "--backup")
    for path, expected_tracks in ((smaller_backup, original["tracks"] + added[1:]), (backup, title["tracks"])):
        cluster.run("delete", "film")
        (restored,) = cluster.run_json("ingest", path)
        assert (restored["tracks"], restored["renditions"]) == (expected_tracks, title["renditions"])
        check_export_hashes(cluster, "film")
    assert cluster.run_json("verify")[0]["problems"] == []


@pytest.mark.parametrize(
    "name, arguments, duration_s, expected_start_s",
    [
        ("raw.aac", AAC, 7, 0),
        ("raw.ac3", "-c:a ac3", 7.9, 0),
        ("lossless.flac", "", 6.2, 0),
        ("tagged.mp3", "-metadata_header_padding 20000", 7, 0),
        ("lossless.caf", "-c:a alac", 7, 0),
        ("broadcast.ts", f"{AAC} -output_ts_offset 500", 7, 0),
        ("delayed.mka", "-c:a ac3 -output_ts_offset 4.5", 2.5, 4.5),
    ],
)
def test_added_audio_keeps_its_frames_and_delay(
    cluster: LocalCluster,
    film: Path,
    tmp_path: Path,
    name: str,
    arguments: str,
    duration_s: float,
    expected_start_s: float,
) -> None:
    dub = encode_dub(tmp_path / name, arguments, duration_s)
    options = ("--language", "pt-BR", "--name", 'Dublagem "1"', "--role", "dub")
    (track,) = cluster.run_json("tracks", "add", "film", dub, *options)["added_tracks"]
    assert (track["language"], track["name"]) == ("pt-BR", 'Dublagem "1"')
    packets = list_audio_packets(export_to_file(cluster, "film", tmp_path / "all.mp4", "--all-tracks"), 1)
    assert len(packets) == len(list_audio_packets(dub))
    assert float(packets[0]["pts_time"]) == pytest.approx(expected_start_s, abs=0.03)
    assert float(packets[-1]["pts_time"]) == pytest.approx(expected_start_s + duration_s, abs=0.15)


def test_uncompressed_aiff_dub_keeps_its_samples(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    dub = encode_dub(tmp_path / "dub.aiff", "")
    cluster.run("tracks", "add", "film", dub)
    exported = export_to_file(cluster, "film", tmp_path / "all.mp4", "--all-tracks")

    def decode_audio(path: Path, index: int) -> bytes:
        return subprocess.check_output(["ffmpeg", "-v", "error", "-i", path, "-map", f"a:{index}", "-f", "s16le", "-"])

    assert decode_audio(exported, 1) == decode_audio(dub, 0)


def find_default_language(cluster: LocalCluster) -> str:
    playlist = HlsClient(cluster, issue_url(cluster, "film")).master_playlist
    (language,) = re.findall(r'TYPE=AUDIO.*LANGUAGE="(\w+)",DEFAULT=YES', playlist)
    return str(language)


@pytest.mark.parametrize("extension", ["mp4", "ts"])
def test_only_the_option_makes_a_dub_the_default(cluster: LocalCluster, tmp_path: Path, extension: str) -> None:
    source = encode_media(tmp_path / f"film.{extension}", f"{H264} {AAC} -metadata:s:a language=eng")
    cluster.run("ingest", source, "--as-tracks")
    dub = encode_dub(tmp_path / "dub.m4a", f"{AAC} -metadata:s:a language=ita")
    cluster.run("tracks", "add", "film", dub)
    assert find_default_language(cluster) == "en"
    for language in ("fr", "de"):
        cluster.run("tracks", "add", "film", dub, "--language", language, "--default")
        assert find_default_language(cluster) == language
    cluster.run("ingest", export_to_file(cluster, "film", tmp_path / "film.stripecast", "--backup"), "--replace")
    assert find_default_language(cluster) == "de"


def test_audio_of_a_removed_rendition_does_not_become_the_default(cluster: LocalCluster, tmp_path: Path) -> None:
    high = encode_media(tmp_path / "high.mp4", f"{H264} {AAC}")
    cluster.run("ingest", high, encode_media(tmp_path / "low.mp4", f"{H264} -s 96x54 -b:a 16k"), "--title", "film")
    cluster.run("tracks", "remove", "film", list_track_ids(cluster, "video")[1])
    playlist = HlsClient(cluster, issue_url(cluster, "film")).master_playlist
    assert re.findall(r"DEFAULT=YES.*tracks/(\w+)/", playlist) == list_track_ids(cluster, "audio")[:1]


def test_added_default_subtitles_replace_the_default(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    def list_default_languages() -> list[str]:
        playlist = HlsClient(cluster, issue_url(cluster, "film")).master_playlist
        return re.findall(r'TYPE=SUBTITLES.*LANGUAGE="(\w+)",DEFAULT=YES', playlist)

    for language in ("de", "de", "nl", "de", "nl"):
        (tmp_path / f"{language}.ttml").write_text(TTML.format(language))
        assert cluster.run("tracks", "add", "film", tmp_path / f"{language}.ttml", "--default").stderr == ""
        assert list_default_languages() == [language]
    [_, latest_id] = list_track_ids(cluster, "subtitles")
    cluster.run("tracks", "remove", "film", latest_id)
    assert list_default_languages() == ["de"]


def test_earlier_default_can_become_the_default_again(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    dub = encode_dub(tmp_path / "dub.m4a")
    for language in ("fr", "de", "fr", "fr", "de"):
        cluster.run("tracks", "add", "film", dub, "--language", language, "--default")
        assert find_default_language(cluster) == language
    assert len(list_track_ids(cluster, "audio")) == 3


def test_original_source_is_not_added_again(cluster: LocalCluster, tmp_path: Path) -> None:
    high = encode_media(tmp_path / "high.mp4", f"{H264} {AAC}")
    low = encode_media(tmp_path / "low.mkv", f"{H264} {AAC} -s 96x54")
    cluster.run("ingest", high, low, "--title", "film")
    for source in (low, high):
        assert cluster.run_json("tracks", "add", "film", source)["added_tracks"] == []


@pytest.mark.parametrize("name, video_arguments", [("dub.mka", ""), ("low.mkv", "-map 0"), ("low.ts", "-map 0")])
def test_label_applies_to_every_audio_stream(
    cluster: LocalCluster, film: Path, tmp_path: Path, name: str, video_arguments: str
) -> None:
    source = encode_media(tmp_path / name, f"{video_arguments} -map 1 -map 1 {H264} -s 96x54 {AAC} -c:a:1 ac3")
    options = ("--language", "fr", "--name", "VF", "--default")
    added = cluster.run_json("tracks", "add", "film", source, *options)["added_tracks"]
    labels = [(track["language"], track["name"], track["is_default"]) for track in added if track["kind"] == "audio"]
    assert labels == [("fr", "VF", True), ("fr", "VF", False)]


def test_repeated_ingest_skips_a_title_with_an_added_rendition(
    cluster: LocalCluster, film: Path, tmp_path: Path
) -> None:
    low = encode_media(tmp_path / "low.mp4", f"{H264} -s 96x54 -an")
    cluster.run("tracks", "add", "film", low)
    title = get_title(cluster, "film")
    for sources in ([film], [film, low]):
        assert cluster.run_json("ingest", *sources, "--title", "film")[0]["result"] == "already_saved"
    assert "already exists" in cluster.run("ingest", low, "--title", "film", check=False).stderr
    assert get_title(cluster, "film") == title
    cluster.run("tracks", "remove", "film", list_track_ids(cluster, "video")[0])
    assert "already exists" in cluster.run("ingest", film, check=False).stderr


def test_added_rendition_shares_the_audio_and_the_first_picture(
    cluster: LocalCluster, film: Path, tmp_path: Path
) -> None:
    source = encode_media(tmp_path / "low.mp4", f"{H264} {AAC} -metadata:s:a language=eng -s 96x54 -g 40")
    assert [track["kind"] for track in cluster.run_json("tracks", "add", "film", source)["added_tracks"]] == ["video"]
    check_export_hashes(cluster, "film")
    assert_same_media(source, export_to_file(cluster, "film", tmp_path / "export.mp4", "--rendition", 1))

    cluster.run("tracks", "remove", "film", list_track_ids(cluster, "video")[0])
    assert_same_media(source, export_to_file(cluster, "film", tmp_path / "export.mp4"))
    refusal = cluster.run("tracks", "remove", "film", *list_track_ids(cluster, "video"), check=False)
    assert refusal.returncode == 1 and "the last video track" in refusal.stderr


@pytest.mark.parametrize("is_reserved", [False, True], ids=["released", "reserved"])
def test_resume_keeps_its_video_after_an_earlier_one_is_removed(
    cluster: LocalCluster, tmp_path: Path, is_reserved: bool
) -> None:
    sizes = ("160x90", "128x72", "96x54")
    sources = [encode_media(tmp_path / f"{size}.mp4", f"{H264} {AAC} -s {size}", 60) for size in sizes]
    cluster.run("ingest", *sources, "--title", "film")

    def play_first_unit(*arguments: object) -> Playback:
        playback = cluster.play(*arguments, output=tmp_path / "played.mp4")
        wait_until(lambda: playback.unit_indexes, "a unit has played")
        return playback

    def stop_playback(playback: Playback) -> None:
        playback.process.terminate()
        playback.wait_for_exit()
        wait_until(lambda: count_reservations(cluster) == [0], "the reservation is released")

    playback = play_first_unit("film", "--rendition", 1)
    stream_id = playback.stream_id
    playback.kill() if is_reserved else stop_playback(playback)
    cluster.run("tracks", "remove", "film", list_track_ids(cluster, "video")[0])
    for _ in range(2):
        stop_playback(play_first_unit("--resume", stream_id))
        options = "-v error -select_streams v -show_entries stream=height -of csv=p=0"
        assert subprocess.check_output(["ffprobe", *options.split(), tmp_path / "played.mp4"]).split() == [b"72"]


def test_export_has_sound_after_its_audio_is_replaced(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    (original_audio,) = list_track_ids(cluster, "audio")
    dub = encode_dub(tmp_path / "dub.m4a")
    cluster.run("tracks", "add", "film", dub)
    assert "its sha256 is now" in cluster.run("tracks", "remove", "film", original_audio).stdout
    check_export_hashes(cluster, "film")
    assert len(list_audio_packets(export_to_file(cluster, "film", tmp_path / "export.mp4"))) == len(
        list_audio_packets(dub)
    )
    assert cluster.run_json("tracks", "remove", "film", original_audio)["removed_tracks"] == []
    assert (
        "has no track 0123456789abcdef"
        in cluster.run("tracks", "remove", "film", "0123456789abcdef", check=False).stderr
    )


def test_unfit_files_are_refused_and_change_nothing(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    title = get_title(cluster, "film")
    valid_dub = encode_dub(tmp_path / "valid.m4a", f"{AAC} -movflags faststart")
    (tmp_path / "page.m4a").write_text("<html>404</html>")
    (tmp_path / "empty.srt").touch()
    (tmp_path / "truncated.m4a").write_bytes(valid_dub.read_bytes()[:-5000])
    (tmp_path / "late.srt").write_text(SUBTITLES.replace("00:00:0", "00:01:0"))
    for path, expected_cause in (
        (encode_dub(tmp_path / "short.m4a", duration_s=5), "audio has a duration of 5.0 s, but the title has 7.0 s"),
        (encode_dub(tmp_path / "long.m4a", duration_s=20), "audio has a duration of 20.0 s, but the title has 7.0 s"),
        (encode_media(tmp_path / "short.mp4", H264, 4), "video has a duration of 4.0 s, but the title has 7.0 s"),
        (tmp_path / "late.srt", "cues have a duration of 65.0 s, but the title has 7.0 s"),
        (encode_dub(tmp_path / "dub.wma", ""), "cannot be stored in MP4"),
        (tmp_path / "page.m4a", "format is unknown"),
        (tmp_path / "empty.srt", "no valid cue"),
        (tmp_path / "truncated.m4a", "truncated"),
        (tmp_path / "missing.m4a", "No such file"),
    ):
        result = cluster.run("tracks", "add", "film", valid_dub, path, check=False)
        assert result.returncode == 1 and f"cannot add {path}: " in result.stderr, result.stderr
        assert expected_cause in result.stderr.replace(str(path), ""), result.stderr
    assert get_title(cluster, "film") == title

    cluster.run("ingest", encode_media(tmp_path / "unchanged.ts", f"{H264} {AAC}"))
    assert "titles convert" in cluster.run("tracks", "add", "unchanged", valid_dub, check=False).stderr


def test_concurrent_additions_all_survive_a_loss_of_etcd(cluster: LocalCluster, film: Path, tmp_path: Path) -> None:
    dub, languages = encode_dub(tmp_path / "dub.m4a"), ["de", "es", "fr", "it"]
    with ThreadPoolExecutor(len(languages)) as executor:
        list(
            executor.map(lambda language: cluster.run("tracks", "add", "film", dub, "--language", language), languages)
        )
    title = get_title(cluster, "film")
    assert sorted(track["language"] for track in title["tracks"][2:]) == languages
    cluster.down()
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.up()
    assert get_title(cluster, "film") == title
    assert cluster.run_json("verify")[0]["problems"] == []


def test_sources_repair_their_tracks(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=4, spares=2, gateways=0)
    source, dub = encode_media(tmp_path / "film.mp4", f"{H264} {AAC}"), encode_dub(tmp_path / "dub.m4a")
    low = encode_media(tmp_path / "low.mp4", f"{H264} -s 96x54 -an")
    cluster.run("ingest", source)
    cluster.run("tracks", "add", "film", dub, low)
    title = get_title(cluster, "film")
    for node in [destroy_node(cluster, 0, slot) for slot in (1, 2)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "damaged", "the rebuilds have ended", 60)
    (tmp_path / "film.en.srt").write_text(SUBTITLES)
    assert "film.en.srt is left out" in cluster.run("ingest", source).stderr
    cluster.run("tracks", "add", "film", dub, low)
    assert cluster.list_title_names("--damaged") == []
    assert get_title(cluster, "film") == title
    assert cluster.run_json("verify")[0]["problems"] == []


def test_playback_and_position_outlast_changes(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -metadata:s:a language=eng", 20)
    dub = encode_dub(tmp_path / "film.fr.m4a", duration_s=20)
    cluster.run("ingest", source)
    expected_content = cluster.export_title("film")
    (original_audio,) = list_track_ids(cluster, "audio")
    client = HlsClient(cluster, issue_url(cluster, "film"))
    stream_id = client.report_position(8, "paused")
    playback = cluster.play("film", output=tmp_path / "played.mp4")
    playback.wait_for_unit(0)

    (track,) = cluster.run_json("tracks", "add", "film", dub)["added_tracks"]
    title = SavedTitle(cluster, "film")
    assert title.list_attribute("AUDIO", "LANGUAGE") == ["en", "fr"]
    assert title.client.fetch_body(f"tracks/{track['track_id']}/0-0.m4s")
    cluster.run("tracks", "remove", "film", original_audio)
    assert max(playback.unit_indexes) < 9, "the playback has ended before the changes"
    playback.assert_ends_without_stall()
    assert (tmp_path / "played.mp4").read_bytes() == expected_content
    assert client.fetch_body(f"tracks/{original_audio}/5-5.m4s")
    assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(8, abs=0.1)

    cluster.play("film", "--audio", "fr", "--from", 16, output=tmp_path / "dubbed.mp4").assert_ends_without_stall()
    assert list_audio_packets(tmp_path / "dubbed.mp4")[-1]["data_hash"] == list_audio_packets(dub)[-1]["data_hash"]
