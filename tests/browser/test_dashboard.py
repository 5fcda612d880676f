"""The dashboard in a real browser."""


from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from tests.cluster.fixture_types import StartCluster
from tests.cluster.local_cluster import LocalCluster
from tests.cluster.polling import wait_until


def wait_for_text(browser: Chrome, selector: str, expected_text: str) -> None:
    # One script call, because the page replaces its elements every second.
    script = "return document.querySelector(arguments[0])?.textContent ?? ''"
    wait_until(lambda: expected_text in browser.execute_script(script, selector), f"{selector} shows {expected_text!r}")


def test_shows_a_dead_node_its_replacement_and_a_dead_headend(start_cluster: StartCluster, browser: Chrome) -> None:
    cluster = start_cluster(groups=2, group_size=4, settings={"headend.spare_delay_s": 600})
    browser.get(cluster.run("dashboard").stdout.strip())
    wait_for_text(browser, "#banner.ok", "All 9 nodes are healthy")
    assert "token" not in browser.current_url

    name = cluster.kill_node(1, 2)["name"]
    wait_for_text(browser, "#banner.critical", f"{name} is down")
    wait_for_text(browser, ".group:first-child .slot.critical", name)
    cluster.run("nodes", "replace", name)
    wait_for_text(browser, "#events", f"replaces {name}")
    wait_for_text(browser, "#banner.warning", "without a free spare")
    cluster.run("nodes", "maintenance", cluster.get_node(0, 1)["name"])
    name = cluster.kill_node(0, 1)["name"]
    wait_for_text(browser, "#banner.warning", f"{name} (in maintenance)")

    cluster.kill_all("headends")
    wait_for_text(browser, "#banner.critical", "does not answer")


def test_needs_an_administrator_token(cluster: LocalCluster, browser: Chrome) -> None:
    browser.get(f"{cluster.headend_urls[0]}/#token={cluster.issue_token('backend')}")
    wait_for_text(browser, "#banner", "The token was rejected")
    assert "node-0" not in browser.page_source
    browser.find_element(By.ID, "token").send_keys(cluster.issue_token("admin") + "\n")
    wait_for_text(browser, "#groups", "node-0")
