"""One title without an intact manifest keeps the drain of another, healthy group from ever ending (regression).

Trigger: every copy of one title's manifest in group 0 is corrupt. The nodes of that group stay `rebuilding`,
because that title can never be verified. The healthy group 1 is then drained into group 0.
Expected: `groups drain 1 --wait` ends, as before 721e6d8, or `titles --damaged` names the title that blocks it.
--control: one copy of the manifest stays intact.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message
from storage_support import find_layer_file, invert_byte, list_damaged_titles

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    [title] = [title for title in "ab" if cluster.list_replica_groups(title) == [0]]
    names = cluster.list_group_nodes(0)
    manifest_paths = [find_layer_file(cluster, name, title).with_suffix(".manifest") for name in names]
    cluster.kill_processes(*names)
    for path in manifest_paths[IS_CONTROL:]:
        invert_byte(path, 100)
    cluster.start_processes(*names)
    time.sleep(5)
    cluster.run_cli("verify", title)
    result = cluster.run_cli("groups", "drain", 1, "--wait", timeout_s=35)
    damaged_titles = list_damaged_titles(cluster)
    log_message({node["name"]: node["state"] for node in cluster.get_status()["nodes"]})
    replica_counts = cluster.count_replicas()
exit_with_result(
    result.returncode == 0 or title in damaged_titles,
    f"an empty group 1 or damaged_titles=[{title!r}]",
    f"{result.stdout + result.stderr}, replica_counts={replica_counts} and damaged_titles={damaged_titles}",
)
