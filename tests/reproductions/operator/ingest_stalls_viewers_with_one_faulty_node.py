"""`stripecast ingest DIRECTORY` fills the nodes' inbound links, so reconstructions are late and admitted viewers stall.

Each of eight nodes has an inbound link of its `link_mbit` with a 20 ms queue, as in the scenario runner. Viewers take
most of the group's capacity. Twelve stations ingest a directory each, with default options. One node is then cut off
from the viewers for 10 s, up to twice. With --pause, it pauses for 4 s instead.
Expected: no viewer stalls, because only one node is faulty.
--control: the same fault without an ingest.
"""
import signal
import subprocess
import sys
import time

from delivery_support import TimedPlayer, run_nft, summarize_stalls
from leads_support import get_port
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
)

LINK_MBIT = 30
QUEUE_BYTES = LINK_MBIT * 1_000_000 // 8 // 50
STATION_COUNT = 12
TITLE_COUNT = 6
VIEWER_COUNT = 60
QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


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
            match = f"protocol ip u32 match ip dport {get_port(cluster, name, key)} 0xffff"
            run_tc(f"filter add dev inbound parent 1: {match} flowid 1:{index}")
            run_tc(f"filter add dev lo parent ffff: {match} action mirred egress redirect dev inbound")


def apply_fault(cluster, name):
    if "--pause" in sys.argv:
        cluster.signal_process(name, signal.SIGSTOP)
        time.sleep(4)
        cluster.signal_process(name, signal.SIGCONT)
        time.sleep(6)
        return
    port = get_port(cluster, name, "viewer_listen")
    rules = f"tcp dport {port} drop; tcp sport {port} drop;"
    run_nft("table inet fault { chain input { type filter hook input priority 0; %s }; }" % rules)
    time.sleep(10)
    run_nft("delete table inet fault")


enter_private_namespaces()
with LocalCluster("--gateways", 0, "--link-mbit", LINK_MBIT) as cluster:
    film = cluster.generate_film("film.mp4", 120, 2, 1)
    for index in range(TITLE_COUNT):
        cluster.ingest_title(f"film-{index}", film)
    for station in range(STATION_COUNT):
        (cluster.directory / f"library-{station}").mkdir()
        for index in range(4):
            (cluster.directory / f"library-{station}/new-{station}-{index}.mp4").hardlink_to(film)
    names = cluster.list_group_nodes(0)
    shape_inbound_links(cluster, names)

    players = []
    for index in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, f"film-{index % TITLE_COUNT}", "--from", index * 7 % 50))
        time.sleep(0.2)
    time.sleep(3)
    players = [player for player in players if player.list_events("unit")]
    check_setup(len(players) >= VIEWER_COUNT * 2 // 3, f"only {len(players)} viewers play")
    ingests = [
        cluster.spawn_cli("ingest", cluster.directory / f"library-{station}", **QUIET)
        for station in range(0 if IS_CONTROL else STATION_COUNT)
    ]
    time.sleep(4)
    log_message("before the fault:", summarize_stalls(players)[1])
    check_setup(all(ingest.poll() is None for ingest in ingests), "an ingest ended before the fault")
    for _ in range(2):
        apply_fault(cluster, names[3])
        time.sleep(4)
        failed_count, summary = summarize_stalls(players)
        if failed_count:
            break
    log_message("utilization:", cluster.get_status()["groups"][0]["utilization"])
exit_with_result(failed_count == 0, "no stall with one faulty node", summary)
