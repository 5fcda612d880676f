"""After an HLS discontinuity, WebVTT cues without X-TIMESTAMP-MAP are placed relative to the title instead of their
part.

The package joins two clips of 8 s that FFmpeg packaged with subtitles. FFmpeg writes no X-TIMESTAMP-MAP. By RFC 8216
3.5, its absence maps cue time 0 to MPEG-TS time 0. The cue at 3 s of the second clip is shown during the first clip.
Expected: that cue starts at 11 s, or ingest refuses the package or warns.
--control: each WebVTT segment states the default mapping.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",URI="joined_vtt.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,SUBTITLES="text"
joined.m3u8
"""
EXPECTED = "the cue 'second' at 11 s, a refusal or a warning"
with create_cluster() as cluster:
    directory = cluster.directory / "film"
    directory.mkdir()
    for name, start_s in (("first", 1), ("second", 3)):
        encode_noise(cluster, "clip.mp4", 8, seed=start_s)
        (cluster.directory / "clip.srt").write_text(f"1\n00:00:0{start_s},000 --> 00:00:0{start_s},900\n{name}\n")
        cluster.run_ffmpeg(f"-i clip.mp4 -i clip.srt -c copy -c:s webvtt -muxdelay 0 {HLS_OPTIONS} film/{name}.m3u8")
    for suffix in (".m3u8", "_vtt.m3u8"):
        playlists = [(directory / f"{name}{suffix}").read_text() for name in ("first", "second")]
        second_part = "#EXT-X-DISCONTINUITY\n" + playlists[1][playlists[1].index("#EXTINF") :]
        (directory / f"joined{suffix}").write_text(playlists[0].replace("#EXT-X-ENDLIST\n", second_part))
    for path in directory.glob("*.vtt") if IS_CONTROL else ():
        path.write_text(path.read_text().replace("WEBVTT", "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0"))
    (directory / "master.m3u8").write_text(MASTER_PLAYLIST)
    is_saved, output = cluster.attempt_ingest(directory / "master.m3u8")
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    start_times = {text: start_s for start_s, text in HlsTitle(cluster, "film").list_cues()}
exit_with_result(abs(start_times.get("second", 0) - 11) < 0.2, EXPECTED, f"start_times={start_times} and no warning")
