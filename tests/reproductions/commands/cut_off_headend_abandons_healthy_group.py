"""A head-end that reaches half of a healthy group abandons it, although those nodes reach all of their peers.

Trigger: the head-end cannot reach four of the eight nodes of a group (one rack). All eight run, reach each other and
serve a viewer. `groups abandon` names that group, because the status says `unavailable`. Needs root.
Expected: the request is refused, and the title exports after the partition. docs/cli.md: "Refused while any head-end
or its own nodes reach all but one of its nodes."
--control: the head-end cannot reach three nodes.
"""
import time

from leads_support import drop_headend_packets, restart_headends_with_group_ids
from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, compute_sha256, enter_private_namespaces
from local_cluster import exit_with_result, log_message, run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 90, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    [group] = cluster.list_replica_groups("film")
    restart_headends_with_group_ids(cluster, 2)
    player = Player(cluster, "film")
    time.sleep(4)
    drop_headend_packets(cluster, 0, cluster.list_group_nodes(group)[: 3 if IS_CONTROL else 4])
    time.sleep(8)
    check_setup(player.process.poll() is None and not player.has_stall_or_error(), "the viewer does not play")
    log_message("redundancy:", cluster.get_status()["groups"][group]["redundancy"])
    result = cluster.run_cli("groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(6)
    sha256 = cluster.export_sha256("film")
exit_with_result(
    sha256 == expected_sha256,
    "a refusal and an exact export",
    f"{result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
