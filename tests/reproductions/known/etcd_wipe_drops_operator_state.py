"""A wipe of etcd silently drops an acknowledged `titles prepare` and `nodes retire`.

Expected: afterwards the title is still prepared, and the retired node, whose process still runs, is not a spare.
--control: etcd restarts with its data.
"""
import json
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result


def read_operator_state(cluster):
    titles = json.loads(cluster.run_cli("titles", "--prepared", "--json", check=True).stdout)
    spares = [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "spare"]
    return {"prepared": [title["name"] for title in titles], "spares": spares}


EXPECTED = {"prepared": ["film"], "spares": []}
with LocalCluster("--group-size", 3) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    cluster.run_cli("titles", "prepare", "film", "--viewers", 100, check=True)
    cluster.run_cli("nodes", "retire", *read_operator_state(cluster)["spares"], check=True)
    time.sleep(5)
    check_setup(read_operator_state(cluster) == EXPECTED, f"state={read_operator_state(cluster)} before the fault")
    if IS_CONTROL:
        cluster.kill_processes("etcd-0")
        cluster.start_processes("etcd-0")
    else:
        cluster.wipe_etcd()
    time.sleep(20)
    cluster.wait_for_catalog()
    state = read_operator_state(cluster)
exit_with_result(state == EXPECTED, EXPECTED, state)
