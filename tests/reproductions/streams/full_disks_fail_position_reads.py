"""A node with a full disk fails reads of positions, once the cluster has positions that are 32 days old.

It rewrites an archive file that has an expired record before it answers a read of that file. Three disks of the group
are full, and each bucket file has a record that has just expired, as it has in a cluster that has run for 32 days.

Expected: a stopped stream can be looked up and resumed.
--control: the disks are full too, but the archived positions are 15 days old.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, enter_private_namespaces, exit_with_responses, log_message
from streams_support import add_archived_positions, fill_disk

enter_private_namespaces()
with LocalCluster() as cluster:
    data_directories = [cluster.move_data_to_tmpfs(name) for name in cluster.list_group_nodes(0)[-3:]]
    cluster.wait_for_redundancy(1)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    add_archived_positions(cluster, records_per_bucket=1, age_s=(15 if IS_CONTROL else 32) * 86400)
    for data_directory in data_directories:
        fill_disk(data_directory)
    stream_path = f"/v1/streams/{Playback(cluster, 'film').report_position(31, 'stopped')}"
    time.sleep(3)
    responses = {
        "lookup": cluster.call_api("GET", stream_path),
        "resume": cluster.call_api("POST", f"{stream_path}/resume"),
    }
    status = cluster.get_status()
    log_message(f"redundancy={status['groups'][0]['redundancy']}", [node["state"] for node in status["nodes"]])
exit_with_responses(responses, "HTTP 200 for the lookup and the resume")
