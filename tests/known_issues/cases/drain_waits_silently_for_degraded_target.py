"""`groups drain --wait` never returns, and names no obstacle, if a node of the target dies just after a title has
moved.

Promise: "With `--wait`, a drain or rebalance exits 1 and names the obstacle if nothing moves for 30 s."

Trigger: group 0 is drained while a viewer plays its title. One node of group 1 dies after the copy is published,
and there is no spare. The old replica is rightly kept until group 1 has full redundancy, but only serving replicas
can have an obstacle. The viewer has left, so nothing else delays the drain.

Expected: the command exits within 75 s: with 0 if the group is empty, otherwise with 1 and the obstacle.
With --control, no node dies.
"""

import subprocess

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    wait_until,
)
import time

from tests.known_issues.support.storage_support import list_replicas, run_logged_command

options = "--groups 2 --group-size 4 --spares 0 --gateways 0 --set headend.admission.reconnect_grace_s=5"
with LocalCluster(*options.split()) as cluster:
    cluster.wait_for_redundancy(2)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.5, 1))
    [source] = cluster.list_replica_groups("film")
    victim = cluster.list_group_nodes(1 - source)[0]
    player = cluster.spawn_cli("play", "film", "-o", "/dev/null", stderr=subprocess.DEVNULL)
    time.sleep(2)
    cluster.run_cli("groups", "drain", source, check=True)
    wait_until(lambda: 1 - source in cluster.list_replica_groups("film"), 30, "the published copy", interval_s=0.002)
    if not IS_CONTROL:
        cluster.kill_processes(victim)
    player.terminate()
    exit_status, output = run_logged_command(cluster, "groups", "drain", source, "--wait", timeout_s=75)
    log_message("replicas:", list_replicas(cluster, "film"))
    log_message("admitted viewers:", [group["admitted_viewers"] for group in cluster.get_status()["groups"]])
    obstacles = [group["drain_obstacle"] for group in cluster.call_api("GET", "/v1/catalog")[1]["groups"]]
    check_setup(IS_CONTROL or exit_status != 0, "the old replica was erased before the node died")
exit_with_result(exit_status in (0, 1), "exit status 0 or 1 within 75 s", f"{output}; drain_obstacles={obstacles}")
