"""An admitted playback gets 503 for a rendition that its master playlist lists when the group is full.

Expected: each listed rendition returns a segment. The gateway may list only reserved renditions, reserve the highest
one, or answer with a lower one.
--control: the group is not filled.
"""

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_responses

with LocalCluster("--spares", 0, "--link-mbit", 20) as cluster:
    cluster.ingest_two_renditions("film", 60)
    playback = Playback(cluster, "film")
    variant_uris = playback.list_variants()
    segment_index = playback.play_from_start(20)  # The reservation of the unused rendition ends after 15 s.
    if not IS_CONTROL:
        cluster.fill_group("film", 50)
    responses = {uri: playback.fetch_variant_segment(uri, segment_index) for uri in variant_uris}
exit_with_responses(responses, "HTTP 200 for a segment of each listed rendition")
