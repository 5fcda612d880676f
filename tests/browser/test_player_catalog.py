"""The catalog of the player page."""

from pathlib import Path
from typing import cast

from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import issue_url
from tests.support.polling import wait_until


def scroll_and_list_titles(browser: WebDriver) -> list[str]:
    browser.execute_script("scrollTo(0, document.body.scrollHeight)")
    return browser.execute_script("return [...titles.querySelectorAll('strong')].map((name) => name.textContent)")


def test_lists_and_filters_every_title(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3)
    names = ["alien", "Amélie", *(f"Episode {number}" for number in range(1, 203)), "Łódź", "Zodiac"]
    paths = [tmp_path / f"{name}.mp4" for name in names]
    for path in paths:
        path.write_bytes(make_film(2, 0.1).read_bytes())
    cluster.run("ingest", *paths)
    url = issue_url(cluster, "--page", "--all-titles")
    cluster.kill_all("headends")
    browser.get(url)
    wait_until(lambda: "tries again" in browser.find_element(By.ID, "messages").text, "the outage is reported")
    cluster.up()
    wait_until(lambda: browser.find_element(By.ID, "catalog-status").text == "200 titles so far", "one page is loaded")
    wait_until(lambda: scroll_and_list_titles(browser) == names, "all titles are listed in natural order")

    filter_input = browser.find_element(By.ID, "filter")
    for query, expected_names in (
        (" AMELIE ", ["Amélie"]),
        ("lodz", ["Łódź"]),
        ("ALÍEN", ["alien"]),
        ("202 episode", ["Episode 202"]),
        ("dune", []),
    ):
        filter_input.clear()
        filter_input.send_keys(query)
        wait_until(lambda: scroll_and_list_titles(browser) == expected_names, f"{query!r} finds {expected_names}")
    assert browser.find_element(By.ID, "catalog-status").text == "No title matches the filter."
    filter_input.clear()
    filter_input.send_keys("sode")
    wait_until(lambda: scroll_and_list_titles(browser) == names[2:-2], "a search has several pages")


def test_double_click_plays_the_card_of_its_first_click(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    paths = [tmp_path / f"Episode {number}.mp4" for number in range(1, 31)]
    for path in paths:
        path.write_bytes(make_film(16, 0.1).read_bytes())
    cluster.run("ingest", *paths)
    browser.set_window_size(500, 1000)
    browser.get(issue_url(cluster, "--page", "--all-titles"))
    card = wait_until(lambda: browser.find_elements(By.XPATH, "//button[strong='Episode 30']"), "the cards load")[0]
    browser.execute_script(
        "scrollTo(0, document.body.scrollHeight); window.startCount = 0; const send = fetch;"
        "window.fetch = (url, options) => { startCount += `${url}`.endsWith('/playbacks'); return send(url, options) }"
    )
    x, y = browser.execute_script("const box = arguments[0].getBoundingClientRect(); return [box.x, box.y]", card)

    def send_click(click_count: int) -> None:
        for event_type in ("mousePressed", "mouseReleased"):
            event = {"type": event_type, "x": x + 20, "y": y + 20, "button": "left", "clickCount": click_count}
            cast(Chrome, browser).execute_cdp_cmd("Input.dispatchMouseEvent", event)

    send_click(1)
    wait_until(lambda: browser.execute_script("return video.played.length > 0"), "the title plays")
    assert browser.execute_script(f"return document.elementFromPoint({x + 20}, {y + 20}).closest('#titles button')")
    send_click(2)
    assert browser.execute_script("return [startCount, window['playing-title'].textContent]") == [1, "Episode 30"]
