"""Over HLS and DASH, audio from MPEG-TS does not follow its timestamps.

- "gap": 1.3 s of audio frames are missing, as after a reception error. The rest of that unit's audio is 1.3 s early.
- "fast-clock": the sample clock is 0.1% faster than the timestamps, as in a capture with separate clocks or with a
  confusion of 30 and 29.97 Hz. The audio's delay grows without a bound, by 3.6 s in each hour.
Expected: each audio frame is within 0.1 s of its source time relative to the video, or ingest warns.
--control: the same packets are in Matroska.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets, list_time_offsets

FILTERS = {"gap": r"noise=drop=between(n\,100\,160)", "fast-clock": "setts=ts=TS*0.999"}
max_errors_s = {}
with create_cluster() as cluster:
    encode_noise(cluster, "source.mp4", 200, options="-s 64x36 -aac_coder fast")
    for name, bitstream_filter in FILTERS.items():
        film = cluster.directory / f"{name}.{'mkv' if IS_CONTROL else 'ts'}"
        cluster.run_ffmpeg(f"-i source.mp4 -c copy -bsf:a {bitstream_filter} {film.name}")
        is_saved, output = cluster.attempt_ingest(film)
        check_setup(is_saved, output)
        if "warning" in output:
            continue
        title = HlsTitle(cluster, name)
        video_offset_s = list_time_offsets(list_packets(film, "v:0"), title.list_video_packets())[0]
        audio_offsets_s = list_time_offsets(list_packets(film, "a:0"), title.list_audio_packets())
        max_errors_s[name] = round(max(abs(offset_s - video_offset_s) for offset_s in audio_offsets_s), 3)
exit_with_result(all(error_s < 0.1 for error_s in max_errors_s.values()), "errors under 0.1 s", max_errors_s)
