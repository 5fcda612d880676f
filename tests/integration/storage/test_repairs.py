"""Nodes detect and repair damage to their files."""

import os
import shutil
import time

import pytest

from tests.support.api_calls import (
    count_replicas,
    get_node,
    get_redundancy,
    list_damaged_titles,
    list_group_nodes,
    list_replica_groups,
    log_events,
    wait_for_node_state,
    wait_for_redundancy,
)
from tests.support.disks import find_layer_file, get_data_directory, move_data_to_tmpfs
from tests.support.gateway_playback import start_playback
from tests.support.media_files import compute_sha256, generate_film
from tests.support.players import Player
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.stored_files import flip_byte
from tests.support.title_transfers import export_sha256, ingest_title


@pytest.mark.long
def test_repairs_include_scrub_after_downtime(start_cluster):
    """scrub_interval_s is 60. One byte of each of 30 replicas on node-0 is corrupted, and the node is down for the
    next 25 s.
    Expected: all are repaired 70 s after the corruption, which allows for the scheduler's step of 7.5 s.
    """
    cluster = start_cluster({"node.scrub_interval_s": 60}, group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.mp4", 10, 0.2, 1)
    for index in range(30):
        ingest_title(cluster, f"film-{index}", film)
    contents = {path: path.read_bytes() for path in (cluster.directory / "data/node-0/replicas").glob("*.layer0")}
    assert len(contents) == 30, f"file_count={len(contents)}"
    for path, content in contents.items():
        with open(path, "r+b") as replica_file:
            replica_file.seek(100)
            replica_file.write(bytes([content[100] ^ 1]))
    corruption_time = time.monotonic()
    cluster.kill_processes("node-0")
    time.sleep(25)
    cluster.start_processes("node-0")
    sleep_until(corruption_time + 70)
    corrupt_count = sum(path.read_bytes() != content for path, content in contents.items())
    assert corrupt_count == 0, f"corrupt_count={corrupt_count}"


def test_repairs_replace_foreign_manifest(start_cluster):
    """Trigger: on one stopped node, a misdirected write or a file system repair gives the manifest of title "a" the
    blocks of the manifest of "b". `verify` runs twice, and another node then dies.
    Expected: "Corrupt pieces and manifests are repaired", so "a" exports.
    """
    cluster = start_cluster(gateways=0, spares=0)
    for seed, title in enumerate("ab"):
        ingest_title(cluster, title, generate_film(cluster, f"{title}.ts", 30, 0.3, seed + 1))
    expected_sha256 = compute_sha256(cluster.directory / "a.ts")
    path, other_path = (find_layer_file(cluster, "node-1", title).with_suffix(".manifest") for title in "ab")
    cluster.kill_processes("node-1")
    path.write_bytes(other_path.read_bytes())
    cluster.start_processes("node-1")
    time.sleep(3)
    wait_for_redundancy(cluster, 1)
    for _ in range(2):
        print("verify:", cluster.attempt("verify", "a").stdout.strip())
        time.sleep(6)
    state = f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}"
    cluster.kill_processes("node-2")
    sha256 = export_sha256(cluster, "a", 25)
    assert sha256 == expected_sha256, "the same" if sha256 == expected_sha256 else f"{state}, then {sha256}"


def test_repairs_continue_beside_lost_stripe(start_cluster):
    """Trigger: the first stripe is corrupt on two nodes. After the scrub has found that, one byte of the last stripe
    is corrupted on one of them. `scrub_interval_s` is 3.
    Expected: "Every stored piece is verified once in this period", so that byte is repaired within 30 s.
    """
    cluster = start_cluster({"node.scrub_interval_s": 3}, gateways=0, spares=0, group_size=4)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 60, 0.3, 1))
    paths = [find_layer_file(cluster, name, "film") for name in ("node-1", "node-2")]
    for path in paths:
        flip_byte(path, 100)
    wait_until(lambda: list_damaged_titles(cluster), "damaged title", 30)
    time.sleep(8)
    offset = paths[0].stat().st_size - 20000
    original_byte = paths[0].read_bytes()[offset]
    flip_byte(paths[0], offset)
    is_repaired = bool(poll_until(lambda: paths[0].read_bytes()[offset] == original_byte, 30))
    assert is_repaired, f"is_repaired={is_repaired}"


def test_repairs_complete_truncated_files(start_cluster):
    """Trigger: node-1's layer files are empty after a crash and a file system repair, or an interrupted copy of its
    disk. It restarts, the group is `full`, and 15 s later node-2 dies.
    Expected: "A node rebuilds whatever its slot should hold and its disk lacks", so the title exports.
    """
    cluster = start_cluster(gateways=0, spares=0)
    film = generate_film(cluster, "film.ts", 30, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    cluster.kill_processes("node-1")
    os.truncate(layer_path, 0)
    cluster.start_processes("node-1")
    time.sleep(15)
    wait_for_redundancy(cluster, 1)
    stored_bytes = [get_node(cluster, name)["stored_bytes"] for name in ("node-1", "node-2")]
    cluster.kill_processes("node-2")
    sha256 = export_sha256(cluster, "film", 30)
    assert sha256 == expected_sha256, (
        f"full redundancy with stored_bytes={stored_bytes}, "
        f"then {'an exact export' if sha256 == expected_sha256 else sha256}"
    )


def test_repairs_recreate_empty_layer(start_cluster):
    """A title of one unit has an empty layer file on six slots. One of those nodes loses its `replicas` directory
    while it runs, repairs it, and the group is `full`. Another node then dies for good, and the first one restarts.
    Expected: the restarted node is `active`, and the spare rebuilds the slot of the dead node.
    """
    cluster = start_cluster({"headend.spare_delay_s": 5}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 60, 0.5, 1))
    ingest_title(cluster, "trailer", generate_film(cluster, "trailer.ts", 2, 0.5, 2))
    names = list_group_nodes(cluster, 0)
    name, dead_name, *_ = [name for name in names if not find_layer_file(cluster, name, "trailer").stat().st_size]
    layer_path = find_layer_file(cluster, name, "film")
    shutil.rmtree(get_data_directory(cluster, name) / "replicas")
    wait_until(layer_path.exists, "the repair", 20)
    time.sleep(3)
    wait_for_redundancy(cluster, 1)
    print("verify: exit_status =", cluster.attempt("verify").returncode)
    cluster.kill_processes(dead_name, name)
    cluster.start_processes(name)
    time.sleep(3)
    poll_until(lambda: get_redundancy(cluster) == "full", 25)
    redundancy = get_redundancy(cluster)
    print({node: get_node(cluster, node)["state"] for node in (name, dead_name, "node-8")})
    if redundancy != "full":
        print("admission:", cluster.call_api("POST", "/v1/streams", {"title": "film"}))
    assert redundancy == "full", f"redundancy={redundancy}"


@pytest.mark.parametrize("variant", ["default", pytest.param("no-spare", marks=pytest.mark.slow)])
def test_repairs_scrub_failing_disk(start_cluster, variant):
    """The layer files of node-1 are overwritten while viewers play. The node declares its disk faulty, and the operator
    restarts it before a spare takes the slot. With the variant "no-spare", there is no spare and no restart. node-2
    dies after the group has reported full redundancy for 5 s.
    Expected: a node that has declared its disk faulty verifies it before the group is `full`, so the title survives.
    """
    has_spare = variant != "no-spare"
    watched_title_count = 24
    cluster = start_cluster(gateways=0, link_mbit=20, spares=int(has_spare))
    film, watched_film = generate_film(cluster, "film.ts", 40, 1, 1), generate_film(cluster, "watched.ts", 28, 0.2, 2)
    ingest_title(cluster, "film", film)
    for index in range(watched_title_count):
        ingest_title(cluster, f"watched-{index}", watched_film)
    for path in get_data_directory(cluster, "node-1").glob("replicas/*.layer0"):
        with open(path, "r+b") as layer_file:
            layer_file.write(bytes(path.stat().st_size))
    for index in range(watched_title_count):
        Player(cluster, f"watched-{index}")
    log_path = cluster.directory / "logs/node-1.log"
    wait_until(lambda: "most of its reads fail" in log_path.read_text(), "the disk fault of node-1", 30)
    wait_for_node_state(cluster, "node-1", ["suspected"])
    print("node-1 reports that most of its reads fail")
    if has_spare:
        time.sleep(5)
        cluster.kill_processes("node-1")
        cluster.start_processes("node-1")
    wait_for_redundancy(cluster, 1, 90)
    time.sleep(5)
    wait_for_redundancy(cluster, 1)
    log_events(cluster, 5)
    cluster.kill_processes("node-2")
    expected_sha256, actual_sha256 = compute_sha256(film), export_sha256(cluster, "film")
    assert actual_sha256 == expected_sha256, actual_sha256


def test_repairs_restore_file_of_flagged_replica(start_cluster):
    """The first stripe of a title is corrupt on node-1 and node-2, and `verify` has found that. The layer file of
    node-1 is then truncated, which parity can repair for every other stripe.
    Expected: within 20 s, node-1 restores the file's length, or the group shows a repair.
    """
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 140, 0.5, 1))
    for name in ("node-2", "node-1"):
        flip_byte(find_layer_file(cluster, name, "film"), 100)
    assert cluster.attempt("verify", "film").returncode == 1, "verify finds no damage"
    wait_until(lambda: list_damaged_titles(cluster), "a damaged title", 10)
    time.sleep(2)
    wait_for_redundancy(cluster, 1)
    layer_path = find_layer_file(cluster, "node-1", "film")
    expected_size = layer_path.stat().st_size
    os.truncate(layer_path, expected_size // 4)
    poll_until(lambda: layer_path.stat().st_size == expected_size, 20)
    actual_size, redundancy = layer_path.stat().st_size, get_redundancy(cluster)
    print("maintenance of node-4: exit_status =", cluster.attempt("nodes", "maintenance", "node-4").returncode)
    assert actual_size == expected_size or redundancy not in (
        "full",
        "damaged",
    ), f"size={actual_size} redundancy={redundancy}"


def test_repairs_restore_replica_directory(start_cluster):
    """Regression: a running node that has lost its `replicas` directory stays `active`, repairs nothing, and fails
    every ingest.
    Expected: within 60 s (four times spare_delay_s), `verify` exits 0, because the node has repaired its slot or the
    spare has taken it, and an ingest succeeds.
    """
    cluster = start_cluster(gateways=0)
    film = generate_film(cluster, "film.ts", 28, 1, 1)
    ingest_title(cluster, "first", film)
    replica_directory = get_data_directory(cluster, "node-1") / "replicas"
    shutil.rmtree(replica_directory)
    poll_until(lambda: cluster.attempt("verify").returncode == 0, 60, 2)
    verification, ingest = cluster.attempt("verify"), cluster.attempt("ingest", film, "--title", "second")
    print("verify:", verification.stdout.replace(f"{cluster.directory}/", ""))
    redundancy, state = get_redundancy(cluster), get_node(cluster, "node-1")["state"]
    assert (
        verification.returncode == ingest.returncode == 0
    ), f"{verification.returncode} and {ingest.returncode}, with redundancy={redundancy} and node-1 {state}"


@pytest.mark.isolated
def test_repairs_use_disk_reserve(start_cluster):
    """Other files leave 6 MiB free on the 64 MiB disk of node-1, whose reserve is 6.4 MiB. One layer file lacks 0.8
    MiB.
    Expected: `verify` repairs the file and exits 0.
    """
    free_bytes = 6 << 20
    cluster = start_cluster(gateways=0)
    data_directory = move_data_to_tmpfs(cluster, "node-1")
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 56, 1, 1))
    cluster.kill_processes("node-1")
    os.truncate(find_layer_file(cluster, "node-1", "film"), 300_000)
    (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free - free_bytes))
    cluster.start_processes("node-1")
    time.sleep(4)
    poll_until(lambda: cluster.attempt("verify").returncode == 0, 30, 2)
    result = cluster.attempt("verify")
    redundancy, damaged_titles = get_redundancy(cluster), list_damaged_titles(cluster)
    assert (
        result.returncode == 0
    ), f"exit_status={result.returncode}, redundancy={redundancy}, damaged_titles={damaged_titles}: {result.stdout}"


def test_repairs_keep_subtitles(start_cluster):
    """Trigger: a title is saved with `ingest film.mp4 subtitles/film.en.srt --title film`. While two nodes of its
    group are down, `titles --damaged` lists it, and the operator ingests the video again, as the help and the alert
    advise. The nodes then return with intact disks.
    Expected: the title still has its subtitle track, because only --replace may publish other content.
    """

    def count_subtitle_tracks():
        playback = start_playback(cluster, "film")
        track_count = playback.fetch_required_file("master.m3u8").count(b"TYPE=SUBTITLES")
        playback.report_position(0, "stopped")
        return track_count

    cluster = start_cluster(groups=2, spares=0)
    film = generate_film(cluster, "film.mp4", 10, 0.3, 1)
    subtitle_path = cluster.directory / "subtitles/film.en.srt"
    subtitle_path.parent.mkdir()
    subtitle_path.write_text("1\n00:00:01,000 --> 00:00:03,000\nHello\n")
    ingest_title(cluster, "film", film, subtitle_path)
    assert count_subtitle_tracks() == 1, "the title has no subtitle track"
    node_names = list_group_nodes(cluster, list_replica_groups(cluster, "film")[0])[-2:]
    cluster.kill_processes(*node_names)
    if node_names:
        wait_until(lambda: "film" in cluster.attempt("titles", "--damaged").stdout, "damaged title", 20)
    result = cluster.attempt("ingest", film)
    cluster.start_processes(*node_names)
    wait_for_redundancy(cluster, 2)
    is_erased = poll_until(lambda: sum(count_replicas(cluster).values()) == 1, 40)
    print(f"replica_counts={count_replicas(cluster)} has_one_replica={bool(is_erased)}")
    track_count = count_subtitle_tracks()
    assert (
        track_count == 1
    ), f"{track_count} tracks after exit status {result.returncode}, stdout={result.stdout!r}, stderr={result.stderr!r}"
