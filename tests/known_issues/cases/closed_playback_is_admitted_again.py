"""`close()` stores the position and ends the reservation.

Trigger: as the package's README says, a page calls `playback.close()` when the viewer leaves. It also pauses the
video, but keeps the library's player, which is still filling its default buffer. The viewer then starts another
title; the account has `max_streams` = 1.
Expected: the closed stream stays stopped. It is admitted again instead, and the limit then revokes it for good.
With --control, the page also destroys the library's player.
"""

import time
from urllib.parse import urljoin

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import encode_film
from tests.known_issues.support.clients_support import (
    create_project,
    create_work_directory,
    load_page,
    look_up_stream,
    open_page,
    run_cluster,
    sign_url,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message

results = {}
with create_work_directory() as directory, run_cluster(directory, spares=0) as cluster:
    cluster.run("ingest", encode_film(directory / "first.mp4", 120, 1), encode_film(directory / "second.mp4", 20, 1))
    with open_page(create_project(directory), EmulatedNetwork(4, round_trip_s=0.04)) as page:
        for library in ("hls", "dash", "shaka"):
            urls = [sign_url(cluster, title, "--account", library, "--max-streams", 1) for title in ("first", "second")]
            load_page(page)
            page.start_playback(library, urls[0])
            page.wait_for_position(0.5)
            closed_id = page.evaluate_script("playback.streamId")
            destruction = ".then(() => player.destroy())" if IS_CONTROL else ""
            page.evaluate_script(f"(video.pause(), playback.close(){destruction})")
            check_setup(look_up_stream(cluster, closed_id)["state"] == "stopped", "close() has stopped the stream")
            second = cluster.request("POST", urls[1].replace("master.m3u8", "playbacks"), {}, role=None).json
            position_url = urljoin(urls[1], second["url"] + "position")
            for position_s in range(5):
                response = cluster.request("POST", position_url, {"position_s": position_s}, role=None)
                time.sleep(1)
            states = [look_up_stream(cluster, stream_id)["state"] for stream_id in (closed_id, second["stream_id"])]
            text = f"{library}: closed stream {states[0]}, new stream {states[1]} (report status {response.status})"
            results[library] = (states == ["stopped", "playing"], text)
            log_message(text)
exit_with_result(
    all(is_correct for is_correct, _ in results.values()),
    "the closed stream stopped and the new stream playing",
    "; ".join(text for _, text in results.values()),
)
