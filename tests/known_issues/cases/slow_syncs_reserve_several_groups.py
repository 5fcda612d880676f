"""While syncs are slow, each start leaves reservations in several groups, which hold their capacity for 32 s.

Promise: a stream has one reservation, and a viewer is refused only if it does not fit.
Trigger: 3 groups, 3 head-ends, a title with 3 copies, syncs of 0.4 s (0.02 s with --control), 4 starts a second.
Expected: 5 s after the last answer, the groups have at most 10% more reservations than there were grants.
"""

import asyncio
import time

from tests.known_issues.support.control_support import ControlCluster, HttpClient, run_at_rate, summarize_responses
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message


async def admit_streams(cluster):
    clients = [HttpClient(address, cluster.token) for address in cluster.headend_addresses]
    requests = [{"title": "film", "account": f"account-{index}", "start_s": index} for index in range(32)]
    return await run_at_rate(4, 8, lambda index: clients[index % 3].send("POST", "/v1/streams", requests[index]))


with ControlCluster("--groups", 3, "--group-size", 5, "--spares", 0, "--headends", 3, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    cluster.prepare_replicas("film", 3)
    cluster.set_sync_time(0.02 if IS_CONTROL else 0.4)
    responses = asyncio.run(admit_streams(cluster))
    cluster.set_sync_time(0)
    log_message(summarize_responses(responses))
    grant_count = sum(response.status == 200 for response in responses)
    time.sleep(5)
    reservation_count = cluster.count_reservations()
    check_setup(reservation_count >= grant_count, f"reservation_count={reservation_count}")
exit_with_result(
    reservation_count <= 1.1 * grant_count + 1,
    f"{grant_count} reservations for {grant_count} grants",
    reservation_count,
)
