"""AAC that changes its sample rate, profile or layout is saved, and players get one track with all of it."""

import array
import re
import subprocess
from itertools import pairwise
from pathlib import Path

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, ingest_title
from tests.support.media_samples import H264
from tests.integration.media.test_joined_clips import read_frame_times, run_ffmpeg

STEREO = "-ac 2"
PART_FRAME_COUNT = 50
# FFmpeg describes the last two layouts with a program configuration element.
OTHER_FORMATS = [
    "-ac 2 -ar 44100",
    "-ac 1 -ar 24000",
    "-ac 2 -profile:a aac_main",
    "-af aformat=cl=4.0",
    "-af aformat=cl=7.1",
    "-af aformat=cl=quad",
    "-af aformat=cl=6.1",
]


def get_tone_frequency(part_index: int) -> int:
    return 500 + 200 * part_index


def encode_parts(directory: Path, formats: list[str], suffix: str = "ts") -> list[Path]:
    """Each part lasts 2 s, starts its clock anew, and has its own tone."""
    paths = [directory / f"{index}.{suffix}" for index in range(len(formats))]
    for index, (path, audio_format) in enumerate(zip(paths, formats)):
        inputs = f"-f lavfi -i testsrc2=d=2:s=160x90 -f lavfi -i sine=f={get_tone_frequency(index)}:d=2:r=48000"
        container = "-movflags frag_keyframe+delay_moov+default_base_moof" if suffix == "mp4" else ""
        run_ffmpeg(f"{inputs} {H264} -c:a aac {audio_format} {container} {path}")
    return paths


def join_files(paths: list[Path]) -> Path:
    path = paths[0].with_name("film.ts")
    path.write_bytes(b"".join(part.read_bytes() for part in paths))
    return path


def write_playlist(paths: list[Path]) -> Path:
    path = paths[0].with_name("film.m3u8")
    body = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:2,\n{part.name}\n" for part in paths)
    path.write_text(f"#EXTM3U\n{body}#EXT-X-ENDLIST\n")
    return path


def assert_tones_accompany_parts(title: SavedTitle, part_count: int) -> None:
    """Also checks that every frame decodes, with the declared channels."""
    video = read_frame_times(title.fetch_track("0/0/playlist.m3u8"), True)
    assert len(video) == part_count * PART_FRAME_COUNT
    audio = title.fetch_track("0/1/playlist.m3u8")
    probe = "ffprobe -v error -show_entries frame=channels -of csv=p=0 -"
    channel_counts = set(subprocess.check_output(probe.split(), input=audio).decode().split())
    assert [*channel_counts] == title.list_attribute("AUDIO", "CHANNELS")
    resampler = "aresample=16000:first_pts=0:min_comp=0.001:min_hard_comp=0.001"
    samples = array.array("h", run_ffmpeg(f"-xerror -copyts -i - -af {resampler} -ac 1 -f s16le -", audio))
    for index in range(part_count):
        start_s = video[index * PART_FRAME_COUNT][1]
        for offset_s in (0.05, 0.9, 1.85):
            window = samples[round(16000 * (start_s + offset_s)) :][:1600]
            frequency = 10 * sum(left < 0 <= right for left, right in pairwise(window))
            assert abs(frequency - get_tone_frequency(index)) <= 20 and max(window) > 300, (index, offset_s)


@pytest.mark.sanitized
def test_transport_stream_is_stored_unchanged_and_served_in_its_main_format(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    formats = [OTHER_FORMATS[0], STEREO, *OTHER_FORMATS[1:4], STEREO, STEREO, *OTHER_FORMATS[4:]]
    parts = encode_parts(tmp_path, formats)
    source = join_files(parts)
    title, warnings = ingest_title(cluster, source)
    [seconds] = re.findall(r"([\d.]+) s of it are encoded again as AAC at 48000 Hz with 2 channels for HLS", warnings)
    assert float(seconds) == pytest.approx(2 * len(OTHER_FORMATS), abs=0.4) and warnings.count("warning") == 1
    assert cluster.export_title(source.name) == source.read_bytes()
    assert_tones_accompany_parts(title, len(formats))
    served = {digest for digest, _ in read_frame_times(title.fetch_track("0/1/playlist.m3u8"), False)}
    assert served >= {digest for digest, _ in read_frame_times(parts[1].read_bytes(), False)}
    names = [f"0/1/{index}.m4s" for index in range(6)]
    segments = [title.client.fetch_body(name) for name in names]
    assert [SavedTitle(cluster, source.name).client.fetch_body(name) for name in names] == segments


def test_layout_that_only_a_program_configuration_changes_is_noticed(cluster: LocalCluster, tmp_path: Path) -> None:
    parts = encode_parts(tmp_path, [OTHER_FORMATS[-2], OTHER_FORMATS[-2], OTHER_FORMATS[-1]])
    for source in (join_files(parts), write_playlist(parts)):
        title, warnings = ingest_title(cluster, source)
        assert "encoded again as AAC at 48000 Hz with 6 channels" in warnings
        assert_tones_accompany_parts(title, len(parts))


@pytest.mark.parametrize("suffix", ["ts", "mp4"])
def test_package_that_goes_from_stereo_to_surround_is_lossless(
    cluster: LocalCluster, tmp_path: Path, suffix: str
) -> None:
    parts = encode_parts(tmp_path, [STEREO, "-af aformat=cl=5.1", STEREO], suffix)
    title, warnings = ingest_title(cluster, write_playlist(parts))
    assert (warnings, title.list_attribute("AUDIO", "CHANNELS")) == ("", ["6"])
    assert_tones_accompany_parts(title, len(parts))


@pytest.mark.sanitized
@pytest.mark.parametrize("suffix", ["ts", "mp4"])
def test_package_gets_its_main_format(cluster: LocalCluster, tmp_path: Path, suffix: str) -> None:
    parts = encode_parts(tmp_path, [*OTHER_FORMATS[:2], STEREO, STEREO, *OTHER_FORMATS[3:6:2]], suffix)
    title, warnings = ingest_title(cluster, write_playlist(parts))
    assert "encoded again as AAC at 48000 Hz with 2 channels" in warnings
    assert_tones_accompany_parts(title, len(parts))


def join_long_parts(directory: Path, layouts: list[str], last_arguments: str = "") -> Path:
    """Each part lasts 50 s. The description holds 88 s of 7.1 at the usual bitrate, and silence is quick to encode."""
    for index, layout in enumerate(layouts):
        inputs = f"-f lavfi -i color=d=50:s=32x32:r=2 -f lavfi -i anullsrc=r=48000:cl={layout}:d=50"
        arguments = last_arguments if index == len(layouts) - 1 else ""
        run_ffmpeg(f"{inputs} {H264} -g 4 -c:a aac {arguments} {directory}/{index}.ts")
    return join_files([directory / f"{index}.ts" for index in range(len(layouts))])


@pytest.mark.parametrize("last_arguments", ["", "-mpegts_start_pid 0x200"])
def test_transport_stream_with_much_other_audio_is_stored_unchanged(
    cluster: LocalCluster, tmp_path: Path, last_arguments: str
) -> None:
    source = join_long_parts(tmp_path, ["octagonal", "octagonal", "stereo"], last_arguments)
    title, warnings = ingest_title(cluster, source)
    assert cluster.export_title(source.name) == source.read_bytes()
    assert "58% of the usual bitrate" in warnings and title.list_attribute("AUDIO", "CHANNELS") == ["8"]
    assert title.count_video_frames() == 300
    assert title.count_audio_frames() == pytest.approx([150 * 48000 / 1024], abs=6)


TOO_LONG_LAYOUTS = ["stereo", *["octagonal"] * 5]


def list_channel_counts(audio: bytes) -> list[str]:
    """Returns those of the frames that can be decoded."""
    probe = "ffprobe -v quiet -show_entries frame=channels -of csv=p=0 -"
    return subprocess.check_output(probe.split(), input=audio).decode().split()


def test_transport_stream_with_too_much_other_audio_keeps_its_longest_format(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    source = join_long_parts(tmp_path, TOO_LONG_LAYOUTS)
    title, warnings = ingest_title(cluster, source)
    assert cluster.export_title(source.name) == source.read_bytes()
    assert "only its longest format plays correctly" in warnings
    assert title.list_attribute("AUDIO", "CHANNELS") == ["8"]
    assert list_channel_counts(title.fetch_track("0/1/playlist.m3u8")).count("8") >= 250 * 48000 / 1024


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the other frames are served unchanged")
def test_too_much_other_audio_is_served_in_one_format(cluster: LocalCluster, tmp_path: Path) -> None:
    title, _ = ingest_title(cluster, join_long_parts(tmp_path, TOO_LONG_LAYOUTS[::-1], "-ar 44100"))
    assert title.count_audio_frames() == pytest.approx([300 * 48000 / 1024], abs=20)


def test_comment_of_a_program_configuration_is_no_change(cluster: LocalCluster, tmp_path: Path) -> None:
    parts = encode_parts(tmp_path, [OTHER_FORMATS[-1], f"{OTHER_FORMATS[-1]} -flags:a +bitexact"])
    title, warnings = ingest_title(cluster, join_files(parts))
    assert "Chromium cannot play its custom channel layout" in warnings and warnings.count("warning") == 1
    assert title.list_attribute("AUDIO", "CHANNELS") == ["7"]
