"""Common code of the scripts in formation/."""
import fcntl
import os
import struct

from local_cluster import run_command, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def move_data_to_loop_devices(cluster, names, group_count):
    """Restarts the cluster with an ext4 disk for each of `names`. Call enter_private_namespaces first."""
    cluster.stop_cluster()
    for name in names:
        data_directory, image_path = cluster.directory / "data" / name, cluster.directory / f"{name}.img"
        run_command("mkfs.ext4", "-q", "-d", data_directory, image_path, "64M")
        run_command("mount", "-o", "loop", image_path, data_directory)
        cluster.mount_points.append(data_directory)
    cluster.start_cluster()
    cluster.wait_for_redundancy(group_count)
    cluster.wait_for_catalog()


def fail_disks(cluster, names):
    """Shuts down the file systems of `names`, so that all their reads and writes fail, and waits for `disk_failed`."""
    for name in names:
        descriptor = os.open(cluster.directory / "data" / name, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def list_failed_nodes():
        return {node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "disk_failed"}

    wait_until(lambda: list_failed_nodes() == set(names), 20, f"state=disk_failed of {names}")
