"""The dashboard with answers that a small cluster cannot give. The test changes a real status, and replaces fetch."""

import json
from pathlib import Path
from typing import Any

import pytest
from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from tests.browser.test_dashboard import open_dashboard, wait_for_text
from tests.support.fixture_types import StartCluster
from tests.support.polling import wait_until

MACHINE_COUNT, DISK_COUNT, GROUP_SIZE = 50, 21, 8
SLOT_COUNT = 1000


@pytest.fixture
def status(start_cluster: StartCluster, browser: Chrome) -> Any:
    cluster = start_cluster(group_size=3)
    browser.set_window_size(1920, 1080)
    open_dashboard(browser, cluster)
    return cluster.request("GET", "/v1/status").json


def serve_answers(browser: Chrome, *answers: Any, http_status: int = 200) -> None:
    """Makes the page get `answers` in turn for its status, and counts its requests in `window.pollCount`."""
    browser.execute_script(
        """const [bodies, status] = arguments;
        const fetchOriginal = (window.fetchOriginal ??= window.fetch);
        window.pollCount = 0;
        window.fetch = async (path, options) =>
          path === "v1/status"
            ? new Response(bodies[window.pollCount++ % bodies.length], { status })
            : fetchOriginal(path, options);""",
        [json.dumps(answer) for answer in answers],
        http_status,
    )


def make_large_status(status: Any, down_machine: str, failed_disk: str) -> Any:
    nodes = []
    for index in range(MACHINE_COUNT * DISK_COUNT):
        machine, disk = f"storage-{index % MACHINE_COUNT}", f"disk{index // MACHINE_COUNT}"
        group, slot = divmod(index, GROUP_SIZE) if index < SLOT_COUNT else (None, None)
        name = f"{machine}-{disk}"
        state = "spare" if slot is None else "disk_failed" if name == failed_disk else "active"
        fields: dict[str, object] = {
            "name": name,
            "machine": machine,
            "disk": disk,
            "group": group,
            "slot": slot,
            "link_mbit": 1000,
        }
        fields["state"] = "down" if machine == down_machine else state
        fields["egress_mbit"] = 0 if machine == down_machine else index * 37 % 800
        nodes.append(status["nodes"][0] | fields)
    degraded_groups = {node["group"] for node in nodes if node["state"] in ("down", "disk_failed")}
    degraded_fields = {"redundancy": "degraded", "tolerable_faults": 0}
    groups = [
        status["groups"][0]
        | {"group": index, "size": GROUP_SIZE, "admitted_viewers": 300 + index, "capacity_viewers": 600}
        | (degraded_fields if index in degraded_groups else {})
        for index in range(SLOT_COUNT // GROUP_SIZE)
    ]
    machines = [
        status["machines"][0]
        | {
            "name": name,
            "node_count": DISK_COUNT,
            "link_mbit": 25000,
            "state": "down" if name == down_machine else "up",
        }
        for name in sorted({node["machine"] for node in nodes})
    ]
    return status | {"nodes": nodes, "groups": groups, "machines": machines}


def test_thousand_nodes_fit_two_screens_with_the_faults_first(status: Any, browser: Chrome, tmp_path: Path) -> None:
    serve_answers(browser, make_large_status(status, "storage-37", failed_disk="storage-44-disk3"))
    wait_for_text(browser, "#banner.critical strong", "machine storage-37 (21 disks) is down")
    wait_for_text(browser, "#banner", "check its power and network")
    wait_for_text(browser, "#banner", "storage-44-disk3 is unable to write to disk")
    assert "storage-37-disk" not in browser.find_element(By.ID, "banner").text
    wait_for_text(browser, "#machines .card:nth-child(1)", "storage-37down")
    wait_for_text(browser, "#machines .card:nth-child(2)", "storage-44disk3: disk_failed")
    wait_for_text(browser, "#servers", "49 nodesspare")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#machines .cell")) == MACHINE_COUNT * DISK_COUNT
    assert browser.execute_script("return document.documentElement.scrollHeight") <= 2 * 1080
    assert browser.find_element(By.CSS_SELECTOR, "#machines .card").location["y"] < 900
    browser.find_element(By.TAG_NAME, "body").screenshot(str(tmp_path / "dashboard.png"))

    browser.find_element(By.CSS_SELECTOR, '#group-cards [data-key="123"]').click()
    wait_for_text(browser, '#groups > [data-key="123"]', "storage-41-disk19")


def test_egress_is_a_mean_and_missing_slack_is_a_gap(status: Any, browser: Chrome) -> None:
    def make_status(egress_mbit: int, min_slack_s: float | None) -> Any:
        node = status["nodes"][0] | {"name": "sender", "egress_mbit": egress_mbit, "min_slack_s": min_slack_s}
        return status | {"nodes": [node]}

    serve_answers(browser, make_status(40, 4.0), make_status(0, None))
    wait_for_text(browser, ".metric:nth-child(4) strong", "20 Mbit/s")
    wait_until(lambda: browser.execute_script("return window.pollCount") >= 5, "the page has polled five times")
    heights = browser.execute_script(
        "return [...document.querySelectorAll('.metric:nth-child(5) polyline')].map((line) => [...line.points])"
        ".map((points) => points.map((point) => point.y))"
    )
    assert len(heights) >= 2 and all(line == [8] for line in heights)


def test_shows_the_reason_of_an_error_and_keeps_dated_events(status: Any, browser: Chrome) -> None:
    event = {"time_unix_s": 4102488000, "type": "spare_assigned", "message": "<b>node-9</b> replaces node-1"}
    serve_answers(browser, status | {"events": [event]})
    wait_for_text(browser, "#events li:first-child time", "Jan 2100")
    serve_answers(browser, {"error": {"message": "the keys were rejected"}}, http_status=503)
    wait_for_text(browser, "#banner.critical strong", "the keys were rejected")
    serve_answers(browser, status | {"events": []})
    wait_for_text(browser, "#banner.ok", "healthy")
    wait_for_text(browser, "#events li:first-child", str(event["message"]))
