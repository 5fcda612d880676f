"""A head-end that has just started reports every node as down, and every group as unavailable, in its metrics.

Promise (docs/monitoring.md): a node is `down` after 2 s of silence, and the critical `GroupUnavailable` fires when
a group has too many faulty slots for 5 s. The rule takes the maximum over the head-ends, and with the permitted
scrape interval of up to 30 s, one such sample outlasts its `for` clause.
Trigger: one of two head-ends of a healthy cluster is restarted, as in a rolling restart, and scraped from then on.
Expected: no sample counts an unavailable group or a down node. The control only scrapes.
"""

import re
import signal
import time

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from tests.known_issues.support.operator_support import OperatedCluster
from tests.support.http_requests import send_request

FAULT_PATTERN = r'^stripecast_(cluster_(?:groups\{redundancy="unavailable"\}|nodes\{state="down"\}) [1-9]\d*)'

with OperatedCluster("--groups", 2, "--group-size", 5, "--headends", 2) as cluster:
    time.sleep(2)  # The gauges follow the formation of the groups within a second.
    wrong_samples, durations_s = set(), []
    for _ in range(3):
        if not IS_CONTROL:
            cluster.signal_process("headend-0", signal.SIGTERM)
            wait_until(lambda: not cluster.get_process_id("headend-0"), 20, "the head-end's exit")
            cluster.start_processes("headend-0")
        sample_times, end_time = [], time.monotonic() + 4
        while time.monotonic() < end_time:
            status, content = send_request(cluster.headend_addresses[0], "GET", "/metrics")
            if status == 200 and (samples := re.findall(FAULT_PATTERN, content.decode(), re.MULTILINE)):
                wrong_samples.update(samples)
                sample_times.append(time.monotonic())
            time.sleep(0.01)
        durations_s.append(round(sample_times[-1] - sample_times[0], 2) if sample_times else 0)
    exit_with_result(not wrong_samples, "no such sample", f"{sorted(wrong_samples)} for durations_s={durations_s}")
