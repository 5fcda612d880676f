"""Close() before OnOpened must end the reservation, so that max_streams does not count the closed stream.

A customer with max_streams=2 watches on a television. On a phone, the customer starts a title, leaves it before
OnOpened, and starts another 3 s later. The television must play on. With --control, Close() follows OnOpened.
"""
import time

from clients_support import LibraryPlayer, get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster() as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    television, phone = LibraryPlayer(cluster), LibraryPlayer(cluster)
    television.send_commands("play film customer 2 0")
    television.wait_for_event("unit")
    phone.send_commands("admit film customer 2 0")
    closed_id = phone.wait_for_event("admitted")["stream_id"]
    if IS_CONTROL:
        phone.send_commands("start")
        phone.wait_for_event("opened")
    phone.send_commands("close" if IS_CONTROL else "start close")
    time.sleep(3)
    closed_state = get_stream_state(cluster, closed_id)
    phone.send_commands("destroy play film customer 2 20")
    phone.wait_for_event("admitted", 2)
    time.sleep(2)
    errors = [event["message"] for event in television.list_events("error")]
    exit_with_result(
        closed_state == "stopped" and not errors,
        "state=stopped 3 s after Close(), and no error on the television",
        f"state={closed_state}, television errors={errors}",
    )
