"""Viewers with a long round trip and a sufficient downlink must play a 4 Mbit/s title without a stall. There is no
fault.

One viewer has 300 ms and an unlimited downlink, and two have 200 and 300 ms with 5.5 Mbit/s. No path drops packets
except at the tail of its 200 ms queue. --control: each round trip is 40 ms.
"""
import json
import subprocess
import time

from delayed_path import DelayedPath
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, run_command

PATHS = [(300, 0), (200, 5.5), (300, 5.5)]  # (round_trip_ms, downlink_mbit)

enter_private_namespaces()
run_command("sysctl", "-w", "net.ipv4.tcp_slow_start_after_idle=0")  # As in docs/deployment.md.
with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 100, 4, 1))
    players, paths = {}, []
    for round_trip_ms, downlink_mbit in PATHS:
        path = DelayedPath(cluster, 40 if IS_CONTROL else round_trip_ms, downlink_mbit=downlink_mbit)
        paths.append(path)
        command = [*path.prefix, *cluster.build_command("play", "film", "--json", "-o", "/dev/null")]
        player = players[round_trip_ms, downlink_mbit] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        cluster.children.append(player)
    time.sleep(45)
    max_lateness_s = max(path.get_max_lateness_s() for path in paths)
    check_setup(max_lateness_s < 0.15, f"the host lacks CPU time: max_lateness_s={max_lateness_s:.3f}")
    stall_counts = {}
    for key, player in players.items():
        player.kill()
        events = [json.loads(line)["event"] for line in player.stderr if line.startswith("{")]
        check_setup("unit" in events and "error" not in events, f"path={key}: events={events}")
        stall_counts[key] = events.count("stall")
exit_with_result(
    not any(stall_counts.values()),
    "no stall in 45 s",
    f"stalls by (round_trip_ms, downlink_mbit): {stall_counts}, max_lateness_s={max_lateness_s:.3f}",
)
