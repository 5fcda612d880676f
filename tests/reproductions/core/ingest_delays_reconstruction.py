"""An ingest must use only idle capacity, so that a node's short pause during it stalls no admitted viewer.

Each node's inbound traffic is limited to its `link_mbit`, with a queue of 20 ms as in the scenario runner. A full group
receives a directory ingest, and one node pauses for 2 s. With --control, the ingest has separate links of the same
rate, and so costs the same CPU time. An optional argument sets --jobs, which is 4 by default. The script needs root.
"""
import json
import os
import signal
import subprocess
import sys
import time

from delivery_support import FIRST_GROUP_ID, encode_constant_rate_film, pad_fragments, run_nft
from local_cluster import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    LocalCluster,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
    sleep_until,
)

LINK_MBIT = 30
JOB_COUNT = int(next((argument for argument in sys.argv[1:] if argument.isdigit()), 4))
INGEST_BYTE_COUNT = 700_000_000
SCENARIO = {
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
        if IS_CONTROL:
            add_link(f"1:1{index}")
            port = cluster.read_config(name)["listen"].rsplit(":", 1)[1]
            run_nft(
                f"add rule inet links output meta skgid {FIRST_GROUP_ID} tcp dport {port} "
                f'meta priority set "1:1{index}"'
            )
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
    cluster.wait_for_redundancy(1)


enter_private_namespaces()
with LocalCluster("--link-mbit", LINK_MBIT, "--spares", 0, "--gateways", 0) as cluster:
    scenario_path, token_path, history_path = (cluster.directory / name for name in ("load.json", "token", "history"))
    scenario_path.write_text(json.dumps(SCENARIO))
    token_path.write_text(cluster.token)
    load_arguments = [scenario_path, "--headend", f"http://{cluster.headend_addresses[0]}", "--token-file", token_path]
    run_command(BINARY_DIRECTORY / "stripecast-load", "ingest", *load_arguments)
    film = encode_constant_rate_film(cluster, "film.mp4", 100, 0.1, 2)
    pad_fragments(film, {index: INGEST_BYTE_COUNT // JOB_COUNT // 50 for index in range(50)})
    directory = cluster.directory / "new-titles"
    directory.mkdir()
    for index in range(JOB_COUNT):
        (directory / f"new-{index}.mp4").hardlink_to(film)
    node_names = cluster.list_group_nodes(0)
    limit_inbound_rates(cluster, node_names)

    start_time = time.monotonic()
    viewers = subprocess.Popen([BINARY_DIRECTORY / "stripecast-load", "play", *load_arguments, "-o", history_path])
    cluster.children.append(viewers)
    sleep_until(start_time + 12)
    cluster.spawn_cli(
        "ingest",
        directory,
        "--jobs",
        JOB_COUNT,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        group=FIRST_GROUP_ID,
    )
    sleep_until(start_time + 18)
    group = cluster.get_status()["groups"][0]
    log_message({key: group[key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")})
    cluster.signal_process(node_names[1], signal.SIGSTOP)
    time.sleep(2)
    cluster.signal_process(node_names[1], signal.SIGCONT)
    check_setup(viewers.wait() == 0, "stripecast-load exits with status 0")
    events = [line.split() for line in history_path.read_text().splitlines()[1:]]
    stalls = [event for event in events if event[2] == "stall"]
    exit_with_result(
        not stalls,
        "no stall",
        f"stalled_viewer_count={len({event[1] for event in stalls})}"
        f" stall_times_s={sorted({int(event[0]) // 1_000_000 for event in stalls})}",
    )
