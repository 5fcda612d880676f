"""While two head-ends cannot reach each other, `delete` of a title with viewers in both their groups exits 1.

Trigger: one link between two head-ends fails. Both reach etcd and every node, so each keeps its group. A title has a
viewer in each group, of its old and its new version. The client knows both head-ends. Needs root.
Expected: `delete` exits 0, as in 0.2.0; each owner reads each change from etcd within 0.2 s.
--control: no packet is dropped.
"""
import time

from history_support import find_distinct_owners
from leads_support import drop_headend_packets, restart_headends_with_group_ids
from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import wait_until

enter_private_namespaces()
with LocalCluster("--headends", 2, "--groups", 2, "--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    film, new_film = (cluster.generate_film(f"film-{seed}.ts", 200, 0.1, seed) for seed in (1, 2))
    cluster.ingest_title("film", film)
    restart_headends_with_group_ids(cluster, 2)
    time.sleep(12)
    wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    Player(cluster, "film")
    time.sleep(2)
    cluster.ingest_title("film", new_film, "--replace")
    Player(cluster, "film")
    time.sleep(2)
    check_setup(cluster.count_replicas() == {0: 1, 1: 1}, "the versions are not in different groups")
    if not IS_CONTROL:
        drop_headend_packets(cluster, 0, ["headend-1"])
        drop_headend_packets(cluster, 1, ["headend-0"])
    time.sleep(3)
    result = cluster.run_cli("delete", "film")
    titles = cluster.list_titles()
exit_with_result(
    result.returncode == 0, "exit status 0", f"exit status {result.returncode} with titles={titles}: {result.stderr}"
)
