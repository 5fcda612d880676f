"""Video and audio keep one timeline."""

import json
import re

from tests.support.media_files import ENCODER_OPTIONS, HLS_OPTIONS, encode_noise, run_ffmpeg
from tests.support.programs import run_command
from tests.support.served_media import HlsTitle, list_packets, list_time_offsets, measure_audio_delay
from tests.support.title_transfers import attempt_ingest, ingest_title

AUDIO_PID = 0x101


def get_last_time(title, playlist_uri):
    options = "-v error -show_entries packet=pts_time -of default=nw=1:nk=1"
    return max(map(float, run_command("ffprobe", *options.split(), title.download_track(playlist_uri)).split()))


def test_synchronization_holds_after_long_gap(start_cluster):
    """The sources are HLS packages with separate MPEG-TS playlists for video and audio, with a still picture of 16 s
    or 14 s without audio, and an MPEG-PS file with that gap in its audio. Version 0.2.0 serves each in sync.
    Expected: the last audio frame is within 0.2 s of the last picture, as in each source.
    """
    still_picture = "-vf select=not(between(t\\,4\\,19.99)) -vsync vfr"
    audio_gap = f"-af aselect=not(between(t\\,4\\,{18}))"
    hls_output = f"-c copy -b:v 1M -b:a 100k -map 0:v -map 0:a {HLS_OPTIONS} -master_pl_name index.m3u8"
    sources = {"hls-still-picture": still_picture, "hls-audio-gap": audio_gap, "ps-audio-gap": audio_gap}
    audio_delays = {}
    cluster = start_cluster(group_size=3, spares=0)
    for name, filter_options in sources.items():
        inputs = "-f lavfi -i testsrc2=d=30:s=160x90 -f lavfi -i anoisesrc=d=30:r=48000"
        run_ffmpeg(cluster, f"{inputs} {filter_options} {ENCODER_OPTIONS} -bf 0 {name}.mkv")
        if name.startswith("ps"):
            run_ffmpeg(cluster, f"-i {name}.mkv -c:v mpeg2video -c:a mp2 {name}.mpg")
            path = cluster.directory / f"{name}.mpg"
        else:
            path = cluster.directory / name / "index.m3u8"
            path.parent.mkdir()
            stream_map = ["-var_stream_map", "v:0,agroup:a a:0,agroup:a", path.with_name("track%v.m3u8")]
            run_command("ffmpeg", "-i", cluster.directory / f"{name}.mkv", *hls_output.split(), *stream_map)
        is_saved, output = attempt_ingest(cluster, path, "--title", name)
        assert is_saved, output
        title = HlsTitle(cluster, name)
        video_time_s = get_last_time(title, title.playback.list_variants()[0])
        audio_delays[name] = round(get_last_time(title, title.list_media_uris("AUDIO")[0]) - video_time_s, 2)
    assert all(abs(delay_s) < 0.2 for delay_s in audio_delays.values()), f"audio_delays={audio_delays}"


def test_synchronization_holds_across_hls_discontinuities(start_cluster):
    """The package joins 20 clips that FFmpeg packaged, with unchanged EXTINF values. As usual, each clip's audio is a
    fraction of a frame longer than its video. Within a discontinuity sequence, the timestamps of both playlists are
    synchronized.
    Expected: in the last clip, the audio is within 0.1 s of its video.
    """
    clip_count = 20
    master_playlist = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="English",DEFAULT=YES,URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,AUDIO="audio"
v.m3u8
"""
    cluster = start_cluster(group_size=3, spares=0)
    directory = cluster.directory / "film"
    directory.mkdir()
    parts = {"v": [], "a": []}
    for index in range(clip_count):
        clip = encode_noise(cluster, "clip.mp4", 4, seed=index + 1)
        run_ffmpeg(cluster, "-i clip.mp4 -c copy clip.ts")
        for stream, stream_parts in parts.items():
            name = f"{stream}-{index}-.m3u8"
            run_ffmpeg(cluster, f"-copyts -i clip.ts -map 0:{stream} -c copy {HLS_OPTIONS} film/{name}")
            stream_parts.append("".join(re.findall(r"#EXTINF.*\n.*\n", (directory / name).read_text())))
            (directory / name).unlink()
    for stream, stream_parts in parts.items():
        body = "#EXT-X-DISCONTINUITY\n".join(stream_parts)
        header = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n"
        (directory / f"{stream}.m3u8").write_text(f"{header}{body}#EXT-X-ENDLIST\n")
    (directory / "master.m3u8").write_text(master_playlist)
    is_saved, output = attempt_ingest(cluster, directory / "master.m3u8")
    assert is_saved, output
    title = HlsTitle(cluster, "film")
    audio_delay_s = measure_audio_delay(clip, title.list_video_packets(), title.list_audio_packets())
    assert abs(audio_delay_s) < 0.1, f"audio_delay_s={audio_delay_s:.3f}"


def list_ac3_packets(path):
    options = "-v error -select_streams a:0 -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    packets = json.loads(run_command("ffprobe", *options.split(), path))["packets"]
    return [(float(packet["pts_time"]), packet["data_hash"]) for packet in packets if "pts_time" in packet]


def test_synchronization_holds_in_joined_program_streams(start_cluster):
    """The file joins 20 VOB clips. Each clip's AC-3 audio is 16 ms longer than its video, because it has whole frames.
    Expected: in the export, the last clip's audio is within 0.1 s of its video.
    """
    clip_count = 20
    cluster = start_cluster(group_size=3, spares=0)
    with open(cluster.directory / "film.vob", "wb") as film:
        for index in range(clip_count):
            clip = encode_noise(cluster, "clip.vob", 2, index + 1, "-c:v mpeg2video -q:v 4 -c:a ac3")
            film.write(clip.read_bytes())
    is_saved, output = attempt_ingest(cluster, film.name)
    assert is_saved, output
    export = cluster.directory / "export.mp4"
    cluster.run("export", "film", "-o", export)
    video_offset_s = list_time_offsets(list_packets(clip, "v:0"), list_packets(export, "v:0"))[-10]
    audio_delay_s = list_time_offsets(list_ac3_packets(clip), list_ac3_packets(export))[-10] - video_offset_s
    assert abs(audio_delay_s) < 0.1, f"audio_delay_s={audio_delay_s:.3f}"


def test_synchronization_holds_with_different_time_origins(start_cluster):
    """The film's audio starts 0.6 s before its video. The low variant has both tracks, and the high variant only
    video, with the same timestamps. Each rendition is shifted to start at 0, and the gateway combines the high
    video with the low variant's audio.
    Expected: in both variants the audio is within 0.1 s of the video.
    """
    master_playlist = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=500000,RESOLUTION=160x90
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90
high.m3u8
"""
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "film/aligned.mp4", 8)
    video_delay_s = 0.6
    run_ffmpeg(
        cluster,
        f"-itsoffset {video_delay_s} -i film/aligned.mp4 -i film/aligned.mp4 -map 0:v -map 1:a -c copy source.ts",
    )
    run_ffmpeg(cluster, f"-copyts -i source.ts -c copy {HLS_OPTIONS} film/low.m3u8")
    run_ffmpeg(cluster, f"-copyts -i source.ts -c copy -an {HLS_OPTIONS} film/high.m3u8")
    (cluster.directory / "film/master.m3u8").write_text(master_playlist)
    is_saved, output = attempt_ingest(cluster, cluster.directory / "film/master.m3u8")
    assert is_saved, output
    title = HlsTitle(cluster, "film")
    audio_packets = title.list_audio_packets()
    delays_s = [
        round(measure_audio_delay(cluster.directory / "source.ts", title.list_video_packets(index), audio_packets), 3)
        for index in range(2)
    ]
    assert max(map(abs, delays_s)) < 0.1, f"delays_s={delays_s}"


def test_synchronization_holds_in_spliced_ts(start_cluster):
    """The file is the concatenation of 20 clips from FFmpeg. As usual, each clip's audio is a fraction of a frame
    longer than its video.
    Expected: over HLS, the last clip's audio is within 0.1 s of its video.
    """
    clip_count = 20
    cluster = start_cluster(group_size=3, spares=0)
    with open(cluster.directory / "film.ts", "wb") as film:
        for index in range(clip_count):
            clip = encode_noise(cluster, "clip.ts", 4, seed=index + 1)
            film.write(clip.read_bytes())
    is_saved, output = attempt_ingest(cluster, film.name)
    assert is_saved, output
    title = HlsTitle(cluster, "film")
    audio_delay_s = measure_audio_delay(clip, title.list_video_packets(), title.list_audio_packets())
    assert abs(audio_delay_s) < 0.1, f"audio_delay_s={audio_delay_s:.3f}"


def test_synchronization_follows_ts_audio_timestamps(start_cluster):
    """- "gap": 1.3 s of audio frames are missing, as after a reception error. The rest of that unit's audio is 1.3 s
    early. - "fast-clock": the sample clock is 0.1% faster than the timestamps, as in a capture with separate clocks
    or with a confusion of 30 and 29.97 Hz. The audio's delay grows without a bound, by 3.6 s in each hour.
    Expected: each audio frame is within 0.1 s of its source time relative to the video, or ingest warns.
    """
    filters = {"gap": r"noise=drop=between(n\,100\,160)", "fast-clock": "setts=ts=TS*0.999"}
    max_errors_s = {}
    cluster = start_cluster(group_size=3, spares=0)
    encode_noise(cluster, "source.mp4", 200, options="-s 64x36 -aac_coder fast")
    for name, bitstream_filter in filters.items():
        film = cluster.directory / f"{name}.ts"
        run_ffmpeg(cluster, f"-i source.mp4 -c copy -bsf:a {bitstream_filter} {film.name}")
        is_saved, output = attempt_ingest(cluster, film)
        assert is_saved, output
        if "warning" in output:
            continue
        title = HlsTitle(cluster, name)
        video_offset_s = list_time_offsets(list_packets(film, "v:0"), title.list_video_packets())[0]
        audio_offsets_s = list_time_offsets(list_packets(film, "a:0"), title.list_audio_packets())
        max_errors_s[name] = round(max(abs(offset_s - video_offset_s) for offset_s in audio_offsets_s), 3)
    assert all(error_s < 0.1 for error_s in max_errors_s.values()), max_errors_s


def set_timestamp_bit(data):
    """Sets bit 19 in the first audio PTS after a tenth of the file that lacks it."""
    for offset in range(len(data) // 1880 * 188, len(data), 188):
        if int.from_bytes(data[offset + 1 : offset + 3], "big") == 0x4000 | AUDIO_PID:
            index = offset + (5 + data[offset + 4] if data[offset + 3] & 0x20 else 4) + 11
            if not data[index] & 0x20:
                return data[:index] + bytes([data[index] | 0x20]) + data[index + 1 :]
    raise AssertionError("no audio PTS lacks bit 19")


def test_synchronization_holds_after_step_in_one_track(start_cluster):
    """Case `splice`: a clip whose audio outlasts its video by 2 s is followed by one whose clock continues from the
    video. Case `bit_error`: one audio PES header has a timestamp that is 2^19 ticks (5.8 s) too high. The end of
    each title must be in sync, or ingest must refuse it.
    """
    cluster = start_cluster(group_size=3, spares=0)
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=d=4:s=160x90 -f lavfi -i anoisesrc=d={6}:r=48000:seed=9" f" {ENCODER_OPTIONS} first.ts",
    )
    source_path = encode_noise(cluster, "second.ts", 20, options="-output_ts_offset 4.1")
    intact_path = encode_noise(cluster, "intact.ts", 20, seed=2)
    cases = {
        "splice": (source_path, (cluster.directory / "first.ts").read_bytes() + source_path.read_bytes()),
        "bit_error": (intact_path, (set_timestamp_bit)(intact_path.read_bytes())),
    }
    audio_delays_s = {}
    for name, (reference_path, data) in cases.items():
        (cluster.directory / f"{name}.ts").write_bytes(data)
        if attempt_ingest(cluster, cluster.directory / f"{name}.ts")[0]:
            title = HlsTitle(cluster, name)
            delay_s = measure_audio_delay(reference_path, title.list_video_packets(), title.list_audio_packets())
            audio_delays_s[name] = round(delay_s, 2)
    is_fixed = all(abs(delay_s) < 0.1 for delay_s in audio_delays_s.values())
    assert is_fixed, f"audio_delays_s={audio_delays_s}"


def test_synchronization_holds_with_negative_matroska_times(start_cluster):
    """The times of those frames are guessed from 0 upward, and the next 0.5 s of frames are then presented at one
    instant.
    Expected: consecutive frames stay 40 ms apart.
    """
    cluster = start_cluster(group_size=3, spares=0)
    options = "-avoid_negative_ts disabled -output_ts_offset -0.5"
    is_saved, output = attempt_ingest(cluster, encode_noise(cluster, "film.mkv", 8, options=options))
    assert is_saved, output
    times_s = [time_s for time_s, _ in HlsTitle(cluster, "film").list_video_packets()]
    assert len(times_s) >= 180, f"frame_count={len(times_s)}"
    wrong_interval_count = sum(abs(later - earlier - 0.04) > 0.005 for earlier, later in zip(times_s, times_s[1:]))
    assert wrong_interval_count == 0, f"wrong_interval_count={wrong_interval_count}"


def test_synchronization_holds_in_slide_show(start_cluster):
    """Every served video frame and audio packet must have the same offset from its time in the source."""
    cluster = start_cluster(group_size=3, spares=0)
    source_path = cluster.directory / ("slides.mkv")
    run_ffmpeg(
        cluster,
        "-f lavfi -i testsrc2=d=40:s=160x90:r=1/4,noise=alls=20:allf=t -f lavfi -i anoisesrc=d=40:r=48000:seed=1"
        f" {ENCODER_OPTIONS} -b_strategy 0 {source_path.name}",
    )
    ingest_title(cluster, "slides", source_path)
    title = HlsTitle(cluster, "slides")
    video_offsets = list_time_offsets(list_packets(source_path, "v:0"), title.list_video_packets())
    audio_offsets = list_time_offsets(list_packets(source_path, "a:0"), title.list_audio_packets())
    assert video_offsets and audio_offsets, "the title has no packets of the source"
    video_gap_s, audio_gap_s = (max(offsets) - min(offsets) for offsets in (video_offsets, audio_offsets))
    assert max(video_gap_s, audio_gap_s) < 0.1, f"video_gap_s={video_gap_s:.2f} audio_gap_s={audio_gap_s:.2f}"


def test_synchronization_covers_variable_frame_rate(start_cluster):
    """The film has 2 s of motion, and then a new picture at 15 s and at 29 s, like a screen recording. The duration is
    computed from decode times, which lag the presentation times by two frames.
    Expected: the MPD's duration is at least 29 s, or ingest warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    options = rf"-an -vf select=lt(n\,50)+eq(n\,375)+eq(n\,725) -vsync vfr -bf {3}"
    is_saved, output = attempt_ingest(cluster, encode_noise(cluster, "film.mp4", 30, options=options))
    assert is_saved, output
    mpd = HlsTitle(cluster, "film").playback.fetch_required_file("manifest.mpd").decode()
    duration_s = float(re.search(r'mediaPresentationDuration="PT([\d.]+)S"', mpd)[1])
    assert duration_s >= 29 or "warning" in output, f"duration_s={duration_s}"
