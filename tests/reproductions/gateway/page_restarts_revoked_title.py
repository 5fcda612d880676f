"""After max_streams has revoked a stream, the player page offers "resume at 1:22" and then starts at 0:00.

The page plays a film at 80 s. The same account starts another title elsewhere, which revokes the page's stream. The
page is then reloaded and the film is clicked. Needs Chromium, chromedriver and Selenium.
Expected: the film continues at 76 s or later, and the account's position of it stays.
--control: the account starts no other title.
"""
import time

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from tests.browser.chromium import start_chromium


def play_film(browser, page_url):
    """Loads the page, clicks the first title, and returns the position at which it plays."""
    browser.get("about:blank")
    browser.get(page_url)
    card = wait_until(lambda: browser.find_elements("css selector", "#titles button"), 20, "catalog")[0]
    log_message("card:", *card.text.split())
    card.click()
    wait_until(lambda: browser.execute_script("return video.played.length > 0"), 20, "playback")
    return browser.execute_script("return video.currentTime")


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, start_chromium() as browser:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.3, 1))
    cluster.ingest_title("other", cluster.generate_film("other.mp4", 10, 0.3, 2))
    link_path = sign_link(cluster, account="customer", max_streams=1)
    page_url = f"http://{cluster.gateway_address}/player/#{link_path.split('/')[2]}"
    play_film(browser, page_url)
    browser.execute_script("video.currentTime = 80")
    wait_until(lambda: browser.execute_script("return video.currentTime > 81"), 20, "seek")
    if not IS_CONTROL:
        LinkPlayback(cluster.gateway_address, link_path, title="other")
    time.sleep(3)
    position_s = play_film(browser, page_url)
    streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
    [stored_position_s] = [stream["position_s"] for stream in streams if stream["title"] == "film"]
exit_with_result(
    min(position_s, stored_position_s) >= 76,
    "a position of at least 76 s",
    f"{position_s:.1f} s in the page and {stored_position_s:.1f} s in the account's positions",
)
