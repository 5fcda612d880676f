"""Separate tracks and their export have the frames of their source."""

import json
import re
import subprocess
import sys
import tarfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tests.support import compare_playback
from tests.support.compare_playback import Track
from tests.support.hls_conformance import check_init_segment, parse_boxes
from tests.support.media_samples import AAC, H264, SAMPLES, TWO_LANGUAGES, encode_media, generate_sample
from tests.support.programs import make_command, run_program

KEYS = {"video": bytes(range(16)).hex(), "audio": bytes(range(16, 32)).hex()}
# Their later frames refute the times that their first unit predicts.
TWO_PASS_SAMPLES = {"late-video.mkv", "packed-b-frames.avi"}


@dataclass
class Output:
    directory: Path
    reports: list[dict[str, Any]]  # One for each rendition.

    def list_tracks(self, rendition: int | str = "*") -> list[Path]:
        return sorted(self.directory.glob(f"{rendition}-[0-9].mp4"))

    def read_files(self) -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in self.directory.iterdir()}


def split_tracks(*sources: Path, command: str = "write") -> Output:
    directory = sources[0].with_name(f"{sources[0].name}.{command}")
    directory.mkdir()
    lines = subprocess.check_output(make_command(command, *sources, program="split-tracks"), cwd=directory)
    return Output(directory, [json.loads(line) for line in lines.splitlines()])


def list_fragments(path: Path) -> list[dict[str, bytes]]:
    """Returns the boxes of each `traf` box that has samples, and checks that no `moof` box has two of those."""
    fragments = []
    for moof in (payload for box_type, payload in parse_boxes(path.read_bytes()) if box_type == "moof"):
        children = [dict(parse_boxes(payload)) for box_type, payload in parse_boxes(moof) if box_type == "traf"]
        (fragment,) = (child for child in children if count_samples(child) > 0)
        fragments.append(fragment)
    return fragments


def count_samples(fragment: dict[str, bytes]) -> int:
    return int.from_bytes(fragment["trun"][4:8])


def decode_track(path: Path) -> Track:
    command = ["ffmpeg", "-v", "error", "-copyts", "-i", str(path), "-fps_mode", "passthrough"]
    output = subprocess.check_output([*command, "-enc_time_base", "-1", "-f", "framemd5", "-"], text=True)
    (track,) = compare_playback.parse_framemd5(output)
    compare_playback.remove_preroll(track)
    return track


def list_digests(track: Track) -> list[str]:
    return [frame.digest for frame in track.frames]


def check_rendition(source: Path, output: Output, rendition: int = 0, *, has_audio_gaps: bool = False) -> None:
    export = output.directory / f"{rendition}-export.mp4"
    verdict = subprocess.run(
        [sys.executable, compare_playback.__file__, source, export], capture_output=True, text=True
    )
    assert verdict.stdout.startswith("PASS"), verdict.stdout + verdict.stderr
    exported = compare_playback.decode_media(str(export), 60, discard_preroll=True)
    for path in output.list_tracks(rendition):
        expected = [exported.video_track, *exported.audio_tracks][int(path.stem[-1])]
        assert list_digests(decode_track(path)) == list_digests(expected), path.name
        boxes = parse_boxes(path.read_bytes())
        check_init_segment(path.read_bytes()[: sum(8 + len(payload) for _, payload in boxes[:2])])
        layout = " ".join(box_type for box_type, _ in boxes[2:])
        assert re.fullmatch(r"(?:(?:moof mdat|free) ?)+", layout)
        fragment_count = len(list_fragments(path)) + layout.count("free")
        unit_count = len(output.reports[rendition]["unit_end_times_s"])
        assert fragment_count > unit_count if has_audio_gaps and path.stem[-1] != "0" else fragment_count == unit_count


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=pytest.mark.sanitized) if name.startswith("late") else name for name in SAMPLES],
)
def test_tracks_and_export_have_the_frames_of_the_source(tmp_path: Path, name: str) -> None:
    source = generate_sample(tmp_path, name)
    output = split_tracks(source)
    if name == "fragment-per-frame.mp4":
        # Its last audio fragments have gaps and frames of duration 0, and FFmpeg discards frames of that file.
        check_rendition(encode_media(tmp_path / "whole.mp4", f"{H264} {AAC} -bf 0"), output, has_audio_gaps=True)
    else:
        check_rendition(source, output)
    assert len(output.list_tracks()) == 1 + (2 if TWO_LANGUAGES in SAMPLES[name] else "-an" not in SAMPLES[name])
    assert output.reports[0]["pass_count"] == (2 if name in TWO_PASS_SAMPLES else 1)
    assert output.reports[0]["subtitle_count"] == (name == "subtitles.mkv")
    assert output.read_files() == split_tracks(source, command="convert").read_files()


def test_renditions_share_boundaries_timescale_and_audio(tmp_path: Path) -> None:
    sources = [
        encode_media(tmp_path / name, f"{H264} {AAC} {TWO_LANGUAGES} {arguments}")
        for name, arguments in (
            ("high.mp4", "-r 60000/1001 -g 120"),
            ("low.mp4", "-s 160x90 -r 30000/1001 -g 60"),
            ("other-gops.mp4", "-s 96x54 -g 40 -b:a:1 24k"),
        )
    ]
    output = split_tracks(*sources)
    assert [path.stem for path in output.list_tracks()] == ["0-0", "0-1", "0-2", "1-0", "2-0", "2-2"]
    assert output.reports[0]["unit_end_times_s"][:-1] == output.reports[1]["unit_end_times_s"][:-1]
    for rendition, source in enumerate(sources):
        check_rendition(source, output, rendition)
        assert decode_track(output.list_tracks(rendition)[0]).headers["tb"] == "1/360000"


@pytest.mark.parametrize(
    "manifest_name, options",
    [
        ("manifest.mpd", "-f dash -seg_duration 6"),
        ("master.m3u8", "-f hls -hls_playlist_type vod -hls_time 4"),
    ],
)
def test_packages_become_tracks(tmp_path: Path, manifest_name: str, options: str) -> None:
    source = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} {TWO_LANGUAGES}")
    command = ["ffmpeg", "-v", "error", "-i", str(source), "-map", "0", "-c", "copy", *options.split(), manifest_name]
    subprocess.run(command, cwd=tmp_path, check=True)
    output = split_tracks(tmp_path / manifest_name)
    assert len(output.list_tracks()) == 3
    check_rendition(source, output)


@pytest.fixture
def packages(tmp_path: Path) -> Path:
    """From `clear.mp4`, with GOPs of 2 s, by Shaka Packager 3.4.2 with `--segment_duration 4` and the keys `KEYS`.

    `cenc` and `cbcs` have `--clear_lead 1`, and `rotation` has `--crypto_period_duration 4`.
    """
    with tarfile.open(Path(__file__).with_name("shaka-packager-3.4.2.tar.xz")) as archive:
        archive.extractall(tmp_path)
    return tmp_path


def hash_samples(path: Path, stream: str, key: str | None = None) -> list[tuple[float, str]]:
    """Returns the presentation time and the hash of each sample."""
    options = f"-v quiet -select_streams {stream} -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    command = ["ffprobe", *options.split(), *(("-decryption_key", key) if key else ()), "-"]
    # In a seekable file without an index, FFmpeg 5.1 applies the last fragment's parameters to all.
    output = subprocess.check_output(command, input=path.read_bytes())
    return [(round(float(packet["pts_time"]), 3), packet["data_hash"]) for packet in json.loads(output)["packets"]]


@pytest.mark.sanitized
@pytest.mark.parametrize("scheme", ["cenc", "cbcs"])
@pytest.mark.parametrize("manifest_name", ["manifest.mpd", "master.m3u8"])
def test_encrypted_fragments_are_divided_without_a_key(packages: Path, scheme: str, manifest_name: str) -> None:
    for playlist in (packages / scheme).glob("*.m3u8"):  # The reader refuses these tags, which no title can keep yet.
        playlist.write_text(re.sub("#EXT-X-KEY.*\n", "", playlist.read_text()))
    output = split_tracks(packages / scheme / manifest_name)
    assert output.reports[0]["unit_end_times_s"] == pytest.approx([2, 4, 6, 8, 10], abs=0.001)
    for path, (kind, key) in zip(output.list_tracks(), KEYS.items(), strict=True):
        expected = hash_samples(packages / "clear.mp4", kind[0])
        assert hash_samples(path, kind[0]) != expected
        assert hash_samples(path, kind[0], key) == expected
        assert hash_samples(output.directory / "0-export.mp4", kind[0], key) == expected
        assert all(("saio" in fragment) == ("saiz" in fragment) for fragment in list_fragments(path))
        source_header = dict(parse_boxes((packages / scheme / f"{kind}.mp4").read_bytes()))["moov"]
        key_boxes = [payload for box_type, payload in parse_boxes(source_header) if box_type == "pssh"]
        assert key_boxes and all(box in path.read_bytes() for box in key_boxes)
    assert [count_samples(fragment) for fragment in list_fragments(output.list_tracks()[0])] == [20] * 5


def test_rotating_keys_stay_with_their_samples(packages: Path) -> None:
    def list_parameters(path: Path) -> tuple[list[bytes], bytes]:
        fragments = list_fragments(path)
        assert all(fragment["sbgp"][8:16] == (1).to_bytes(4) + fragment["trun"][4:8] for fragment in fragments)
        groups = [fragment["sgpd"] for fragment in fragments for _ in range(count_samples(fragment))]
        return groups, b"".join(fragment["senc"][8:] for fragment in fragments)

    output = split_tracks(packages / "rotation/manifest.mpd")
    for path, kind in zip(output.list_tracks(), KEYS, strict=True):
        expected = list_parameters(packages / f"rotation/{kind}.mp4")
        assert len(set(expected[0])) > 1
        assert list_parameters(path) == expected
        assert all(b"pssh" in moof for box_type, moof in parse_boxes(path.read_bytes()) if box_type == "moof")


@pytest.mark.parametrize(
    "edit_content, expected_cause",
    [
        (lambda content: content[:-100], "truncated"),
        (lambda content: content.replace(b"saiz\0\0\0\0\x10", b"saiz\0\0\0\0\x0f"), "bytes of encryption parameters"),
    ],
)
def test_damaged_encrypted_track_is_refused(
    packages: Path, edit_content: Callable[[bytes], bytes], expected_cause: str
) -> None:
    path = packages / "cenc/video.mp4"
    path.write_bytes(edit_content(path.read_bytes()))
    assert expected_cause in run_program("split", path, program="split-tracks", check=False).stderr
