"""A seek-bar drag freezes the player, because requests for consecutive segments are paced instead of being a seek.

After 5 s of play, the player requests 25 consecutive segments within 1.5 s, and aborts each request but the last.
Expected: the last segment arrives within 2 s.
--control: only the last segment is requested.
"""
import http.client
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response

REQUEST_COUNT, DRAG_DURATION_S = 25, 1.5
with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.3, 1))
    playback = Playback(cluster, "film")
    first_index = playback.play_from_start(5)
    *aborted_uris, last_uri = [f"0/0/{first_index + offset}.m4s" for offset in range(REQUEST_COUNT)]
    for uri in [] if IS_CONTROL else aborted_uris:
        connection = http.client.HTTPConnection(playback.address, timeout=10)
        connection.request("GET", playback.path + uri)
        time.sleep(DRAG_DURATION_S / REQUEST_COUNT)
        connection.close()
    start_time = time.monotonic()
    status, content = playback.fetch_file(last_uri, timeout_s=30)
    latency_s = time.monotonic() - start_time
exit_with_result(
    status == 200 and latency_s <= 2,
    "HTTP 200 for the last segment within 2 s",
    f"{format_response(status, content)} after {latency_s:.1f} s",
)
