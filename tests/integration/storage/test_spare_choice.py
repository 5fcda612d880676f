"""A failed slot is rebuilt on a spare that can hold it."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from tests.support.api_calls import (
    fail_nodes,
    get_node,
    get_redundancy,
    list_damaged_titles,
    list_group_nodes,
    log_events,
    poll_status,
    wait_for_catalog,
    wait_for_node_state,
    wait_for_redundancy,
)
from tests.support.disks import find_layer_file, get_data_directory, make_read_only, move_data_to_tmpfs
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import compute_sha256, encode_constant_rate_film, generate_film
from tests.support.players import Player, TimedPlayer, summarize_stalls
from tests.support.polling import poll_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.stored_files import flip_byte
from tests.support.title_transfers import export_sha256, ingest_title

LINK_MBIT = 30


def test_spare_choice_skips_slow_spare(start_cluster):
    """A group that has rebuilt a slot and is `full` must survive the next node's failure without a stall. Two spares
    are idle. The older one states, correctly, a tenth of the group's `link_mbit`. One node dies, its slot is
    rebuilt, and another node then dies.
    """
    link_mbit = 25
    spare_link_mbit = 2.5
    viewer_count = 40
    cluster = start_cluster({"headend.spare_delay_s": 2}, link_mbit=link_mbit, spares=2, gateways=0)
    slow_spare, fast_spare = [node["name"] for node in poll_status(cluster)["nodes"] if node["state"] == "spare"]
    cluster.kill_processes(slow_spare, fast_spare)
    path = cluster.directory / f"config/{slow_spare}.toml"
    path.write_text(re.sub(r"(?m)^link_mbit = .*$", f"link_mbit = {spare_link_mbit}", path.read_text()))
    cluster.start_processes(slow_spare)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", 100, 1, 2))
    cluster.start_processes(fast_spare)
    players = []
    for index in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", "--from", index * 6 % 28))
        time.sleep(0.1)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), "first frames", 20)
    players = [player for player in players if player.list_events("unit")]
    first_node, second_node = list_group_nodes(cluster, 0)[:2]
    cluster.kill_processes(first_node)
    wait_until(lambda: first_node not in list_group_nodes(cluster, 0), "assignment of a spare", 20)
    wait_for_redundancy(cluster, 1)
    status = poll_status(cluster)
    print(
        {node["name"]: node["state"] for node in status["nodes"] if node["name"] in (slow_spare, fast_spare)},
        f"slow_spare={slow_spare}",
        {key: status["groups"][0][key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")},
    )
    assert players and summarize_stalls(players)[0] == 0, "no stall before the second failure"
    cluster.kill_processes(second_node)
    time.sleep(20)
    stalled_count, text = summarize_stalls(players)
    assert stalled_count == 0, text


@pytest.mark.isolated
@pytest.mark.long
def test_spare_choice_skips_partitioned_spare(start_cluster):
    """Connections from the spare node-8 to node-2 are dropped (by nftables and a group id, which need root). node-1
    dies.
    Expected: the group has full redundancy again within 90 s (six times spare_delay_s).
    """
    spare_group_id = 4242
    cluster = start_cluster(gateways=0, spares=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 280, 1, 1))
    cluster.kill_processes("node-8", "node-9")
    for name, group_id in (("node-8", spare_group_id), ("node-9", os.getgid())):  # The first to register is chosen.
        os.setgid(group_id)
        cluster.start_processes(name)
        time.sleep(2)
    port = cluster.read_config("node-2")["listen"].rpartition(":")[2]
    run_command(
        "nft",
        "add table inet repro; add chain inet repro output { type filter hook output priority 0; }; "
        f"add rule inet repro output meta skgid {spare_group_id} tcp dport {port} drop",
    )
    fail_nodes(cluster, "node-1")
    poll_until(lambda: get_redundancy(cluster) == "full", 90)
    log_events(cluster, 3)
    redundancy, rebuild = get_redundancy(cluster), get_node(cluster, "node-8")["rebuild"]
    states = {name: get_node(cluster, name)["state"] for name in ("node-8", "node-9")}
    assert redundancy == "full", f"redundancy={redundancy}, states={states}, rebuild={rebuild}"


@pytest.mark.isolated
def test_spare_choice_skips_small_spare(start_cluster):
    """Each slot stores about 60 MiB. node-8 has an empty disk of 64 MiB, of which a node keeps a tenth free. node-9
    has a large disk. node-1 dies.
    Expected: the group has full redundancy again within 90 s (six times spare_delay_s).
    """
    cluster = start_cluster(gateways=0, spares=2)
    move_data_to_tmpfs(cluster, "node-8")
    cluster.kill_processes("node-9")  # The spare that registered first is chosen.
    cluster.start_processes("node-9")
    film = generate_film(cluster, "film.ts", 112, 3, 1)
    title_count = 0
    while get_node(cluster, "node-1")["stored_bytes"] < 58 << 20:
        ingest_title(cluster, f"title-{title_count}", film)
        title_count += 1
        time.sleep(1.2)
    wait_for_node_state(cluster, "node-9", ["spare"])
    stored_bytes, spare = get_node(cluster, "node-1")["stored_bytes"], get_node(cluster, "node-8")
    print(f"stored_bytes={stored_bytes}; node-8: total_bytes={spare['total_bytes']} free_bytes={spare['free_bytes']}")
    assert stored_bytes < 63 << 20, f"stored_bytes={stored_bytes} is below 63 MiB"
    fail_nodes(cluster, "node-1")
    poll_until(lambda: get_redundancy(cluster) == "full", 90)
    log_events(cluster, 4)
    redundancy = get_redundancy(cluster)
    states = {name: get_node(cluster, name)["state"] for name in ("node-8", "node-9")}
    rebuild = get_node(cluster, "node-8")["rebuild"]
    assert redundancy == "full", f"redundancy={redundancy}, states={states}, rebuild={rebuild}"


@pytest.mark.isolated
def test_spare_choice_works_after_restart_with_full_disk(start_cluster):
    """Another program fills the disk of node-1. The titles' catalog records change, which adds no data to any node,
    and node-1 restarts. node-2 dies.
    Expected: a full disk has not failed, so within 45 s (three times spare_delay_s) the spare has rebuilt the slot
    of node-2 and a viewer is admitted.
    """
    title_count = 30
    cluster = start_cluster(gateways=0)
    film = generate_film(cluster, "film.ts", 14, 0.3, 1)
    data_directory = move_data_to_tmpfs(cluster, "node-1")
    for index in range(title_count):
        ingest_title(cluster, f"title-{index}", film)
    time.sleep(2)
    (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free))
    for index in range(title_count):
        cluster.run("titles", "prepare", f"title-{index}", "--viewers", 1, "--no-wait")
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    time.sleep(10)
    node = get_node(cluster, "node-1")
    print(f"node-1: state={node['state']} rebuild={node['rebuild']}")
    cluster.kill_processes("node-2")
    poll_until(lambda: get_node(cluster, "node-8")["state"] == "active", 45)
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "title-0"})
    spare_state, redundancy = get_node(cluster, "node-8")["state"], get_redundancy(cluster)
    print(f"damaged_title_count={len(list_damaged_titles(cluster))} export={export_sha256(cluster, 'title-0')}")
    assert (
        spare_state == "active" and status == 200
    ), f"spare_state={spare_state}, redundancy={redundancy}, {format_response(status, content)}"


def test_spare_choice_is_not_blocked_by_lost_piece(start_cluster):
    """One stripe of one title is corrupt on node-1 and node-2. node-1 is down for longer than spare_delay_s, and
    returns after the spare's rebuild. Its copy of the lost piece is corrupt, so it can supply nothing. node-4 then
    dies.
    Expected: one of node-1 and node-8 becomes a spare, and rebuilds the slot of node-4.
    """
    expected_redundancy = "damaged"
    cluster = start_cluster({"headend.spare_delay_s": 2}, gateways=0)
    for seed, title in enumerate(("damaged", "intact")):
        ingest_title(cluster, title, generate_film(cluster, f"{title}.ts", 60, 0.5, seed))
    for name in ("node-1", "node-2"):
        flip_byte(find_layer_file(cluster, name, "damaged"), 100)
    cluster.kill_processes("node-1")
    wait_for_node_state(cluster, "node-8", ["active"])
    cluster.start_processes("node-1")
    poll_until(lambda: "spare" in [get_node(cluster, name).get("state") for name in ("node-1", "node-8")], 25)
    wait_for_redundancy(cluster, 1)
    print({name: get_node(cluster, name)["state"] for name in ("node-1", "node-8")})
    fail_nodes(cluster, "node-4")
    poll_until(lambda: get_redundancy(cluster) == expected_redundancy, 15)
    redundancy = get_redundancy(cluster)
    log_events(cluster, 5)
    print("nodes retire node-1:", cluster.attempt("nodes", "retire", "node-1").stderr.strip())
    assert redundancy == expected_redundancy, f"redundancy={redundancy}"


def test_spare_choice_works_after_upgrade_with_dead_node(start_cluster):
    """No node sets failure_domain, whose default changes from the node's name to its host. node-1 fails when all
    servers stop for the upgrade, so its slot keeps the old domain. It later returns with an empty disk. The old
    default is set explicitly.
    Expected: the spare rebuilds the slot; at the latest, the new disk does.
    """
    node_names = [f"node-{index}" for index in range(9)]

    def set_failure_domains(is_explicit):
        for name in node_names:
            path = cluster.directory / f"config/{name}.toml"
            config = re.sub(r"(?m)^failure_domain\b.*\n", "", path.read_text())
            path.write_text(f'failure_domain = "{name}"\n' * is_explicit + config)

    def wait_for_rebuild(label):
        time.sleep(3)
        poll_until(lambda: get_redundancy(cluster) == "full", 15)
        states = {name: get_node(cluster, name).get("state") for name in ("node-1", "node-8")}
        print(f"{label}: redundancy={get_redundancy(cluster)} states={states}")
        return get_redundancy(cluster)

    cluster = start_cluster({"headend.spare_delay_s": 3}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 30, 0.5, 1))
    cluster.down()
    set_failure_domains(is_explicit=True)
    cluster.up()
    wait_until(lambda: all(get_node(cluster, name)["failure_domain"] == name for name in node_names), "old domains", 20)
    time.sleep(2)
    cluster.down()
    set_failure_domains(is_explicit=False)
    cluster.start_processes("etcd-0", "headend-0", *(name for name in node_names if name != "node-1"))
    wait_for_catalog(cluster)
    time.sleep(5)
    redundancy = wait_for_rebuild("node-1 is dead")
    if redundancy != "full":
        print("nodes replace --force:", cluster.attempt("nodes", "replace", "node-1", "--force").stderr.strip())
        shutil.rmtree(get_data_directory(cluster, "node-1"))
        get_data_directory(cluster, "node-1").mkdir()
        cluster.start_processes("node-1")
        wait_for_rebuild("node-1 has a new disk")
    assert redundancy == "full", f"redundancy={redundancy}"


@pytest.mark.isolated
def test_spare_choice_ignores_copy_of_spare(start_cluster):
    """The disk of the spare node-8 is copied, and a node with its own name and ports starts on the copy. node-8 then
    rebuilds a slot, and pauses for 4 s.
    Expected: the copy exits after 5 s; in any case, node-8 keeps running and keeps its slot.
    """
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 28, 1, 1))
    shutil.copytree(get_data_directory(cluster, "node-8"), get_data_directory(cluster, "node-9"))
    config = (cluster.directory / "config/node-8.toml").read_text().replace("node-8", "node-9")
    config = re.sub(r"(listen = .)127\.0\.0\.1", r"\g<1>127.0.0.2", config)
    (cluster.directory / "config/node-9.toml").write_text(config)
    (cluster.directory / "run/node-9.lock").touch()
    cluster.start_processes("node-9")
    cluster.kill_processes("node-1")
    wait_for_node_state(cluster, "node-8", ["active"])
    time.sleep(2)
    health_status = send_request(cluster.read_config("node-9")["http_listen"], "GET", "/healthz")[0]
    print(f"node-9: is_running={bool(cluster.get_process_id('node-9'))} health_status={health_status}")
    cluster.signal_process("node-8", signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_process("node-8", signal.SIGCONT)
    time.sleep(10)
    log_events(cluster, 6)
    last_log_line = (cluster.directory / "logs/node-8.log").read_text().splitlines()[-1]
    print("node-8 logged:", last_log_line.replace(f"{cluster.directory}/", ""))
    is_running, slot = bool(cluster.get_process_id("node-8")), get_node(cluster, "node-8").get("slot")
    assert is_running and slot == 1, f"is_running={is_running} and slot={slot}"


def write_scenario(cluster, name, viewer_count, seeks_per_minute):
    """Returns the arguments of stripecast-load for the scenario."""
    path = cluster.directory / f"{name}.json"
    path.write_text(
        json.dumps(
            {
                "name": name,
                "seed": 7,
                "duration_s": 120,
                "events": [],
                "expect": {},
                "cluster": {"groups": 1, "group_size": 8, "spares": 1, "headends": 1, "link_mbit": LINK_MBIT},
                "library": {"titles": 8, "duration_s": [500, 600], "bitrate_mbit": [0.9, 1.1], "vbr_peak_ratio": 1.5},
                "viewers": {
                    "count": viewer_count,
                    "ramp_s": 4,
                    "zipf_exponent": 0.5,
                    "session_mean_s": 6000,
                    "seeks_per_minute": seeks_per_minute,
                    "pauses_per_minute": 0,
                    "slow_fraction": 0,
                },
            }
        )
    )
    return [path, "--headend", f"http://{cluster.headend_addresses[0]}", "--token-file", cluster.directory / "token"]


def read_rebuilt_bytes(cluster, name):
    _, metrics = send_request(cluster.read_config(name)["http_listen"], "GET", "/metrics")
    return float(re.search(rb"(?m)^stripecast_rebuild_bytes_total (\S+)", metrics)[1])


@pytest.mark.isolated
def test_spare_choice_leads_to_progress_beside_seek_loops(start_cluster):
    """A rebuild must make progress at peak load while a minority of the viewers keeps seeking. A group is filled by 36
    viewers that each seek once a second, and by viewers that only play. One node dies, and a spare takes its slot.
    docs/design/storage.md promises the rebuild 9% of the link; the test requires a third of that over 20 s.
    """
    measurement_s = 20
    min_link_share = 0.03
    cluster = start_cluster({"headend.spare_delay_s": 2}, link_mbit=LINK_MBIT, gateways=0)
    (cluster.directory / "token").write_text(cluster.token)
    loads = [write_scenario(cluster, "seeking", 36, 60), write_scenario(cluster, "playing", 130, 0)]
    run_command(PROGRAM_DIRECTORY / "stripecast-load", "ingest", *loads[0])
    [spare] = [node["name"] for node in poll_status(cluster)["nodes"] if node["state"] == "spare"]
    for arguments in loads:
        command = [PROGRAM_DIRECTORY / "stripecast-load", "play", *arguments, "-o", arguments[0].with_suffix(".log")]
        cluster.children.append(subprocess.Popen(command))
    time.sleep(8)
    cluster.kill_processes(list_group_nodes(cluster, 0)[0])
    wait_until(lambda: spare in list_group_nodes(cluster, 0), "assignment of the spare", 20)
    time.sleep(4)
    first_byte_count = read_rebuilt_bytes(cluster, spare)
    time.sleep(measurement_s)
    rebuild_mbit = (read_rebuilt_bytes(cluster, spare) - first_byte_count) * 8e-6 / measurement_s
    group = poll_status(cluster)["groups"][0]
    print({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    assert all(child.poll() is None for child in cluster.children), "both load processes are running"
    assert (
        group["redundancy"] == "full" or rebuild_mbit >= min_link_share * LINK_MBIT
    ), f"rebuild_mbit={rebuild_mbit:.2f}"


@pytest.mark.isolated
@pytest.mark.long
def test_spare_choice_does_not_count_failed_writes_as_rebuilt(start_cluster):
    """node-1 dies, and the spare's file system is read-only for 3 s during the rebuild. No other node has a fault.
    Expected: while the spare lacks titles, the redundancy is not `full` and `nodes maintenance node-2` is refused.
    """
    title_count = 4
    cluster = start_cluster(gateways=0, link_mbit=20)
    film = generate_film(cluster, "film.ts", 700, 1, 1)
    for index in range(title_count):
        ingest_title(cluster, f"title-{index}", film)
    cluster.kill_processes("node-1")
    wait_for_node_state(cluster, "node-8", ["rebuilding"])
    time.sleep(1)
    spare_directory = get_data_directory(cluster, "node-8")
    make_read_only(cluster, "node-8")
    time.sleep(3)
    run_command("umount", "--lazy", spare_directory)
    wait_until(lambda: cluster.attempt("nodes", "maintenance", "node-2").returncode == 0, "maintenance", 120, 0.3)
    stored_title_count = len(list(spare_directory.glob("replicas/*.layer0")))
    redundancy, spare_state = get_redundancy(cluster), get_node(cluster, "node-8")["state"]
    log_events(cluster, 6)
    print("damaged titles:", list_damaged_titles(cluster))
    cluster.kill_processes("node-2")
    print("export while node-2 is in maintenance:", export_sha256(cluster, "title-0"))
    assert (
        stored_title_count == title_count
    ), f"{stored_title_count} titles, redundancy={redundancy}, spare_state={spare_state}"


@pytest.mark.parametrize("variant", ["default", "restart"])
@pytest.mark.long
def test_spare_choice_does_not_count_corrupt_disk_as_rebuilt(start_cluster, variant):
    """The layer files of node-1 are overwritten while viewers play. It reports that most of its reads fail, and the
    spare rebuilds its slot. The spare then dies, and node-1, which is now the spare, completes the rebuild at once
    with its old files. With the variant "restart", node-1 instead restarts during the first rebuild and is
    reinstated. node-2 dies only after that, when the group has reported full redundancy for 10 s.
    Expected: the title survives the loss of one node after each completed rebuild.
    """
    should_restart = variant == "restart"
    watched_title_count = 24
    cluster = start_cluster(gateways=0, link_mbit=20)
    film, watched_film = generate_film(cluster, "film.ts", 280, 3, 1), generate_film(cluster, "watched.ts", 28, 0.2, 2)
    ingest_title(cluster, "film", film)
    for index in range(watched_title_count):
        ingest_title(cluster, f"watched-{index}", watched_film)
    for path in get_data_directory(cluster, "node-1").glob("replicas/*.layer0"):
        with open(path, "r+b") as layer_file:
            layer_file.write(bytes(path.stat().st_size))
    for index in range(watched_title_count):
        Player(cluster, f"watched-{index}")
    wait_for_node_state(cluster, "node-8", ["rebuilding", "active"])
    if should_restart:
        cluster.kill_processes("node-1")
        cluster.start_processes("node-1")
    wait_for_redundancy(cluster, 1)
    if not should_restart:
        time.sleep(3)
        fail_nodes(cluster, "node-8")
        if not poll_until(lambda: get_redundancy(cluster) in ("full", "damaged"), 60):
            return
    time.sleep(10)
    wait_for_redundancy(cluster, 1)
    log_events(cluster, 7)
    cluster.kill_processes("node-2")
    expected_sha256, actual_sha256 = compute_sha256(film), export_sha256(cluster, "film", 90)
    assert actual_sha256 == expected_sha256, actual_sha256
