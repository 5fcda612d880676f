"""After a group's removal, a wipe of etcd forgets the deletions that only this group had recorded.

The title "moved" is moved to group 1, and "local" is saved there. Both are deleted, group 1 is drained and removed, and
etcd is wiped. Then "local" is ingested again, and `titles prepare` is run for the deleted "moved".
Expected: "local" keeps its title id and gets a new version, so a repetition of its earlier DELETE leaves it in place;
`titles prepare` answers that "moved" does not exist, and the head-end keeps running.
--control: etcd is not wiped.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message


def get_identity(cluster, name):
    status, content = cluster.call_api("GET", f"/v1/titles/{name}")
    check_setup(status == 200, f"lookup of {name}: {content}")
    return content["title"]["title_id"], content["title"]["version"]


with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    old_film, new_film = (cluster.generate_film(f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    cluster.ingest_title("moved", old_film)
    check_setup(cluster.list_replica_groups("moved") == [0], "the first title is not in group 0")
    cluster.run_cli("groups", "drain", 0, "--wait", check=True)
    cluster.ingest_title("local", old_film)
    cluster.run_cli("groups", "drain", 0, "--cancel", check=True)
    old_id, old_version = get_identity(cluster, "local")
    for title in ("moved", "local"):
        cluster.run_cli("delete", title, check=True)
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    cluster.run_cli("groups", "remove", 1, check=True)
    if not IS_CONTROL:
        cluster.wipe_etcd()
    cluster.run_cli("catalog", "restore", check=True)

    cluster.ingest_title("local", new_film)
    new_id, new_version = get_identity(cluster, "local")
    log_message(f"local: title_id {old_id} version {old_version}, then title_id {new_id} version {new_version}")
    cluster.call_api("DELETE", f"/v1/titles/local?version={old_version}")
    is_listed = "local" in cluster.list_titles()

    result = cluster.run_cli("titles", "prepare", "moved", "--viewers", 100)
    log_message("titles prepare:", result.returncode, result.stderr.strip())
    is_running = bool(cluster.get_process_id("headend-0"))
    if not is_running:
        cluster.start_processes("headend-0")
        time.sleep(5)
        log_message("exit status of the restarted head-end:", cluster.children[-1].poll())
actual = (new_id == old_id, new_version != old_version, is_listed, is_running)
TEMPLATE = "has_same_id={} has_new_version={} is_listed={} is_headend_running={}"
exit_with_result(all(actual), TEMPLATE.format(True, True, True, True), TEMPLATE.format(*actual))
