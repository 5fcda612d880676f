"""Unusual HLS and DASH packages."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.api_calls import fetch_title_names
from tests.support.media_files import ENCODER_OPTIONS, HLS_OPTIONS, encode_noise, run_ffmpeg
from tests.support.served_media import HlsTitle, list_packets, measure_audio_delay
from tests.support.title_transfers import attempt_ingest, export_sha256, ingest_title

PERIODS = [(0, 8), (8, 16), (16, 24)]
TRACKS = (("video", 12800), ("audio", 48000))
PACKAGE_COUNT, SEGMENT_COUNT = 20, 3600


def test_package_manifests_in_one_directory_give_one_title(start_cluster):
    """The MPD declares the duration of its longest track. Ingest then takes the manifests for two titles with one
    name, and exits 1 on every run. Version 0.2.0 saves one title and exits 0.
    Expected: one title and exit status 0.
    """
    audio_duration_s = 14
    cluster = start_cluster(group_size=3, spares=0)
    manifest = cluster.directory / "library/film/manifest.mpd"
    manifest.parent.mkdir(parents=True)
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=d=12:s=160x90 -f lavfi -i sine=d={audio_duration_s}:r=48000 {ENCODER_OPTIONS}"
        f" -f dash -seg_duration 2 -hls_playlist 1 {manifest}",
    )
    # FFmpeg declares the video's duration, which hides the end of the audio.
    duration_pattern = r'(?<=mediaPresentationDuration=")[^"]+'
    manifest.write_text(re.sub(duration_pattern, f"PT{audio_duration_s}S", manifest.read_text()))
    is_saved, output = attempt_ingest(cluster, cluster.directory / "library")
    titles = fetch_title_names(cluster)
    assert is_saved and titles == ["film"], f"titles={titles} output={output!r}"


def test_package_manifests_that_changed_are_not_skipped(start_cluster):
    """Trigger: after a first ingest, the operator corrects the audio's language and its offset
    (`presentationTimeOffset`) in the MPD, and ingests the package again.
    Expected: as for any other source, an error that asks for --replace; or a warning, or the corrected title.
    """
    cluster = start_cluster(group_size=3, spares=0)
    manifest_path = encode_noise(
        cluster, "film/manifest.mpd", 8, options="-metadata:s:a language=eng -f dash -seg_duration 2"
    )
    ingest_title(cluster, "film", manifest_path)
    video_text, separator, audio_text = manifest_path.read_text().partition('contentType="audio"')
    audio_text = audio_text.replace('lang="eng"', 'lang="fra"')
    audio_text = audio_text.replace("<SegmentTemplate ", '<SegmentTemplate presentationTimeOffset="24000" ')
    manifest_path.write_text(video_text + separator + audio_text)
    ingest_title(cluster, "reference", manifest_path)
    assert export_sha256(cluster, "reference") != export_sha256(cluster, "film"), "the change has no effect"
    is_saved, output = attempt_ingest(cluster, manifest_path, "--title", "film")
    is_current = export_sha256(cluster, "reference") == export_sha256(cluster, "film")
    languages = re.findall(r'LANGUAGE="(\w+)"', HlsTitle(cluster, "film").master_playlist)
    assert (
        is_current or not is_saved or "warning" in output
    ), f"is_current={is_current} languages={languages} output={output!r}"


def test_package_manifests_respect_end_number(start_cluster):
    """Trigger: the period is 0.1 s longer than the last segment's nominal end, and `endNumber` names the last segment.
    Expected: the package is saved.
    """
    cluster = start_cluster(group_size=3, spares=0)
    manifest_path = encode_noise(cluster, "film/manifest.mpd", 8, options="-an -f dash -seg_duration 2 -use_timeline 0")
    text = manifest_path.read_text().replace("<SegmentTemplate ", '<SegmentTemplate endNumber="4" ')
    manifest_path.write_text(text.replace("PT8.0S", "PT8.1S"))
    is_saved, output = attempt_ingest(cluster, manifest_path)
    assert is_saved, repr(output)


def test_package_manifests_with_part_without_audio_are_reported(start_cluster):
    """Trigger: three clips joined by `#EXT-X-DISCONTINUITY`; the second, such as a silent logo, has no audio track.
    Expected: ingest refuses a package whose "parts differ in their tracks", or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    for index in range(3):
        encode_noise(cluster, f"film/{index}.ts", 4, index + 1, "-an" if index == 1 else "")
    manifest_path = cluster.directory / "film/index.m3u8"
    parts = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:4.0,\n{index}.ts\n" for index in range(3))
    manifest_path.write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:4\n{parts}#EXT-X-ENDLIST\n")
    is_saved, output = attempt_ingest(cluster, manifest_path)
    assert not is_saved or "warning" in output, repr(output)


def test_package_manifests_give_no_rendition_for_alternate_video(start_cluster):
    """The gateway lists both as variants, so a player switches between the two contents as its bandwidth changes.
    Expected: each variant has the main video.
    """
    cluster = start_cluster(group_size=3, spares=0)
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period>'
    for seed, role in enumerate(("main", "sign"), 1):
        video = encode_noise(cluster, f"film/{role}.mp4", 4, seed, "-an -movflags dash+frag_keyframe")
        text += (
            f'<AdaptationSet mimeType="video/mp4"><Role schemeIdUri="urn:mpeg:dash:role:2011" value="{role}"/>'
            f'<Representation id="{role}" bandwidth="500000"><BaseURL>{video.name}</BaseURL></Representation>'
            "</AdaptationSet>"
        )
    video.with_name("manifest.mpd").write_text(text + "</Period></MPD>")
    is_saved, output = attempt_ingest(cluster, video.with_name("manifest.mpd"))
    assert is_saved, output
    title, (_, main_digest) = HlsTitle(cluster, "film"), list_packets(video.with_name("main.mp4"), "v:0")[0]
    variant_count = len(title.playback.list_variants())
    has_main_video = [title.list_video_packets(index)[0][1] == main_digest for index in range(variant_count)]
    assert all(has_main_video), f"has_main_video={has_main_video}"


def test_package_manifests_allow_audio_variant_without_codecs(start_cluster):
    """CODECS is optional. FFmpeg 5.1 writes this master playlist for H.264 with an Opus audio group.
    Expected: the package is saved with its video and audio.
    """
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "source.mp4", 4)
    (cluster.directory / "film").mkdir()
    for name, codec in (("v", "copy"), ("a", "libopus")):
        segment_options = f"-hls_segment_type fmp4 -hls_fmp4_init_filename {name}.mp4"
        run_ffmpeg(cluster, f"-i source.mp4 -map 0:{name} -c {codec} {HLS_OPTIONS} {segment_options} film/{name}.m3u8")
    (cluster.directory / "film/master.m3u8").write_text(
        '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="English",DEFAULT=YES,URI="a.m3u8"\n'
        '#EXT-X-STREAM-INF:BANDWIDTH=700000,RESOLUTION=160x90,AUDIO="audio"\nv.m3u8\n'
        '#EXT-X-STREAM-INF:BANDWIDTH=64000,AUDIO="audio"\na.m3u8\n'
    )
    is_saved, output = attempt_ingest(cluster, cluster.directory / "film/master.m3u8")
    has_audio = is_saved and bool(HlsTitle(cluster, "film").list_media_uris("AUDIO"))
    assert has_audio, f"is_saved={is_saved} has_audio={has_audio} output={output!r}"


def list_segments(mpd_text, track_index):
    """Returns (number, start, duration) of each segment in the MPD that FFmpeg wrote."""
    segments, start = [], 0
    timeline = re.findall(r"<SegmentTimeline>(.*?)</SegmentTimeline>", mpd_text, re.DOTALL)[track_index]
    for duration, repeat_count in re.findall(r' d="(\d+)"(?: r="(\d+)")?', timeline):
        for _ in range(int(repeat_count or 0) + 1):
            segments.append((len(segments) + 1, start, int(duration)))
            start += int(duration)
    return segments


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


@pytest.mark.isolated
def test_package_manifests_respect_period_boundaries(start_cluster):
    """Ingest ignores the duration of a period, and the presentationTimeOffset of each period but the first. Both MPDs
    divide a film of 24 s at 8 s and 16 s, as a packager does for advertisement breaks or chapters: - "timeline"
    lists in each period the segments that overlap it, so an audio segment that spans a boundary is in both. -
    "single-file" refers in each period to the same files, with another presentationTimeOffset.
    Expected: 600 video frames and audio within 0.1 s of the video, or a refusal or a warning.
    """

    def format_timeline(track_index, timescale, begin, end):
        segments = [row for row in list_segments(source_mpd, track_index) if row[1] < end and row[1] + row[2] > begin]
        entries = "".join(f'<S t="{start}" d="{duration}"/>' for _, start, duration in segments)
        return (
            f'<SegmentTemplate timescale="{timescale}" presentationTimeOffset="{begin}" startNumber="{segments[0][0]}"'
            f' initialization="init-stream{track_index}.m4s" media="chunk-stream{track_index}-$Number%05d$.m4s">'
            f"<SegmentTimeline>{entries}</SegmentTimeline></SegmentTemplate>"
        )

    failures = []
    cluster = start_cluster(group_size=3, spares=0)
    source = encode_noise(cluster, "source.mp4", 24)
    directory = cluster.directory / "package"
    directory.mkdir()
    run_ffmpeg(cluster, "-i source.mp4 -c copy -f dash -seg_duration 2 package/source.mpd")
    source_mpd = (directory / "source.mpd").read_text()
    for index in range(len(TRACKS)):
        paths = [directory / f"init-stream{index}.m4s", *sorted(directory.glob(f"chunk-stream{index}-*"))]
        (directory / f"track{index}.mp4").write_bytes(b"".join(map(Path.read_bytes, paths)))
    for name, format_addressing in (("timeline", format_timeline), ("single-file", format_single_file)):
        (directory / f"{name}.mpd").write_text(format_mpd(format_addressing))
        is_saved, output = attempt_ingest(cluster, directory / f"{name}.mpd")
        if not is_saved or "warning" in output:
            continue
        title = HlsTitle(cluster, name)
        video_packets = title.list_video_packets()
        audio_delay_s = measure_audio_delay(source, video_packets, title.list_audio_packets())
        if len(video_packets) != 600 or abs(audio_delay_s) >= 0.1:
            failures.append(f"{name}: frame_count={len(video_packets)} audio_delay_s={audio_delay_s:.3f}")
    assert not failures, "; ".join(failures) or "no difference"


def format_set(set_id, kind, role, file_name):
    return (
        f'<AdaptationSet id="{set_id}" mimeType="{kind}/mp4" lang="en">'
        f'<Role schemeIdUri="urn:mpeg:dash:role:2011" value="{role}"/>'
        f'<Representation id="{kind}-{role}" bandwidth="100000"><BaseURL>{file_name}</BaseURL></Representation>'
        "</AdaptationSet>"
    )


def test_package_manifests_match_tracks_across_periods(start_cluster):
    """Both periods have an English main track (id 1) and an English commentary (id 2). The second lists the commentary
    first.
    Expected: the main track has the main audio of both periods.
    """
    cluster = start_cluster(group_size=3, spares=0)
    directory = cluster.directory / "film"
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT8S">'
    for period in range(2):
        sets = []
        for set_id, (kind, role) in enumerate((("video", "main"), ("audio", "main"), ("audio", "commentary"))):
            file_name = f"{kind}-{role}-{period}.mp4"
            options = ("-an" if kind == "video" else "-vn") + " -movflags dash -frag_duration 2000000"
            encode_noise(cluster, f"film/{file_name}", 4, 10 * period + set_id + 1, options)
            sets.append(format_set(set_id, kind, role, file_name))
        text += f'<Period duration="PT4S">{"".join(reversed(sets) if period else sets)}</Period>'
    (directory / "manifest.mpd").write_text(text + "</MPD>")
    is_saved, output = attempt_ingest(cluster, directory / "manifest.mpd")
    assert is_saved, output
    served_digests = {digest for _, digest in HlsTitle(cluster, "film").list_audio_packets()}
    packet_counts = {
        role: sum(digest in served_digests for _, digest in list_packets(directory / f"audio-{role}-1.mp4", "a:0"))
        for role in ("main", "commentary")
    }
    assert packet_counts["main"] > packet_counts["commentary"], f"packet_counts={packet_counts}"


def test_package_manifests_may_share_segments(start_cluster):
    """theatrical.m3u8 lists four of the six segments of extended.m3u8. Both are arguments of one ingest.
    Expected: two titles, or a message that names theatrical.m3u8.
    """
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "cuts/extended.m3u8", 12, options=HLS_OPTIONS)
    directory = cluster.directory / "cuts"
    playlist = re.sub(r"#EXTINF.*\nextended[45]\.ts\n", "", (directory / "extended.m3u8").read_text())
    (directory / "theatrical.m3u8").write_text(playlist)
    is_saved, output = attempt_ingest(cluster, directory / "theatrical.m3u8", directory / "extended.m3u8")
    titles = fetch_title_names(cluster)
    assert "theatrical" in titles or "theatrical" in output, f"is_saved={is_saved} titles={titles} output={output!r}"


def write_playlist(path, media_path):
    shutil.copy(media_path, path.with_suffix(".ts"))
    offsets = [media_path.stat().st_size * index // SEGMENT_COUNT for index in range(SEGMENT_COUNT + 1)]
    segments = "".join(
        f"#EXTINF:{2 / SEGMENT_COUNT:.6f},\n#EXT-X-BYTERANGE:{end - begin}@{begin}\n{path.stem}.ts\n"
        for begin, end in zip(offsets, offsets[1:])
    )
    path.write_text(f"#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:2\n{segments}#EXT-X-ENDLIST\n")


@pytest.mark.long
def test_package_manifests_stay_within_memory_limit(start_cluster):
    """Ingest keeps several copies of the segment lists of all packages from its start. The directory has 20 packages
    with the segment count of a film of 2 h: 4 video variants and 2 audio tracks, each with 3,600 segments. To keep
    the test fast, each segment is a byte range of one small file.
    Expected: with --jobs 1, the peak resident memory is under 256 MiB, plus 128 MiB for the process.
    """
    cluster = start_cluster(group_size=3, spares=0)
    video = encode_noise(cluster, "video.ts", 2, options="-an")
    audio = encode_noise(cluster, "audio.ts", 2, options="-vn")
    first_package = cluster.directory / "library/film-0"
    first_package.mkdir(parents=True)
    master_playlist = "#EXTM3U\n"
    for language in ("en", "de"):
        write_playlist(first_package / f"{language}.m3u8", audio)
        master_playlist += f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="{language}",URI="{language}.m3u8"\n'
    for index in range(4):
        write_playlist(first_package / f"video{index}.m3u8", video)
        master_playlist += f'#EXT-X-STREAM-INF:BANDWIDTH={index + 1}000000,AUDIO="a"\nvideo{index}.m3u8\n'
    (first_package / "master.m3u8").write_text(master_playlist)
    for index in range(1, PACKAGE_COUNT):
        shutil.copytree(first_package, first_package.with_name(f"film-{index}"))
    # A relative path gives the smallest result, because each path component costs memory.
    process = cluster.spawn_cli("ingest", "library", "--jobs", 1, cwd=cluster.directory, stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    assert len(fetch_title_names(cluster)) == PACKAGE_COUNT, f"ingest exited with status {process.returncode}"
    peak_mib = usage.ru_maxrss // 1024
    assert peak_mib < 384, f"peak_mib={peak_mib}"


def test_package_manifests_may_round_durations(start_cluster):
    """Playlists before version 3 must have integer durations. Each clip lasts 4.4 s, and its EXTINF values sum to 4.
    Expected: no two video frames are under 20 ms or over 200 ms apart.
    """
    cluster = start_cluster(group_size=3, spares=0)
    entries = []
    for index in range(3):
        clip = encode_noise(cluster, f"film/clip{index}.ts", 4.4, seed=index + 1)
        entries.append(f"#EXTINF:4,\n{clip.name}\n")
    body = "#EXT-X-DISCONTINUITY\n".join(entries)
    clip.with_name("index.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:4\n{body}#EXT-X-ENDLIST\n")
    is_saved, output = attempt_ingest(cluster, clip.with_name("index.m3u8"))
    assert is_saved, output
    times_s = [time_s for time_s, _ in HlsTitle(cluster, "film").list_video_packets()]
    irregular_count = sum(not 0.02 <= later_s - earlier_s <= 0.2 for earlier_s, later_s in zip(times_s, times_s[1:]))
    assert irregular_count == 0, f"irregular_count={irregular_count} last_time_s={times_s[-1]:.2f}"
