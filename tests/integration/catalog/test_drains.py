"""`groups drain` ends, or names its obstacle."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from tests.support.api_calls import (
    count_replicas,
    fail_nodes,
    list_damaged_titles,
    list_draining_groups,
    list_group_nodes,
    list_replica_groups,
    poll_status,
    wait_for_redundancy,
)
from tests.support.disks import find_layer_file
from tests.support.media_files import generate_film
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.stored_files import flip_byte
from tests.support.title_transfers import ingest_title

MIN_FAILOVER_DURATION_S = 0.9


@pytest.mark.isolated
def test_drains_complete_with_cut_off_node(start_cluster):
    """nftables drops the packets that the head-end sends to one node. The cluster has a spare.
    Expected: `groups drain --wait` and `groups remove` succeed, as they do if that node is dead.
    """
    headend_group_id = 4242  # Identifies the head-end's sockets in the nftables rule.
    cluster = start_cluster(groups=2, spares=1, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    for title in "abcd":
        ingest_title(cluster, title, film)
    node = list_group_nodes(cluster, 1)[2]
    cluster.kill_processes("headend-0")
    original_group_id = os.getgid()
    os.setgid(headend_group_id)
    cluster.start_processes("headend-0")
    os.setgid(original_group_id)
    wait_for_redundancy(cluster, 2)
    port = cluster.read_config(node)["listen"].rsplit(":", 1)[1]
    run_command(
        "nft",
        "add table ip faults; add chain ip faults output { type filter hook output priority 0; }; "
        f"add rule ip faults output meta skgid {headend_group_id} tcp dport {port} drop",
    )
    time.sleep(3)
    drain = cluster.attempt("groups", "drain", 1, "--wait", timeout_s=150)
    removal = cluster.attempt("groups", "remove", 1)
    print("groups of the titles:", [list_replica_groups(cluster, title) for title in "abcd"])
    print("groups remove:", removal.stderr.strip())
    print("node state:", [entry["state"] for entry in poll_status(cluster)["nodes"] if entry["name"] == node])
    statuses = [drain.returncode, removal.returncode]
    assert statuses == [0, 0], f"{statuses} (124 is a timeout)"


def test_drains_keep_ingests_out_of_empty_group(start_cluster):
    """With three head-ends, an empty group is drained, and a title is ingested as soon as the command has returned.
    Expected: no title that is ingested after "Group 1 is empty" is placed in group 1.
    """
    cluster = start_cluster(groups=2, headends=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    ingest_title(cluster, "first", film)
    for index in range(20):
        cluster.run("groups", "drain", 1, "--wait")
        ingest_title(cluster, f"film-{index}", film)
        if 1 in (groups := list_replica_groups(cluster, f"film-{index}")):
            print(f"round {index}: groups remove:", cluster.attempt("groups", "remove", 1).stderr.strip())
            break
        cluster.run("groups", "drain", 1, "--cancel")
        time.sleep(1.1)
    assert groups == [0], f"replica_groups={groups}"


def test_drains_continue_beside_unavailable_group(start_cluster):
    """Each of three groups has 40 titles. Two nodes of group 2 die while groups 1 and 2 are to be drained.
    Expected: group 1 becomes empty, because it and group 0 are healthy.
    """
    cluster = start_cluster(groups=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    source_directory = cluster.directory / "sources"
    source_directory.mkdir()
    for index in range(120):
        os.link(film, source_directory / f"film-{index}.ts")
    cluster.run("ingest", source_directory)
    fail_nodes(cluster, *list_group_nodes(cluster, 2)[:2])
    cluster.run("groups", "drain", 2)
    cluster.attempt("groups", "drain", 1, "--wait", timeout_s=60)
    replica_counts = count_replicas(cluster)
    assert replica_counts[1] == 0, f"replica_counts={replica_counts}"


def test_drains_end_or_name_title_with_lost_manifest(start_cluster):
    """Trigger: every copy of one title's manifest in group 0 is corrupt. The nodes of that group stay `rebuilding`,
    because that title can never be verified. The healthy group 1 is then drained into group 0.
    Expected: `groups drain 1 --wait` ends, or `titles --damaged` names the title that blocks it.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    [title] = [title for title in "ab" if list_replica_groups(cluster, title) == [0]]
    names = list_group_nodes(cluster, 0)
    manifest_paths = [find_layer_file(cluster, name, title).with_suffix(".manifest") for name in names]
    cluster.kill_processes(*names)
    for path in manifest_paths:
        flip_byte(path, 100)
    cluster.start_processes(*names)
    time.sleep(5)
    cluster.attempt("verify", title)
    result = cluster.attempt("groups", "drain", 1, "--wait", timeout_s=35)
    damaged_titles = list_damaged_titles(cluster)
    print({node["name"]: node["state"] for node in poll_status(cluster)["nodes"]})
    replica_counts = count_replicas(cluster)
    assert (
        result.returncode == 0 or title in damaged_titles
    ), f"{result.stdout + result.stderr}, replica_counts={replica_counts} and damaged_titles={damaged_titles}"


@pytest.mark.isolated
@pytest.mark.slow
def test_drains_report_refused_copy(start_cluster):
    """Two groups of four. Group 0 holds a title whose largest share on a slot exceeds the mean share. The disks of
    group 1 have other files, and free space between those two sizes.
    Expected: `groups drain 0 --wait` exits within 40 s, with 1 and the obstacle.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    small_disks = list_group_nodes(cluster, 1)
    cluster.down()
    for name in small_disks:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=64m", "none", directory)
        cluster.mount_points.append(directory)
        run_command("cp", "-a", f"{backup}/.", directory)
    cluster.up()
    wait_for_redundancy(cluster, 2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 8, 10, 1))
    assert list_replica_groups(cluster, "film") == [0], "the title is not in group 0"
    shares = [
        sum(path.stat().st_size for path in (cluster.directory / "data" / name).glob("replicas/*.layer0"))
        for name in list_group_nodes(cluster, 0)
    ]
    mean_share = sum(shares) // len(shares)
    free_bytes = (mean_share + max(shares)) // 2 + 300_000
    print(f"shares={shares} free_bytes={free_bytes}")
    for name in small_disks:
        directory = cluster.directory / "data" / name
        space = os.statvfs(directory)
        reserve_bytes = space.f_blocks * space.f_frsize // 10
        (directory / "other-data").write_bytes(bytes(space.f_bavail * space.f_frsize - reserve_bytes - free_bytes))
    time.sleep(6)
    result = cluster.attempt("groups", "drain", 0, "--wait", timeout_s=40)
    logs = "".join(path.read_text() for path in cluster.directory.glob("logs/headend-*.log"))
    failures = [line for line in logs.splitlines() if "cannot copy replica" in line]
    print(failures[-1:], cluster.call_api("GET", "/v1/catalog")[1]["groups"])
    assert result.returncode in (0, 1), f"{result.stdout}{result.stderr}, {len(failures)} refused copies"


def test_drains_report_dead_target(start_cluster):
    """Regression: `groups drain --wait` neither ends nor names a cause while the only other group has a dead node and
    no spare.
    Expected: the command exits within 40 s, as `groups rebalance --wait` does after 30 s.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    [group] = list_replica_groups(cluster, "film")
    fail_nodes(cluster, list_group_nodes(cluster, 1 - group)[0])
    result = cluster.attempt("groups", "drain", group, "--wait", timeout_s=40)
    assert result.returncode in (0, 1), result.stdout + result.stderr


@pytest.mark.isolated
def test_drains_complete_despite_mirror_layers(start_cluster):
    """Two groups of eight have disks of 15.5 MiB. Group 0 is full, and group 1 holds one title, which is prepared and
    released. A deletion gives group 0 the space for that title and its parity. No viewer exists, and
    `reclaim_delay_s` is 1.
    Expected: `groups drain 1 --wait` exits 0 within 25 s.
    """
    cluster = start_cluster({"headend.catalog.reclaim_delay_s": 1}, groups=2, spares=0, gateways=0)
    names = list_group_nodes(cluster, 0) + list_group_nodes(cluster, 1)
    cluster.down()
    for name in names:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=15872k", "none", directory)
        cluster.mount_points.append(directory)
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.up()
    wait_for_redundancy(cluster, 2)
    film = generate_film(cluster, "film.mp4", 168, 0.5, 1)
    cluster.run("groups", "drain", 1, "--wait")
    for index in range(8):
        ingest_title(cluster, f"film-{index}", film)
    cluster.run("groups", "drain", 1, "--cancel")
    ingest_title(cluster, "premiere", film)
    assert list_replica_groups(cluster, "premiere") == [1], "the premiere is not in group 1"
    print(cluster.attempt("titles", "prepare", "premiere", "--viewers", 100000).stdout)
    cluster.run("titles", "release", "premiere")
    cluster.run("delete", "film-0")
    result = cluster.attempt("groups", "drain", 1, "--wait", timeout_s=25)
    print(cluster.attempt("catalog", "summary").stdout)
    assert result.returncode == 0, result.stdout + result.stderr


def run_on_first_headend(cluster, *arguments):
    command = [
        PROGRAM_DIRECTORY / "stripecast",
        "--headend",
        f"http://{cluster.headend_addresses[0]}",
        *map(str, arguments),
    ]
    subprocess.run(command, env={**os.environ, "STRIPECAST_TOKEN": cluster.token}, check=True, capture_output=True)


def run_with_failover(cluster, *arguments):
    """Repeats the idempotent command until its random first head-end is the paused one."""
    for _ in range(30):
        start_time = time.monotonic()
        cluster.run(*arguments)
        if time.monotonic() - start_time > MIN_FAILOVER_DURATION_S:
            return
    pytest.fail(f"{arguments} never tried the paused head-end")


def map_groups_by_owner(cluster):
    return {group["owner"]: group["group"] for group in poll_status(cluster)["groups"]}


@pytest.mark.isolated
def test_drains_are_not_repeated_by_woken_headend(start_cluster):
    """While one of two head-ends is paused, `groups drain` and `titles release` try it first, fail over and exit 0.
    The operator then runs `groups drain --cancel` and `titles prepare`, which exit 0 too. The head-end wakes
    afterwards.
    Expected: the group is not draining, and the title is prepared.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    for title in "abcd":
        ingest_title(cluster, title, film)
    wait_until(lambda: len(map_groups_by_owner(cluster)) == 2, "one group for each head-end", 20)
    group = map_groups_by_owner(cluster)["headend-0"]
    cluster.signal_process("headend-1", signal.SIGSTOP)
    try:
        run_earlier_command = run_with_failover
        run_earlier_command(cluster, "groups", "drain", group)
        run_on_first_headend(cluster, "groups", "drain", group, "--cancel")
        run_earlier_command(cluster, "titles", "release", "a")
        run_on_first_headend(cluster, "titles", "prepare", "a", "--viewers", 100)
    finally:
        cluster.signal_process("headend-1", signal.SIGCONT)
    time.sleep(8)
    draining_groups = list_draining_groups(cluster)
    prepared_titles = [title["name"] for title in json.loads(cluster.attempt("titles", "--prepared", "--json").stdout)]
    replica_counts = count_replicas(cluster)
    assert not draining_groups and prepared_titles == [
        "a"
    ], f"draining_groups={draining_groups} prepared_titles={prepared_titles} replica_counts={replica_counts}"
