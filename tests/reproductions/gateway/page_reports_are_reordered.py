"""After a pause of 4 s, a gateway applies the player page's queued reports in any order, and so undoes a seek.

The page plays at about 20 s while the only gateway has SIGSTOP. The viewer pauses and seeks back to 5 s, inside the
buffer. This is done six times. Needs Chromium, chromedriver and Selenium.
Expected: 3 s after SIGCONT, the stored position is at most 5 s.
--control: the gateway is not paused.
"""
import signal
import time

from gateway_support import sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from tests.browser.chromium import start_chromium

positions_s = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster, start_chromium() as browser:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.3, 1))
    browser.get(f"http://{cluster.gateway_address}/player/#{sign_link(cluster, account='customer').split('/')[2]}")
    wait_until(lambda: browser.find_elements("css selector", "#titles button"), 20, "catalog")[0].click()
    wait_until(lambda: browser.execute_script("video.playbackRate = 8; return video.currentTime > 20"), 40, "playback")
    for _ in range(6):
        browser.execute_script("video.playbackRate = 1; video.currentTime = 18; video.play()")
        time.sleep(1.5)
        try:
            if not IS_CONTROL:
                cluster.signal_process("gateway-0", signal.SIGSTOP)
            time.sleep(2.2)
            browser.execute_script("video.pause(); video.currentTime = 5")
            time.sleep(1.8)
        finally:
            cluster.signal_process("gateway-0", signal.SIGCONT)
        time.sleep(3)
        check_setup(browser.execute_script("return !video.seeking && video.currentTime == 5"), "the seek has not ended")
        [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
        positions_s.append(round(stream["position_s"]))
exit_with_result(max(positions_s) <= 5, "stored positions of at most 5 s", f"positions_s={positions_s}")
