"""A group receives new titles after `groups drain --wait` has reported that it is empty.

With three head-ends, an empty group is drained, and a title is ingested as soon as the command has returned.
Expected: no title that is ingested after "Group 1 is empty" is placed in group 1.
--control: each ingest starts 2 s after the drain.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message

with LocalCluster("--groups", 2, "--headends", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    cluster.ingest_title("first", film)
    for index in range(20):
        cluster.run_cli("groups", "drain", 1, "--wait", check=True)
        time.sleep(2 if IS_CONTROL else 0)
        cluster.ingest_title(f"film-{index}", film)
        if 1 in (groups := cluster.list_replica_groups(f"film-{index}")):
            log_message(f"round {index}: groups remove:", cluster.run_cli("groups", "remove", 1).stderr.strip())
            break
        cluster.run_cli("groups", "drain", 1, "--cancel", check=True)
        time.sleep(1.1)
exit_with_result(groups == [0], "replica_groups=[0]", f"replica_groups={groups}")
