"""A film that an MPD divides into periods is saved with repeated frames and with its audio out of sync.

Ingest ignores the duration of a period, and the presentationTimeOffset of each period but the first. Both MPDs divide a
film of 24 s at 8 s and 16 s, as a packager does for advertisement breaks or chapters:
- "timeline" lists in each period the segments that overlap it, so an audio segment that spans a boundary is in both.
- "single-file" refers in each period to the same files, with another presentationTimeOffset.
Expected: 600 video frames and audio within 0.1 s of the video, or a refusal or a warning.
--control: each MPD has one period.
"""
import re
from pathlib import Path

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, measure_audio_delay

PERIODS = [(0, 24)] if IS_CONTROL else [(0, 8), (8, 16), (16, 24)]
TRACKS = (("video", 12800), ("audio", 48000))


def list_segments(mpd_text, track_index):
    """Returns (number, start, duration) of each segment in the MPD that FFmpeg wrote."""
    segments, start = [], 0
    timeline = re.findall(r"<SegmentTimeline>(.*?)</SegmentTimeline>", mpd_text, re.DOTALL)[track_index]
    for duration, repeat_count in re.findall(r' d="(\d+)"(?: r="(\d+)")?', timeline):
        for _ in range(int(repeat_count or 0) + 1):
            segments.append((len(segments) + 1, start, int(duration)))
            start += int(duration)
    return segments


def format_timeline(track_index, timescale, begin, end):
    segments = [row for row in list_segments(source_mpd, track_index) if row[1] < end and row[1] + row[2] > begin]
    entries = "".join(f'<S t="{start}" d="{duration}"/>' for _, start, duration in segments)
    return (
        f'<SegmentTemplate timescale="{timescale}" presentationTimeOffset="{begin}" startNumber="{segments[0][0]}"'
        f' initialization="init-stream{track_index}.m4s" media="chunk-stream{track_index}-$Number%05d$.m4s">'
        f"<SegmentTimeline>{entries}</SegmentTimeline></SegmentTemplate>"
    )


def format_single_file(track_index, timescale, begin, _):
    return (
        f"<BaseURL>track{track_index}.mp4</BaseURL>"
        f'<SegmentBase timescale="{timescale}" presentationTimeOffset="{begin}"/>'
    )


def format_mpd(format_addressing):
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT24S">'
    for start_s, end_s in PERIODS:
        text += f'<Period start="PT{start_s}S" duration="PT{end_s - start_s}S">'
        for index, (kind, timescale) in enumerate(TRACKS):
            text += f'<AdaptationSet mimeType="{kind}/mp4"><Representation id="{index}" bandwidth="500000">'
            text += format_addressing(index, timescale, start_s * timescale, end_s * timescale)
            text += "</Representation></AdaptationSet>"
        text += "</Period>"
    return text + "</MPD>"


failures = []
with create_cluster() as cluster:
    source = encode_noise(cluster, "source.mp4", 24)
    directory = cluster.directory / "package"
    directory.mkdir()
    cluster.run_ffmpeg("-i source.mp4 -c copy -f dash -seg_duration 2 package/source.mpd")
    source_mpd = (directory / "source.mpd").read_text()
    for index in range(len(TRACKS)):
        paths = [directory / f"init-stream{index}.m4s", *sorted(directory.glob(f"chunk-stream{index}-*"))]
        (directory / f"track{index}.mp4").write_bytes(b"".join(map(Path.read_bytes, paths)))
    for name, format_addressing in (("timeline", format_timeline), ("single-file", format_single_file)):
        (directory / f"{name}.mpd").write_text(format_mpd(format_addressing))
        is_saved, output = cluster.attempt_ingest(directory / f"{name}.mpd")
        check_setup(is_saved or not IS_CONTROL, output)
        if not is_saved or "warning" in output:
            continue
        title = HlsTitle(cluster, name)
        video_packets = title.list_video_packets()
        audio_delay_s = measure_audio_delay(source, video_packets, title.list_audio_packets())
        if len(video_packets) != 600 or abs(audio_delay_s) >= 0.1:
            failures.append(f"{name}: frame_count={len(video_packets)} audio_delay_s={audio_delay_s:.3f}")
exit_with_result(not failures, "600 frames and an audio delay under 0.1 s", "; ".join(failures) or "no difference")
