"""A node kill stalls the viewer while the first of two nameservers is silent. The nodes advertise a host name.

Expected: the viewer plays for 30 s after the kill without a stall or an error.
--control: both nameservers answer.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, exit_with_result, start_nameservers, wait_until

first_nameserver, _ = start_nameservers(2)
with LocalCluster(
    "--group-size", 4, "--gateways", 0, "--link-mbit", 100, "--set", 'node.advertise_host="storage.test"'
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.2, 1))
    player = Player(cluster, "film")
    player.wait_for_event("unit")
    time.sleep(6)
    check_setup(not player.has_stall_or_error(), "the viewer has stalled before any fault")
    first_nameserver.is_silent = not IS_CONTROL
    time.sleep(2)
    cluster.kill_processes(cluster.list_group_nodes(0)[1])
    initial_count = len(player.list_events("unit"))
    has_stall_or_error = bool(wait_until(player.has_stall_or_error, 30))
    unit_count = len(player.list_events("unit")) - initial_count
    first_nameserver.is_silent = False  # Pending lookups would delay the shutdown.
exit_with_result(
    not has_stall_or_error and unit_count >= 14,
    "at least 14 units after the kill and no stall",
    f"unit_count={unit_count} has_stall_or_error={has_stall_or_error}",
)
