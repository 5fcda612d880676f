"""HLS parts are placed by the sum of EXTINF, so rounded durations insert a freeze or compress frames at each
discontinuity.

Playlists before version 3 must have integer durations. Each clip lasts 4.4 s, and its EXTINF values sum to 4.
Expected: no two video frames are under 20 ms or over 200 ms apart, or ingest refuses the package or warns.
--control: EXTINF is exact.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

EXPECTED = "frame intervals from 0.02 to 0.2 s, a refusal or a warning"
with create_cluster() as cluster:
    entries = []
    for index in range(3):
        clip = encode_noise(cluster, f"film/clip{index}.ts", 4.4, seed=index + 1)
        entries.append(f"#EXTINF:{4.4 if IS_CONTROL else 4},\n{clip.name}\n")
    body = "#EXT-X-DISCONTINUITY\n".join(entries)
    clip.with_name("index.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:4\n{body}#EXT-X-ENDLIST\n")
    is_saved, output = cluster.attempt_ingest(clip.with_name("index.m3u8"))
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    times_s = [time_s for time_s, _ in HlsTitle(cluster, "film").list_video_packets()]
irregular_count = sum(not 0.02 <= later_s - earlier_s <= 0.2 for earlier_s, later_s in zip(times_s, times_s[1:]))
exit_with_result(irregular_count == 0, EXPECTED, f"irregular_count={irregular_count} last_time_s={times_s[-1]:.2f}")
