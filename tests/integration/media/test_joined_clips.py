"""Clips with random lengths, clocks, gaps and PES boundaries are joined with every frame, and stay synchronized."""

import random
import re
import shlex
import struct
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, ingest_title, remove_codec_warnings
from tests.support.ts_repacker import repack_stream

CLIP_COUNT = 5
AUDIO_FRAME_S = 1024 / 48000
H264 = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 -pix_fmt yuv420p -c:a aac"
OPEN_H264 = "-c:v libx264 -preset veryfast -x264-params open-gop=1:scenecut=0"
OPEN_HEVC = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1"
# The hash of each decoded picture or audio packet, and its presentation time in seconds.
FrameTimes = list[tuple[str, float]]


@dataclass
class Clip:
    path: Path
    video: FrameTimes
    audio: FrameTimes
    cue_time_s: float | None = None


def run_ffmpeg(arguments: str, content: bytes = b"") -> bytes:
    return subprocess.check_output(["ffmpeg", "-v", "error", "-y", *shlex.split(arguments)], input=content)


def read_frame_times(content: bytes, is_video: bool) -> FrameTimes:
    audio_filter = "-bsf:a aac_adtstoasc" if content.startswith(b"\x47") else ""
    options = "-an -fps_mode passthrough -enc_time_base 1/90000" if is_video else f"-vn -c copy {audio_filter}"
    text = run_ffmpeg(f"-copyts -i - {options} -f framemd5 -", content).decode()
    [(numerator, denominator)] = re.findall(r"#tb 0: (\d+)/(\d+)", text)
    rows = [line.split(",") for line in text.splitlines() if not line.startswith("#")]
    return [(row[5].strip(), int(row[2]) * int(numerator) / int(denominator)) for row in rows]


def list_times(frames: FrameTimes) -> list[float]:
    return [time_s for _, time_s in frames]


def compute_offsets(served: FrameTimes, clips: list[FrameTimes]) -> list[list[float]]:
    """Checks that `served` has exactly the frames of `clips`. Returns how much later each frame of each clip is."""
    assert [digest for digest, _ in served] == [digest for clip in clips for digest, _ in clip]
    served_times = iter(list_times(served))
    return [[next(served_times) - time_s for time_s in list_times(clip)] for clip in clips]


def encode_clip(path: Path, generator: random.Random, options: str, drops_audio: bool = False) -> Clip:
    """The audio starts and ends up to 0.3 s from the video. Noise makes each frame unique."""
    duration_s, seed = generator.randint(30, 90) / 25, generator.randrange(10**6)
    audio_duration_s, audio_delay_s = duration_s + generator.uniform(-0.3, 0.3), generator.choice([0, 0.3])
    first_dropped = generator.randint(10, 20)
    drop_filter = rf"-bsf:a 'noise=drop=between(n\,{first_dropped}\,{first_dropped + 15})' -pes_payload_size 0"
    run_ffmpeg(
        f"-f lavfi -i testsrc2=d={duration_s}:s=160x90,noise=alls=20:allf=t:all_seed={seed} -itsoffset {audio_delay_s}"
        f" -f lavfi -i anoisesrc=d={audio_duration_s}:r=48000:seed={seed} {options} -bf {generator.choice([0, 2])}"
        f" -output_ts_offset {generator.choice([0, 0, 7, 900, 50_000])} {drop_filter if drops_audio else ''}"
        f" -threads 1 {path}"
    )
    return Clip(path, read_frame_times(path.read_bytes(), True), read_frame_times(path.read_bytes(), False))


def join_transport_streams(directory: Path, generator: random.Random) -> tuple[Path, list[Clip]]:
    clips = [encode_clip(directory / f"{index}.ts", generator, H264, index % 2 == 1) for index in range(CLIP_COUNT)]
    parts = [repack_stream(clip.path.read_bytes(), generator, generator.choice([600, 3000, 9000])) for clip in clips]
    (directory / "film.ts").write_bytes(b"".join(parts))
    return directory / "film.ts", clips


def join_program_streams(directory: Path, generator: random.Random) -> tuple[Path, list[Clip]]:
    options = "-c:v mpeg2video -q:v 4 -c:a ac3"
    clips = [encode_clip(directory / f"{index}.vob", generator, options) for index in range(CLIP_COUNT)]
    (directory / "film.vob").write_bytes(b"".join(clip.path.read_bytes() for clip in clips))
    return directory / "film.vob", clips


def join_playlists(directory: Path, generator: random.Random) -> tuple[Path, list[Clip]]:
    """The first variant has no audio, and durations are rounded to whole seconds."""
    clips = [encode_clip(directory / f"{index}.ts", generator, H264) for index in range(CLIP_COUNT)]
    for index, clip in enumerate(clips):
        run_ffmpeg(f"-copyts -i {clip.path} -an -c copy -mpegts_copyts 1 {directory}/{index}.video.ts")
        clip.cue_time_s = min(list_times(clip.video)) + 0.5
        origin = f"X-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:{round(min(list_times(clip.video)) * 90_000)}"
        (directory / f"{index}.vtt").write_text(f"WEBVTT\n{origin}\n\n00:00.500 --> 00:00.900\nCue {index}\n")
    for name, suffix in (("video", ".video.ts"), ("both", ".ts"), ("text", ".vtt")):
        entries = [f"#EXTINF:{round(len(clip.video) / 25)},\n{index}{suffix}\n" for index, clip in enumerate(clips)]
        body = "#EXT-X-DISCONTINUITY\n".join(entries)
        (directory / f"{name}.m3u8").write_text(f"#EXTM3U\n{body}#EXT-X-ENDLIST\n")
    variants = "".join(f'#EXT-X-STREAM-INF:SUBTITLES="s"\n{name}.m3u8\n' for name in ("video", "both"))
    subtitles = '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="a",URI="text.m3u8"\n'
    (directory / "master.m3u8").write_text(f"#EXTM3U\n{subtitles}{variants}")
    return directory / "master.m3u8", clips


def join_periods(directory: Path, generator: random.Random) -> tuple[Path, list[Clip]]:
    """Each clip is divided into two periods at a random frame, and the second ends up to 1 s after its frames."""
    clips, text = [], ""
    for index in range(CLIP_COUNT):
        source = encode_clip(directory / f"{index}.ts", generator, H264).path
        paths = {kind: directory / f"{index}.{kind}.mp4" for kind in ("video", "audio")}
        for kind, path in paths.items():
            options = "-bsf:a aac_adtstoasc -movflags dash+delay_moov+frag_discont -frag_duration 1000000"
            run_ffmpeg(f"-copyts -i {source} -map 0:{kind[0]} -c copy {options} {path}")
        video, audio = (read_frame_times(path.read_bytes(), kind == "video") for kind, path in paths.items())
        clips.append(Clip(source, video, audio, min(list_times(video)) + 0.5))
        start_s = min(*list_times(video), *list_times(audio))
        end_s = max(*list_times(video), *list_times(audio)) + generator.uniform(0.04, 1)
        cue_time_s = min(list_times(video)) + 0.5
        cue_times = [f"{time_s // 60:02.0f}:{time_s % 60:06.3f}" for time_s in (cue_time_s, cue_time_s + 0.4)]
        (directory / f"{index}.vtt").write_text(f"WEBVTT\n\n{' --> '.join(cue_times)}\nCue {index}\n")
        middle_s = generator.choice(sorted(list_times(video))[10:])
        for begin_s, period_end_s in ((start_s, middle_s), (middle_s, end_s)):
            text += f'<Period duration="PT{period_end_s - begin_s:.6f}S">'
            for kind, path in {**paths, "text": directory / f"{index}.vtt"}.items():
                text += (
                    f'<AdaptationSet contentType="{kind}"><Representation><BaseURL>{path.name}</BaseURL><SegmentBase'
                    f' timescale="90000" presentationTimeOffset="{round(begin_s * 90_000)}"/></Representation>'
                    "</AdaptationSet>"
                )
            text += "</Period>"
    (directory / "manifest.mpd").write_text(f"<MPD>{text}</MPD>")
    return directory / "manifest.mpd", clips


def read_cue_times(title: SavedTitle) -> list[float]:
    times = re.findall(r"00:(\d+):([\d.]+) -->", "".join(title.fetch_subtitles()))
    return [60 * int(minutes) + float(seconds) for minutes, seconds in times]


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("join_clips", [join_transport_streams, join_program_streams, join_playlists, join_periods])
def test_joined_clips_keep_every_frame_in_sync(
    cluster: LocalCluster,
    tmp_path: Path,
    join_clips: Callable[[Path, random.Random], tuple[Path, list[Clip]]],
    seed: int,
) -> None:
    source, clips = join_clips(tmp_path, random.Random(seed))
    title, warnings = ingest_title(cluster, source)
    assert remove_codec_warnings(warnings) == ""
    audio = read_frame_times(title.fetch_track(title.list_media("AUDIO")[0]["URI"]), False)
    audio_offsets = compute_offsets(audio, [clip.audio for clip in clips])
    cue_times = read_cue_times(title)
    assert len(cue_times) == sum(clip.cue_time_s is not None for clip in clips)
    for rendition in range(len(title.variants)):
        video = read_frame_times(title.fetch_track(f"{rendition}/0/playlist.m3u8"), True)
        for index, offsets in enumerate(compute_offsets(video, [clip.video for clip in clips])):
            assert max(offsets) - min(offsets) < 0.002, index
            assert max(abs(offset - offsets[0]) for offset in audio_offsets[index]) < AUDIO_FRAME_S, index
            if (cue_time_s := clips[index].cue_time_s) is not None:
                assert abs(cue_times[index] - cue_time_s - offsets[0]) < AUDIO_FRAME_S, index


def test_segments_do_not_depend_on_earlier_requests(cluster: LocalCluster, tmp_path: Path) -> None:
    source, _ = join_transport_streams(tmp_path, random.Random(3))
    title, _ = ingest_title(cluster, source)
    names = [f"0/{track}/{index}.m4s" for track in (0, 1) for index in range(4)]
    segments = [title.client.fetch_body(name) for name in names]
    assert [SavedTitle(cluster, source.name).client.fetch_body(name) for name in names] == segments


@pytest.mark.parametrize("max_pes_size", [400, 30_000])
def test_playback_from_a_unit_with_unaligned_packets_decodes(
    cluster: LocalCluster, tmp_path: Path, max_pes_size: int
) -> None:
    # Several small keyframes then start in one PES packet.
    run_ffmpeg(f"-f lavfi -i testsrc2=d=5:s=64x36 {H264} -g 5 -bf 0 -crf 45 {tmp_path}/clip.ts")
    content = (tmp_path / "clip.ts").read_bytes()
    (tmp_path / "film.ts").write_bytes(repack_stream(content, random.Random(1), max_pes_size))
    title, _ = ingest_title(cluster, tmp_path / "film.ts")
    frames = read_frame_times(content, True)
    [offsets] = compute_offsets(read_frame_times(title.fetch_track("0/0/playlist.m3u8"), True), [frames])
    assert max(offsets) - min(offsets) < 0.002
    cluster.run("play", "film.ts", "--from", 4.5, "-o", tmp_path / "played.ts")
    played = {digest for digest, _ in read_frame_times((tmp_path / "played.ts").read_bytes(), True)}
    assert played >= {digest for digest, _ in frames[-12:]}


def test_one_corrupt_timestamp_moves_no_frame(cluster: LocalCluster, tmp_path: Path) -> None:
    inputs = "-f lavfi -i testsrc2=d=8:s=160x90 -f lavfi -i anoisesrc=d=8:r=48000:seed=1"
    content = run_ffmpeg(f"{inputs} {H264} -f mpegts -")
    video, audio = read_frame_times(content, True), read_frame_times(content, False)
    corrupt = bytearray(content)
    video_headers = [match.start() for match in re.finditer(b"\0\0\1\xe0\0\0\x80\xc0", content)]
    audio_headers = [match.start() for match in re.finditer(b"\0\0\1\xc0..\x80\x80", content, re.DOTALL)]
    # Bit 24 of a PTS and of a DTS, bit 19 of a DTS, and bit 19 of an audio PTS.
    for offset, mask in (
        (video_headers[20] + 10, 0x04),
        (video_headers[40] + 15, 0x04),
        (video_headers[60] + 16, 0x20),
        (audio_headers[5] + 11, 0x20),
    ):
        corrupt[offset] ^= mask
    (tmp_path / "film.ts").write_bytes(corrupt)
    title, _ = ingest_title(cluster, tmp_path / "film.ts")
    [offsets] = compute_offsets(read_frame_times(title.fetch_track("0/0/playlist.m3u8"), True), [video])
    offsets += compute_offsets(read_frame_times(title.fetch_track("0/1/playlist.m3u8"), False), [audio])[0]
    assert max(offsets) - min(offsets) < 0.002


@pytest.mark.parametrize("offset_s", [-0.5, -1.4, -3])
def test_matroska_frames_before_time_zero_stay_in_sync(cluster: LocalCluster, tmp_path: Path, offset_s: float) -> None:
    inputs = "-f lavfi -i testsrc2=d=6:s=160x90 -f lavfi -i anoisesrc=d=6:r=48000:seed=1"
    content = run_ffmpeg(f"{inputs} {H264} -f mpegts -")
    run_ffmpeg(f"-i - -c copy -avoid_negative_ts disabled -output_ts_offset {offset_s} {tmp_path}/film.mkv", content)
    title, _ = ingest_title(cluster, tmp_path / "film.mkv")
    offsets = []
    for track, is_video in enumerate((True, False)):
        served = read_frame_times(title.fetch_track(f"0/{track}/playlist.m3u8"), is_video)
        offsets += compute_offsets(served, [read_frame_times(content, is_video)])[0]
    assert max(offsets) - min(offsets) < AUDIO_FRAME_S


def cut_with_edit_list(content: bytes, edits_ms: list[tuple[int, int]]) -> bytes:
    """Returns the MP4 boxes `content`, whose timescale is 90 kHz, with (start, duration) of each edit."""
    output = b""
    while content:
        size, box_type = struct.unpack_from(">I4s", content)
        body, content = content[8:size], content[size:]
        if box_type in (b"moov", b"trak", b"edts"):
            body = cut_with_edit_list(body, edits_ms)
        elif box_type == b"elst":
            [origin] = struct.unpack_from(">i", body, 12)
            entries = [struct.pack(">IiI", duration, origin + 90 * start, 1 << 16) for start, duration in edits_ms]
            body = struct.pack(">II", 0, len(entries)) + b"".join(entries)
        output += struct.pack(">I4s", len(body) + 8, box_type) + body
    return output


def ingest_cut_film(cluster: LocalCluster, path: Path, seed: int) -> tuple[FrameTimes, FrameTimes]:
    """Returns the served frames, and those that the edit list shows."""
    generator = random.Random(seed)
    options = f"-bf {seed % 3 * 2} -x264-params b-adapt=0 -video_track_timescale 90000"
    run_ffmpeg(f"-f lavfi -i testsrc2=d=12:s=160x90 {H264} {options} {path}")
    edits_ms = [(0, generator.randint(1000, 2000)), (generator.randint(4000, 5000), generator.randint(1000, 2000))]
    start_ms = generator.randint(8000, 9000)
    path.write_bytes(cut_with_edit_list(path.read_bytes(), [*edits_ms, (start_ms, 12_000 - start_ms)]))
    title, _ = ingest_title(cluster, path)
    shown = run_ffmpeg(f"-i {path} -fps_mode passthrough -enc_time_base 1/90000 -c:v ffv1 -f nut -")
    return read_frame_times(title.fetch_track("0/0/playlist.m3u8"), True), read_frame_times(shown, True)


def test_frames_that_cuts_hide_last_under_2_ms_together(cluster: LocalCluster, tmp_path: Path) -> None:
    for seed in range(6):
        served, shown = ingest_cut_film(cluster, tmp_path / "film.mp4", seed)
        shown_digests = {digest for digest, _ in shown}
        [offsets] = compute_offsets([frame for frame in served if frame[0] in shown_digests], [shown])
        assert max(offsets) - min(offsets) < 0.002 and list_times(served) == sorted(list_times(served)), seed
        hidden_s = sum(
            end_s - start_s for (digest, start_s), (_, end_s) in pairwise(served) if digest not in shown_digests
        )
        assert 0 < hidden_s < 2 * 0.002, seed


@pytest.mark.xfail(strict=True, reason="known issue: later frames need them")
def test_frames_that_cuts_hide_are_not_served(cluster: LocalCluster, tmp_path: Path) -> None:
    served, shown = ingest_cut_film(cluster, tmp_path / "film.mp4", seed=0)
    assert len(served) == len(shown)


@pytest.mark.parametrize(
    "options, edits_ms",
    [
        # The picture order goes back at a splice.
        (f"{OPEN_H264}:bframes=3:ref=3 -g 50", [(0, 1914), (6023, 1838)]),
        (f"{OPEN_H264}:bframes=2:ref=1 -g 50", [(7047, 1071), (14252, 700)]),
        (f"{OPEN_HEVC} -g 120", [(1655, 2805), (15543, 400)]),
        # An edit starts at a frame that refers to the GOP before its keyframe.
        ("-c:v mpeg2video -bf 2 -g 24", [(0, 1000), (3800, 900), (7630, 1000)]),
        (f"{OPEN_HEVC} -g 24", [(0, 1000), (3800, 900), (7630, 1000)]),
    ],
)
def test_cuts_in_open_gops_keep_every_shown_picture(
    cluster: LocalCluster, tmp_path: Path, options: str, edits_ms: list[tuple[int, int]]
) -> None:
    path = tmp_path / "film.mp4"
    run_ffmpeg(f"-f lavfi -i testsrc2=d=17:s=160x90 {options} -video_track_timescale 90000 {path}")
    pictures = [digest for digest, _ in read_frame_times(run_ffmpeg(f"-i {path} -c:v ffv1 -f nut -"), True)]
    path.write_bytes(cut_with_edit_list(path.read_bytes(), edits_ms))
    title, _ = ingest_title(cluster, path)
    served = (digest for digest, _ in read_frame_times(title.fetch_track("0/0/playlist.m3u8"), True))
    shown_indexes = [index for start, size in edits_ms for index in range(425) if 0 <= 40 * index - start < size]
    assert [index for index in shown_indexes if pictures[index] not in served] == []  # In this order.
