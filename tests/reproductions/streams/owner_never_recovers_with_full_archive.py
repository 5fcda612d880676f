"""With 30 days of positions on the nodes, a group of 2,000 viewers admits and resumes no one after its owner's restart.

The bucket files have the size that docs/positions.md gives for 30 days: 0.9 GB, which the script needs once in TMPDIR.
The viewers are paused, so that they need no CPU time. Each attempt to recover their reservations makes each node decode
about 900 bucket files, which takes longer than the request's timeout. The owner repeats the request without end.

Expected: a resume succeeds within 60 s of the restart.
--control: each bucket file has one record.
"""
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_responses, log_message, wait_until
from streams_support import LinkPlayback, add_archived_positions, count_reservations, sign_link

VIEWER_COUNT = 2000


def attempt_playback(link):
    """Returns None after a refusal."""
    try:
        return LinkPlayback(cluster, link)
    except RuntimeError as error:
        check_setup("HTTP 503" in str(error), error)
        return None


def start_paused_stream(index):
    link = sign_link(cluster, title="film", account=f"customer-{index}")
    return wait_until(lambda: attempt_playback(link), 30, "admission", 0.3).report_position(10, "paused")


_, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
check_setup(max_descriptor_count > 9 * VIEWER_COUNT, f"max_descriptor_count={max_descriptor_count} is too low")
with LocalCluster("--spares", 0, "--headends", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    add_archived_positions(cluster, records_per_bucket=1 if IS_CONTROL else 2100, age_s=15 * 86400)
    with ThreadPoolExecutor(4) as executor:
        stream_ids = list(executor.map(start_paused_stream, range(VIEWER_COUNT)))
    time.sleep(3)
    log_message("reservations:", count_reservations(cluster))
    [owner] = [group["owner"] for group in cluster.get_status()["groups"]]
    cluster.kill_processes(owner)
    cluster.start_processes(owner)
    resume_path = f"/v1/streams/{stream_ids[0]}/resume"
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 60, interval_s=1)
    log_message("groups:", [(group["redundancy"], group["is_admitting"]) for group in cluster.get_status()["groups"]])
    response = cluster.call_api("POST", resume_path)
exit_with_responses({"resume": response}, "HTTP 200 for a resume")
