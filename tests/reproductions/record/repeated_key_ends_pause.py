"""A repeated keyed admission ends the reservation of a paused library viewer after reconnect_grace_s.

In a group of four, a viewer that was admitted with an idempotency_key plays and pauses. The backend repeats its
request, and nobody uses that grant. The title is replaced, and the viewer unpauses 10 s later (reconnect_grace_s is 3,
max_pause_s is 1,800).
Expected: the viewer continues in its version.
--full: other viewers fill the group instead of the replacement.
--control: the backend does not repeat the request.
"""
import sys
import time

from backend_support import start_backend, start_player
from clients_support import get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

REQUEST = {"title": "film", "account": "customer-17", "idempotency_key": "order-4711", "has_prefix_xor": True}
IS_FULL = "--full" in sys.argv


def add_key(path, body):
    if path == "/v1/streams":
        body["idempotency_key"] = REQUEST["idempotency_key"]


with LocalCluster(
    "--group-size",
    4,
    "--spares",
    0,
    "--gateways",
    0,
    "--link-mbit",
    20,
    "--set",
    "headend.admission.reconnect_grace_s=3",
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 100, 1, 1))
    replacement = cluster.generate_film("new.ts", 60, 0.2, 2)
    player = start_player(cluster, start_backend(cluster, add_key))
    player.send_commands("play film customer-17 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit", 2)
    player.send_commands("pause")
    wait_until(lambda: get_stream_state(cluster, stream_id) == "paused", 5, "paused state")
    if not IS_CONTROL:
        status, grant = cluster.call_api("POST", "/v1/streams", REQUEST)
        check_setup(status == 200 and grant["stream_id"] == stream_id, grant)
    if not IS_FULL:
        cluster.ingest_title("film", replacement, "--replace")
    time.sleep(10)
    state = get_stream_state(cluster, stream_id)
    if IS_FULL:
        cluster.fill_group("film", 100)
    unit_count = len(player.list_events("unit"))
    player.send_commands("unpause")
    has_continued = wait_until(lambda: len(player.list_events("unit")) > unit_count, 20)
    errors = [event["message"] for event in player.list_events("error")]
exit_with_result(
    state == "paused" and bool(has_continued) and not errors,
    "state=paused, and playback after the unpause",
    f"state={state} has_continued={bool(has_continued)} errors={errors}",
)
