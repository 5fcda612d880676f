"""The variants of an HLS package get different time origins, so the higher variant is out of sync with the served
audio.

The film's audio starts 0.6 s before its video. The low variant has both tracks, and the high variant only video, with
the same timestamps. Each rendition is shifted to start at 0, and the gateway combines the high video with the low
variant's audio.
Expected: in both variants the audio is within 0.1 s of the video, or ingest refuses the package or warns.
--control: audio and video start together.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise, measure_audio_delay

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=500000,RESOLUTION=160x90
low.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90
high.m3u8
"""
EXPECTED = "audio delays under 0.1 s, a refusal or a warning"
with create_cluster() as cluster:
    encode_noise(cluster, "film/aligned.mp4", 8)
    video_delay_s = 0 if IS_CONTROL else 0.6
    cluster.run_ffmpeg(
        f"-itsoffset {video_delay_s} -i film/aligned.mp4 -i film/aligned.mp4 -map 0:v -map 1:a -c copy source.ts"
    )
    cluster.run_ffmpeg(f"-copyts -i source.ts -c copy {HLS_OPTIONS} film/low.m3u8")
    cluster.run_ffmpeg(f"-copyts -i source.ts -c copy -an {HLS_OPTIONS} film/high.m3u8")
    (cluster.directory / "film/master.m3u8").write_text(MASTER_PLAYLIST)
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film/master.m3u8")
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    title = HlsTitle(cluster, "film")
    audio_packets = title.list_audio_packets()
    delays_s = [
        round(measure_audio_delay(cluster.directory / "source.ts", title.list_video_packets(index), audio_packets), 3)
        for index in range(2)
    ]
exit_with_result(max(map(abs, delays_s)) < 0.1, EXPECTED, f"delays_s={delays_s} and no warning")
