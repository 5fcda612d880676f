"""An account at its limit with an unused ticket costs synced writes five times a second, until the ticket expires.

Promise: an unused grant costs admitted viewers nothing, and the control plane's work is bounded.
Trigger: each of 10 accounts gets two grants with `max_streams` 1, and no viewer connects. --control has a limit of
2.
Expected: from 8 s later on, the nodes' syncs are less than twice those of the same 20 reservations without a limit.
"""

import time

from tests.known_issues.support.control_support import ControlCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result


def admit_pairs(cluster, prefix, max_streams):
    for index in range(20):
        request = {"title": "film", "account": f"{prefix}-{index // 2}", "max_streams": max_streams}
        cluster.call_required("POST", "/v1/streams", request)
        time.sleep(0.05)
    time.sleep(8)
    return cluster.measure_sync_rate(5)


with ControlCluster("--group-size", 5, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    base_rate = admit_pairs(cluster, "unlimited", 0)
    rate = admit_pairs(cluster, "limited", 2 if IS_CONTROL else 1)
exit_with_result(rate < 2 * base_rate + 5, f"about {base_rate:.0f} syncs a second at the 5 nodes", f"{rate:.0f}")
