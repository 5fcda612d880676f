"""A source that has lost frames, or whose frames are ciphertext, is refused in every container and package type."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import assert_refused, ingest_title, remove_codec_warnings
from tests.support.media_samples import AAC, H264, VPX, encode_media

HLS = f"{H264} {AAC} -f hls -hls_time 2 -hls_playlist_type vod"
DASH = f"{H264} {AAC} -f dash -seg_duration 2"
# Still pictures from 1 s to 2 s and from 3 s to 4 s, which is up to the segment boundaries.
STILLS = "-vf \"select='lt(mod(t,2),1)'\" -fps_mode vfr -force_key_frames 0,2,4,6"


def write_package(path: Path, arguments: str) -> Path:
    path.parent.mkdir()
    return encode_media(path, arguments, 8)


@pytest.mark.sanitized
def test_file_with_a_zeroed_range_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, arguments in {
        "a.mkv": f"{H264} {AAC}",
        "live.webm": f"-c:v libvpx {VPX} -c:a libopus -live 1",
        "a.mp4": f"{H264} {AAC}",
        "mpeg4.mov": f"-c:v mpeg4 {AAC}",
        "a.avi": "-c:v mpeg4 -c:a libmp3lame",
        "a.flv": f"{H264} {AAC}",
        "a.vob": "-c:v mpeg2video -c:a ac3",
        "a.mxf": "-c:v mpeg2video -c:a pcm_s16le",
        "a.nut": f"{H264} {AAC}",
        "a.asf": f"{H264} {AAC}",
    }.items():
        path = encode_media(tmp_path / name, arguments)
        content, offset = path.read_bytes(), path.stat().st_size // 2
        cluster.run("ingest", path, "--title", f"intact-{name}")
        path.write_bytes(content[:offset] + bytes(35_000) + content[offset + 35_000 :])
        assert_refused(cluster, path, "corrupt")


def test_valid_runs_of_zeros_are_saved(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, arguments in {
        "silence.mkv": f"{H264} -af volume=0 -c:a pcm_s24le -ac 6",
        "silence.nut": f"{H264} -af volume=0 -c:a pcm_s24le -ac 8",
        "video-cd.mpg": "-c:v mpeg1video -b:v 100k -c:a mp2 -ar 44100 -f vcd -muxrate 1411200 -packetsize 2324",
        "stuffing.vob": "-c:v mpeg2video -b:v 2M -minrate 2M -maxrate 2M -bufsize 1835k -qmin 20 -c:a ac3",
        "filler.mp4": f"{H264} -crf -1 -b:v 4M -maxrate 4M -bufsize 4M -x264-params nal-hrd=cbr {AAC}",
    }.items():
        _, warnings = ingest_title(cluster, encode_media(tmp_path / name, arguments, 2))
        assert remove_codec_warnings(warnings) == "", name


@pytest.mark.parametrize("arguments", [H264, "-c:v libx265 -x265-params log-level=none"])
def test_nut_with_nal_lengths_is_refused_only_if_truncated(
    cluster: LocalCluster, tmp_path: Path, arguments: str
) -> None:
    source, path = (
        encode_media(tmp_path / "source.mp4", f"{arguments} -vf noise=alls=40:allf=t -an", 2),
        tmp_path / "film.nut",
    )
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", source, "-c", "copy", path], check=True)
    assert ingest_title(cluster, path)[1] == ""
    options = "-v error -show_entries packet=pos,size -of json".split()
    packet = json.loads(subprocess.check_output(["ffprobe", *options, path]))["packets"][30]
    os.truncate(path, int(packet["pos"]) + int(packet["size"]) // 2)
    assert_refused(cluster, path, "truncated")


def test_scrambled_streams_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    path = encode_media(tmp_path / "film.vob", "-c:v mpeg2video -c:a ac3", 2)
    content = bytearray(path.read_bytes())
    content[content.rindex(b"\0\0\1\xbd") + 6] |= 0x10
    path.write_bytes(content)
    assert_refused(cluster, path, "encrypted or scrambled")
    playlist = write_package(tmp_path / "hls/index.m3u8", HLS)
    content = bytearray(playlist.with_name("index1.ts").read_bytes())
    content[10 * 188 + 3] |= 0x80
    playlist.with_name("index1.ts").write_bytes(content)
    playlist.write_text(playlist.read_text().replace("index0.ts", "index0.ts\n#EXT-X-DISCONTINUITY"))
    assert_refused(cluster, playlist, "encrypted or scrambled")


def test_truncated_transport_stream_segment_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, arguments in {"muxed": "", "video": "-an"}.items():
        playlist = write_package(tmp_path / name / "index.m3u8", f"{HLS} {arguments}")
        segment = playlist.with_name("index1.ts")
        content = segment.read_bytes()
        frame_offsets = [offset for offset in range(0, len(content), 188) if content[offset + 1] == 0x41]
        for size in (0, 376, frame_offsets[20], frame_offsets[30] + 188, frame_offsets[-3], len(content) - 100):
            segment.write_bytes(content[:size])
            assert_refused(cluster, playlist, "is empty" if size == 0 else "truncated")


def test_truncated_fragmented_segment_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    for manifest_name, arguments, segment_name, box_type in (
        ("hls/index.m3u8", f"{HLS} -hls_segment_type fmp4", "index1.m4s", b"mdat"),
        ("dash/index.mpd", f"{DASH} -frag_type duration -frag_duration 0.5", "chunk-stream0-00002.m4s", b"moof"),
        ("audio/index.mpd", DASH, "chunk-stream1-00002.m4s", b"moof"),
        ("webm/index.mpd", f"{DASH} -c:v libvpx-vp9 {VPX} -c:a libopus", "chunk-stream0-00002.webm", b"\xa3"),
    ):
        manifest = write_package(tmp_path / manifest_name, arguments)
        segment = manifest.with_name(segment_name)
        for size in (segment.stat().st_size - 10, segment.read_bytes().rindex(box_type) - 4):
            os.truncate(segment, size)
            result = cluster.run("ingest", manifest, check=False)
            assert result.returncode == 1 and re.search("is (truncated|corrupt)", result.stderr), (manifest, size)


def test_short_last_segment_is_named(cluster: LocalCluster, tmp_path: Path) -> None:
    playlist = write_package(tmp_path / "film/index.m3u8", HLS)
    content = playlist.with_name("index3.ts").read_bytes()
    frame_offsets = [offset for offset in range(0, len(content), 188) if content[offset + 1] == 0x41]
    playlist.with_name("index3.ts").write_bytes(content[: frame_offsets[10]])
    assert '"index3.ts" may be truncated' in ingest_title(cluster, playlist)[1]


def test_gaps_of_the_source_are_no_truncation(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, arguments in {
        "ts/index.m3u8": f"{HLS} {STILLS}",
        "mp4/index.m3u8": f"{HLS} {STILLS} -hls_segment_type fmp4",
        "dash/index.mpd": f"{DASH} {STILLS}",
    }.items():
        assert ingest_title(cluster, write_package(tmp_path / name, arguments))[0].count_video_frames() == 100, name
    # The segment muxer restarts the continuity counters in each segment.
    gap = "-af \"aselect='not(between(t,1.5,2.5))'\""
    write_package(tmp_path / "restarts/%d.ts", f"{H264} {AAC} {gap} -f segment -segment_list index.m3u8")
    assert ingest_title(cluster, tmp_path / "restarts/index.m3u8")[0].count_video_frames() == 200
    late_video = write_package(tmp_path / "late/index.mpd", f"{DASH} -vf trim=end=4,setpts=PTS+4/TB -fps_mode vfr")
    assert ingest_title(cluster, late_video)[0].count_video_frames() == 100


SEGMENT_MUXER = "-f segment -segment_time 2 -segment_list index.m3u8"  # It restarts the continuity counters.


@pytest.mark.parametrize(
    "file_name, arguments",
    [
        ("index.m3u8", f"{HLS} -an"),
        ("index.m3u8", f"{HLS} -c:a ac3"),
        ("index.m3u8", f"{HLS} -r 60 -g 120 -bf 0"),
        ("index%d.ts", f"{H264} -an -r 60 -g 120 {SEGMENT_MUXER}"),
        ("index%d.ts", f"{H264} {AAC} {SEGMENT_MUXER}"),
        ("index%d.ts", f"{H264} -c:a ac3 {SEGMENT_MUXER}"),
    ],
    ids=["video", "ac3", "60-hz", "restarts-60-hz", "restarts-aac", "restarts-ac3"],
)
def test_no_cut_between_frames_is_saved_silently(
    start_cluster: StartCluster, tmp_path: Path, file_name: str, arguments: str
) -> None:
    original = write_package(tmp_path / "original" / file_name, f"{arguments} -s 64x36").parent
    library = shutil.copytree(original, tmp_path / "library/complete").parent
    for segment_name in ("index1.ts", "index3.ts"):
        content = (original / segment_name).read_bytes()
        pes_offsets = [offset for offset in range(0, len(content), 188) if content[offset + 1] == 0x41]
        if segment_name == "index3.ts":  # Audio may end before the video does.
            pes_offsets = [offset for offset in pes_offsets if content[offset + 2] == 0]
        for offset in pes_offsets[-12:]:
            copy = shutil.copytree(original, library / f"{segment_name}-{offset}-of-{len(content)}")
            os.truncate(copy / segment_name, offset)
    output = start_cluster(group_size=3, spares=0).run("ingest", library, "--json", check=False).stdout
    silent_names = [
        title["name"] for title in json.loads(output) if "truncated" not in str(title.get("error") or title["warnings"])
    ]
    assert silent_names == ["complete"]
