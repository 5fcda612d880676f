"""`verify` reports a title as intact although one node's share is no longer on its disk, and repairs nothing.

The layer file of node-1 is removed after a read. With --overwrite, its blocks are instead overwritten on the device (a
loop device, which needs root). `verify` then exits 0. Once node-1 has closed the removed file, or its pages have left
the page cache, node-2 dies.
Expected: after a `verify` that exits 0, the title survives the loss of one node.
--control: the descriptor is closed, or the pages are evicted, before the `verify`.
"""
import os
import sys
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    compute_sha256,
    enter_private_namespaces,
    exit_with_result,
    log_message,
)
from storage_support import find_layer_file, move_data_to_loop_device

SHOULD_OVERWRITE = "--overwrite" in sys.argv
BLOCK_SIZE = 4096
DESCRIPTOR_LIFETIME_S = 63


def overwrite_blocks(image_path, layer_file):
    """Writes zeros to each block of the image that has the content of a block of `layer_file`."""
    content, image = layer_file.read_bytes(), image_path.read_bytes()
    blocks = {content[offset : offset + BLOCK_SIZE] for offset in range(0, len(content), BLOCK_SIZE)}
    offsets = [offset for offset in range(0, len(image), BLOCK_SIZE) if image[offset : offset + BLOCK_SIZE] in blocks]
    check_setup(offsets, "the image has blocks of the layer file")
    with open(image_path, "r+b") as image_file:
        for offset in offsets:
            os.pwrite(image_file.fileno(), bytes(BLOCK_SIZE), offset)


def expire_cached_file(layer_file):
    if not SHOULD_OVERWRITE:
        return time.sleep(DESCRIPTOR_LIFETIME_S)
    with open(layer_file) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


if SHOULD_OVERWRITE:
    enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    image_path = move_data_to_loop_device(cluster, "node-1") if SHOULD_OVERWRITE else None
    film = cluster.generate_film("film.ts", 56, 1, 1)
    cluster.ingest_title("film", film)
    expected_sha256 = compute_sha256(film)
    check_setup(cluster.export_sha256("film") == expected_sha256, "an exact export")
    layer_file = find_layer_file(cluster, "node-1", "film")
    if SHOULD_OVERWRITE:
        overwrite_blocks(image_path, layer_file)
    else:
        layer_file.unlink()
    if IS_CONTROL:
        expire_cached_file(layer_file)

    time.sleep(5)
    log_message("verify:", cluster.run_cli("verify", check=True).stdout.strip())
    expire_cached_file(layer_file)
    cluster.kill_processes("node-2")
    actual_sha256 = cluster.export_sha256("film")
exit_with_result(actual_sha256 == expected_sha256, f"an export with sha256={expected_sha256}", actual_sha256)
