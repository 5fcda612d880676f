"""The catalog of the player page."""

from pathlib import Path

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
    url = issue_url(cluster, "--page")
    cluster.kill_all("headends")
    browser.get(url)
    wait_until(lambda: "tries again" in browser.find_element(By.ID, "messages").text, "the outage is reported")
    cluster.up()
    wait_until(lambda: scroll_and_list_titles(browser) == names, "all titles are listed in natural order")

    filter_input = browser.find_element(By.ID, "filter")
    for query, expected_names in ((" AMELIE ", ["Amélie"]), ("lodz", ["Łódź"]), ("ALÍEN", ["alien"]), ("dune", [])):
        filter_input.clear()
        filter_input.send_keys(query)
        assert scroll_and_list_titles(browser) == expected_names
    assert browser.find_element(By.ID, "catalog-status").text == "No title matches the filter."
