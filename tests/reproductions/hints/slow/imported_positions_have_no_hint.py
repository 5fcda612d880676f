"""In a group of three, the positions of a removed group get no hint, so two lost disks lose them.

One node of the successor is down during `groups remove`. Then one of the others dies, the second returns with an older
copy of its disk, and a spare replaces the dead node. The removed group's nodes are shut down. The head-end and
etcd run throughout.
Expected: the imported stream resumes at 31 s, like a stream that the successor stored itself at the same time.
--control: the returning node keeps its current disk.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--spares", 4, "--set", "headend.spare_delay_s=8") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    stream_ids = {"imported": Playback(cluster, "film").report_position(31, "stopped")}
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "drain", 0, "--wait", check=True)
    stale_node, dead_node, restarted_node = cluster.list_group_nodes(1)
    data_directory, backup_directory = cluster.directory / "data" / stale_node, cluster.directory / "backup"
    time.sleep(2)
    shutil.copytree(data_directory, backup_directory)
    time.sleep(4)
    removed_nodes = cluster.list_group_nodes(0)
    cluster.kill_processes(restarted_node)
    cluster.run_cli("groups", "remove", 0, check=True)
    cluster.kill_processes(*removed_nodes)
    stream_ids["own"] = Playback(cluster, "film").report_position(31, "stopped")
    time.sleep(2)
    cluster.kill_processes(stale_node, dead_node)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        backup_directory.rename(data_directory)
    cluster.start_processes(stale_node, restarted_node)
    results = {}
    for name, stream_id in stream_ids.items():
        path = f"/v1/streams/{stream_id}"
        wait_until(lambda: cluster.call_api("GET", path)[0] != 503, 60, "an answer", 0.5)
        status, content = cluster.call_api("POST", path + "/resume")
        results[name] = round(content["start_s"]) if status == 200 else f"HTTP {status}"
exit_with_result(set(results.values()) == {30}, "start_s=30 for both streams", results)
