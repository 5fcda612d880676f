"""After its title's first group is abandoned, a repeated idempotency_key erases a position that another group keeps.

The titles of group 0 have moved to groups 1 and 2. A keyed stream of each plays at 40 s in its title's present group.
Group 0, which has no title or position left, dies and is abandoned. The backend then repeats each request.
Expected: each grant and each later resume start at the stored position.
--control: group 0 is removed with `groups remove` instead.
"""
import time

from backend_support import start_backend, start_player
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from streams_support import call_required_api, look_up_stream

TITLES = ["film-0", "film-1"]


def add_key(path, body):
    if path == "/v1/streams":
        body["idempotency_key"] = "order-4711"


with LocalCluster(
    "--group-size", 3, "--spares", 6, "--gateways", 0, "--set", "headend.catalog.reclaim_delay_s=1"
) as cluster:
    for seed, title in enumerate(TITLES):
        cluster.ingest_title(title, cluster.generate_film(f"{title}.ts", 100, 0.2, seed))
    for group_count in (2, 3):
        cluster.run_cli("groups", "add", check=True)
        cluster.wait_for_redundancy(group_count)
    cluster.run_cli("groups", "drain", 0, check=True)
    wait_until(
        lambda: sorted(map(cluster.list_replica_groups, TITLES)) == [[1], [2]], 40, "one title in each new group"
    )
    title = next(title for title in TITLES if cluster.list_replica_groups(title) == [2])
    player = start_player(cluster, start_backend(cluster, add_key))
    player.send_commands(f"play {title} customer-17 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit")
    player.send_commands("seek 40")
    player.wait_for_event("durable")
    time.sleep(1)
    player.send_commands("close")
    if IS_CONTROL:
        wait_until(lambda: cluster.run_cli("groups", "remove", 0).returncode == 0, 40, "removal of group 0", 1)
    else:
        cluster.kill_processes(*cluster.list_group_nodes(0))
        wait_until(
            lambda: cluster.run_cli("groups", "abandon", 0, "--accept-data-loss").returncode == 0, 40, "abandonment", 1
        )
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] == 200, 20, "lookup")
    stored_s = look_up_stream(cluster, stream_id)["position_s"]
    request = {"title": title, "account": "customer-17", "idempotency_key": "order-4711", "has_prefix_xor": True}
    grant = call_required_api(cluster, "POST", "/v1/streams", request)
    log_message(f"stream_id={stream_id} stored_s={stored_s} repeated stream_id={grant['stream_id']}")
    resumed_s = call_required_api(cluster, "POST", f"/v1/streams/{stream_id}/resume", {})["start_s"]
exit_with_result(
    stored_s >= 38 and grant["start_s"] == resumed_s == stored_s,
    f"a repeated grant and a resume at the stored {stored_s} s",
    f"a repeated grant at {grant['start_s']} s and a resume at {resumed_s} s",
)
