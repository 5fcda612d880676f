"""After a scene of small units, nodes pace a viewer with an unlimited downlink to real time, and one paused node stalls
it.

The title has three units of 46 kB and then four of 730 kB (2.9 Mbit/s). Paths have a round trip of 120 ms and 1% loss.
In each of three rounds, 30 viewers start and one node of the group pauses for 4 s.
Expected: no stall. --control: the first three units are large too. --no-fault: no node pauses.
"""
import signal
import sys
import time

from clients_support import LibraryPlayer
from delayed_path import DelayedPath
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, log_message
from local_cluster import run_command

enter_private_namespaces()
run_command("sysctl", "-w", "net.ipv4.tcp_slow_start_after_idle=0")  # As in docs/deployment.md.
with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 3) as cluster:
    noise = f"noise=alls=100:allf=t:enable='between(t\\,{0 if IS_CONTROL else 6}\\,13.99)'"
    encoder = "-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -qp 30"
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=60:s=176x100,{noise} {encoder} film.mp4")
    cluster.ingest_title("film", cluster.directory / "film.mp4")
    paths = [DelayedPath(cluster, 120, loss_share=0.01) for _ in range(2)]
    stalled_viewer_count = 0
    for node_index in range(3):
        players = []
        for index in range(30):
            players.append(LibraryPlayer(cluster, prefix=paths[index % 2].prefix))
            players[-1].send_commands("play film customer 0 0")
            time.sleep(0.05)
        time.sleep(5.2)
        if "--no-fault" not in sys.argv:
            cluster.signal_process(f"node-{node_index}", signal.SIGSTOP)
        time.sleep(4)
        cluster.signal_process(f"node-{node_index}", signal.SIGCONT)
        time.sleep(4)
        slacks_s = []
        for player in players:
            player.process.kill()
            arrival_times = {event["index"]: event["time"] for event in player.list_events("received")}
            units = player.list_events("unit")[2:]
            check_setup(units, f"events={player.events}")
            slacks_s.append(round(min(unit["time"] - arrival_times[unit["index"]] for unit in units), 2))
        stalled_viewer_count += sum(bool(player.list_events("stall")) for player in players)
        log_message(f"node_index={node_index} least slack of each viewer: {sorted(slacks_s)}")
    max_lateness_s = max(path.get_max_lateness_s() for path in paths)
    check_setup(max_lateness_s < 0.15, f"the host lacks CPU time: max_lateness_s={max_lateness_s:.3f}")
exit_with_result(
    stalled_viewer_count == 0,
    "no stall",
    f"stalled_viewer_count={stalled_viewer_count} max_lateness_s={max_lateness_s:.3f}",
)
