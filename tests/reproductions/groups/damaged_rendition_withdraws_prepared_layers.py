"""No layer of a prepared title is reclaimed until its release (CAT-8), also while one of its renditions is damaged.

A title with two renditions is prepared, which gives both all mirror layers. One node of eight is down for a while, and
`verify` finds corrupt pieces of rendition 1 on another. `reclaim_delay_s` is 1.
Expected: the intact rendition 0 keeps its mirror level.
--control: no piece is corrupt.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, wait_until


def get_replicas(cluster):
    locations = cluster.call_api("GET", "/v1/titles/film")[1]["replicas"]
    return {location["replica"]["rendition"]: location["replica"] for location in locations}


with LocalCluster("--spares", 0, "--gateways", 0, "--set", "headend.catalog.reclaim_delay_s=1") as cluster:
    cluster.ingest_two_renditions("film", 30)
    log_message(cluster.run_cli("titles", "prepare", "film", "--viewers", 100000).stderr.strip())
    replicas = get_replicas(cluster)
    level = replicas[0]["mirror_level"]
    check_setup(level > 0, f"replicas={replicas}")
    names = cluster.list_group_nodes(0)
    cluster.kill_processes(names[0])
    if not IS_CONTROL:
        [path] = (cluster.directory / "data" / names[1]).glob(f"replicas/*-{replicas[1]['replica_id']}.layer0")
        with open(path, "r+b") as layer_file:
            layer_file.write(bytes(path.stat().st_size))
    time.sleep(2)
    result = cluster.run_cli("verify", "film")
    log_message(result.stdout, result.stderr)
    wait_until(lambda: get_replicas(cluster)[0]["mirror_level"] < level, 10)
    final_level = get_replicas(cluster)[0]["mirror_level"]
    log_message(cluster.call_api("GET", "/v1/titles/film/preparation"))
exit_with_result(final_level == level, f"mirror_level={level} of rendition 0", f"mirror_level={final_level}")
