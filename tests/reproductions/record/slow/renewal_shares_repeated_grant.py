"""The viewer of a repeated idempotency_key has its positions dropped if the earlier viewer renews before it starts.

A viewer seeks twice and plays at 160 s. The customer opens the film on a second device, for which the backend repeats
the key. That device starts 0.5 s after the grant, and the first one is switched off. It seeks to 20 s, plays and
crashes.
Expected: a resume starts at the unit that the second device was playing, or one earlier.
--overlap: the first device is switched off 3 s after the second one has started.
--control: the first device is switched off before the repetition.
"""
import sys
import time

from backend_support import start_backend, start_player
from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message


def add_key(path, body):
    log_message("POST", path)
    if path == "/v1/streams":
        body["idempotency_key"] = "order-4711"


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 200, 0.2, 1))
    backend_address = start_backend(cluster, add_key)
    first_player, second_player = start_player(cluster, backend_address), start_player(cluster, backend_address)
    first_player.send_commands("play film customer-17 0 0")
    stream_id = first_player.wait_for_event("admitted")["stream_id"]
    first_player.wait_for_event("unit")
    for seek_count, position_s in enumerate((100, 160), 1):
        first_player.send_commands(f"seek {position_s}")
        first_player.wait_for_event("durable", seek_count)
    time.sleep(1)
    if IS_CONTROL:
        first_player.process.kill()
    second_player.send_commands("admit film customer-17 0 0")
    second_player.wait_for_event("admitted")
    time.sleep(0.5)
    if "--overlap" not in sys.argv:
        first_player.process.kill()
    second_player.send_commands("start")
    time.sleep(3)
    first_player.process.kill()
    second_player.send_commands("seek 20")
    second_player.wait_for_event("durable")
    time.sleep(9)
    second_player.process.kill()
    second_player.process.wait()
    last_index = second_player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
exit_with_result(
    resumed_index in (last_index - 1, last_index),
    f"a resume at unit {last_index - 1} or {last_index}",
    f"a resume at unit {resumed_index}",
)
