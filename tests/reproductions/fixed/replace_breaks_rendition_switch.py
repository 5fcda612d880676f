"""After `ingest --replace`, a current viewer cannot switch to another rendition that its master playlist lists.

Expected: each listed rendition returns a segment, because current viewers finish the old version (docs/cli.md).
--control: the title is not replaced.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_responses

with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.worker_threads=1") as cluster:
    cluster.ingest_two_renditions("film", 60)
    # An earlier viewer fills the worker thread's rendition cache, so the next master playlist admits no stream.
    Playback(cluster, "film").list_variants()
    playback = Playback(cluster, "film")
    variant_uris = playback.list_variants()
    segment_index = playback.play_from_start(2)
    if not IS_CONTROL:
        cluster.ingest_two_renditions("film", 60, "--replace", seed=2)
    time.sleep(3)
    responses = {uri: playback.fetch_variant_segment(uri, segment_index) for uri in variant_uris}
exit_with_responses(responses, "HTTP 200 for a segment of each listed rendition")
