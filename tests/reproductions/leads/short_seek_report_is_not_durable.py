"""The gateway acknowledges the report of a forward seek of under 4 s although no node has stored it.

Trigger: a player reports `playing` at 10.5 s, and `seeking` at 14.4 s just before a power loss of all servers. The
nodes are paused before the second report, so that none of them can store it.
Expected: the report is not acknowledged, or the stream resumes at 12 s or later (its unit or the previous one).
--control: the seek goes to 14.6 s.
"""
import signal

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, send_request, wait_until

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.3, 1))
    playback, nodes = Playback(cluster, "film"), cluster.list_group_nodes(0)
    playback.fetch_required_file("0/0/5.m4s")
    playback.report_position(10.5, "playing")
    for name in nodes:
        cluster.signal_process(name, signal.SIGSTOP)
    report = {"position_s": 14.6 if IS_CONTROL else 14.4, "state": "seeking"}
    status, _ = send_request(playback.address, "POST", playback.path + "position", report, timeout_s=1)
    names = [*nodes, "gateway-0", "headend-0"]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    cluster.wait_for_redundancy(1)
    path = f"/v1/streams/{playback.stream_id}/resume"
    start_s = wait_until(lambda: cluster.call_api("POST", path, {})[1].get("start_s"), 30, "resume")
exit_with_result(
    status != 200 or start_s >= 11.9, "no acknowledgement, or start_s >= 12", f"status={status} start_s={start_s}"
)
