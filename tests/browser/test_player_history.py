"""The player page keeps and shows the right position of each title, also with several tabs."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.fixture_types import MakeFilm, StartCluster


def pause_at(page: PlayerPage, position_s: int) -> None:
    page.evaluate_script(f"video.pause(), video.currentTime = {position_s}")
    page.wait_for(f"!video.seeking && titles.innerText.includes('resume at 0:{position_s}')")


@pytest.mark.parametrize("has_first_tab_ended", [False, True])
def test_key_in_an_earlier_tab_keeps_the_position_of_a_later_one(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, has_first_tab_ended: bool
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page, first_tab = PlayerPage(browser, cluster, "hls"), browser.current_window_handle
    if has_first_tab_ended:
        page.evaluate_script("video.currentTime = 59")
        page.wait_for("video.ended")
    else:
        pause_at(page, 10)
    browser.switch_to.new_window("tab")
    pause_at(PlayerPage(browser, cluster, "hls"), 41)

    browser.switch_to.window(first_tab)
    browser.find_element(By.ID, "video").send_keys(Keys.ARROW_LEFT)
    page.wait_for_message("It was resumed in another tab")
    assert "resume at 0:41" in page.evaluate_script("titles.innerText")
    assert 38 <= PlayerPage(browser, cluster, "hls").get_start_position_s() <= 41.1


def test_new_film_under_a_deleted_name_shows_no_position(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    pause_at(page, 20)

    def reload_catalog() -> str:
        browser.refresh()
        page.wait_for("titles.innerText !== ''")
        return str(page.evaluate_script("titles.innerText"))

    cluster.run("ingest", make_film(60, seed=1), "--title", TITLE, "--replace")
    assert "resume at 0:20" in reload_catalog()
    cluster.run("delete", TITLE)
    cluster.run("ingest", make_film(60, seed=2), "--title", TITLE)
    assert "resume" not in reload_catalog()
