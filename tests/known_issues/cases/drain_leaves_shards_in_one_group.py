"""While two of three groups drain, the loss of the third stops their titles, loses positions and revokes every URL.

Promises: with 3+ groups, losing one affects only what no other group has, and
docs/runbooks.md (stopped streams keep their positions; all URLs are revoked only "if it was the only group, or the
account shards had not yet left another abandoned one").
Trigger: `groups drain 0` and `groups drain 1`, as "Convert a cluster to dual parity" advises ("drain as many at
once as the new ones can take"). Group 2 is lost while they still have their titles, and is abandoned. With
`--two-groups`, one of two groups drains, and only the effects of the abandonment are checked.
Expected: a URL of a title in a healthy group plays before and after the abandonment, and the stopped stream keeps
its position. The control omits the drains.
"""

import sys
import time

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)
from tests.known_issues.support.operator_support import OperatedCluster

GROUP_COUNT = 2 if "--two-groups" in sys.argv else 3
LOST_GROUP = GROUP_COUNT - 1

with OperatedCluster("--group-size", 5, "--groups", GROUP_COUNT, "--spares", 0, "--link-mbit", 10) as cluster:
    # The large titles keep the drains running. One is saved in each group.
    film = cluster.generate_film("film.mp4", 240, 1, 1)
    for index in range(GROUP_COUNT):
        cluster.ingest_title(f"film-{index}", film)
    titles = {cluster.list_replica_groups(f"film-{index}")[0]: f"film-{index}" for index in range(GROUP_COUNT)}
    check_setup(len(titles) == GROUP_COUNT, f"titles by group: {titles}")
    healthy_url = cluster.sign_url(titles[0], account="alice")
    stream_id = cluster.watch_until(cluster.sign_url(titles[LOST_GROUP], account="bob"), 100)["stream_id"]
    time.sleep(3)
    if not IS_CONTROL:
        for group in range(LOST_GROUP):
            cluster.run_cli("groups", "drain", group, check=True)
    time.sleep(3)
    cluster.kill_processes(*cluster.list_group_nodes(LOST_GROUP))
    check_setup(0 in cluster.list_replica_groups(titles[0]), "group 0 no longer has its title")
    time.sleep(5)
    problems = []
    status, content = cluster.start_playback(healthy_url)
    log_message("start during the outage:", format_response(status, content))
    if status == 200:
        cluster.report_position(content, 1, "stopped")
    elif GROUP_COUNT > 2:
        problems.append(f"start during the outage: {format_response(status, content)}")
    wait_until(
        lambda: cluster.run_logged("groups", "abandon", LOST_GROUP, "--accept-data-loss").returncode == 0,
        30,
        "abandonment",
        1,
    )
    wait_until(lambda: cluster.call_api("GET", "/v1/accounts/bob/positions")[0] == 200, 60, "account list")
    status, content = cluster.start_playback(healthy_url)
    if status != 200:
        problems.append(f"start after the abandonment: {format_response(status, content)}")
    status, content = cluster.call_api("GET", f"/v1/streams/{stream_id}")
    if status != 200 or abs(content["position_s"] - 100) > 2:
        problems.append(f"stopped stream: {format_response(status, content)}")
    exit_with_result(not problems, "a URL that plays, and the position 100 s", "; ".join(problems) or "both")
