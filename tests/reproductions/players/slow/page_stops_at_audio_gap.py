"""The audio of an MPEG-TS recording has a gap from 5 s to 13 s, and its video has none. Needs Selenium and Chromium.

Expected: the page continues after the gap (docs/players.md: "browser players skip to its end") and reaches the end.
--control: the gap lasts 2 s. --dash: the page uses DASH instead of HLS.
"""
import sys

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from page_support import open_page

DURATION_S, GAP_START_S = 20, 5
GAP_END_S = 7 if IS_CONTROL else 13

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = f"-preset veryfast -af aselect='not(between(t,{GAP_START_S},{GAP_END_S}))'"
    check_setup(*cluster.attempt_ingest(cluster.encode_test_pattern("film.ts", DURATION_S, options)))
    with open_page(cluster) as page:
        page.select_title("film", "dash" if "--dash" in sys.argv else "hls")
        page.wait_for_condition("video.currentTime > 1")
        messages = set()

        def has_ended():
            messages.add(page.evaluate_script("messages.innerText"))
            return page.evaluate_script("video.ended")

        wait_until(has_ended, 2 * DURATION_S)
        is_ended, position_s = page.evaluate_script("[video.ended, video.currentTime]")
exit_with_result(
    is_ended and not any(messages),
    f"the end at position_s={DURATION_S} without a message",
    f"{is_ended=} {position_s=:.1f} message={max(messages)[:55]!r}",
)
