"""A paused playback that stops while its group's owner pauses for 4 s keeps its reservation for 30 minutes.

Paused playbacks fill the group. They report `stopped`, with success, during the head-end's pause. No gateway fails.

Expected: 60 s later the group has no reservation, and admits a viewer.
--control: the head-end is not paused.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, log_message
from streams_support import LinkPlayback, count_reservations, look_up_stream, sign_link

OPTIONS = ["--spares", 0, "--link-mbit", 20, "--set", 'headend.catalog.mirrors="off"']
with LocalCluster(*OPTIONS) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 2, 1))
    playbacks, refusal_count = [], 0
    while refusal_count < 5:
        try:
            playbacks.append(LinkPlayback(cluster, sign_link(cluster, title="film")))
        except RuntimeError as error:
            check_setup("HTTP 503" in str(error), error)
            refusal_count += 1
            time.sleep(0.5)
            continue
        refusal_count = 0
        playbacks[-1].report_position(10, "paused")
    time.sleep(2)
    log_message(f"{len(playbacks)} paused playbacks; reservations: {count_reservations(cluster)}")
    if not IS_CONTROL:
        cluster.signal_process("headend-0", signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda playback: playback.report_position(10, "stopped"), playbacks))
        time.sleep(4)
    finally:
        cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(60)
    log_message("states:", {look_up_stream(cluster, playback.stream_id)["state"] for playback in playbacks})
    reservation_count = count_reservations(cluster)[0]
    response = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
exit_with_result(
    reservation_count == 0 and response[0] == 200,
    "admitted_viewers=0, and HTTP 200 for an admission",
    f"admitted_viewers={reservation_count}, and {format_response(*response)}",
)
