"""In a group of three, a seek is undone if all of its copies are lost: two disks and the owner's memory.

The third node is down during the seek. After a power loss, one node that stored the seek stays dead, the other returns
with an older copy of its disk, and a spare replaces the dead node.
Expected: a resume fails, or starts at 11 s or up to one unit earlier.
--control: the returning node keeps its current disk.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, wait_until

with LocalCluster("--group-size", 3) as cluster:
    stale_node, dead_node, restarted_node = cluster.list_group_nodes(0)
    data_directory, backup_directory = cluster.directory / "data" / stale_node, cluster.directory / "backup"
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playback = Playback(cluster, "film")
    playback.report_position(51, "paused")
    time.sleep(1.5)
    shutil.copytree(data_directory, backup_directory)
    cluster.kill_processes(restarted_node)
    playback.report_position(11, "paused")
    cluster.kill_processes("gateway-0", "headend-0", stale_node, dead_node)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        backup_directory.rename(data_directory)
    cluster.start_processes("headend-0", stale_node, restarted_node)
    resume_path = f"/v1/streams/{playback.stream_id}/resume"
    start_s = wait_until(lambda: cluster.call_api("POST", resume_path)[1].get("start_s"), 45, interval_s=0.5)
    check_setup(start_s or not IS_CONTROL, "no resume with the current disk")
exit_with_result(start_s is None or 8 <= start_s <= 11, "an error or start_s from 8 to 11", f"start_s={start_s}")
