"""Restarts within 30 minutes of `groups remove` stop resumes and links until every position is copied (regression).

Trigger: each node of group 0 has the group's 250,000 positions, which are ten days old. The empty group 1 is drained
and removed. The nodes of group 0 are then restarted one at a time, as in "Upgrade" in docs/runbooks.md.
Expected: a stream resumes and a link opens within 15 s, as before 3406283.
--power-loss: all nodes and the head-end are killed and restarted at once instead. Admissions then fail too.
--control: group 1 stays.
"""
import sys
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    exit_with_responses,
    log_message,
    send_request,
    wait_until,
)
from storage_support import wait_for_state
from streams_support import add_archived_positions, call_required_api

TIMEOUT_S = 200 if "--measure" in sys.argv else 15

with LocalCluster("--group-size", 4, "--spares", 4, "--link-mbit", 100) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 20, 0.3, 1))
    add_archived_positions(cluster, records_per_bucket=61, age_s=10 * 86400)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", 1, "--wait", check=True)
        cluster.run_cli("groups", "remove", 1, check=True)
    stream_id = call_required_api(cluster, "POST", "/v1/streams", {"title": "film", "start_s": 10})["stream_id"]
    link_path = cluster.sign_link("film")
    time.sleep(2)
    names = cluster.list_group_nodes(0)
    if "--power-loss" in sys.argv:
        cluster.kill_processes(*names, "headend-0")
        cluster.start_processes(*names, "headend-0")
        time.sleep(5)
    else:
        for name in names:
            wait_until(lambda: cluster.run_cli("nodes", "maintenance", name).returncode == 0, 200, "maintenance")
            cluster.kill_processes(name)
            cluster.start_processes(name)
            time.sleep(2)
            cluster.run_cli("nodes", "maintenance", name, "--end", check=True)
            wait_for_state(cluster, name, ["active"], 200)
            cluster.wait_for_redundancy(1 + IS_CONTROL, 200)
    start_time, responses = time.monotonic(), {}

    def send_requests():
        responses["resume"] = cluster.call_api("POST", f"/v1/streams/{stream_id}/resume", {})
        responses["admission"] = cluster.call_api("POST", "/v1/streams", {"title": "film"})
        responses["link"] = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=20)
        return all(status == 200 for status, _ in responses.values())

    wait_until(send_requests, TIMEOUT_S, interval_s=0.5)
    status = cluster.get_status()
    log_message(f"elapsed_s={time.monotonic() - start_time:.0f}", [group["redundancy"] for group in status["groups"]])
exit_with_responses(responses, "HTTP 200 for each request within 15 s")
