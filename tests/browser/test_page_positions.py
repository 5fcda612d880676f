"""The player page keeps the viewer's position."""

import signal
import time

import pytest

from tests.browser.chromium import start_chromium
from tests.support.api_calls import fill_group, get_stream_state, list_group_nodes, sum_reservations
from tests.support.gateway_playback import LinkPlayback, sign_link_path
from tests.support.media_files import encode_test_pattern, generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.scripted_page import open_page
from tests.support.title_transfers import ingest_title


@pytest.mark.long
def test_page_positions_survive_lost_pause_report(start_cluster):
    """A viewer who pauses the player page during a 2 s outage of its network must be able to continue 65 s later. "An
    admitted viewer is never refused ... an unpause within 30 minutes." The group fills up during the pause.
    """
    cluster = start_cluster({"headend.catalog.mirrors": "off"}, link_mbit=30)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 4, 1))
    ingest_title(cluster, "filler", generate_film(cluster, "filler.mp4", 120, 0.3, 2))
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 3")
        [stream] = cluster.call_api("GET", "/v1/accounts/customer/streams")[1]["streams"]
        page.set_offline(True)
        page.evaluate_script("video.pause()")
        time.sleep(2)
        page.set_offline(False)
        page.evaluate_script("video.pause()")
        time.sleep(65)
        state, pause_position_s = get_stream_state(cluster, stream["stream_id"]), page.evaluate_script(
            "video.currentTime"
        )
        fill_group(cluster, "filler", 120)
        page.evaluate_script("void video.play()")
        has_continued = poll_until(lambda: page.evaluate_script("video.currentTime") > pause_position_s + 15, 18)
        played_s = page.evaluate_script("video.currentTime") - pause_position_s
        assert (
            state == "paused" and has_continued
        ), f"state={state} played_s={played_s:.1f} message={page.evaluate_script('messages.innerText')!r}"


def test_page_positions_survive_new_version(start_cluster):
    """After a pause that outlasts its reservation, the player page must continue in the title's new version by itself.
    max_pause_s is 4 instead of 1,800. From the unpause on, the browser has 1 s of latency, so that one of the
    page's reports, which are 1 s apart, is always sent during the resume.
    """
    cluster = start_cluster({"headend.admission.max_pause_s": 4})
    film = encode_test_pattern(cluster, "film.mp4", 60, "-preset ultrafast")
    replacement = encode_test_pattern(cluster, "replacement.mp4", 62, "-preset ultrafast")
    ingest_title(cluster, "film", film)
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 2")
        page.evaluate_script("video.pause()")
        ingest_title(cluster, "film", replacement, "--replace")
        wait_until(lambda: sum_reservations(cluster) == 0, "end of the reservation", 30)
        page.browser.set_network_conditions(offline=False, latency=1000, throughput=-1)
        page.evaluate_script("void video.play()")
        poll_until(
            lambda: page.evaluate_script("video.currentTime > 18 || messages.innerText.includes('has stopped')"), 70
        )
        position_s, message = page.evaluate_script("[video.currentTime, messages.innerText]")
    assert position_s > 18, f"position_s={position_s:.1f} message={message!r}"


@pytest.mark.long
def test_page_positions_are_reported_in_order(start_cluster):
    """The page plays at about 20 s while the only gateway has SIGSTOP. The viewer pauses and seeks back to 5 s, inside
    the buffer. This is done six times. Needs Chromium, chromedriver and Selenium.
    Expected: 3 s after SIGCONT, the stored position is at most 5 s.
    """
    positions_s = []
    cluster = start_cluster(group_size=3, spares=0)
    with start_chromium() as browser:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.3, 1))
        browser.get(
            f"http://{cluster.gateway_address}/player/#{sign_link_path(cluster, account='customer').split('/')[2]}"
        )
        wait_until(lambda: browser.find_elements("css selector", "#titles button"), "catalog", 20)[0].click()
        wait_until(
            lambda: browser.execute_script("video.playbackRate = 8; return video.currentTime > 20"), "playback", 40
        )
        for _ in range(6):
            browser.execute_script("video.playbackRate = 1; video.currentTime = 18; video.play()")
            time.sleep(1.5)
            try:
                cluster.signal_process("gateway-0", signal.SIGSTOP)
                time.sleep(2.2)
                browser.execute_script("video.pause(); video.currentTime = 5")
                time.sleep(1.8)
            finally:
                cluster.signal_process("gateway-0", signal.SIGCONT)
            time.sleep(3)
            assert browser.execute_script("return !video.seeking && video.currentTime == 5"), "the seek has not ended"
            [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
            positions_s.append(round(stream["position_s"]))
    assert max(positions_s) <= 5, f"positions_s={positions_s}"


def play_film(browser, page_url):
    """Loads the page, clicks the first title, and returns the position at which it plays."""
    browser.get("about:blank")
    browser.get(page_url)
    card = wait_until(lambda: browser.find_elements("css selector", "#titles button"), "catalog", 20)[0]
    print("card:", *card.text.split())
    card.click()
    wait_until(lambda: browser.execute_script("return video.played.length > 0"), "playback", 20)
    return browser.execute_script("return video.currentTime")


def test_page_positions_survive_revocation(start_cluster):
    """The page plays a film at 80 s. The same account starts another title elsewhere, which revokes the page's stream.
    The page is then reloaded and the film is clicked. Needs Chromium, chromedriver and Selenium.
    Expected: the film continues at 76 s or later, and the account's position of it stays.
    """
    cluster = start_cluster(group_size=3, spares=0)
    with start_chromium() as browser:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.3, 1))
        ingest_title(cluster, "other", generate_film(cluster, "other.mp4", 10, 0.3, 2))
        link_path = sign_link_path(cluster, account="customer", max_streams=1)
        page_url = f"http://{cluster.gateway_address}/player/#{link_path.split('/')[2]}"
        play_film(browser, page_url)
        browser.execute_script("video.currentTime = 80")
        wait_until(lambda: browser.execute_script("return video.currentTime > 81"), "seek", 20)
        LinkPlayback(cluster.gateway_address, link_path, title="other")
        time.sleep(3)
        position_s = play_film(browser, page_url)
        streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
        [stored_position_s] = [stream["position_s"] for stream in streams if stream["title"] == "film"]
    assert (
        min(position_s, stored_position_s) >= 76
    ), f"{position_s:.1f} s in the page and {stored_position_s:.1f} s in the account's positions"


def wait_for_condition(browser, condition):
    wait_until(lambda: browser.execute_script(f"return {condition}"), condition, 25, 0.02)


def find_title_button(browser):
    return wait_until(lambda: browser.find_elements("css selector", "#titles button"), "catalog", 20)[0]


def send_double_tap(browser):
    box = browser.execute_script("return video.getBoundingClientRect().toJSON()")
    point = {"x": box["x"] + 0.85 * box["width"], "y": box["y"] + 0.4 * box["height"]}
    for _ in range(2):
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [point]})
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
        time.sleep(0.05)


def test_page_positions_survive_double_tap(start_cluster):
    """The page resumes a title at 100 s over a network with 600 ms of latency. The viewer double-taps the right of the
    video after the playlists have arrived and before the first frame. Needs Chromium, chromedriver and Selenium.
    """
    has_playlist = "performance.getEntriesByType('resource').some(({name}) => name.endsWith('playlist.m3u8'))"
    cluster = start_cluster(group_size=3, spares=0)
    with start_chromium() as browser:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 200, 0.1, 1))
        page_url = f"http://{cluster.gateway_address}/player/#{sign_link_path(cluster, account='alice').split('/')[2]}"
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
        wait_for_condition(browser, has_playlist)
        send_double_tap(browser)
        has_frame = browser.execute_script("return video.readyState >= video.HAVE_CURRENT_DATA")
        assert not has_frame, "the first frame preceded the double tap"
        wait_for_condition(browser, "video.readyState >= video.HAVE_FUTURE_DATA && !video.seeking")
        time.sleep(4)
        position_s = browser.execute_script("return video.currentTime")
        [stream] = cluster.call_api("GET", "/v1/accounts/alice/positions")[1]["streams"]
        assert (
            min(position_s, stream["position_s"]) >= 98
        ), f"{position_s:.1f} s in the page, and {stream['position_s']:.1f} s stored"


@pytest.mark.parametrize("variant", ["default", "shorter"])
def test_page_positions_do_not_pass_to_new_film(start_cluster, variant):
    """max_pause_s is 4 instead of 1,800.
    Expected: after the unpause, the new film has no position of the deleted one. Variant "shorter": the title is
    replaced by a version of 30 s instead.
    Expected: the page goes to its end, as it does with DASH.
    """
    is_shorter = variant == "shorter"
    cluster = start_cluster({"headend.admission.max_pause_s": 4}, group_size=4)
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", 120, "-preset ultrafast"))
    other_film = encode_test_pattern(cluster, "other.mp4", 30 if is_shorter else 150, "-preset ultrafast")
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 80")
        page.wait_for_condition("video.currentTime > 82")
        page.evaluate_script("video.pause()")
        wait_until(lambda: sum_reservations(cluster) == 0, "end of the reservation", 30)
        if not is_shorter:
            cluster.run("delete", "film")
        ingest_title(cluster, "film", other_film, *(["--replace"] if is_shorter else []))
        page.evaluate_script("void video.play()")
        page.wait_for_condition("Math.abs(video.duration - 120) > 5 || messages.innerText.includes('has stopped')", 50)
        time.sleep(4)
        stored_s = [
            entry["position_s"] for entry in cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
        ]
    is_fixed = min(stored_s) > 25 if is_shorter else max(stored_s, default=0) < 20
    assert is_fixed, stored_s


@pytest.mark.slow
def test_page_positions_follow_rewind_during_node_outage(start_cluster):
    """Two nodes are down until the page has restarted its engine. The viewer drags the seek bar from 160 s back to 50
    s, leaves, and returns after the outage.
    Expected: the page resumes at 50 s or earlier.
    """
    cluster = start_cluster(group_size=4, spares=0)
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", 200, "-preset ultrafast"))
    with open_page(cluster, "--account", "customer") as page:
        url = page.browser.current_url
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 150")
        page.wait_for_condition("video.currentTime > 153")
        names = list_group_nodes(cluster, 0)[:2]
        cluster.kill_processes(*names)
        page.wait_for_condition("messages.innerText.includes('interrupted')", 50)
        time.sleep(5)
        page.wait_for_condition("video.seekable.length > 0 && video.seekable.end(0) > 190")  # The seek bar works.
        page.evaluate_script("video.currentTime = 50")
        time.sleep(2)
        page.browser.get("about:blank")
        time.sleep(1)
        cluster.start_processes(*names)
        time.sleep(5)
        page.browser.get(url)
        page.select_title("film")
        page.wait_for_condition("video.readyState > 2 && video.currentTime > 1")
        position_s = page.evaluate_script("video.currentTime")
    assert position_s < 55, f"position_s={position_s:.1f}"


def test_page_positions_resume_no_later_in_long_gop(start_cluster):
    """A film has a keyframe every 30 s. The viewer leaves the page at about 49 s and returns.
    Expected: the page resumes no later than that position.
    """
    cluster = start_cluster(group_size=3, spares=0)
    options = f"-c:v libx264 -preset ultrafast -g {750} -sc_threshold 0 -s 160x90"
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", 120, options))
    with open_page(cluster, "--account", "customer") as page:
        url = page.browser.current_url
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 31, video.playbackRate = 4")
        page.wait_for_condition("video.currentTime > 47")
        page.evaluate_script("video.playbackRate = 1")
        time.sleep(2)
        left_s = page.evaluate_script("video.currentTime")
        page.browser.get("about:blank")
        page.browser.get(url)
        page.select_title("film")
        page.wait_for_condition("video.readyState > 2 && video.currentTime > 1")
        resumed_s = page.evaluate_script("video.currentTime")
    assert resumed_s < left_s + 1, f"position_s={resumed_s:.1f}"
