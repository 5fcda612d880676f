"""A stream of rendition 1 cannot be resumed after `--replace` with one rendition.

Expected: the resume succeeds within 10 s, on any rendition or version.
--control: the replacement has two renditions.
"""
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, format_response, wait_until

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    films = [cluster.generate_film(f"{index}.mp4", 20, 0.2 * (index + 1), 1) for index in range(3)]
    cluster.ingest_title("film", *films[:2])
    player = Player(cluster, "film", "--rendition", 1, "--from", 10)
    resume_path = f"/v1/streams/{player.wait_for_event('admitted')['stream_id']}/resume"
    time.sleep(1)
    player.process.send_signal(signal.SIGINT)
    time.sleep(2)
    cluster.ingest_title("film", *(films[1:] if IS_CONTROL else films[2:]), "--replace")
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 10)
    status, content = cluster.call_api("POST", resume_path)
exit_with_result(status == 200, "HTTP 200 for the resume", format_response(status, content))
