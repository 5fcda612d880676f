"""A full gateway refuses the resume of a stream that still has its reservation there, if the resume has a new URL.

Promise: a reconnect within 30 s and an unpause within 30 min are never refused; a resume can be refused only if the
reservation has ended.
Trigger: no fault. One gateway with four worker threads is full. Each of its paused viewers resumes its stream, one
at a time, with a newly signed URL without an account, as after a restart of the application.
Expected: every resume gets 200. The control resumes with the URL that started the stream.
With --burst, a title has 0.5% of the link, and all viewers resume at once.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.accounts_support import AccountCluster, ReportingPlayback
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
)

IS_BURST = "--burst" in sys.argv
with AccountCluster(
    "--groups", 1, "--group-size", 5, "--spares", 0, "--link-mbit", 1000, "--set", "gateway.link_mbit=100"
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.4 if IS_BURST else 4.9, 1))
    viewers, refusal_count = [], 0
    while refusal_count < 3:
        link = cluster.sign_url("film")
        playback = ReportingPlayback(cluster, link)
        if playback.status == 200:
            playback.store_report("paused", 6)
            viewers.append((link, playback))
        elif "gateway_link" in str(playback.response):
            refusal_count += 1
        else:
            check_setup(playback.status == 503, format_response(playback.status, playback.response))
            time.sleep(0.2)
    log_message(f"the gateway is full with {len(viewers)} viewers")

    def resume_stream(viewer):
        link, playback = viewer
        check_setup(cluster.get_stream(playback.stream_id)["state"] == "paused", "the stream has its reservation")
        link = link if IS_CONTROL else cluster.sign_url("film")
        for _ in range(1 if IS_BURST else 3):
            resumed = ReportingPlayback(cluster, link, stream_id=playback.stream_id)
            if resumed.status == 200:
                resumed.store_report("paused", 6)
                break
            time.sleep(1)
        return format_response(resumed.status, resumed.response)

    viewers = viewers if IS_BURST else viewers[:10]
    with ThreadPoolExecutor(len(viewers) if IS_BURST else 1) as executor:
        results = collections.Counter(executor.map(resume_stream, viewers))
    exit_with_result(set(results) == {"HTTP 200"}, f"{len(viewers)} resumes with HTTP 200", dict(results))
