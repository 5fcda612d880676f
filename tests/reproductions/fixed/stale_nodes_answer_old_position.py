"""A resume undoes an acknowledged seek from 51 s to 11 s, although one of the three disks that stored it is intact.

Two of those nodes restart with old disks, and the third starts late.
Expected: a resume fails or starts at the seek's target while that node is down, and starts there once it runs.
--control: the two nodes keep their current disks.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, send_request, wait_until

with LocalCluster("--spares", 0) as cluster:
    names = [f"node-{index}" for index in range(8)]
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playback = Playback(cluster, "film")
    playback.report_position(51, "paused")
    time.sleep(1)
    for name in names[:2]:
        shutil.copytree(cluster.directory / "data" / name, cluster.directory / "old" / name)
    cluster.kill_processes(*names[3:])  # Makes the first three nodes the write quorum of the seek.
    seek_status, _ = send_request(
        playback.address, "POST", playback.path + "position", {"position_s": 11, "state": "paused"}
    )
    if seek_status in (0, 503):
        exit_with_result(True, "no loss of an acknowledged seek", "no acknowledgement from only three nodes")
    check_setup(seek_status == 200, f"seek_status={seek_status}")
    cluster.kill_processes("gateway-0", *names[:3])
    for name in [] if IS_CONTROL else names[:2]:
        shutil.rmtree(cluster.directory / "data" / name)
        shutil.move(cluster.directory / "old" / name, cluster.directory / "data" / name)

    def resume_stream():
        return cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume")[1].get("start_s")

    cluster.start_processes(*names[:2], *names[3:])
    first_start_s = wait_until(resume_stream, 6)
    cluster.start_processes(names[2])
    cluster.wait_for_redundancy(1)
    final_start_s = wait_until(resume_stream, 10, "resume with all nodes")
exit_with_result(
    max(first_start_s or 0, final_start_s) <= 11,
    "no start_s above 11",
    f"start_s={first_start_s} without node-2 and start_s={final_start_s} with it",
)
