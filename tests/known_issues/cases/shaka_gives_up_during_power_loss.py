"""After a power loss viewers continue by themselves, and a stream stalls only until its nodes return.

Trigger: Shaka Player plays through the loader, as in the package's README. All servers are down for 80 s.
Expected: the playback continues within 30 s of their return, or the loader calls `onEnded`.
With --control, they are down for 20 s. `--library=dash --outage=150` shows the same for dash.js.
"""

import sys
import time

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

options = dict(argument.removeprefix("--").split("=") for argument in sys.argv[1:] if "=" in argument)
OUTAGE_S = 20 if IS_CONTROL else float(options.get("outage", 80))

with create_work_directory() as directory, run_cluster(directory, spares=0) as cluster:
    cluster.run("ingest", encode_film(directory / "film.mp4", 120, 0.5))
    with open_page(create_project(directory), EmulatedNetwork(20, round_trip_s=0.04), hasShortBuffer=True) as page:
        page.start_playback(options.get("library", "shaka"), sign_url(cluster, "film"))
        page.wait_for_position(3)
        stream_id = page.evaluate_script("playback.streamId")
        cluster.kill_processes(*[path.stem for path in cluster.directory.glob("run/*-*.lock")])
        time.sleep(OUTAGE_S)
        stall_position_s = page.get_position_s()
        cluster.up()
        has_continued = wait_until(lambda: page.get_position_s() > stall_position_s + 4, 34)
        errors, ends = page.evaluate_script("[log.errors, log.ended]")
        actual = (
            f"the frame at {page.get_position_s():.1f} s after a stall at {stall_position_s:.1f} s; the library's fatal"
            f" errors {errors}; onEnded calls {ends}; stream state {look_up_stream(cluster, stream_id)['state']}"
        )
exit_with_result(bool(has_continued or ends), "the playback to continue", actual)
