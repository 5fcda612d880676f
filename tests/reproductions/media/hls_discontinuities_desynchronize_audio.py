"""In an HLS package with a separate audio playlist, the audio drifts from the video at each discontinuity.

The package joins 20 clips that FFmpeg packaged, with unchanged EXTINF values. As usual, each clip's audio is a fraction
of a frame longer than its video. Within a discontinuity sequence, the timestamps of both playlists are synchronized.
Expected: in the last clip, the audio is within 0.1 s of its video, or ingest refuses the package or warns.
--control: the package has one clip.
"""
import re

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise, measure_audio_delay

CLIP_COUNT = 1 if IS_CONTROL else 20
MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="English",DEFAULT=YES,URI="a.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=160x90,AUDIO="audio"
v.m3u8
"""
EXPECTED = "an audio delay under 0.1 s, a refusal or a warning"
with create_cluster() as cluster:
    directory = cluster.directory / "film"
    directory.mkdir()
    parts = {"v": [], "a": []}
    for index in range(CLIP_COUNT):
        clip = encode_noise(cluster, "clip.mp4", 4, seed=index + 1)
        cluster.run_ffmpeg("-i clip.mp4 -c copy clip.ts")
        for stream, stream_parts in parts.items():
            name = f"{stream}-{index}-.m3u8"
            cluster.run_ffmpeg(f"-copyts -i clip.ts -map 0:{stream} -c copy {HLS_OPTIONS} film/{name}")
            stream_parts.append("".join(re.findall(r"#EXTINF.*\n.*\n", (directory / name).read_text())))
            (directory / name).unlink()
    for stream, stream_parts in parts.items():
        body = "#EXT-X-DISCONTINUITY\n".join(stream_parts)
        header = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n"
        (directory / f"{stream}.m3u8").write_text(f"{header}{body}#EXT-X-ENDLIST\n")
    (directory / "master.m3u8").write_text(MASTER_PLAYLIST)
    is_saved, output = cluster.attempt_ingest(directory / "master.m3u8")
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    title = HlsTitle(cluster, "film")
    audio_delay_s = measure_audio_delay(clip, title.list_video_packets(), title.list_audio_packets())
exit_with_result(abs(audio_delay_s) < 0.1, EXPECTED, f"audio_delay_s={audio_delay_s:.3f} and no warning")
