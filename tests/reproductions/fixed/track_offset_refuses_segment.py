"""Concurrent requests for video and for audio seven segments earlier get 503 on an idle cluster.

Expected: every request returns 200. Pacing may delay it.
--control: both tracks request the same segment index.
"""
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response

SEGMENT_OFFSET = 0 if IS_CONTROL else 7
failures = []
with LocalCluster("--spares", 0) as cluster, ThreadPoolExecutor(2) as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    playback = Playback(cluster, "film")
    for index in range(10, 18):
        uris = [f"0/0/{index}.m4s", f"0/1/{index - SEGMENT_OFFSET}.m4s"]
        for uri, (status, content) in zip(uris, executor.map(lambda uri: playback.fetch_file(uri, timeout_s=30), uris)):
            if status != 200:
                failures.append(f"{uri}: {format_response(status, content)}")
exit_with_result(
    not failures, "HTTP 200 for 16 requests", ", first ".join([f"{len(failures)} failures", *failures[:1]])
)
