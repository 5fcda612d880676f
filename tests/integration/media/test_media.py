"""Real video files go through ingest, and come back intact from export and over HLS."""

import json
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support import compare_playback
from tests.support.hls_client import HlsClient, issue_url
from tests.support.hls_conformance import check_presentation
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import assert_refused, ingest_title
from tests.support.media_samples import (
    AAC,
    H264,
    HEVC,
    SAMPLES,
    UNCHANGED_SAMPLES,
    WITH_SUBTITLES,
    encode_media,
    generate_sample,
)
from tests.support.title_tracks import compare_media

# Samples share a cluster, and play at the same time because the gateway paces each in real time.
BATCH_COUNT = 5
# DASH has the same segments as HLS, so it needs only the samples whose manifests differ most.
DASH_SAMPLES = {"late-start.ts", "irregular-gops.mp4", "subtitles.mkv"}


def find_mismatches(cluster: LocalCluster, source: Path) -> list[str]:
    cluster.run("ingest", source, "--title", source.name)
    exported = source.with_name(f"{source.name}.export")
    exported.write_bytes(cluster.export_title(source.name))
    assert (exported.read_bytes() == source.read_bytes()) == (source.name in UNCHANGED_SAMPLES), source.name
    check_presentation(HlsClient(cluster, issue_url(cluster, source.name)))
    verdicts = {"HLS": compare_media(source, issue_url(cluster, source.name))}
    if source.name in DASH_SAMPLES:
        verdicts["DASH"] = compare_media(source, issue_url(cluster, source.name, "--dash"))
    if source.name not in UNCHANGED_SAMPLES:
        verdicts["export"] = compare_media(source, exported)
    return [f"{source.name} {output}: {text}" for output, text in verdicts.items() if not text.startswith("PASS")]


@pytest.mark.parametrize("batch_index", [pytest.param(0, marks=pytest.mark.sanitized), *range(1, BATCH_COUNT)])
def test_samples_keep_frames_and_timing(cluster: LocalCluster, tmp_path: Path, batch_index: int) -> None:
    sources = [generate_sample(tmp_path, name) for name in list(SAMPLES)[batch_index::BATCH_COUNT]]
    with ThreadPoolExecutor(len(sources)) as executor:
        mismatches = [
            text for texts in executor.map(lambda path: find_mismatches(cluster, path), sources) for text in texts
        ]
    assert not mismatches, "".join(mismatches)


def test_timestamp_discontinuities_become_one_timeline(cluster: LocalCluster, tmp_path: Path) -> None:
    parts = [
        encode_media(tmp_path / f"{start}.ts", f"{H264} {AAC} -output_ts_offset {start}", 4) for start in (50, 0, 900)
    ]
    (tmp_path / "spliced.ts").write_bytes(b"".join(part.read_bytes() for part in parts))
    cluster.run("ingest", tmp_path / "spliced.ts")
    url = issue_url(cluster, "spliced")
    # The audio of each part has 189 frames, and lasts 32 ms longer than its video.
    assert HlsClient(cluster, url).fetch_durations("0/0") == pytest.approx([2.021, 2.032, 2, 2.032, 2, 2], abs=0.002)
    played = compare_playback.decode_media(url, 60, discard_preroll=True)
    assert len(played.video_track.frames) == 300
    assert float(played.audio_tracks[0].frames[-1].end_time) == pytest.approx(12, abs=0.15)


def test_fragmented_file_with_a_url_like_name_keeps_its_subtitles(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    arguments = f"{WITH_SUBTITLES} {H264} -bf 0 -an -c:s mov_text -movflags frag_keyframe+empty_moov"
    monkeypatch.chdir(tmp_path)
    cluster.run("ingest", encode_media(tmp_path / "concat:a|b.mp4", arguments).name, "--title", "film")
    cues = HlsClient(cluster, issue_url(cluster, "film")).fetch_body("subtitles/0/cues.vtt").decode()
    assert "Fish &amp; <i>chips</u></i>" in cues and "00:00:03.500 --> 00:00:05.000\nДруги" in cues


def test_closed_captions_keep_their_times(cluster: LocalCluster, tmp_path: Path) -> None:
    # CEA-608 commands: show "AB" at 1 s, erase it at 2 s, and show "CD" at 4 s.
    commands = {1: "9420 9470 c1c2 942f", 2: "942c 942c", 4: "9420 9470 43c4 942f", 5: "8080"}
    lines = ["Scenarist_SCC V1.0", *(f"00:00:0{time_s}:00\t{codes}" for time_s, codes in commands.items()), ""]
    (tmp_path / "captions.scc").write_text("\n\n".join(lines))
    cluster.run("ingest", encode_media(tmp_path / "film.mov", f"-i captions.scc -map 0 -map 2 {H264} -c:s copy"))
    cues = HlsClient(cluster, issue_url(cluster, "film")).fetch_body("subtitles/0/cues.vtt").decode()
    assert "00:00:01.000 --> 00:00:02.000\nAB\n\n00:00:04.000 --> " in cues and cues.endswith("\nCD\n")


def test_truncated_files_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    names = "b-frames.mp4 moov-last.mp4 fragmented.mp4 late-start.ts live.mkv vp9-flac.mkv mpeg4-mp3.avi flash.flv"
    for path in (generate_sample(tmp_path, name) for name in names.split()):
        path.write_bytes(path.read_bytes()[: path.stat().st_size * 9 // 10 | 1])
        assert_refused(cluster, path, "truncated")
    indexed = generate_sample(tmp_path, "global-sidx.mp4")
    indexed.write_bytes(indexed.read_bytes().rpartition(b"moof")[0][:-4])
    assert_refused(cluster, indexed, "last indexed fragment")
    assert cluster.run_json("titles") == []


def read_frame_sizes(path: Path) -> dict[tuple[int, int], int]:
    """Returns the size of each frame by its stream and its index in that stream."""
    command = ["ffprobe", "-v", "quiet", "-show_packets", "-of", "json", str(path)]
    streams = defaultdict(list)
    for packet in json.loads(subprocess.check_output(command))["packets"]:
        streams[packet["stream_index"]].append(int(packet["size"]))
    return {(stream, index): size for stream, sizes in streams.items() for index, size in enumerate(sizes)}


@pytest.mark.parametrize(
    "name, arguments, packet_size",
    [
        pytest.param("hevc.ts", f"{HEVC} {AAC}", 188, marks=pytest.mark.sanitized),
        ("h264.ts", f"{H264} {AAC} -x264-params open-gop=1:b-adapt=0", 188),
        ("mpeg2.vob", "-c:v mpeg2video -bf 2 -c:a ac3", 2048),
        ("raw.h264", f"{H264} -an", 1),
        ("h264.asf", f"{H264} {AAC}", 1),
    ],
)
def test_cut_between_packets_is_refused_exactly_if_a_frame_is_incomplete(
    cluster: LocalCluster, tmp_path: Path, name: str, arguments: str, packet_size: int
) -> None:
    path = encode_media(tmp_path / name, arguments, 3)
    content, complete_sizes = path.read_bytes(), read_frame_sizes(path)
    for percentage in range(100, 40, -5):
        path.write_bytes(content[: len(content) * percentage // 100 // packet_size * packet_size])
        # ffprobe counts the first byte of an HEVC start code with the previous frame.
        if all(size + 1 >= complete_sizes[frame] for frame, size in read_frame_sizes(path).items()):
            cluster.run("ingest", path, "--title", percentage)
        else:
            assert_refused(cluster, path, "truncated")


def test_configuration_change_is_kept_for_video_and_encoded_again_for_aac(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    first, smaller, resampled = (
        encode_media(tmp_path / "part.flv", f"{H264} {AAC} -bf 0 {arguments}", 2).read_bytes()
        for arguments in ("", "-output_ts_offset 2.06 -s 160x90", "-output_ts_offset 2.06 -ar 44100")
    )
    source, flv_header_size = tmp_path / "joined.flv", 13
    source.write_bytes(first + smaller[flv_header_size:])
    assert find_mismatches(cluster, source) == []
    source.write_bytes(first + resampled[flv_header_size:])
    title, warnings = ingest_title(cluster, source)
    assert "encoded again as AAC at" in warnings
    assert sum(title.client.fetch_durations("0/1")) == pytest.approx(4.1, abs=0.1)
    parts = (
        encode_media(tmp_path / "part.flv", f"{H264} -bf 0 -c:a pcm_s16le -ar {arguments}", 2).read_bytes()
        for arguments in ("44100", "22050 -output_ts_offset 2.06")
    )
    source.write_bytes(next(parts) + next(parts)[flv_header_size:])
    assert_refused(cluster, source, "changes its configuration")


def test_unusable_files_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    generate_sample(tmp_path, "late-start.ts")
    texts = {
        "page.mp4": "<html>404</html>",
        "playlist.m3u8": f"#EXTM3U\n#EXT-X-TARGETDURATION:7\n#EXTINF:7,\n{tmp_path}/late-start.ts\n#EXT-X-ENDLIST\n",
        "script.mp4": "ffconcat version 1.0\nfile late-start.ts\n",
    }
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
        assert_refused(cluster, tmp_path / name, "not in a supported video format")
    (tmp_path / "nothing.mp4").touch()
    assert_refused(cluster, tmp_path / "nothing.mp4", "empty")
    assert_refused(cluster, encode_media(tmp_path / "audio.m4a", "-vn"), "no video stream")
    assert_refused(cluster, encode_media(tmp_path / "wma.mkv", f"{H264} -c:a wmav2"), "no sound")
    encryption = f"-encryption_scheme cenc-aes-ctr -encryption_key {'1' * 32} -encryption_kid {'2' * 32}"
    assert_refused(cluster, encode_media(tmp_path / "cenc.mp4", f"{H264} {encryption}"), "it is not fragmented")
    assert cluster.run_json("titles") == []


def test_file_from_a_pipe_and_matroska_webvtt_are_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    source = encode_media(tmp_path / "film.mkv", f"{WITH_SUBTITLES} {H264} {AAC} -c:s ass -write_crc32 0")
    piped = subprocess.check_output(["ffmpeg", "-v", "error", "-i", source, "-c:v", "mpeg4", "-f", "avi", "-"])
    (tmp_path / "piped.avi").write_bytes(piped)
    cluster.run("ingest", tmp_path / "piped.avi")
    # FFmpeg writes only WebM's form of WebVTT, so a track is relabelled with a codec id that it does not know.
    source.write_bytes(source.read_bytes().replace(b"S_TEXT/ASS", b"S_TEXT/VTT").replace(b"[Scrip", b"WEBVTT"))
    cluster.run("ingest", source)
    assert "second line" in HlsClient(cluster, issue_url(cluster, "film")).fetch_body("subtitles/0/cues.vtt").decode()
