"""A head-end that wakes from a pause executes abandoned requests, which undo later acknowledged commands.

While one of two head-ends is paused, `groups drain` and `titles release` try it first, fail over and exit 0. The
operator then runs `groups drain --cancel` and `titles prepare`, which exit 0 too. The head-end wakes afterwards.
Expected: the group is not draining, and the title is prepared.
--control: the commands are sent only to the running head-end.
"""
import json
import os
import signal
import subprocess
import time

from catalog_support import list_draining_groups
from local_cluster import BINARY_DIRECTORY, IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

MIN_FAILOVER_DURATION_S = 0.9


def run_on_first_headend(cluster, *arguments):
    command = [
        BINARY_DIRECTORY / "stripecast",
        "--headend",
        f"http://{cluster.headend_addresses[0]}",
        *map(str, arguments),
    ]
    subprocess.run(command, env={**os.environ, "STRIPECAST_TOKEN": cluster.token}, check=True, capture_output=True)


def run_with_failover(cluster, *arguments):
    """Repeats the idempotent command until its random first head-end is the paused one."""
    for _ in range(30):
        start_time = time.monotonic()
        cluster.run_cli(*arguments, check=True)
        if time.monotonic() - start_time > MIN_FAILOVER_DURATION_S:
            return
    check_setup(False, f"{arguments} never tried the paused head-end")


def map_groups_by_owner(cluster):
    return {group["owner"]: group["group"] for group in cluster.get_status()["groups"]}


with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    wait_until(lambda: len(map_groups_by_owner(cluster)) == 2, 20, "one group for each head-end")
    group = map_groups_by_owner(cluster)["headend-0"]
    cluster.signal_process("headend-1", signal.SIGSTOP)
    try:
        run_earlier_command = run_on_first_headend if IS_CONTROL else run_with_failover
        run_earlier_command(cluster, "groups", "drain", group)
        run_on_first_headend(cluster, "groups", "drain", group, "--cancel")
        run_earlier_command(cluster, "titles", "release", "a")
        run_on_first_headend(cluster, "titles", "prepare", "a", "--viewers", 100)
    finally:
        cluster.signal_process("headend-1", signal.SIGCONT)
    time.sleep(8)
    draining_groups = list_draining_groups(cluster)
    prepared_titles = [title["name"] for title in json.loads(cluster.run_cli("titles", "--prepared", "--json").stdout)]
    replica_counts = cluster.count_replicas()
exit_with_result(
    not draining_groups and prepared_titles == ["a"],
    "draining_groups=[] prepared_titles=['a']",
    f"draining_groups={draining_groups} prepared_titles={prepared_titles} replica_counts={replica_counts}",
)
