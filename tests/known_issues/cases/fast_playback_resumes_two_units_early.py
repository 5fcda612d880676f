"""If unit p was playing, a resume starts at p or p - 1.

Trigger: the loader's video plays at four times the speed. A resume elsewhere, or a crash of the browser, takes the
position that is stored at that moment; this script samples it beside the playhead, and ends with one resume.
Expected: it is at most one unit before the playhead's. With --control, the speed is 1.5.
"""

import time
from collections import Counter

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import encode_film
from tests.known_issues.support.clients_support import (
    create_project,
    create_work_directory,
    look_up_stream,
    open_page,
    run_cluster,
    sign_url,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until

RATE = 1.5 if IS_CONTROL else 4
UNIT_S = 2

with create_work_directory() as directory, run_cluster(directory, spares=0) as cluster:
    cluster.run("ingest", encode_film(directory / "film.mp4", 200, 0.3))
    url = sign_url(cluster, "film")
    with open_page(create_project(directory), EmulatedNetwork(20, round_trip_s=0.04)) as page:
        page.start_playback("shaka", url)
        page.wait_for_position(1)
        stream_id = page.evaluate_script("playback.streamId")
        page.evaluate_script(f"video.playbackRate = {RATE}")
        time.sleep(3)
        lag_counts = Counter()
        for _ in range(200):
            playing_unit = int(page.get_position_s() / UNIT_S)  # It is read first, so the lag is a lower bound.
            lag_counts[playing_unit - round(look_up_stream(cluster, stream_id)["position_s"] / UNIT_S)] += 1
            time.sleep(0.05)

        def get_late_unit():
            unit = int(page.get_position_s() / UNIT_S)
            return unit if unit - look_up_stream(cluster, stream_id)["position_s"] / UNIT_S > 1.5 else None

        playing_unit = wait_until(get_late_unit, 5, interval_s=0.01) or int(page.get_position_s() / UNIT_S)
        resume = cluster.request("POST", url.replace("master.m3u8", "playbacks"), {"stream_id": stream_id}, role=None)
        resumed_unit = round(resume.json["position_s"] / UNIT_S)
exit_with_result(
    max(lag_counts) <= 1 and playing_unit - resumed_unit <= 1,
    "a lag of at most 1 unit",
    f"the samples by lag {dict(sorted(lag_counts.items()))}; "
    f"a resume during unit {playing_unit} starts at {resumed_unit}",
)
