"""Every head-end crashes, also after each restart, once the only group of a prepared title is abandoned.

A title is prepared for an audience that fits in its own group. Two nodes of that group die, and the operator follows
"Abandon a lost group" in docs/runbooks.md.
Expected: the head-ends keep running, and the title of the other group is listed and exported.
--control: the preparation is released before the group is abandoned.
"""
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    compute_sha256,
    exit_with_result,
    log_message,
    wait_until,
)

HEADENDS = ["headend-0", "headend-1"]


def list_dead_headends(cluster):
    return [name for name in HEADENDS if not cluster.get_process_id(name)]


with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    for title in ("premiere", "other"):
        cluster.ingest_title(title, film)
    cluster.run_cli("titles", "prepare", "premiere", "--viewers", 100, check=True)
    [lost_group] = cluster.list_replica_groups("premiere")
    check_setup(lost_group not in cluster.list_replica_groups("other"), "both titles are in one group")
    if IS_CONTROL:
        cluster.run_cli("titles", "release", "premiere", check=True)
    cluster.kill_processes(*cluster.list_group_nodes(lost_group)[:2])
    wait_until(
        lambda: cluster.run_cli("groups", "abandon", lost_group, "--accept-data-loss").returncode == 0,
        40,
        "abandonment",
    )
    wait_until(lambda: list_dead_headends(cluster) == HEADENDS, 15)
    first_dead = list_dead_headends(cluster)
    log_message("dead after the abandonment:", first_dead)
    cluster.start_processes(*first_dead)
    time.sleep(12)
    second_dead = list_dead_headends(cluster)
    log_message("exit statuses of the restarted head-ends:", [child.poll() for child in cluster.children])
    is_exact = cluster.export_sha256("other") == compute_sha256(film)
exit_with_result(
    not first_dead and not second_dead and is_exact,
    "dead=[] dead_after_restart=[] is_exact=True",
    f"dead={first_dead} dead_after_restart={second_dead} is_exact={is_exact}",
)
