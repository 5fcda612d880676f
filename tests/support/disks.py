"""Gives nodes small, read-only or failing disks."""

import errno
import fcntl
import os
import shutil
import struct

from tests.support.api_calls import poll_status, wait_for_catalog, wait_for_redundancy
from tests.support.isolation import require_private_namespaces
from tests.support.polling import wait_until
from tests.support.programs import run_command

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def move_data_to_loop_devices(cluster, names, group_count):
    """Restarts the cluster with an ext4 disk for each of `names`."""
    require_private_namespaces()
    cluster.down()
    for name in names:
        data_directory, image_path = cluster.directory / "data" / name, cluster.directory / f"{name}.img"
        run_command("mkfs.ext4", "-q", "-d", data_directory, image_path, "64M")
        run_command("mount", "-o", "loop", image_path, data_directory)
        cluster.mount_points.append(data_directory)
    cluster.up()
    wait_for_redundancy(cluster, group_count)
    wait_for_catalog(cluster)


def fail_disks(cluster, names):
    """Shuts down the file systems of `names`, so that all their reads and writes fail, and waits for `disk_failed`."""
    for name in names:
        descriptor = os.open(cluster.directory / "data" / name, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def list_failed_nodes():
        return {node["name"] for node in poll_status(cluster)["nodes"] if node["state"] == "disk_failed"}

    wait_until(lambda: list_failed_nodes() == set(names), f"state=disk_failed of {names}", 20)


def get_data_directory(cluster, name):
    return cluster.directory / "data" / name


def find_layer_file(cluster, name, title):
    """Returns the path of layer 0 of the first replica of `title` on node `name`."""
    replica_id = cluster.call_api("GET", f"/v1/titles/{title}")[1]["replicas"][0]["replica"]["replica_id"]
    [path] = get_data_directory(cluster, name).glob(f"replicas/*-{replica_id}.layer0")
    return path


def make_read_only(cluster, name):
    """Covers the data directory of node `name` with a read-only bind mount."""
    require_private_namespaces()
    data_directory = get_data_directory(cluster, name)
    run_command("mount", "--bind", "-o", "ro", data_directory, data_directory)
    cluster.mount_points.append(data_directory)


def move_data_to_loop_device(cluster, name):
    """Gives node `name` an ext4 disk with 4 KiB blocks, and returns its image."""
    require_private_namespaces()
    data_directory, image_path = get_data_directory(cluster, name), cluster.directory / f"{name}.img"
    cluster.down()
    run_command("mkfs.ext4", "-q", "-b", 4096, "-d", data_directory, image_path, "64M")
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    run_command("mount", "-o", "loop", image_path, data_directory)
    cluster.mount_points.append(data_directory)
    cluster.up()
    return image_path


def fill_disk(directory):
    """Writes a file until the file system of `directory`, a small tmpfs, is full."""
    try:
        with open(directory / "other-data", "wb", buffering=0) as output_file:
            while True:
                output_file.write(bytes(1 << 16))
    except OSError as error:
        assert error.errno == errno.ENOSPC, error


def move_data_to_tmpfs(cluster, name):
    """Restarts the cluster with a tmpfs as the disk of node `name`."""
    require_private_namespaces()
    data_directory, backup_directory = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
    cluster.down()
    data_directory.rename(backup_directory)
    data_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=64m", "none", data_directory)
    cluster.mount_points.append(data_directory)
    shutil.copytree(backup_directory, data_directory, dirs_exist_ok=True)
    cluster.up()
    return data_directory
