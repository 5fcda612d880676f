"""`groups abandon 1 --accept-data-loss=false` abandons the group, and its titles are lost.

Trigger: two nodes of group 1 are down with intact disks, and a script passes its confirmation variable as the flag's
value. Other flags, such as `nodes replace --force=false`, honor that syntax.
Expected: the command fails, and the group's title is readable after the two nodes have returned.
--control: the flag is left out.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, wait_until

with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    [title] = [title for title in "ab" if cluster.list_replica_groups(title) == [1]]
    node_names = cluster.list_group_nodes(1)[-2:]
    cluster.kill_processes(*node_names)
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]].count("down") == 2, 20, "2 down nodes")
    result = cluster.run_cli("groups", "abandon", 1, *([] if IS_CONTROL else ["--accept-data-loss=false"]))
    cluster.start_processes(*node_names)
    time.sleep(5)
    cluster.wait_for_catalog()
    digest = cluster.export_sha256(title)
    is_readable = digest == compute_sha256(film)
exit_with_result(
    result.returncode != 0 and is_readable,
    "a failed command and a readable title",
    f"exit status {result.returncode} {result.stdout!r}, and {'a readable title' if is_readable else digest}",
)
