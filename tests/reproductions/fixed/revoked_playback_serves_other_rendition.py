"""The URL of a playback whose stream is revoked still returns the segments of another rendition.

Expected: no rendition returns a segment.
--control: the title has one rendition.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    renditions = range(1 if IS_CONTROL else 2)
    cluster.ingest_title(
        "film", *(cluster.generate_film(f"{index}.mp4", 10, 0.2 + 0.3 * index, 1) for index in renditions)
    )
    playback = Playback(cluster, "film")
    cluster.run_cli("streams", "revoke", playback.stream_id, check=True)
    time.sleep(2)
    statuses = [playback.fetch_file(f"{rendition}/0/1.m4s")[0] for rendition in renditions]
exit_with_result(all(status >= 400 for status in statuses), "an error status such as 403 for each rendition", statuses)
