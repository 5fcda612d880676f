"""PQ and HLG variants lack VIDEO-RANGE, whose absence means SDR (draft-pantos-hls-rfc8216bis, EXT-X-STREAM-INF).

Expected: the master playlists have VIDEO-RANGE=PQ and VIDEO-RANGE=HLG.
"""
import re

from local_cluster import LocalCluster, Playback, exit_with_result

HDR_OPTIONS = (
    "-c:v libx265 -preset ultrafast -x265-params log-level=error:keyint=50:pools=none -pix_fmt yuv420p10le"
    " -color_primaries bt2020 -colorspace bt2020nc"
)
video_ranges = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    for title, transfer in (("pq", "smpte2084"), ("hlg", "arib-std-b67")):
        cluster.ingest_title(
            title, cluster.encode_test_pattern(f"{title}.mp4", 4, f"{HDR_OPTIONS} -color_trc {transfer}")
        )
        match = re.search(r"VIDEO-RANGE=(\w+)", Playback(cluster, title).fetch_required_file("master.m3u8").decode())
        video_ranges.append(match and match[1])
exit_with_result(video_ranges == ["PQ", "HLG"], "video_ranges=['PQ', 'HLG']", f"video_ranges={video_ranges}")
