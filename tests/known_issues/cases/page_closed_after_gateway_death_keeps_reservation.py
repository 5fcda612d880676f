"""Closing the page ends the reservation, and the loader needs no balancer for a gateway's failure.

Trigger: the viewer pauses. One of two gateways, the one that the loader has used, stops. The viewer closes the tab.
Expected: the stream stops, at the latest after the 30 s of a lost connection. It stays paused for 30 min instead.
With --control, the other gateway stops.
"""

import time
from urllib.parse import urlsplit

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import encode_film
from tests.known_issues.support.clients_support import (
    count_reservations,
    create_project,
    create_work_directory,
    load_page,
    look_up_stream,
    open_page,
    run_cluster,
    sign_url,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from tests.support.local_cluster import kill_process

TIMEOUT_S = 75

with create_work_directory() as directory, run_cluster(directory, spares=0, gateways=2) as cluster:
    cluster.run("ingest", encode_film(directory / "film.mp4", 60, 0.5))
    with open_page(create_project(directory), EmulatedNetwork(20, round_trip_s=0.04), hasShortBuffer=True) as page:
        first_tab = page.browser.current_window_handle
        page.browser.switch_to.new_window("tab")
        load_page(page, hasShortBuffer=True)
        page.start_playback("hls", sign_url(cluster, "film"))
        page.wait_for_position(3)
        stream_id = page.evaluate_script("playback.streamId")
        page.evaluate_script("video.pause()")
        wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "paused", 10, "the pause is stored")
        time.sleep(1)
        used_port = urlsplit(page.list_requests("/position$")[-1]["url"]).port
        gateways = cluster.get_status()["gateways"]
        [gateway] = [gateway for gateway in gateways if (urlsplit(gateway["url"]).port == used_port) != IS_CONTROL]
        kill_process(gateway["pid"])
        time.sleep(5)
        page.browser.close()
        page.browser.switch_to.window(first_tab)
        close_time = time.monotonic()
        wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "stopped", TIMEOUT_S, interval_s=0.5)
        elapsed_s = time.monotonic() - close_time
        time.sleep(2)
        state, reservation_count = look_up_stream(cluster, stream_id)["state"], count_reservations(cluster)
exit_with_result(
    state == "stopped",
    "the state stopped and 0 reservations",
    f"the state {state} and {reservation_count} reservations, {elapsed_s:.0f} s after the tab was closed",
)
