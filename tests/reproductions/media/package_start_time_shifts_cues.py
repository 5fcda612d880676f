"""The cues of a package are late by the time of its first frame, because only video and audio are shifted to start at
0.

The HLS package is from FFmpeg, with the first 4 s removed from its video playlist. The MPD's only period starts at 4 s.
Expected: the cue starts 3 s after the first frame in both, or ingest refuses the package or warns.
--control: both packages start at 0.
"""
import re

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

START_S = 0 if IS_CONTROL else 4
MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",URI="v_vtt.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,SUBTITLES="text"
v.m3u8
"""
TEXT_SET = (
    '<AdaptationSet mimeType="text/vtt" lang="en"><Representation id="text" bandwidth="100">'
    "<BaseURL>cues.vtt</BaseURL></Representation></AdaptationSet>"
)
start_times_s = {}
with create_cluster() as cluster:
    mpd = encode_noise(cluster, "dash/manifest.mpd", 12, options="-f dash -seg_duration 2")
    mpd.with_name("cues.vtt").write_text("WEBVTT\n\n00:03.000 --> 00:03.900\nHello\n")
    mpd_text = mpd.read_text().replace('start="PT0.0S"', f'start="PT{START_S}S"')
    mpd.write_text(mpd_text.replace("PT12.0S", f"PT{12 + START_S}S").replace("</Period>", TEXT_SET + "</Period>"))

    master = encode_noise(cluster, "hls/source.mp4", 12).with_name("master.m3u8")
    (cluster.directory / "cues.srt").write_text(f"1\n00:00:0{START_S + 3},000 --> 00:00:0{START_S + 3},900\nHello\n")
    cluster.run_ffmpeg(f"-i hls/source.mp4 -i cues.srt -c copy -c:s webvtt -muxdelay 0 {HLS_OPTIONS} hls/v.m3u8")
    if not IS_CONTROL:
        playlist = master.with_name("v.m3u8")
        playlist.write_text(re.sub(r"#EXTINF.*\nv[01]\.ts\n", "", playlist.read_text()))
    master.write_text(MASTER_PLAYLIST)

    for manifest in (mpd, master):
        is_saved, output = cluster.attempt_ingest(manifest)
        check_setup(is_saved or not IS_CONTROL, output)
        if is_saved and "warning" not in output:
            [(start_times_s[manifest.parent.name], _)] = HlsTitle(cluster, manifest.parent.name).list_cues()
exit_with_result(all(abs(time_s - 3) < 0.2 for time_s in start_times_s.values()), "cues at 3 s", start_times_s)
