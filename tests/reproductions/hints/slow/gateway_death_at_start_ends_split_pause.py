"""A silent player of a title in two groups loses its reservation if the gateway dies just after the playback's start.

reconnect_grace_s is 4 instead of 30. Another playback has loaded the title. The player fetches one segment of the low
rendition and pauses, and the gateway dies at once. The title is replaced, and the player continues 12 s later.
Expected (docs/players.md): it keeps its 30 min, and gets its next segment. --control: the gateway dies 2 s later.
--delay SECONDS: another delay.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response
from streams_support import ingest_split_title, look_up_stream

DELAY_S = float(sys.argv[-1]) if "--delay" in sys.argv else 2 if IS_CONTROL else 0

with LocalCluster("--group-size", 3, "--spares", 3, "--set", "headend.admission.reconnect_grace_s=4") as cluster:
    ingest_split_title(cluster, "film", 20)
    replacement = cluster.generate_film("replacement.mp4", 10, 0.2, 2)
    for _ in range(2):
        playback = Playback(cluster, "film")
        playback.fetch_required_file("0/0/0.m4s")
    time.sleep(DELAY_S)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    cluster.ingest_title("film", replacement, "--replace")
    time.sleep(12)
    state = look_up_stream(cluster, playback.stream_id)["state"]
    response = playback.fetch_file("0/0/1.m4s")
exit_with_result(response[0] == 200, "HTTP 200", f"{state=} and {format_response(*response)}")
