"""Benchmark: the wait of an admission and of a start through a gateway, in units of one sync of a node's disk.

Promise: "a single viewer does not wait", and the scenarios' bound of 0.01 s on the median admission.
Trigger: 3 groups of 4+1 and 3 head-ends take 50 starts a second while each sync of a node takes 0, 10 or 50 ms.
Expected: with syncs of 50 ms, each median admission takes at most 2 sync times: the rest of a running sync, and one
durable round. The gateway's starts are only printed. --control runs only the row of 0 ms against the same 0.1 s.
"""

import asyncio
import itertools

from tests.known_issues.support.control_support import (
    ControlCluster,
    HttpClient,
    get_percentile,
    run_at_rate,
    start_playback,
    summarize_responses,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result

START_RATE, PHASE_DURATION_S, TITLE_COUNT, TITLE_DURATION_S = 50, 5, 6, 300
MAX_MEDIAN_S = 2 * 0.05
START_NUMBERS = itertools.count()


def make_account_fields(kind):
    fields = {"account": f"account-{next(START_NUMBERS)}"} if "account" in kind else {}
    return {**fields, "max_streams": 2} if "max_streams" in kind else fields


async def measure_starts(cluster, kind):
    headends = [HttpClient(address, cluster.token) for address in cluster.headend_addresses]
    gateway = HttpClient(cluster.gateway_address)
    start_count = START_RATE * PHASE_DURATION_S
    requests = [{"title": f"film-{index % TITLE_COUNT}", **make_account_fields(kind)} for index in range(start_count)]
    if kind.startswith("gateway"):
        links = [(await headends[0].send("POST", "/v1/urls", request)).content for request in requests]

    async def start_stream(index):
        if kind.startswith("gateway"):
            return (await start_playback(gateway, links[index]))[0]
        request = {**requests[index], "start_s": index * 37 % TITLE_DURATION_S}
        return await headends[index // TITLE_COUNT % 3].send("POST", "/v1/streams", request)

    return await run_at_rate(START_RATE, PHASE_DURATION_S, start_stream)


options = ("--groups", 3, "--group-size", 5, "--spares", 0, "--headends", 3, "--link-mbit", 10000)
with ControlCluster(*options) as cluster:
    for index in range(TITLE_COUNT):
        cluster.ingest_title(f"film-{index}", cluster.generate_film("film.mp4", TITLE_DURATION_S, 0.1, index))
    medians = {}
    print(
        f"{'sync_ms':>7} {'request':<34} {'granted':>7} {'median_ms':>9} {'p99_ms':>7} {'median_syncs':>12} p99_syncs"
    )
    for sync_time_s in (0,) if IS_CONTROL else (0, 0.01, 0.05):
        cluster.set_sync_time(sync_time_s)
        for kind in (
            "admission",
            "admission, account",
            "admission, account, max_streams",
            "gateway start",
            "gateway start, account, max_streams",
        ):
            responses = asyncio.run(measure_starts(cluster, kind))
            durations = [response.duration_s for response in responses if response.status == 200]
            check_setup(len(durations) >= 0.8 * len(responses), f"{kind}: {summarize_responses(responses)}")
            median_s, p99_s = get_percentile(durations, 0.5), get_percentile(durations, 0.99)
            ratios = f"{median_s / sync_time_s:12.1f} {p99_s / sync_time_s:9.1f}" if sync_time_s else ""
            print(
                f"{sync_time_s * 1e3:7.0f} {kind:<35}{len(durations):7} {median_s * 1e3:9.1f} {p99_s * 1e3:7.1f}",
                ratios,
                flush=True,
            )
            if kind.startswith("admission"):
                medians[kind] = median_s
exit_with_result(
    max(medians.values()) <= MAX_MEDIAN_S,
    f"median admissions of at most {MAX_MEDIAN_S} s with syncs of {sync_time_s} s",
    "; ".join(f"{kind}: {median_s:.3f} s" for kind, median_s in medians.items()),
)
