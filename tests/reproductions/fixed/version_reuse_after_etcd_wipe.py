"""A replacement that is acknowledged after an etcd wipe, while another group has two stopped nodes, is not durable.

When those nodes return, it is undone if their group has stored 3 earlier replacements, and mixed with older content
if it has stored 2. The script tests both values of replacement_count, or those given as arguments.
Expected: all viewers get the acknowledged content. If the replacement is refused or blocks, all get one version.
--control: no node is stopped.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, compute_sha256, exit_with_result, wait_until


def check_replacement(cluster, replacement_count):
    """Returns (is_consistent, description of what 12 viewers have played)."""
    films = [cluster.generate_film(f"cut-{seed}.ts", 4, 0.3, seed) for seed in range(replacement_count + 2)]
    film_names = {compute_sha256(film): film.name for film in films}
    cluster.ingest_title("film", films[0])
    [first_group] = cluster.list_replica_groups("film")
    other_group = 1 - first_group
    # Two more titles make `first_group` the fuller group, so all replacements go to `other_group`.
    cluster.ingest_title("small", cluster.generate_film("small.ts", 8, 0.3, 50))
    cluster.ingest_title("large", cluster.generate_film("large.ts", 20, 2, 51))
    for film in films[1:-1]:
        cluster.ingest_title("film", film, "--replace")
        check_setup(cluster.list_replica_groups("film") == [other_group], f"{film.name} is not in group {other_group}")
        time.sleep(2)

    stopped_nodes = [] if IS_CONTROL else cluster.list_group_nodes(other_group)[:2]
    cluster.kill_processes(*stopped_nodes)
    cluster.wipe_etcd()
    time.sleep(3)
    wait_until(lambda: cluster.call_api("GET", "/v1/titles")[0] == 200, 60)
    is_acknowledged = cluster.run_cli("ingest", films[-1], "--title", "film", "--replace", timeout_s=30).returncode == 0
    cluster.start_processes(*stopped_nodes)
    cluster.wait_for_redundancy(2)
    time.sleep(3)
    cluster.wait_for_catalog()

    players = [Player(cluster, "film") for _ in range(12)]
    played = {
        "error" if player.process.wait(60) else film_names.get(compute_sha256(player.output_path), "unknown")
        for player in players
    }
    is_consistent = played == {films[-1].name} or (not is_acknowledged and played == {films[-2].name})
    acknowledged_name = films[-1 if is_acknowledged else -2].name
    return is_consistent, f"replacement_count={replacement_count} acknowledged={acknowledged_name} played={played}"


results = []
for replacement_count in [int(argument) for argument in sys.argv[1:] if argument.isdigit()] or [3, 2]:
    with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
        results.append(check_replacement(cluster, replacement_count))
exit_with_result(
    all(is_consistent for is_consistent, _ in results),
    "only the last acknowledged content",
    ", ".join(description for _, description in results),
)
