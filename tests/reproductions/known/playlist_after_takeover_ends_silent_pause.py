"""After a gateway's restart, one playlist request shortens the pause of a player without reports from 30 min to 30 s.

The player fetches two segments and pauses. The gateway restarts, the player fetches master.m3u8, the title is replaced,
and the player continues 36 s after that request.
Expected: it gets its next segment, because an unpause within 30 minutes is never refused.
--control: the gateway does not restart. --no-playlist: the request after the restart is omitted.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, sleep_until, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    replacement = cluster.generate_film("replacement.mp4", 10, 0.2, 2)
    playback = Playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    if "--no-playlist" not in sys.argv:
        wait_until(lambda: playback.fetch_file("master.m3u8")[0] == 200, 10, "master.m3u8")
    request_time = time.monotonic()
    cluster.ingest_title("film", replacement, "--replace")
    sleep_until(request_time + 36)
    response = playback.fetch_file("0/0/2.m4s")
exit_with_result(response[0] == 200, "HTTP 200", format_response(*response))
