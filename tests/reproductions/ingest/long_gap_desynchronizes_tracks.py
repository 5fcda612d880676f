"""A gap of over 10 s in one track is closed while the other track continues, so the rest of the film is out of sync.

The sources are HLS packages with separate MPEG-TS playlists for video and audio, with a still picture of 16 s or 14 s
without audio, and an MPEG-PS file with that gap in its audio. Version 0.2.0 serves each in sync.
Expected: the last audio frame is within 0.2 s of the last picture, as in each source.
--control: each gap lasts 8 s.
"""
from local_cluster import IS_CONTROL, check_setup, exit_with_result, run_command
from media_support import ENCODER_OPTIONS, HLS_OPTIONS, HlsTitle, create_cluster

STILL_PICTURE = f"-vf select=not(between(t\\,4\\,{11.99 if IS_CONTROL else 19.99})) -vsync vfr"
AUDIO_GAP = f"-af aselect=not(between(t\\,4\\,{12 if IS_CONTROL else 18}))"
HLS_OUTPUT = f"-c copy -b:v 1M -b:a 100k -map 0:v -map 0:a {HLS_OPTIONS} -master_pl_name index.m3u8"
SOURCES = {"hls-still-picture": STILL_PICTURE, "hls-audio-gap": AUDIO_GAP, "ps-audio-gap": AUDIO_GAP}


def get_last_time(title, playlist_uri):
    options = "-v error -show_entries packet=pts_time -of default=nw=1:nk=1"
    return max(map(float, run_command("ffprobe", *options.split(), title.download_track(playlist_uri)).split()))


audio_delays = {}
with create_cluster() as cluster:
    for name, filter_options in SOURCES.items():
        inputs = "-f lavfi -i testsrc2=d=30:s=160x90 -f lavfi -i anoisesrc=d=30:r=48000"
        cluster.run_ffmpeg(f"{inputs} {filter_options} {ENCODER_OPTIONS} -bf 0 {name}.mkv")
        if name.startswith("ps"):
            cluster.run_ffmpeg(f"-i {name}.mkv -c:v mpeg2video -c:a mp2 {name}.mpg")
            path = cluster.directory / f"{name}.mpg"
        else:
            path = cluster.directory / name / "index.m3u8"
            path.parent.mkdir()
            stream_map = ["-var_stream_map", "v:0,agroup:a a:0,agroup:a", path.with_name("track%v.m3u8")]
            run_command("ffmpeg", "-i", cluster.directory / f"{name}.mkv", *HLS_OUTPUT.split(), *stream_map)
        is_saved, output = cluster.attempt_ingest(path, "--title", name)
        check_setup(is_saved, output)
        title = HlsTitle(cluster, name)
        video_time_s = get_last_time(title, title.playback.list_variants()[0])
        audio_delays[name] = round(get_last_time(title, title.list_media_uris("AUDIO")[0]) - video_time_s, 2)
exit_with_result(
    all(abs(delay_s) < 0.2 for delay_s in audio_delays.values()),
    "an audio delay under 0.2 s at the end of each title",
    f"audio_delays={audio_delays}",
)
