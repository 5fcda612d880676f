"""Complete HLS packages from FFmpeg's segment muxer are refused as truncated. Version 0.2.0 saves them.

That muxer restarts the continuity counters in each segment. The packages have H.264 with open GOPs, or a variable
frame rate with a still picture of 0.4 s before a keyframe and no audio.
Expected: ingest saves each package.
--control: the same streams go through FFmpeg's HLS muxer, whose continuity counters continue.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, create_cluster

SOURCES = {
    "open-gop": (200, "-x264-params open-gop=1:keyint=24:scenecut=0"),
    "still-picture": (20, "-vf select=not(between(n\\,290\\,299)) -vsync vfr -bf 0 -force_key_frames 4,8,12,16"),
}
refusals = {}
with create_cluster() as cluster:
    for title, (duration_s, options) in SOURCES.items():
        (cluster.directory / title).mkdir()
        cluster.run_ffmpeg(
            f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p"
            f" {options} {title}.mp4"
        )
        segment_options = f"-f segment -segment_time 1 -segment_list {title}/index.m3u8 {title}/index%d.ts"
        muxer_options = f"{HLS_OPTIONS} {title}/index.m3u8" if IS_CONTROL else segment_options
        cluster.run_ffmpeg(f"-i {title}.mp4 -c copy {muxer_options}")
        is_saved, output = cluster.attempt_ingest(cluster.directory / title / "index.m3u8")
        if not is_saved:
            refusals[title] = output
exit_with_result(not refusals, "each complete package to be saved", f"refusals={refusals}")
