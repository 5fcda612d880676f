"""An admitted playback of a two-rendition title gets 503 for its own manifests when the group is full.

Expected: the HLS and DASH manifests return 200. They may list fewer renditions.
--control: the group is not filled.
"""

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_responses

with LocalCluster("--spares", 0, "--link-mbit", 20) as cluster:
    cluster.ingest_two_renditions("film", 60)
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    if not IS_CONTROL:
        cluster.fill_group("film", 50)
    responses = {uri: playback.fetch_file(uri) for uri in ("master.m3u8", "manifest.mpd")}
exit_with_responses(responses, "HTTP 200 for each manifest")
