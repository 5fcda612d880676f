"""A draining group with two dead nodes stops the drain of a healthy group into another healthy group.

Each of three groups has 40 titles. Two nodes of group 2 die while groups 1 and 2 are to be drained.
Expected: group 1 becomes empty, because it and group 0 are healthy.
--control: group 2 has the same dead nodes but is not draining.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    source_directory = cluster.directory / "sources"
    source_directory.mkdir()
    for index in range(120):
        os.link(film, source_directory / f"film-{index}.ts")
    cluster.run_cli("ingest", source_directory, check=True)
    cluster.kill_processes(*cluster.list_group_nodes(2)[:2])
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", 2, check=True)
    cluster.run_cli("groups", "drain", 1, "--wait", timeout_s=60)
    replica_counts = cluster.count_replicas()
exit_with_result(replica_counts[1] == 0, "0 replicas in group 1 within 60 s", f"replica_counts={replica_counts}")
