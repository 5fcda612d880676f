"""A library viewer bypasses a faulty node without a stall."""

import json
import os
import re
import signal
import subprocess
import time

import pytest

from tests.support.api_calls import fail_nodes, list_group_nodes, poll_status, wait_for_redundancy
from tests.support.config_files import change_node_ports, get_listen_port
from tests.support.delayed_path import DelayedPath
from tests.support.media_files import encode_constant_rate_film, generate_film, pad_fragments, run_ffmpeg
from tests.support.players import LibraryPlayer, TimedPlayer, summarize_stalls
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title
from tests.support.viewer_network import FIRST_GROUP_ID, ViewerNetwork, run_nft
from tests.support.wall_clock import install_wall_clock

LINK_MBIT = 30
QUEUE_BYTES = LINK_MBIT * 1_000_000 // 8 // 50


@pytest.mark.isolated
@pytest.mark.long
def test_failover_works_with_expired_ticket(start_cluster):
    """Viewers that have played for 12 h must survive single node failures without a head-end. A title may last 55 h.
    The wall clock of all processes advances by 12 h. 20 s later the head-end stops, a node restarts, and later
    another dies.
    """
    set_clock_offset = install_wall_clock()
    cluster = start_cluster({"headend.catalog.mirrors": "off"}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 400, 0.3, 1))
    players = [TimedPlayer(cluster, "film", "--from", index * 18) for index in range(16)]
    for player in players:
        player.wait_for_event("unit")
    restarted_node, killed_node = list_group_nodes(cluster, 0)[1:6:4]
    set_clock_offset(12 * 3600)
    time.sleep(20)
    cluster.kill_processes("headend-0", restarted_node)
    cluster.start_processes(restarted_node)
    time.sleep(15)
    assert summarize_stalls(players)[0] == 0, "a viewer has stalled before the kill"
    cluster.kill_processes(killed_node)
    time.sleep(20)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
@pytest.mark.long
def test_failover_works_after_key_rotation(start_cluster):
    """The group never has two faulty nodes, and failover needs no head-end.
    Expected: the viewers play for 30 s after the kill without a stall.
    """
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 200, 0.3, 1))
    players = [TimedPlayer(cluster, "film", "--from", index * 14) for index in range(8)]
    for player in players:
        player.wait_for_event("unit")
    restarted_node, killed_node = list_group_nodes(cluster, 0)[1:3]
    for step in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run("keys", *step)
        time.sleep(5)
    time.sleep(20)
    cluster.kill_processes("headend-0", restarted_node)
    cluster.start_processes(restarted_node)
    time.sleep(15)
    assert summarize_stalls(players)[0] == 0, "a viewer has stalled before the kill"
    cluster.kill_processes(killed_node)
    time.sleep(30)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_failover_works_with_large_unit(start_cluster):
    """A node sends such a unit in 1.7 s, so admission accepts the title. The title has 3 s GOPs.
    Expected: the viewer is refused, or it plays without a stall.
    """
    link_mbit, gop_s, send_time_s = 20, 3, 1.7
    large_unit_index, large_unit_length = 5, int(send_time_s * (link_mbit - 0.3) * 0.95e6 / 8)
    cluster = start_cluster(gateways=0, spares=0, link_mbit=link_mbit, group_size=4)
    film = encode_constant_rate_film(cluster, "film.mp4", 120, 0.5, gop_s)
    # Units 3 to 5 form one stripe, so at least three of the four nodes store a large unit.
    pad_fragments(film, {index: large_unit_length for index in (3, 4, 5)})
    ingest_title(cluster, "film", film)
    players = []
    for name in list_group_nodes(cluster, 0):
        fail_nodes(cluster, name)
        players.append(player := TimedPlayer(cluster, "film"))
        wait_until(lambda: player.events, "first event", 20)
        if "resource=" in player.events[0].get("message", ""):
            return
        poll_until(lambda: len(player.list_events("unit")) > large_unit_index, 30)
        print(f"dead_node={name} stalls_s={player.list_stall_durations()}")
        player.process.terminate()
        cluster.start_processes(name)
        time.sleep(2)
        wait_for_redundancy(cluster, 1)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
@pytest.mark.long
def test_failover_works_after_address_change(start_cluster):
    """The moved node is healthy, and its peers know its address, so the group has one faulty node.
    Expected: the viewers play for 30 s after the kill without a stall.
    """
    cluster = start_cluster(gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 200, 0.3, 1))
    early_players = [TimedPlayer(cluster, "film", "--from", index * 10) for index in range(4)]
    for player in early_players:
        player.wait_for_event("unit")
    moved_node, killed_node = list_group_nodes(cluster, 0)[1:3]
    cluster.kill_processes("etcd-0", moved_node)
    change_node_ports(cluster, moved_node, 7410)
    cluster.start_processes(moved_node)
    time.sleep(10)
    players = [TimedPlayer(cluster, "film", "--from", index * 14) for index in range(8)]
    for player in players:
        player.wait_for_event("unit")
    time.sleep(15)
    assert summarize_stalls(players + early_players)[0] == 0, "a viewer has stalled before the kill"
    cluster.kill_processes(killed_node)
    time.sleep(30)
    print("viewers that were connected during the restart:", summarize_stalls(early_players)[1])
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


def locate_units(cluster, film):
    """Returns (node name, offset in its data file) for each unit, which is one fragment of `film`."""
    contents = {
        name: max((cluster.directory / "data" / name).rglob("*"), key=lambda path: path.stat().st_size).read_bytes()
        for name in list_group_nodes(cluster, 0)
    }
    offsets = {
        match.group(): (name, match.start())
        for name, content in contents.items()
        for match in re.finditer(rb"moof.{2000}", content, re.DOTALL)
    }
    return [offsets[match.group()] for match in re.finditer(rb"moof.{2000}", film.read_bytes(), re.DOTALL)]


@pytest.mark.isolated
def test_failover_bypasses_slow_sector(start_cluster):
    """A preloaded library delays the node's reads of that sector. The title has 4 Mbit/s, and the viewers' downlinks
    have 13 to 18 Mbit/s.
    Expected: no viewer stalls, because the unit can be reconstructed.
    """
    downlinks_mbit = [13, 14, 14.5, 15, 15.5, 16, 17, 18]
    library_source = """
#include <errno.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static int covers_slow_sector(off_t offset, size_t length) { return offset <= SECTOR && SECTOR < offset + length; }
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (covers_slow_sector(offset, vectors->iov_len)) return errno = EAGAIN, -1;  // Not in the page cache.
  return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0, flags);
}
ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  if (covers_slow_sector(offset, length)) sleep(15);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""
    network = ViewerNetwork()
    cluster = start_cluster(gateways=0, spares=0, group_size=4)
    film = encode_constant_rate_film(cluster, "film.mp4", 300, 4, gop_s=2)
    ingest_title(cluster, "film", film)
    locations = locate_units(cluster, film)
    unit = next(index for index in range(8, 140) if locations[index][0] == locations[index + 1][0])
    node, offset = locations[unit]
    source_path, library_path = cluster.directory / "slow_sector.c", cluster.directory / "slow_sector.so"
    source_path.write_text(library_source)
    run_command("cc", "-shared", "-fPIC", f"-DSECTOR={offset + 500_000}", source_path, "-o", library_path)
    cluster.kill_processes(node)
    cluster.start_processes(node, prefix=["env", f"LD_PRELOAD={library_path}"])
    time.sleep(3)
    wait_for_redundancy(cluster, 1)
    players = [
        TimedPlayer(cluster, "film", "--from", 2 * (unit - 7), group_id=network.add_path(rate))
        for rate in downlinks_mbit
    ]
    time.sleep(35)
    print({rate: player.list_stall_durations() for rate, player in zip(downlinks_mbit, players)})
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
def test_failover_works_with_three_second_units(start_cluster):
    """Two of every three units have 4 Mbit/s, and the third 1 Mbit/s. The downlinks exceed the documented minimum:
    they carry 1.03 times the largest unit in real time, and 1.37 times the mean rate.
    Expected: no viewer stalls.
    """
    duration_s, viewer_count, downlink_ratio = 300, 32, 1.03
    peak_mbit, gop_s = 4, 3
    network = ViewerNetwork()
    cluster = start_cluster(group_size=4, gateways=0, spares=0)
    film = encode_constant_rate_film(cluster, "film.mp4", duration_s, peak_mbit / 4, gop_s)
    pad_fragments(film, {index: peak_mbit * gop_s * 125_000 for index in range(duration_s // gop_s) if index % 3})
    ingest_title(cluster, "film", film)
    downlink_mbit = downlink_ratio * peak_mbit
    players = []
    for index in range(viewer_count):
        players.append(TimedPlayer(cluster, "film", "--from", 3 + index * 7, group_id=network.add_path(downlink_mbit)))
        time.sleep(0.17)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(20)  # Every buffer is full by then.
    assert summarize_stalls(players)[0] == 0, f"before the fault, {summarize_stalls(players)[1]}"
    cluster.signal_process("node-1", signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_process("node-1", signal.SIGCONT)
    time.sleep(10)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, summary


@pytest.mark.isolated
@pytest.mark.slow
def test_failover_works_after_quiet_scene(start_cluster):
    """The title has three units of 46 kB and then four of 730 kB (2.9 Mbit/s). Paths have a round trip of 120 ms and
    1% loss. In each of three rounds, 30 viewers start and one node of the group pauses for 4 s.
    Expected: no stall.
    """
    run_command("sysctl", "-w", "net.ipv4.tcp_slow_start_after_idle=0")  # As in docs/deployment.md.
    cluster = start_cluster(gateways=0, spares=0, group_size=3)
    noise = f"noise=alls=100:allf=t:enable='between(t\\,{6}\\,13.99)'"
    encoder = "-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -qp 30"
    run_ffmpeg(cluster, f"-f lavfi -i testsrc2=d=60:s=176x100,{noise} {encoder} film.mp4")
    ingest_title(cluster, "film", cluster.directory / "film.mp4")
    paths = [DelayedPath(cluster, 120, loss_share=0.01) for _ in range(2)]
    stalled_viewer_count = 0
    for node_index in range(3):
        players = []
        for index in range(30):
            players.append(LibraryPlayer(cluster, prefix=paths[index % 2].prefix))
            players[-1].send_commands("play film customer 0 0")
            time.sleep(0.05)
        time.sleep(5.2)
        cluster.signal_process(f"node-{node_index}", signal.SIGSTOP)
        time.sleep(4)
        cluster.signal_process(f"node-{node_index}", signal.SIGCONT)
        time.sleep(4)
        slacks_s = []
        for player in players:
            player.process.kill()
            arrival_times = {event["index"]: event["time"] for event in player.list_events("received")}
            units = player.list_events("unit")[2:]
            assert units, f"events={player.events}"
            slacks_s.append(round(min(unit["time"] - arrival_times[unit["index"]] for unit in units), 2))
        stalled_viewer_count += sum(bool(player.list_events("stall")) for player in players)
        print(f"node_index={node_index} least slack of each viewer: {sorted(slacks_s)}")
    max_lateness_s = max(path.get_max_lateness_s() for path in paths)
    assert max_lateness_s < 0.15, f"the host lacks CPU time: max_lateness_s={max_lateness_s:.3f}"
    assert stalled_viewer_count == 0, f"stalled_viewer_count={stalled_viewer_count} max_lateness_s={max_lateness_s:.3f}"


def add_link(class_id):
    run_command(
        "tc",
        "class",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "classid",
        class_id,
        "htb",
        "rate",
        f"{LINK_MBIT}mbit",
        "burst",
        32000,
        "cburst",
        32000,
        "quantum",
        1514,
    )
    run_command("tc", "qdisc", "add", "dev", "lo", "parent", class_id, "bfifo", "limit", LINK_MBIT * 2500)


def limit_inbound_rates(cluster, node_names):
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb", "direct_qlen", 10000)
    run_nft("table inet links { chain output { type filter hook output priority 0; }; }")
    cluster.kill_processes(*node_names)
    for index, name in enumerate(node_names, 1):
        add_link(f"1:{index}")
        for key in ("listen", "viewer_listen"):
            port = cluster.read_config(name)[key].rsplit(":", 1)[1]
            run_command(
                "tc",
                "filter",
                "add",
                "dev",
                "lo",
                "parent",
                "1:",
                "protocol",
                "ip",
                "u32",
                "match",
                "ip",
                "dport",
                port,
                "0xffff",
                "flowid",
                f"1:{index}",
            )
        # The Unix group id identifies the connections that the node opens, whose replies also cross its link.
        group_id = FIRST_GROUP_ID + index
        run_nft(
            f"add rule inet links output meta skgid {group_id} ct direction original ct mark set {group_id}\n"
            f'add rule inet links output ct mark {group_id} ct direction reply meta priority set "1:{index}"'
        )
        os.setegid(group_id)
        cluster.start_processes(name)
        os.setegid(0)
    wait_for_redundancy(cluster, 1)


@pytest.mark.isolated
def test_failover_works_during_ingest(start_cluster):
    """An ingest must use only idle capacity, so that a node's short pause during it stalls no admitted viewer. Each
    node's inbound traffic is limited to its `link_mbit`, with a queue of 20 ms as in the scenario runner. A full
    group receives a directory ingest, and one node pauses for 2 s. An optional argument sets --jobs, which is 4 by
    default.
    """
    job_count = 4
    ingest_byte_count = 700_000_000
    scenario = {
        "name": "ingest",
        "seed": 7,
        "duration_s": 38,
        "events": [],
        "expect": {},
        "cluster": {"groups": 1, "group_size": 8, "spares": 0, "headends": 1, "link_mbit": LINK_MBIT},
        "library": {"titles": 8, "duration_s": [200, 240], "bitrate_mbit": [0.9, 1.1], "vbr_peak_ratio": 1.5},
        "viewers": {
            "count": 170,
            "ramp_s": 6,
            "zipf_exponent": 0.5,
            "session_mean_s": 6000,
            "seeks_per_minute": 0,
            "pauses_per_minute": 0,
            "slow_fraction": 0,
        },
    }
    cluster = start_cluster(link_mbit=LINK_MBIT, spares=0, gateways=0)
    scenario_path, token_path, history_path = (cluster.directory / name for name in ("load.json", "token", "history"))
    scenario_path.write_text(json.dumps(scenario))
    token_path.write_text(cluster.token)
    load_arguments = [scenario_path, "--headend", f"http://{cluster.headend_addresses[0]}", "--token-file", token_path]
    run_command(PROGRAM_DIRECTORY / "stripecast-load", "ingest", *load_arguments)
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 0.1, 2)
    pad_fragments(film, {index: ingest_byte_count // job_count // 50 for index in range(50)})
    directory = cluster.directory / "new-titles"
    directory.mkdir()
    for index in range(job_count):
        (directory / f"new-{index}.mp4").hardlink_to(film)
    node_names = list_group_nodes(cluster, 0)
    limit_inbound_rates(cluster, node_names)
    start_time = time.monotonic()
    viewers = subprocess.Popen([PROGRAM_DIRECTORY / "stripecast-load", "play", *load_arguments, "-o", history_path])
    cluster.children.append(viewers)
    sleep_until(start_time + 12)
    cluster.spawn_cli(
        "ingest",
        directory,
        "--jobs",
        job_count,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        group=FIRST_GROUP_ID,
    )
    sleep_until(start_time + 18)
    group = poll_status(cluster)["groups"][0]
    print({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    cluster.signal_process(node_names[1], signal.SIGSTOP)
    time.sleep(2)
    cluster.signal_process(node_names[1], signal.SIGCONT)
    assert viewers.wait() == 0, "stripecast-load exits with status 0"
    events = [line.split() for line in history_path.read_text().splitlines()[1:]]
    stalls = [event for event in events if event[2] == "stall"]
    assert not stalls, (
        f"stalled_viewer_count={len({event[1] for event in stalls})}"
        f" stall_times_s={sorted({int(event[0]) // 1_000_000 for event in stalls})}"
    )


def run_tc(arguments):
    run_command("tc", *arguments.split())


def shape_inbound_links(cluster, names):
    """The queues are behind the loopback interface, so a sender sees their overflow as packet loss."""
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    run_command("ip", "link", "add", "inbound", "up", "txqueuelen", 10000, "type", "ifb")
    run_tc("qdisc add dev inbound root handle 1: htb")
    run_tc("qdisc add dev lo ingress")
    for index, name in enumerate(names, 1):
        run_tc(
            f"class add dev inbound parent 1: classid 1:{index} htb rate {LINK_MBIT}mbit burst {QUEUE_BYTES} "
            f"cburst {QUEUE_BYTES} quantum 1514"
        )
        run_tc(f"qdisc add dev inbound parent 1:{index} bfifo limit {QUEUE_BYTES}")
        for key in ("listen", "viewer_listen"):
            match = f"protocol ip u32 match ip dport {get_listen_port(cluster, name, key)} 0xffff"
            run_tc(f"filter add dev inbound parent 1: {match} flowid 1:{index}")
            run_tc(f"filter add dev lo parent ffff: {match} action mirred egress redirect dev inbound")


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("pause", marks=pytest.mark.slow)])
@pytest.mark.long
def test_failover_works_with_ingest_and_one_faulty_node(start_cluster, variant):
    """Each of eight nodes has an inbound link of its `link_mbit` with a 20 ms queue, as in the scenario runner.
    Viewers take most of the group's capacity. Twelve stations ingest a directory each, with default options. One
    node is then cut off from the viewers for 10 s, up to twice. With the variant "pause", it pauses for 4 s
    instead.
    Expected: no viewer stalls, because only one node is faulty.
    """
    station_count = 12
    title_count = 6
    viewer_count = 60
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

    def apply_fault(cluster, name):
        if variant == "pause":
            cluster.signal_process(name, signal.SIGSTOP)
            time.sleep(4)
            cluster.signal_process(name, signal.SIGCONT)
            time.sleep(6)
            return
        port = get_listen_port(cluster, name, "viewer_listen")
        rules = f"tcp dport {port} drop; tcp sport {port} drop;"
        run_nft("table inet fault { chain input { type filter hook input priority 0; %s }; }" % rules)
        time.sleep(10)
        run_nft("delete table inet fault")

    cluster = start_cluster(gateways=0, link_mbit=LINK_MBIT)
    film = generate_film(cluster, "film.mp4", 120, 2, 1)
    for index in range(title_count):
        ingest_title(cluster, f"film-{index}", film)
    for station in range(station_count):
        (cluster.directory / f"library-{station}").mkdir()
        for index in range(4):
            (cluster.directory / f"library-{station}/new-{station}-{index}.mp4").hardlink_to(film)
    names = list_group_nodes(cluster, 0)
    shape_inbound_links(cluster, names)
    players = []
    for index in range(viewer_count):
        players.append(TimedPlayer(cluster, f"film-{index % title_count}", "--from", index * 7 % 50))
        time.sleep(0.2)
    time.sleep(3)
    players = [player for player in players if player.list_events("unit")]
    assert len(players) >= viewer_count * 2 // 3, f"only {len(players)} viewers play"
    ingests = [
        cluster.spawn_cli("ingest", cluster.directory / f"library-{station}", **quiet)
        for station in range(station_count)
    ]
    time.sleep(4)
    print("before the fault:", summarize_stalls(players)[1])
    assert all(ingest.poll() is None for ingest in ingests), "an ingest ended before the fault"
    for _ in range(2):
        apply_fault(cluster, names[3])
        time.sleep(4)
        failed_count, summary = summarize_stalls(players)
        if failed_count:
            break
    print("utilization:", poll_status(cluster)["groups"][0]["utilization"])
    assert failed_count == 0, summary
