"""`titles revoke-streams` exits 0 for a title of an abandoned group, but stores nothing on the nodes.

Promises: a wipe of etcd undoes no acknowledged revocation, for good.
Trigger: a title's group is abandoned. Its streams are revoked, etcd is wiped, and `restore` brings the title back.
Expected: the stopped stream gets 403. The control omits the wipe.
"""

import time

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    wait_until,
)
from tests.known_issues.support.operator_support import OperatedCluster

with OperatedCluster("--group-size", 5, "--groups", 2, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    stream_id = cluster.watch_until(cluster.sign_url("film", account="alice"), 10)["stream_id"]
    time.sleep(3)
    cluster.run_cli("backup", cluster.directory / "backup", check=True)
    [group] = set(cluster.list_replica_groups("film"))
    cluster.kill_processes(*cluster.list_group_nodes(group))
    time.sleep(3)
    wait_until(
        lambda: cluster.run_logged("groups", "abandon", group, "--accept-data-loss").returncode == 0,
        30,
        "abandonment",
        1,
    )
    time.sleep(5)
    check_setup(cluster.run_logged("titles", "revoke-streams", "film").returncode == 0, "revocation")
    time.sleep(5)
    if not IS_CONTROL:
        cluster.wipe_etcd()
        time.sleep(5)
        cluster.wait_for_catalog()
    check_setup(cluster.run_logged("restore", cluster.directory / "backup").returncode == 0, "restore")
    status, content = cluster.call_api("POST", f"/v1/streams/{stream_id}/resume", {}, timeout_s=30)
    exit_with_result(status == 403, "HTTP 403", format_response(status, content))
