"""An HLS package is refused with "the file has no video stream" if it has an audio-only variant without CODECS.

CODECS is optional. FFmpeg 5.1 writes this master playlist for H.264 with an Opus audio group.
Expected: the package is saved with its video and audio.
--control: the audio-only variant has CODECS.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    encode_noise(cluster, "source.mp4", 4)
    (cluster.directory / "film").mkdir()
    for name, codec in (("v", "copy"), ("a", "libopus")):
        segment_options = f"-hls_segment_type fmp4 -hls_fmp4_init_filename {name}.mp4"
        cluster.run_ffmpeg(f"-i source.mp4 -map 0:{name} -c {codec} {HLS_OPTIONS} {segment_options} film/{name}.m3u8")
    codecs = ',CODECS="opus"' if IS_CONTROL else ""
    (cluster.directory / "film/master.m3u8").write_text(
        '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="English",DEFAULT=YES,URI="a.m3u8"\n'
        '#EXT-X-STREAM-INF:BANDWIDTH=700000,RESOLUTION=160x90,AUDIO="audio"\nv.m3u8\n'
        f'#EXT-X-STREAM-INF:BANDWIDTH=64000,AUDIO="audio"{codecs}\na.m3u8\n'
    )
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film/master.m3u8")
    has_audio = is_saved and bool(HlsTitle(cluster, "film").list_media_uris("AUDIO"))
exit_with_result(has_audio, "a saved title with audio", f"is_saved={is_saved} has_audio={has_audio} output={output!r}")
