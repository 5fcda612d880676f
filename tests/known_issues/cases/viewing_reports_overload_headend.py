"""Viewing reports bypass the load shedder and run all at once, so the head-end fails resumes, and its memory grows.

Promise: an overloaded head-end refuses lists that would wait over 2 s; resumes "never wait there".
Trigger: the cluster has had 3,000 streams. For 25 s, a backend sends `GET /v1/viewings?account=NAME` 40 times a
second. --control sends `GET /v1/accounts/NAME/positions` instead. Meanwhile a viewer with a reservation resumes
every second.
Expected: the reports may be refused. Each resume succeeds within 3 s, and the head-end stays below 300 MiB.
"""

import asyncio

from tests.known_issues.support.control_support import (
    ControlCluster,
    HttpClient,
    run_at_rate,
    run_concurrently,
    summarize_responses,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message

LIST_PATH = "/v1/accounts/account-{}/positions" if IS_CONTROL else "/v1/viewings?account=account-{}"
rss_samples_mib = []


async def admit_stream(client, index):
    request = {"title": "film", "account": f"account-{index}", "start_s": index * 37 % 600}
    for _ in range(100):
        if (response := await client.send("POST", "/v1/streams", request)).status == 200:
            return response.content["stream_id"]
        await asyncio.sleep(0.2)
    check_setup(False, summarize_responses([response]))


async def measure_resumes(cluster):
    client = HttpClient(cluster.headend_addresses[0], cluster.token)

    async def add_record(index):
        await client.send("DELETE", f"/v1/streams/{await admit_stream(client, index)}")

    async def resume_stream(index):
        rss_samples_mib.append(cluster.read_usage("headend-0")[1])
        return await client.send("POST", f"/v1/streams/{stream_ids[index]}/resume", {}, timeout_s=15)

    await run_concurrently(50, range(3000), add_record)
    stream_ids = [await admit_stream(client, 3000 + index) for index in range(25)]

    def list_account(index):
        return client.send("GET", LIST_PATH.format(index), timeout_s=15)

    return await asyncio.gather(run_at_rate(40, 25, list_account), run_at_rate(1, 25, resume_stream))


with ControlCluster("--groups", 3, "--group-size", 5, "--spares", 0, "--gateways", 0, "--link-mbit", 10000) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 600, 0.05, 1))
    lists, resumes = asyncio.run(measure_resumes(cluster))
log_message("lists:", summarize_responses(lists))
log_message("resumes:", summarize_responses(resumes))
failure_count = sum(response.status != 200 for response in resumes)
slow_count = sum(response.status == 200 and response.duration_s > 3 for response in resumes)
exit_with_result(
    failure_count + slow_count == 0 and max(rss_samples_mib) < 300,
    "25 resumes within 3 s each, and under 300 MiB",
    f"{failure_count} failed and {slow_count} slower resumes, and {max(rss_samples_mib):.0f} MiB",
)
