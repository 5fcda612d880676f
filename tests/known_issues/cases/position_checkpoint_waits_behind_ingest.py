"""A checkpoint of the position log queues behind an ingest's media writes, and every start and resume waits for it.

Promise: src/io/disk/system_disk.cc: "a log append and its sync never wait in a queue behind media".
Trigger: a group has 1,500 reservations (50 with --control) and takes 150 resumes a second. Meanwhile 4 titles are
ingested, and each write of media takes 1 s. Writes and syncs of the position log take no time.
Expected: no resume takes more than 0.5 s.
"""

import asyncio
import os
import subprocess

from tests.known_issues.support.control_support import ControlCluster, HttpClient, run_at_rate, summarize_responses
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message

STREAM_COUNT = 50 if IS_CONTROL else 1500


async def measure_resumes(cluster):
    client = HttpClient(cluster.headend_addresses[0], cluster.token)
    requests = [
        {"title": "film", "account": f"account-{index}", "start_s": index % 600} for index in range(STREAM_COUNT)
    ]
    grants = await run_at_rate(
        200, STREAM_COUNT / 200, lambda index: client.send("POST", "/v1/streams", requests[index])
    )
    paths = [f"/v1/streams/{grant.content['stream_id']}/resume" for grant in grants if grant.status == 200]
    check_setup(len(paths) >= 0.8 * STREAM_COUNT, summarize_responses(grants))
    cluster.set_media_write_time(1)
    ingest = cluster.spawn_cli("ingest", cluster.directory / "library", stdout=subprocess.DEVNULL)
    await asyncio.sleep(2)
    responses = await run_at_rate(150, 20, lambda index: client.send("POST", paths[index % len(paths)], {}))
    check_setup(ingest.poll() is None, f"the ingest has ended early, with status {ingest.poll()}")
    cluster.set_media_write_time(0)
    return responses


options = ("--group-size", 5, "--spares", 0, "--gateways", 0, "--link-mbit", 10000)
with ControlCluster(*options, "--set", "headend.admission.reconnect_grace_s=120") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 600, 0.05, 1))
    (cluster.directory / "library").mkdir()
    large_film = cluster.generate_film("large.mp4", 200, 4, 2)
    for index in range(4):
        os.link(large_film, cluster.directory / f"library/large-{index}.mp4")
    responses = asyncio.run(measure_resumes(cluster))
log_message(summarize_responses(responses))
slow_count = sum(response.duration_s > 0.5 or response.status != 200 for response in responses)
exit_with_result(
    slow_count == 0,
    "each resume within 0.5 s",
    f"{slow_count} of {len(responses)} failed or were slower, "
    f"up to {max(entry.duration_s for entry in responses):.2f} s",
)
