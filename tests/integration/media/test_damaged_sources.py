"""Ingest reports damaged sources, and accepts intact ones."""

import json
import os
import statistics
import subprocess

from tests.support.media_files import HLS_OPTIONS, encode_noise, encode_test_pattern, run_ffmpeg
from tests.support.programs import run_command
from tests.support.served_media import HlsTitle, list_packets, list_time_offsets
from tests.support.title_transfers import attempt_ingest

VIDEO_PID = 0x100


def count_frames(path):
    command = ["ffmpeg", "-v", "quiet", "-i", path, "-map", "0:v:0", "-f", "framecrc", "-"]
    output = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    return sum(not line.startswith("#") for line in output.splitlines())


def test_damaged_sources_with_partial_ac3_frame_keep_header(start_cluster):
    """The source is a DVD's VOB file from its tenth navigation pack on, as is any chapter or second VOB file: DVD
    packets are not aligned with audio frames. It is ingested as it is, and as Matroska and MPEG-TS with H.264 and
    the copied audio.
    Expected: ingest refuses a file, or FFmpeg decodes the video of its export and of its HLS stream.
    """
    pack_size, system_header_code = 2048, b"\0\0\1\xbb"
    cluster = start_cluster(group_size=3, spares=0)
    inputs = "-f lavfi -i testsrc2=d=20:s=320x180 -f lavfi -i sine=d=20:r=48000"
    run_ffmpeg(cluster, f"{inputs} -c:v mpeg2video -c:a ac3 -b:a 192k -f dvd whole.vob")
    data = (cluster.directory / "whole.vob").read_bytes()
    offsets = [offset for offset in range(0, len(data), pack_size) if data.startswith(system_header_code, offset + 14)]
    (cluster.directory / "film.vob").write_bytes(data[offsets[10] :])
    for name in ("film.mkv", "film.ts"):
        run_ffmpeg(
            cluster, f"-v fatal -fflags +genpts -i film.vob -c:v libx264 -preset ultrafast -g 50 -c:a copy {name}"
        )
    failures = []
    for name in ("film.vob", "film.mkv", "film.ts"):
        source_count = count_frames(cluster.directory / name)
        assert source_count > 250, f"{name} has {source_count} frames"
        if not attempt_ingest(cluster, cluster.directory / name, "--title", name)[0]:
            continue
        cluster.run("export", name, "-o", cluster.directory / "export")
        url = cluster.run("url", name).stdout.strip()
        for output, path in (("export", cluster.directory / "export"), ("HLS", url)):
            print(result := f"{output} of {name}: {(frame_count := count_frames(path))} of {source_count} frames")
            if frame_count < source_count - 25:
                failures.append(result)
    assert not failures, ", ".join(failures) or "all frames"


def test_damaged_sources_with_reception_error_name_the_cause(start_cluster):
    """The packet has transport_error_indicator set, so its header is unreliable, and one of its scrambling bits is
    flipped. Version 0.2.0 saves the file, and this version saves one whose damaged packet has any other bit
    flipped.
    Expected: ingest saves the file, or names the damage as the cause.
    """
    video_continuation = b"\x47\x01\x00"  # The header of a packet that continues a PES packet of PID 0x100.
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "film.ts", 10)
    data = bytearray(film.read_bytes())
    offset = [offset for offset in range(0, len(data), 188) if data.startswith(video_continuation, offset)][300]
    data[offset + 1] |= 0x80
    data[offset + 3] |= 0x80
    film.write_bytes(data)
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved or "encrypted" not in output, output


def test_damaged_sources_with_truncated_segment_are_reported(start_cluster):
    """ "restarted-counters": FFmpeg's segment muxer wrote the package, and half of a middle segment is missing.
    "first-segment": FFmpeg's HLS muxer wrote it, and the first segment has only its tables.
    Expected: ingest refuses each package, or warns.
    """
    video_start = b"\x47\x41\x00"  # The header of a packet that starts a PES packet of PID 0x100.
    # The muxer's options, the segment to truncate, and the number of video frames that it keeps.
    packages = {
        "restarted-counters": (
            "-f segment -segment_time 2 -segment_list {0}/index.m3u8 {0}/index%d.ts",
            "index2.ts",
            25,
        ),
        "first-segment": (HLS_OPTIONS + " {0}/index.m3u8", "index0.ts", 0),
    }
    frame_counts = {}
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "source.mp4", 12, options="-b:v 600k -threads 1")
    for title, (options, segment_name, kept_frame_count) in packages.items():
        (cluster.directory / title).mkdir()
        run_ffmpeg(cluster, f"-i source.mp4 -c copy {options.format(title)}")
        segment = cluster.directory / title / segment_name
        data = segment.read_bytes()
        frame_offsets = [offset for offset in range(0, len(data), 188) if data.startswith(video_start, offset)]
        os.truncate(segment, frame_offsets[kept_frame_count])
        is_saved, output = attempt_ingest(cluster, segment.with_name("index.m3u8"))
        if is_saved and "warning" not in output:
            frame_counts[title] = len(HlsTitle(cluster, title).list_video_packets())
    assert set(frame_counts.values()) <= {300}, f"frame_counts={frame_counts} for those saved without a warning"


def test_damaged_sources_with_zeroed_range_are_reported(start_cluster):
    """Regression: MPEG-PS and ASF files with 16 KiB of zeros are saved without those frames, and without a message.
    Expected: ingest refuses each file, or warns.
    """
    zeroed_size = 16384
    # The encoder's options, and the offset of the zeros.
    files = {"film.mpg": ("-c:v mpeg2video -b:v 600k -c:a mp2", 24 * 16384), "film.asf": ("-c copy", 24 * 16384 + 4096)}
    frame_counts = {}
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "source.mp4", 12, options="-b:v 600k -threads 1")
    for name, (options, offset) in files.items():
        run_ffmpeg(cluster, f"-i source.mp4 {options} {name}")
        with open(cluster.directory / name, "r+b") as file:
            file.seek(offset)
            file.write(bytes(zeroed_size))
        is_saved, output = attempt_ingest(cluster, cluster.directory / name, "--title", name)
        if is_saved and "warning" not in output:
            frame_counts[name] = len(HlsTitle(cluster, name).list_video_packets())
    assert set(frame_counts.values()) <= {300}, f"frame_counts={frame_counts} for those saved without a warning"


def test_damaged_sources_in_nut_are_reported(start_cluster):
    """Regression: ingest saves a NUT file that is truncated inside an AAC frame, with exit status 0 and no warning.
    Expected: ingest refuses the file, which has lost half of the film, or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "film.nut", 8)
    options = "-v error -select_streams a -show_entries packet=pos,size -of json"
    packets = json.loads(run_command("ffprobe", *options.split(), film))["packets"]
    saved_count = 0
    for index, packet in enumerate(packets[len(packets) // 2 :][:5]):
        truncated_path = cluster.directory / f"truncated-{index}.nut"
        truncated_path.write_bytes(film.read_bytes()[: int(packet["pos"]) + int(packet["size"]) // 2])
        is_saved, output = attempt_ingest(cluster, truncated_path)
        saved_count += is_saved and "warning" not in output
    assert saved_count == 0, saved_count


def test_damaged_sources_with_truncated_hls_segment_are_reported(start_cluster):
    """Trigger: the second of five segments ends after a tenth of its packets, as after an interrupted copy.
    Expected: a refusal ("Truncated or corrupt MPEG-TS") or a warning, or all 250 frames.
    """
    cluster = start_cluster(group_size=3, spares=0)
    manifest_path = encode_noise(cluster, "film/index.m3u8", 10, options=HLS_OPTIONS)
    segment_path = manifest_path.with_name("index1.ts")
    os.truncate(segment_path, segment_path.stat().st_size // 1880 * 188)
    attempt_ingest(cluster, segment_path, "--title", "segment")
    is_saved, output = attempt_ingest(cluster, manifest_path)
    frame_count = len(HlsTitle(cluster, "film").list_video_packets()) if is_saved else 0
    assert not is_saved or "warning" in output or frame_count == 250, f"output={output!r} frame_count={frame_count}"


def test_damaged_sources_in_matroska_are_reported(start_cluster):
    """libavformat logs an error and skips to the next cluster. Ingest disables that log, and the remuxed title hides
    the damage.
    Expected: ingest refuses the file or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_noise(cluster, "film.mkv", 20)
    data = bytearray(film.read_bytes())
    range_size = len(data) // 3
    data[range_size : 2 * range_size] = bytes(range_size)
    film.write_bytes(data)
    is_saved, output = attempt_ingest(cluster, film)
    if not is_saved or "warning" in output:
        assert "corrupt" in output
        return
    frame_count = len(HlsTitle(cluster, "film").list_video_packets())
    assert frame_count == 500, f"frame_count={frame_count} output={output!r}"


def test_damaged_sources_with_empty_segment_are_reported(start_cluster):
    """A failed download or a full disk leaves such a file. The test tests HLS with MPEG-TS, HLS with MP4, and DASH.
    Expected: ingest refuses each package, as it does if the file is missing, or warns.
    """
    packages = {
        "hls-ts": ("index.m3u8", HLS_OPTIONS, "index2.ts"),
        "hls-mp4": ("index.m3u8", f"{HLS_OPTIONS} -hls_segment_type fmp4", "index2.m4s"),
        "dash": ("index.mpd", "-f dash -seg_duration 2", "chunk-stream0-00003.m4s"),
    }
    frame_counts = {}
    cluster = start_cluster(group_size=3, spares=0)
    for title, (manifest_name, options, segment_name) in packages.items():
        manifest = encode_noise(cluster, f"{title}/{manifest_name}", 12, options=options)
        os.truncate(manifest.with_name(segment_name), 0)
        is_saved, output = attempt_ingest(cluster, manifest)
        if is_saved and "warning" not in output:
            frame_counts[title] = len(HlsTitle(cluster, title).list_video_packets())
    assert set(frame_counts.values()) <= {300}, f"frame_counts={frame_counts} for those saved without a warning"


def corrupt_decode_times(data, frame_indexes):
    offsets = [
        offset + (5 + data[offset + 4] if data[offset + 3] & 0x20 else 4)
        for offset in range(0, len(data), 188)
        if int.from_bytes(data[offset + 1 : offset + 3], "big") == 0x4000 | VIDEO_PID
    ]
    offsets, output = [offset for offset in offsets if data[offset + 7] & 0x40], bytearray(data)
    for index in frame_indexes:
        assert not data[offsets[index] + 16] & 0x20, f"the DTS of frame index={index} has bit 19 already"
        output[offsets[index] + 16] |= 0x20
    return output


def test_damaged_sources_with_corrupt_decode_time_stay_synchronized(start_cluster):
    """The bit adds 2^19 ticks (5.8 s). A third case has it in two consecutive frames in the middle, as after a burst
    of errors.
    Expected: the middle of each title is in sync, or ingest refuses it or warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    source_path, audio_delays_s = encode_noise(cluster, "source.ts", 12, seed=2), {}
    cases = {"first": [0], "last": [-1], "consecutive": [10, 11]}
    for name, frame_indexes in cases.items():
        path = cluster.directory / f"{name}.ts"
        path.write_bytes(corrupt_decode_times(source_path.read_bytes(), frame_indexes))
        result = cluster.attempt("ingest", path, "--json")
        if result.returncode or json.loads(result.stdout)[0]["warnings"]:
            continue
        title = HlsTitle(cluster, name)
        video_offset_s = statistics.median(
            list_time_offsets(list_packets(source_path, "v:0"), title.list_video_packets())
        )
        audio_offset_s = statistics.median(
            list_time_offsets(list_packets(source_path, "a:0"), title.list_audio_packets())
        )
        audio_delays_s[name] = round(audio_offset_s - video_offset_s, 2)
    assert all(abs(delay_s) < 0.1 for delay_s in audio_delays_s.values()), f"audio_delays_s={audio_delays_s}"


def test_damaged_sources_exclude_complete_segments(start_cluster):
    """Regression: complete HLS packages from FFmpeg's segment muxer are refused as truncated. Version 0.2.0 saves them.
    That muxer restarts the continuity counters in each segment. The packages have H.264 with open GOPs, or a variable
    frame rate with a still picture of 0.4 s before a keyframe and no audio.
    Expected: ingest saves each package.
    """
    sources = {
        "open-gop": (200, "-x264-params open-gop=1:keyint=24:scenecut=0"),
        "still-picture": (20, "-vf select=not(between(n\\,290\\,299)) -vsync vfr -bf 0 -force_key_frames 4,8,12,16"),
    }
    refusals = {}
    cluster = start_cluster(group_size=3, spares=0)
    for title, (duration_s, options) in sources.items():
        (cluster.directory / title).mkdir()
        run_ffmpeg(
            cluster,
            f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p"
            f" {options} {title}.mp4",
        )
        segment_options = f"-f segment -segment_time 1 -segment_list {title}/index.m3u8 {title}/index%d.ts"
        muxer_options = segment_options
        run_ffmpeg(cluster, f"-i {title}.mp4 -c copy {muxer_options}")
        is_saved, output = attempt_ingest(cluster, cluster.directory / title / "index.m3u8")
        if not is_saved:
            refusals[title] = output
    assert not refusals, f"refusals={refusals}"


def test_damaged_sources_exclude_padded_asf(start_cluster):
    """Regression: a complete ASF file with packets of 64 KiB is refused as corrupt, because zeros pad them. Version
    0.2.0 saves it.
    Expected: ingest saves the file.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_test_pattern(cluster, "film.asf", 12, "-packet_size 65536")
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
