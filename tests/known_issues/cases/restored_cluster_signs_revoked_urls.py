"""A cluster that was restored from a backup signs URLs that are already revoked.

Promises: only earlier URLs are revoked; new URLs work.
Trigger: the only group is lost and abandoned, which revokes all URLs so far. Its titles are restored, and the next
backup has that revocation. Within two hours of the abandonment, that backup is restored into a new cluster.
Expected: a URL without an account that the new cluster signs starts a playback. The control omits the abandonment.
"""

import shutil
import time

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    wait_until,
)
from tests.known_issues.support.operator_support import OperatedCluster

with OperatedCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    backup_directory = cluster.directory / "backup"
    cluster.run_cli("backup", backup_directory, check=True)
    if not IS_CONTROL:
        nodes = cluster.list_group_nodes(0)
        cluster.kill_processes(*nodes)
        time.sleep(3)
        wait_until(
            lambda: cluster.run_logged("groups", "abandon", 0, "--accept-data-loss").returncode == 0,
            30,
            "abandonment",
            1,
        )
        for node in nodes:
            shutil.rmtree(cluster.directory / "data" / node)
            (cluster.directory / "data" / node).mkdir()
        cluster.start_processes(*nodes)
        wait_until(lambda: cluster.run_logged("groups", "add").returncode == 0, 30, "new group", 1)
        cluster.wait_for_redundancy(1)
        check_setup(cluster.run_logged("restore", backup_directory).returncode == 0, "first restore")
    cluster.watch_until(cluster.sign_url("film"), 2)
    check_setup(cluster.run_logged("backup", backup_directory).returncode == 0, "second backup")
    with OperatedCluster("--group-size", 5, "--spares", 0, keys_from=cluster) as new_cluster:
        check_setup(new_cluster.run_logged("restore", backup_directory).returncode == 0, "second restore")
        status, content = new_cluster.start_playback(new_cluster.sign_url("film"))
        exit_with_result(status == 200, "a playback through a new URL", format_response(status, content))
