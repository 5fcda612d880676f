"""A title is stored as separate tracks, whose export has the frames of their source."""

import re
import subprocess
from pathlib import Path

import pytest

from tests.support.hls_conformance import check_init_segment, parse_boxes
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle
from tests.support.media_samples import (
    AAC,
    H264,
    SAMPLES,
    TWO_LANGUAGES,
    UNCHANGED_SAMPLES,
    encode_media,
    generate_sample,
)
from tests.support.polling import wait_until
from tests.support.title_replicas import count_replica_files, list_replicas
from tests.support.title_tracks import (
    assert_same_media,
    check_export_hashes,
    export_to_file,
    get_title,
    list_fragments,
    list_tracks,
)

BATCH_COUNT = 3


def check_track_layout(cluster: LocalCluster, name: str, *, has_audio_gaps: bool = False) -> None:
    """Checks that each served track has an init segment, and then one fragment for each unit that has samples."""
    title, unit_count = SavedTitle(cluster, name), get_title(cluster, name)["unit_count"]
    for track in list_tracks(cluster, name):
        content = title.fetch_track(f"tracks/{track['track_id']}/playlist.m3u8")
        boxes = parse_boxes(content)
        check_init_segment(content[: sum(8 + len(payload) for _, payload in boxes[:2])])
        assert re.fullmatch(r"(?:moof mdat ?)+", " ".join(box_type for box_type, _ in boxes[2:] if box_type != "free"))
        fragment_count = len(list_fragments(content))
        assert (
            fragment_count > unit_count if has_audio_gaps and track["kind"] == "audio" else fragment_count <= unit_count
        )


@pytest.mark.parametrize("batch_index", [pytest.param(0, marks=pytest.mark.sanitized), *range(1, BATCH_COUNT)])
def test_conversion_and_ingest_give_the_same_tracks(cluster: LocalCluster, tmp_path: Path, batch_index: int) -> None:
    for name in list(UNCHANGED_SAMPLES)[batch_index::BATCH_COUNT]:
        source = generate_sample(tmp_path, name)
        (unchanged,) = cluster.run_json("ingest", source, "--title", name)
        assert (unchanged["sha256"], unchanged["tracks"]) == (unchanged["source_sha256"], [])
        (converted,) = cluster.run_json("titles", "convert", name)
        (ingested,) = cluster.run_json("ingest", source, "--title", f"{name} as tracks", "--as-tracks")
        assert (converted["tracks"], converted["renditions"]) == (ingested["tracks"], ingested["renditions"]), name
        assert len(converted["tracks"]) == (3 if TWO_LANGUAGES in UNCHANGED_SAMPLES[name] else 2)
        for key in ("source_sha256", "unit_count", "duration_s"):
            assert converted[key] == unchanged[key]
        assert cluster.run_json("ingest", source, "--title", name)[0]["result"] == "already_saved"
        check_export_hashes(cluster, name)
        has_audio_gaps = name == "fragment-per-frame.mp4"
        if has_audio_gaps:  # Its last audio frames also have duration 0, and FFmpeg discards frames of that file.
            source = encode_media(tmp_path / "whole.mp4", f"{H264} {AAC} -bf 0")
        assert_same_media(source, export_to_file(cluster, name, tmp_path / "export.mp4"))
        check_track_layout(cluster, name, has_audio_gaps=has_audio_gaps)
    assert cluster.run_json("titles", "convert", "--all") == []


def test_conversion_loses_no_stream_unless_allowed(cluster: LocalCluster, tmp_path: Path) -> None:
    latm = encode_media(tmp_path / "latm.ts", f"{H264} {AAC} {TWO_LANGUAGES} -c:a:0 ac3 -mpegts_flags latm")
    cluster.run("ingest", latm, encode_media(tmp_path / "plain.ts", f"{H264} {AAC}"))
    result = cluster.run("titles", "convert", "--all", check=False)
    assert result.returncode == 1 and "aac_latm" in result.stderr and 'Converted "plain"' in result.stdout
    assert cluster.export_title("latm") == latm.read_bytes()
    assert "left out audio stream 2 (aac_latm)" in cluster.run("titles", "convert", "latm", "--allow-loss").stderr
    assert cluster.run_json("titles", "convert", "latm")[0]["result"] == "already_converted"
    assert "is left out" in cluster.run("ingest", latm, "--title", "split", "--as-tracks").stderr


@pytest.mark.parametrize("name", ["late-video.mkv", "packed-b-frames.avi"])
def test_second_pass_leaves_no_replica_of_the_first(cluster: LocalCluster, tmp_path: Path, name: str) -> None:
    """The later frames of these samples refute the times that their first unit predicts."""
    source = encode_media(tmp_path / name, generate_arguments(name), 30)
    cluster.run("ingest", source, "--title", "film")
    check_export_hashes(cluster, "film")
    assert_same_media(source, export_to_file(cluster, "film", tmp_path / "export.mp4"))
    wait_until_only_listed_replicas_exist(cluster, "film")


def generate_arguments(name: str) -> str:
    """Returns the arguments of a sample, with enough bytes that the first pass has been sent when it ends."""
    return f"{SAMPLES[name]} -s 640x360 " + ("-qp 0 -crf 0" if name.endswith(".mkv") else "-q:v 1")


def wait_until_only_listed_replicas_exist(cluster: LocalCluster, name: str) -> None:
    replicas = list_replicas(cluster, name)
    assert len(replicas) == len(list_tracks(cluster, name))

    def count_other_files() -> int:
        file_count = len(list(cluster.directory.glob("data/node-*/replicas/*")))
        return file_count - sum(count_replica_files(cluster, replica) for replica in replicas)

    wait_until(lambda: count_other_files() == 0, "the abandoned replicas are erased")


@pytest.mark.sanitized
def test_renditions_share_boundaries_timescale_and_audio(cluster: LocalCluster, tmp_path: Path) -> None:
    sources = [
        encode_media(tmp_path / name, f"{H264} {AAC} {TWO_LANGUAGES} {arguments}")
        for name, arguments in (
            ("high.mp4", "-r 60000/1001 -g 120"),
            ("low.mp4", "-s 160x90 -r 30000/1001 -g 60"),
            ("other-gops.mp4", "-s 96x54 -g 40 -b:a:1 24k"),
        )
    ]
    cluster.run("ingest", *sources, "--title", "film")
    title = cluster.request("GET", "/v1/titles/film").json["title"]
    assert [rendition["export_tracks"] for rendition in title["renditions"]] == [[0, 1, 2], [3, 1, 2], [4, 1, 5]]
    assert [track["boundary_hash"] == title["tracks"][0]["boundary_hash"] for track in title["tracks"]] == [
        True
    ] * 4 + [False] * 2
    check_export_hashes(cluster, "film")
    for rendition, source in enumerate(sources):
        exported = export_to_file(cluster, "film", tmp_path / "export.mp4", "--rendition", rendition)
        assert_same_media(source, exported)
        options = "-v error -select_streams v -show_entries stream=time_base -of csv=p=0"
        assert subprocess.check_output(["ffprobe", *options.split(), exported], text=True).strip() == "1/360000"
    wait_until_only_listed_replicas_exist(cluster, "film")


def test_audio_that_only_starts_like_an_earlier_track_is_kept(cluster: LocalCluster, tmp_path: Path) -> None:
    # The video fills the first batch of the upload before the audio differs.
    arguments = f"{H264} -s 640x360 -crf 0 -c:a pcm_s16le"
    sources = [
        encode_media(tmp_path / "first.mov", arguments, 20),
        encode_media(tmp_path / "second.mov", f"{arguments} -af afade=t=out:st=19:d=1", 20),
    ]
    cluster.run("ingest", *sources, "--title", "film")
    assert len(list_tracks(cluster, "film", "audio")) == 2
    assert len({track["track_id"] for track in list_tracks(cluster, "film", "video")}) == 2
    check_export_hashes(cluster, "film")
    wait_until_only_listed_replicas_exist(cluster, "film")


@pytest.mark.parametrize(
    "manifest_name, options",
    [
        ("manifest.mpd", "-f dash -seg_duration 6"),
        ("master.m3u8", "-f hls -hls_playlist_type vod -hls_time 4"),
    ],
)
def test_packages_become_tracks(cluster: LocalCluster, tmp_path: Path, manifest_name: str, options: str) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} {TWO_LANGUAGES}")
    command = ["ffmpeg", "-v", "error", "-i", str(source), "-map", "0", "-c", "copy", *options.split(), manifest_name]
    subprocess.run(command, cwd=tmp_path, check=True)
    cluster.run("ingest", tmp_path / manifest_name, "--title", "film")
    assert [track["kind"] for track in list_tracks(cluster, "film")] == ["video", "audio", "audio"]
    assert_same_media(source, export_to_file(cluster, "film", tmp_path / "export.mp4"))
    check_track_layout(cluster, "film")
