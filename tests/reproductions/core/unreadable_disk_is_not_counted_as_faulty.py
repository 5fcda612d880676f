"""A group with one dead node and one unreadable disk must be `unavailable`, and must admit no viewer.

One node is dead, and the file system of another then shuts down. With --control, that second node is killed instead.
The script needs root and a loop device.
"""
import fcntl
import os
import struct
import time

from delivery_support import TimedPlayer
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

enter_private_namespaces()
with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.5, 1))
    data_directory, image = cluster.directory / "data/node-1", cluster.directory / "node-1.img"
    cluster.stop_cluster()
    run_command("mkfs.ext4", "-q", "-d", data_directory, image, "64M")
    run_command("mount", "-o", "loop", image, data_directory)
    cluster.mount_points.append(data_directory)
    cluster.start_cluster()
    cluster.wait_for_redundancy(1)
    cluster.kill_processes("node-0")
    time.sleep(2)
    if IS_CONTROL:
        cluster.kill_processes("node-1")
    else:
        descriptor = os.open(data_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def get_states():
        return sorted(node["state"] for node in cluster.get_status()["nodes"])

    wait_until(lambda: get_states().count("active") == 6, 20, "detection of both faults")
    player = TimedPlayer(cluster, "film")
    time.sleep(15)
    redundancy = cluster.get_status()["groups"][0]["redundancy"]
    status, _ = cluster.call_api("POST", "/v1/streams", {"title": "film"})
    exit_with_result(
        redundancy == "unavailable" and status == 503,
        "redundancy=unavailable and admission_status=503",
        f"redundancy={redundancy} admission_status={status} node_states={sorted(set(get_states()))}"
        f" player_events={[event['event'] for event in player.events]}",
    )
