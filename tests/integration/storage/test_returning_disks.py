"""A former holder's disk is used when it has what its peers lack."""

import time

import pytest

from tests.support.api_calls import (
    fail_nodes,
    get_node,
    get_redundancy,
    list_damaged_titles,
    list_group_nodes,
    list_replica_groups,
    log_events,
    poll_status,
    wait_for_node_state,
    wait_for_redundancy,
)
from tests.support.disks import find_layer_file, get_data_directory, make_read_only, move_data_to_tmpfs
from tests.support.media_files import compute_sha256, generate_film
from tests.support.players import Player
from tests.support.polling import poll_until, wait_until
from tests.support.programs import run_command
from tests.support.stored_files import flip_byte
from tests.support.title_transfers import export_sha256, ingest_title


def test_returning_disks_supply_manifest(start_cluster):
    """Trigger: in a group of three, two copies of a title's manifest are corrupt, which no node has noticed. The third
    node is replaced, and keeps running with its disk.
    Expected: the title is still exported. The new holder reads from the old one what its peers cannot supply.
    """
    cluster = start_cluster(group_size=3, spares=1, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    names = list_group_nodes(cluster, 0)
    for name in names[1:]:
        flip_byte(find_layer_file(cluster, name, "film").with_suffix(".manifest"), 100)
    cluster.run("nodes", "replace", names[0])
    time.sleep(5)
    is_exported = poll_until(lambda: export_sha256(cluster, "film", 20) == expected_sha256, 25, 1)
    print(f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}")
    actual_sha256 = export_sha256(cluster, "film", 20)
    assert is_exported, actual_sha256


def test_returning_disks_are_reinstated_with_damaged_config(start_cluster):
    """Trigger: node-1 crashes, which damages its group.config, and a spare starts to rebuild its slot. node-2 dies
    during the rebuild, and the head-end restarts. node-1 returns with all of its data.
    Expected: node-1 is reinstated, so the title exports.
    """
    cluster = start_cluster({"headend.spare_delay_s": 5}, gateways=0)
    film = generate_film(cluster, "film.ts", 120, 2, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    cluster.down()
    config_path = cluster.directory / "config/node-2.toml"
    config_path.write_text("link_mbit = 2\n" + config_path.read_text())  # A rebuild lasts 20 s; a real one, hours.
    cluster.up()
    wait_for_redundancy(cluster, 1)
    cluster.kill_processes("node-1")
    flip_byte(get_data_directory(cluster, "node-1") / "group.config", 40)
    wait_for_node_state(cluster, "node-8", ["rebuilding"])
    time.sleep(2)
    cluster.kill_processes("node-2", "headend-0")
    cluster.start_processes("headend-0")
    time.sleep(3)
    cluster.start_processes("node-1")
    poll_until(lambda: get_node(cluster, "node-1").get("slot") == 1, 30)
    time.sleep(3)
    log_events(cluster, 5)
    state, sha256 = get_node(cluster, "node-1")["state"], export_sha256(cluster, "film", 30)
    assert sha256 == expected_sha256, f"state={state} and {'an exact export' if sha256 == expected_sha256 else sha256}"


@pytest.mark.long
def test_returning_disks_replace_unverified_disk(start_cluster):
    """node-1 is replaced by node-8 and becomes the spare; its old layer file is corrupt. The operator later replaces
    node-8, so node-1 gets the slot back, and node-3 dies. node-8 still runs with the complete slot.
    Expected: the group falls back on node-8, so a viewer near the end plays 8 units within 22 s, with no stall.
    """
    unit_count = 8
    max_duration_s = 22
    cluster = start_cluster(gateways=0, link_mbit=8)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 1400, 0.7, 1))
    cluster.run("nodes", "replace", "node-1")
    wait_for_node_state(cluster, "node-1", ["spare"], 120)
    cluster.kill_processes("node-1")
    layer_path = find_layer_file(cluster, "node-1", "film")
    layer_path.write_bytes(bytes(layer_path.stat().st_size))
    cluster.start_processes("node-1")
    wait_until(lambda: cluster.attempt("nodes", "replace", "node-8").returncode == 0, "the second replacement", 20)
    time.sleep(1)
    fail_nodes(cluster, "node-3")
    start_time, player = time.monotonic(), Player(cluster, "film", "--from", 1360)
    poll_until(lambda: len(player.list_events("unit")) >= unit_count, 60)
    duration_s, stall_count = time.monotonic() - start_time, len(player.list_events("stall"))
    print(f"redundancy={get_redundancy(cluster)}")
    log_events(cluster, 6)
    assert duration_s <= max_duration_s and stall_count == 0, f"duration_s={duration_s:.1f} stall_count={stall_count}"


@pytest.mark.long
def test_returning_disks_restore_playback(start_cluster):
    """The layer file of node-1 is corrupt, and node-2 is down for longer than spare_delay_s, so the spare's rebuild
    ends with lost pieces. node-2 then returns with its intact disk, which leaves node-1 as the only faulty node. A
    viewer then plays from near the end of the title.
    Expected: a viewer that starts 4 s after that return plays 8 units (16 s) within 22 s.
    """
    unit_count = 8
    max_duration_s = 22
    cluster = start_cluster({"headend.spare_delay_s": 2}, gateways=0, link_mbit=8, spares=1)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 1400, 0.7, 1))
    layer_path = find_layer_file(cluster, "node-1", "film")
    with open(layer_path, "r+b") as layer_file:
        layer_file.write(bytes(layer_path.stat().st_size))
    cluster.kill_processes("node-2")
    wait_for_node_state(cluster, "node-8", ["active"], 120)
    wait_for_redundancy(cluster, 1, 120)
    time.sleep(3)
    cluster.start_processes("node-2")
    print("node-2 has returned")
    time.sleep(4)
    start_time, player = time.monotonic(), Player(cluster, "film", "--from", 1360)
    poll_until(lambda: len(player.list_events("unit")) >= unit_count, 60)
    duration_s = time.monotonic() - start_time
    print(f"redundancy={get_redundancy(cluster)} stall_count={len(player.list_events('stall'))}")
    log_events(cluster, 4)
    assert duration_s <= max_duration_s, f"duration_s={duration_s:.1f}"


@pytest.mark.long
def test_returning_disks_are_used_despite_copy(start_cluster):
    """During the rebuild, `titles prepare` copies a title into the group, which the spare rebuilds too. A second node
    dies when the spare stores more bytes than the old disk, but still lacks a part of the group's own title.
    Expected: that title is exported exactly within 60 s, because the old disk and six other nodes have it.
    """
    cluster = start_cluster(gateways=0, groups=2, group_size=4, link_mbit=20)
    film = generate_film(cluster, "film.ts", 600, 2, 1)
    ingest_title(cluster, "film", film)
    ingest_title(cluster, "premiere", generate_film(cluster, "premiere.ts", 60, 1, 2))
    [group] = list_replica_groups(cluster, "film")
    assert list_replica_groups(cluster, "premiere") == [1 - group], "the titles are in different groups"
    old_holder, second_node = list_group_nodes(cluster, group)[1:3]
    cluster.run("nodes", "replace", old_holder)
    wait_for_node_state(cluster, old_holder, ["replaced"])
    cluster.attempt("titles", "prepare", "premiere", "--viewers", 5000, "--no-wait")
    wait_until(lambda: get_node(cluster, "node-8")["stored_bytes"] > 5_000_000, "progress of the rebuild", 30)
    threshold_bytes = get_node(cluster, old_holder)["stored_bytes"]
    wait_until(lambda: get_node(cluster, "node-8")["stored_bytes"] > threshold_bytes, f"{threshold_bytes} bytes", 90)
    assert get_node(cluster, "node-8")["state"] == "rebuilding", "the spare is still rebuilding"
    cluster.kill_processes(second_node)
    poll_until(lambda: get_node(cluster, old_holder)["state"] == "active", 60)
    expected_sha256, actual_sha256 = compute_sha256(film), export_sha256(cluster, "film", 120)
    log_events(cluster, 4)
    redundancy, state = get_redundancy(cluster, group), get_node(cluster, old_holder)["state"]
    assert (
        actual_sha256 == expected_sha256
    ), f"{actual_sha256}, redundancy={redundancy}, state of the old holder: {state}"


def test_returning_disks_keep_slot_after_move(start_cluster):
    """The disk of node-1 runs for a while in node-8, the spare. Both disks are then put back, and node-8 starts 2 s
    before node-1. No operator has retired a node. node-2 dies 4 s later.
    Expected: the disk keeps or regains its slot, and the title is exported exactly.
    """
    cluster = start_cluster(gateways=0, link_mbit=20)
    film = generate_film(cluster, "film.ts", 280, 3, 1)
    for title in ("film", "second"):
        ingest_title(cluster, title, film)
    holder_directory, spare_directory = get_data_directory(cluster, "node-1"), get_data_directory(cluster, "node-8")
    cluster.kill_processes("node-1", "node-8")
    removed_directory = spare_directory.rename(cluster.directory / "removed")
    holder_directory.rename(spare_directory)
    cluster.start_processes("node-8")
    wait_for_node_state(cluster, "node-8", ["active"])
    cluster.kill_processes("node-8")
    spare_directory.rename(holder_directory)
    removed_directory.rename(spare_directory)
    for name in ("node-8", "node-1"):
        cluster.start_processes(name)
        time.sleep(2)
    time.sleep(2)
    cluster.kill_processes("node-2")
    poll_until(lambda: get_node(cluster, "node-1").get("state") == "active", 30)
    log_events(cluster, 4)
    print("node-1 logged:", (cluster.directory / "logs/node-1.log").read_text().splitlines()[-1])
    expected_sha256, actual_sha256 = compute_sha256(film), export_sha256(cluster, "film", 120)
    assert actual_sha256 == expected_sha256, actual_sha256


@pytest.mark.isolated
def test_returning_disks_are_used_if_read_only(start_cluster):
    """node-2 has one corrupt byte that nothing has read yet. The file system of node-1 becomes read-only, with all
    data intact. The spare's rebuild cannot recover that stripe. node-1 keeps running.
    Expected: the title is exported exactly within 45 s of the end of the rebuild.
    """
    cluster = start_cluster(gateways=0)
    film = generate_film(cluster, "film.ts", 28, 1, 1)
    ingest_title(cluster, "film", film)
    flip_byte(find_layer_file(cluster, "node-2", "film"), 1000)
    make_read_only(cluster, "node-1")
    wait_for_node_state(cluster, "node-8", ["active"])
    expected_sha256 = compute_sha256(film)
    poll_until(lambda: export_sha256(cluster, "film") == expected_sha256, 45, 2)
    actual_sha256, damaged_titles = export_sha256(cluster, "film"), list_damaged_titles(cluster)
    log_events(cluster, 5)
    assert actual_sha256 == expected_sha256, f"{actual_sha256}, damaged_titles={damaged_titles}"


@pytest.mark.parametrize("variant", ["default", "kill"])
@pytest.mark.long
def test_returning_disks_keep_newer_titles(start_cluster, variant):
    """node-1 is down, and the spare's rebuild finds one corrupt piece of the title "old" on node-2, so "old" is
    damaged. The title "new" is then saved on eight healthy nodes and verified. node-1 returns and is reinstated,
    although it lacks "new". "new" suffers one fault on one node: one corrupt byte on node-2, or with the variant
    "kill" the death of node-3 during the catch-up.
    Expected: "new" is exported exactly, because seven intact shares of it are on running nodes.
    """
    should_kill = variant == "kill"
    cluster = start_cluster(gateways=0, link_mbit=20 if should_kill else 1000)
    ingest_title(cluster, "old", generate_film(cluster, "old.ts", 28, 1, 1))
    flip_byte(find_layer_file(cluster, "node-2", "old"), 1000)
    cluster.kill_processes("node-1")
    film = generate_film(cluster, "new.ts", 140, 4, 2)
    wait_for_node_state(cluster, "node-8", ["active"])
    wait_for_redundancy(cluster, 1)
    ingest_title(cluster, "new", film)
    cluster.run("verify", "new")
    print("damaged titles after the rebuild:", list_damaged_titles(cluster))
    if not should_kill:
        flip_byte(find_layer_file(cluster, "node-2", "new"), 1000)
    cluster.start_processes("node-1")
    poll_until(lambda: get_node(cluster, "node-1").get("slot") is not None, 10)
    if should_kill:
        cluster.kill_processes("node-3")
    time.sleep(10)
    expected_sha256 = compute_sha256(film)
    poll_until(lambda: export_sha256(cluster, "new") == expected_sha256, 45, 2)
    actual_sha256 = export_sha256(cluster, "new")
    log_events(cluster, 8)
    damaged_titles, spare_state = list_damaged_titles(cluster), get_node(cluster, "node-8")["state"]
    assert (
        actual_sha256 == expected_sha256
    ), f"{actual_sha256}, damaged_titles={damaged_titles}, state of node-8: {spare_state}"


@pytest.mark.isolated
def test_returning_disks_write_nothing_on_parent_file_system(start_cluster):
    """The disk of node-1 is lost, so each start is refused. The spare rebuilds the slot, and the operator retires
    node-1, as docs/runbooks.md says. node-1 is started again, as systemd does after each exit. node-2 dies.
    Expected: no replica file is written below the mount point while nothing is mounted there.
    """
    cluster = start_cluster(gateways=0)
    data_directory = move_data_to_tmpfs(cluster, "node-1")
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 28, 0.3, 1))
    cluster.kill_processes("node-1")
    run_command("umount", data_directory)
    cluster.start_processes("node-1")
    wait_until(lambda: not cluster.get_process_id("node-1"), "exit of node-1 without its mount", 20)
    wait_for_node_state(cluster, "node-8", ["active"])
    wait_until(lambda: cluster.attempt("nodes", "retire", "node-1").returncode == 0, "retirement of node-1", 20)
    cluster.start_processes("node-1")
    time.sleep(3)
    cluster.kill_processes("node-2")
    poll_until(lambda: any(data_directory.glob("replicas/*.manifest")), 30)
    log_events(cluster, 4)
    file_count, state = len(list(data_directory.glob("replicas/*"))), get_node(cluster, "node-1").get("state")
    assert file_count == 0, f"file_count={file_count}, state={state}"


def test_returning_disks_start_with_damaged_identity(start_cluster):
    """Regression: one flipped bit in identity.json keeps a node from starting, so its group has no redundancy until an
    operator acts.
    Expected: the node starts, with its data or as an empty disk, and the group is fully redundant within 45 s.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    cluster.kill_processes("node-0")
    path = cluster.directory / "data/node-0" / ("identity.json")
    content = bytearray(path.read_bytes())
    content[0] ^= 1
    path.write_bytes(content)
    cluster.start_processes("node-0")
    time.sleep(5)
    is_redundant = poll_until(lambda: [group["redundancy"] for group in poll_status(cluster)["groups"]] == ["full"], 40)
    last_log_line = (cluster.directory / "logs/node-0.log").read_text().splitlines()[-1]
    actual = "the same" if is_redundant else f"exit_status={cluster.children[-1].poll()} of node-0: {last_log_line}"
    assert is_redundant, actual


def test_returning_disks_catch_up_without_etcd(start_cluster):
    """etcd stops, and node-1 restarts without the files of a title, as after a crash during its rebuild.
    Expected: node-1 has the title again within 130 s, because all of its peers answer.
    """
    timeout_s = 130  # Covers a periodic merge of the markers.
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 28, 0.3, 1))
    layer_file = find_layer_file(cluster, "node-1", "film")
    cluster.kill_processes("node-1", "etcd-0")
    layer_file.unlink()
    layer_file.with_suffix(".manifest").unlink()
    cluster.start_processes("node-1")
    is_rebuilt = bool(poll_until(layer_file.exists, timeout_s))
    assert is_rebuilt, f"is_rebuilt={is_rebuilt}"
