"""An admitted playback cannot change its rendition while the head-end is dead.

Expected: a segment of each rendition that the master playlist lists arrives within 2 s.
--control: the head-end is not killed.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response

results, is_fixed = [], True
with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_two_renditions("film", 60)
    playback = Playback(cluster, "film")
    variant_uris = playback.list_variants()
    segment_index = playback.play_from_start(20)  # The reservation of the unused rendition ends after 15 s.
    if not IS_CONTROL:
        cluster.kill_processes("headend-0")
    time.sleep(1)
    for uri in variant_uris:
        start_time = time.monotonic()
        status, content = playback.fetch_variant_segment(uri, segment_index)
        latency_s = time.monotonic() - start_time
        is_fixed &= status == 200 and latency_s <= 2
        results.append(f"{uri}: {format_response(status, content)} after {latency_s:.1f} s")
exit_with_result(is_fixed, "a segment of each listed rendition within 2 s", ", ".join(results))
