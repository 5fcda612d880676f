"""Expected: on a touch screen, a double tap during the start of a resume skips 10 s from the viewer's position.

The page resumes a title at 100 s over a network with 600 ms of latency. The viewer double-taps the right of the video
after the playlists have arrived and before the first frame. With --control, the viewer taps after the first frame.
Needs Chromium, chromedriver and Selenium.
"""
import time

from gateway_support import sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from tests.browser.chromium import start_chromium

HAS_PLAYLIST = "performance.getEntriesByType('resource').some(({name}) => name.endsWith('playlist.m3u8'))"


def wait_for_condition(browser, condition):
    wait_until(lambda: browser.execute_script(f"return {condition}"), 25, condition, 0.02)


def find_title_button(browser):
    return wait_until(lambda: browser.find_elements("css selector", "#titles button"), 20, "catalog")[0]


def send_double_tap(browser):
    box = browser.execute_script("return video.getBoundingClientRect().toJSON()")
    point = {"x": box["x"] + 0.85 * box["width"], "y": box["y"] + 0.4 * box["height"]}
    for _ in range(2):
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [point]})
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
        time.sleep(0.05)


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, start_chromium() as browser:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 200, 0.1, 1))
    page_url = f"http://{cluster.gateway_address}/player/#{sign_link(cluster, account='alice').split('/')[2]}"
    browser.get(page_url)
    find_title_button(browser).click()
    wait_for_condition(browser, "video.currentTime > 0.5")
    browser.execute_script("video.currentTime = 100")
    wait_for_condition(browser, "video.currentTime > 101")
    browser.get("about:blank")
    browser.get(page_url)
    button = find_title_button(browser)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    browser.set_network_conditions(latency=600, throughput=10**6)
    browser.execute_script("performance.clearResourceTimings(); arguments[0].click()", button)
    wait_for_condition(browser, "video.readyState >= video.HAVE_FUTURE_DATA" if IS_CONTROL else HAS_PLAYLIST)
    send_double_tap(browser)
    has_frame = browser.execute_script("return video.readyState >= video.HAVE_CURRENT_DATA")
    check_setup(IS_CONTROL or not has_frame, "the first frame preceded the double tap")
    wait_for_condition(browser, "video.readyState >= video.HAVE_FUTURE_DATA && !video.seeking")
    time.sleep(4)
    position_s = browser.execute_script("return video.currentTime")
    [stream] = cluster.call_api("GET", "/v1/accounts/alice/positions")[1]["streams"]
    exit_with_result(
        min(position_s, stream["position_s"]) >= 98,
        "positions of at least 98 s",
        f"{position_s:.1f} s in the page, and {stream['position_s']:.1f} s stored",
    )
