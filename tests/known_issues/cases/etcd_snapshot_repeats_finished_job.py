"""A job publishes its video once, and restoring a snapshot of etcd undoes no acknowledged change.

Trigger: the snapshot is taken while two jobs with `replace` are queued. They succeed; then one title is deleted,
and the other is replaced. Then the snapshot is restored. With --control, the snapshot is taken after the jobs have
ended.
Expected: the deleted title stays deleted, and the other keeps its replacement.
"""

import time

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message
from tests.known_issues.support.publishing_support import PublishingCluster, SourceServer
from tests.support.media_files import compute_sha256

server = SourceServer()
with PublishingCluster(server) as cluster:
    url = server.add_file("/film.mp4", cluster.encode_noise("film.mp4", 6))
    corrected_path = cluster.encode_noise("corrected.mp4", 6, seed=2)
    cluster.kill_processes("worker-0")  # This keeps the jobs queued, as a backlog does.
    job_ids = [cluster.create_job(title, url, replace=True) for title in ("withdrawn", "corrected")]
    cluster.save_etcd_snapshot()
    cluster.start_cluster()
    check_setup(all(cluster.wait_for_job(job_id)["state"] == "succeeded" for job_id in job_ids), "a job has failed")
    if IS_CONTROL:
        cluster.save_etcd_snapshot()
    cluster.run_cli("delete", "withdrawn", check=True)
    cluster.ingest_title("corrected", corrected_path, "--replace")

    check_setup(cluster.restore_etcd_snapshot().returncode == 0, "`catalog restore` has failed")
    time.sleep(20)
    log_message([cluster.get_job(job_id) for job_id in job_ids])
    titles = cluster.list_titles()
    source_sha256 = cluster.describe_title("corrected")["renditions"][0]["source_sha256"]
    has_replacement = source_sha256 == compute_sha256(corrected_path)
    exit_with_result(
        titles == ["corrected"] and has_replacement,
        "titles ['corrected'] and has_replacement=True",
        f"titles {titles} and has_replacement={has_replacement}",
    )
