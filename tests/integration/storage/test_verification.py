"""`verify` and `titles --damaged` report exactly the damaged titles."""

import json
import os
import time

import pytest

from tests.support.api_calls import (
    count_replicas,
    fetch_title_names,
    list_damaged_titles,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_node_state,
)
from tests.support.disks import find_layer_file, make_read_only, move_data_to_loop_device
from tests.support.media_files import compute_sha256, generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.stored_files import flip_byte
from tests.support.title_transfers import export_sha256, ingest_title, lose_added_rendition

BLOCK_SIZE = 4096


def test_verification_lists_no_intact_title_after_headend_restart(start_cluster):
    """Both head-ends are killed, and one is started again while the command runs. All nodes stay healthy.
    Expected: the command lists no title.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    for title in "abcd":
        ingest_title(cluster, title, film)
    wait_until(lambda: len({group["owner"] for group in poll_status(cluster)["groups"]}) == 2, "two owners", 20)
    cluster.kill_processes("headend-0", "headend-1")
    cluster.start_processes("headend-0")
    output = cluster.run("titles", "--damaged", "--json").stdout
    damaged_titles = [title["name"] for title in json.loads(output)]
    assert not damaged_titles, f"damaged_titles={damaged_titles}"


def test_verification_completes_beside_concurrent_exports(start_cluster):
    """The exports' read-ahead (48 MiB each) exceeds what the links send within the read timeout of 60 s, so the nodes
    keep their links saturated with responses that the clients have abandoned.
    Expected: `verify` succeeds within 180 s; an equal share of the links transfers the title in 12 s.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0, link_mbit=8)
    for title, duration_s in (("long", 300), ("short", 10)):
        ingest_title(cluster, title, generate_film(cluster, "film.ts", duration_s, 4, 1))
    output_paths = [cluster.directory / f"export-{index}.ts" for index in range(5)]
    for path in output_paths:
        with open(path, "wb") as output_file:
            cluster.spawn_cli("export", "long", "-o", "-", stdout=output_file)
    time.sleep(3)
    start_time = time.monotonic()
    result = cluster.attempt("verify", "short", timeout_s=180)
    elapsed_s = time.monotonic() - start_time
    exported_mb = [path.stat().st_size // 10**6 for path in output_paths]
    assert (
        result.returncode == 0
    ), f"elapsed_s={elapsed_s:.0f} exported_mb={exported_mb} output={(result.stdout + result.stderr).strip()!r}"


def test_verification_fails_for_listed_title_with_lost_rendition(start_cluster):
    """The only group that has an added rendition is lost and abandoned.
    Expected: `verify` exits 1 for as long as the title is listed and cannot be exported.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    lose_added_rendition(cluster)
    is_listed = "film" in fetch_title_names(cluster)
    backup = cluster.attempt("export", "film", "--backup", "-o", cluster.directory / "film.stripecast")
    print("export --backup:", backup.returncode, backup.stderr.strip())
    verification = cluster.attempt("verify")
    expected_status = int(is_listed and backup.returncode != 0)
    assert verification.returncode == expected_status, f"exit status {verification.returncode}: {verification.stdout}"


def test_verification_counts_lost_rendition(start_cluster):
    """The only group that has an added rendition is lost and abandoned.
    Expected: the title leaves the catalog, or else `verify` exits 1 and `damaged_title_count` is 1.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    lose_added_rendition(cluster)
    is_listed = "film" in fetch_title_names(cluster)
    for rendition in (0, 1):
        export = cluster.attempt("export", "film", "--rendition", rendition, "-o", cluster.directory / "export.mp4")
        print(f"export of rendition={rendition}: exit_status={export.returncode} {export.stderr.strip()}")
    verification = cluster.attempt("verify")
    damaged_title_count = cluster.call_api("GET", "/v1/catalog")[1]["damaged_title_count"]
    assert not is_listed or (verification.returncode, damaged_title_count) == (1, 1), (
        f"is_listed={is_listed}, exit_status={verification.returncode}, damaged_title_count={damaged_title_count}, "
        f"output={verification.stdout.partition(chr(10))[0]!r}"
    )


def overwrite_blocks(image_path, layer_file):
    """Writes zeros to each block of the image that has the content of a block of `layer_file`."""
    content, image = layer_file.read_bytes(), image_path.read_bytes()
    blocks = {content[offset : offset + BLOCK_SIZE] for offset in range(0, len(content), BLOCK_SIZE)}
    offsets = [offset for offset in range(0, len(image), BLOCK_SIZE) if image[offset : offset + BLOCK_SIZE] in blocks]
    assert offsets, "the image has blocks of the layer file"
    with open(image_path, "r+b") as image_file:
        for offset in offsets:
            os.pwrite(image_file.fileno(), bytes(BLOCK_SIZE), offset)


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", "overwrite"])
@pytest.mark.long
def test_verification_reads_the_disk(start_cluster, variant):
    """The layer file of node-1 is removed after a read. `verify` then exits 0. Once node-1 has closed the removed
    file, or its pages have left the page cache, node-2 dies.
    Expected: after a `verify` that exits 0, the title survives the loss of one node.
    """
    should_overwrite = variant == "overwrite"
    descriptor_lifetime_s = 63

    def expire_cached_file(layer_file):
        if not should_overwrite:
            return time.sleep(descriptor_lifetime_s)
        with open(layer_file) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    if should_overwrite:
        pass
    cluster = start_cluster(gateways=0)
    image_path = move_data_to_loop_device(cluster, "node-1") if should_overwrite else None
    film = generate_film(cluster, "film.ts", 56, 1, 1)
    ingest_title(cluster, "film", film)
    expected_sha256 = compute_sha256(film)
    assert export_sha256(cluster, "film") == expected_sha256, "an exact export"
    layer_file = find_layer_file(cluster, "node-1", "film")
    if should_overwrite:
        overwrite_blocks(image_path, layer_file)
    else:
        layer_file.unlink()
    time.sleep(5)
    print("verify:", cluster.run("verify").stdout.strip())
    expire_cached_file(layer_file)
    cluster.kill_processes("node-2")
    actual_sha256 = export_sha256(cluster, "film")
    assert actual_sha256 == expected_sha256, actual_sha256


@pytest.mark.isolated
def test_verification_marks_no_title_for_failed_disk(start_cluster):
    """One node's disk has one corrupt byte and becomes read-only, and the title is exported once. The cluster has no
    spare.
    Expected: `titles --damaged` lists nothing, and the group, which has one failed node, is drained within 60 s.
    """
    cluster = start_cluster(gateways=0, groups=2, spares=0)
    film = generate_film(cluster, "film.ts", 112, 1, 1)
    ingest_title(cluster, "film", film)
    [group] = list_replica_groups(cluster, "film")
    name = list_group_nodes(cluster, group)[1]
    layer_file = find_layer_file(cluster, name, "film")
    for offset in (0, layer_file.stat().st_size - 1):  # At most one of the two pieces is a parity.
        flip_byte(layer_file, offset)
    make_read_only(cluster, name)
    assert export_sha256(cluster, "film") == compute_sha256(film), "an exact export with one failed disk"
    wait_for_node_state(cluster, name, ["disk_failed", "down"])
    cluster.kill_processes(name)
    wait_for_node_state(cluster, name, ["down", "suspected"])
    assert export_sha256(cluster, "film") == compute_sha256(film), f"an exact export without {name}"
    damaged_titles = list_damaged_titles(cluster)
    print("catalog summary:", cluster.call_api("GET", "/v1/catalog")[1])
    cluster.run("groups", "drain", group)
    is_drained = bool(poll_until(lambda: count_replicas(cluster).get(group) == 0, 60))
    assert not damaged_titles and is_drained, f"damaged_titles={damaged_titles}, is_drained={is_drained}"
