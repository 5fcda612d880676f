"""A deleted title is listed again after sequential single faults.

Each disk but one is replaced, the last is rolled back to before the deletion, and etcd is wiped.
Expected: the title stays deleted.
--control: the last disk is replaced with an empty one too.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

GROUP_SIZE = 3
with LocalCluster("--group-size", GROUP_SIZE, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 10, 0.2, 1))
    time.sleep(1)
    shutil.copytree(cluster.directory / "data/node-0", cluster.directory / "old-disk")
    cluster.run_cli("delete", "film", check=True)
    wait_until(lambda: cluster.count_replicas() == {0: 0}, 20, "removal of the replica")
    for index in reversed(range(GROUP_SIZE)):
        cluster.kill_processes(f"node-{index}")
        shutil.rmtree(cluster.directory / f"data/node-{index}")
        if index == 0 and not IS_CONTROL:
            shutil.copytree(cluster.directory / "old-disk", cluster.directory / "data/node-0")
        cluster.start_processes(f"node-{index}")
        time.sleep(3)
        cluster.wait_for_redundancy(1)
    cluster.wipe_etcd()
    time.sleep(3)
    cluster.wait_for_catalog()
    titles = cluster.list_titles()
exit_with_result(not titles, "titles=[]", f"titles={titles}")
