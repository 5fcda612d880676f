"""A group that has rebuilt a slot and is `full` must survive the next node's failure without a stall.

Two spares are idle. The older one states, correctly, a tenth of the group's `link_mbit`. One node dies, its slot is
rebuilt, and another node then dies. With --control, both spares have the group's rate.
"""
import re
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, wait_until

LINK_MBIT = 25
SPARE_LINK_MBIT = LINK_MBIT if IS_CONTROL else 2.5
VIEWER_COUNT = 40

with LocalCluster(
    "--link-mbit", LINK_MBIT, "--spares", 2, "--gateways", 0, "--set", "headend.spare_delay_s=2"
) as cluster:
    slow_spare, fast_spare = [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "spare"]
    cluster.kill_processes(slow_spare, fast_spare)
    path = cluster.directory / f"config/{slow_spare}.toml"
    path.write_text(re.sub(r"(?m)^link_mbit = .*$", f"link_mbit = {SPARE_LINK_MBIT}", path.read_text()))
    cluster.start_processes(slow_spare)
    cluster.ingest_title("film", encode_constant_rate_film(cluster, "film.mp4", 100, 1, 2))
    cluster.start_processes(fast_spare)
    players = []
    for index in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, "film", "--from", index * 6 % 28))
        time.sleep(0.1)
    wait_until(lambda: all(p.list_events("unit") or p.process.poll() is not None for p in players), 20, "first frames")
    players = [player for player in players if player.list_events("unit")]
    first_node, second_node = cluster.list_group_nodes(0)[:2]
    cluster.kill_processes(first_node)
    wait_until(lambda: first_node not in cluster.list_group_nodes(0), 20, "assignment of a spare")
    cluster.wait_for_redundancy(1)
    status = cluster.get_status()
    log_message(
        {node["name"]: node["state"] for node in status["nodes"] if node["name"] in (slow_spare, fast_spare)},
        f"slow_spare={slow_spare}",
        {key: status["groups"][0][key] for key in ("redundancy", "admitted_viewers", "capacity_viewers")},
    )
    check_setup(players and summarize_stalls(players)[0] == 0, "no stall before the second failure")
    cluster.kill_processes(second_node)
    time.sleep(20)
    stalled_count, text = summarize_stalls(players)
    exit_with_result(stalled_count == 0, "no stall", text)
