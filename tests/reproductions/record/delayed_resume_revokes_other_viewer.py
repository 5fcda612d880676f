"""A timed-out attempt of a numbered resume restarts its closed stream, and max_streams revokes another viewer for it.

An account may play two streams, and its television plays one. A head-end pauses while a phone resumes a second; the
backend gives up that attempt and repeats it, unchanged, on the other head-end. The phone closes that stream and starts
a third. The head-end continues. The account never had more than two viewers.
Expected: the television plays on.
--keyed: the request is a keyed admission, with the same admission_id in both attempts.
--control: the paused head-end does not get the first attempt.
"""
import signal
import sys
import time

from backend_support import start_backend, start_player
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request, wait_until
from streams_support import call_required_api, list_account, look_up_stream

IS_KEYED = "--keyed" in sys.argv


def send_first_attempt(path, body):
    if path == "/v1/streams" and body["title"] == "episode":
        body["idempotency_key"] = "order-4711"
    elif not path.endswith("/resume"):
        return
    cluster.signal_process(paused_name, signal.SIGSTOP)
    if not IS_CONTROL:
        check_setup(
            send_request(paused_address, "POST", path, body, cluster.token, 0.5)[0] == 0, "timeout of the attempt"
        )


with LocalCluster("--spares", 0, "--gateways", 0, "--headends", 2) as cluster:
    film = cluster.generate_film("film.ts", 60, 0.2, 1)
    for title in ("film", "episode"):
        cluster.ingest_title(title, film)
    time.sleep(2)
    paused_index = int(cluster.get_status()["groups"][0]["owner"] == "headend-0")
    paused_name, paused_address = f"headend-{paused_index}", cluster.headend_addresses.pop(paused_index)
    backend_address = start_backend(cluster, send_first_attempt)
    television, phone = start_player(cluster, backend_address), start_player(cluster, backend_address)
    if not IS_KEYED:
        request = {"title": "episode", "account": "customer-17", "max_streams": 2, "has_prefix_xor": True}
        episode_id = call_required_api(cluster, "POST", "/v1/streams", request)["stream_id"]
    television.send_commands("play film customer-17 2 0")
    television.wait_for_event("unit")
    phone.send_commands("play episode customer-17 2 0" if IS_KEYED else f"resume {episode_id}")
    episode_id = phone.wait_for_event("admitted")["stream_id"]
    phone.wait_for_event("unit")
    time.sleep(1)
    phone.send_commands("close")
    wait_until(lambda: look_up_stream(cluster, episode_id)["state"] == "stopped", 5, "end of the episode's stream")
    phone.send_commands("play film customer-17 2 20")
    phone.wait_for_event("unit", 2)
    time.sleep(1)
    check_setup(
        len(list_account(cluster, "customer-17", "streams")) == 2 and not television.list_events("error"), "two streams"
    )
    cluster.signal_process(paused_name, signal.SIGCONT)
    wait_until(lambda: television.list_events("error"), 5)
    errors = [event["message"] for event in television.list_events("error")]
    episode_state = look_up_stream(cluster, episode_id)["state"]
exit_with_result(not errors, "no error of the television", f"errors={errors}, and the closed stream is {episode_state}")
