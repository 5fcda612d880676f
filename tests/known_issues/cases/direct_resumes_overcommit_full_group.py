"""Resumes of library streams with direct delivery raise their cost without a check, and overcommit a full group.

Promise (docs/openapi.yaml: "With `direct`, a stream that was admitted with prefix XOR needs a new reservation"):
the admitted streams fit after the worst reserved failure.
Trigger: no fault. Library streams of 12 titles fill a group, and each is resumed with "delivery": "direct".
Expected: the group's utilization rises by at most 0.05. The control resumes them with the delivery that they have.
"""

import collections
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result

with AccountCluster(
    "--groups", 1, "--group-size", 8, "--spares", 0, "--link-mbit", 20, "--set", 'headend.catalog.mirrors="off"'
) as cluster:
    film = cluster.generate_film("film.mp4", 60, 0.8, 1)
    for index in range(12):
        cluster.ingest_title(f"film-{index}", film)
    stream_ids = []
    for index in range(400):
        status, content = cluster.call_api(
            "POST", "/v1/streams", {"title": f"film-{index % 12}", "has_prefix_xor": True, "start_s": index * 37 % 53}
        )
        stream_ids += [content["stream_id"]] if status == 200 else []
        time.sleep(0.01)
    time.sleep(1.5)
    previous_utilization = cluster.get_group(0)["utilization"]
    request = {} if IS_CONTROL else {"delivery": "direct"}
    statuses = collections.Counter(
        cluster.call_api("POST", f"/v1/streams/{stream_id}/resume", request)[0] for stream_id in stream_ids
    )
    time.sleep(1.5)
    utilization = cluster.get_group(0)["utilization"]
    exit_with_result(
        utilization <= previous_utilization + 0.05,
        f"a utilization of about {previous_utilization:.2f}",
        f"{utilization:.2f}, after resumes with the statuses {dict(statuses)}",
    )
