"""The dashboard in a real browser."""

import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from selenium.webdriver import Chrome
from selenium.webdriver.common.by import By

from tests.support.backend import Backend
from tests.support.etcd_faults import erase_etcd, start_without_nodes
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import ingest_film
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import compile_preload_library, make_command
from tests.support.stored_files import flip_byte, list_replica_files
from tests.support.stream_records import sum_metric


def wait_for_text(browser: Chrome, selector: str, expected_text: str) -> None:
    script = "return document.querySelector(arguments[0])?.textContent ?? ''"
    wait_until(lambda: expected_text in browser.execute_script(script, selector), f"{selector} shows {expected_text!r}")


def open_dashboard(browser: Chrome, cluster: LocalCluster) -> None:
    browser.get(cluster.run("dashboard").stdout.strip())
    wait_for_text(browser, "#banner.ok", "nodes are healthy")


def is_listening(url: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0


def fetch_first_answer(cluster: LocalCluster, path: str, token: str) -> Any:
    def fetch_answer() -> Any:
        response = cluster.request("GET", path, token=token)
        return response.json if response.status == 200 else None

    return wait_until(fetch_answer, f"{path} is answered")


def test_shows_a_dead_node_its_replacement_and_a_dead_headend(start_cluster: StartCluster, browser: Chrome) -> None:
    cluster = start_cluster(groups=2, group_size=4, settings={"headend.spare_delay_s": 600})
    browser.get(cluster.run("dashboard").stdout.strip())
    wait_for_text(browser, "#banner.ok", "All 9 nodes are healthy")
    assert "token" not in browser.current_url

    name = cluster.kill_node(1, 2)["name"]
    wait_for_text(browser, "#banner.critical", f"{name} is down")
    wait_for_text(browser, ".group:first-child .slot.critical", name)
    wait_for_text(browser, "#banner", "stripecast nodes replace")
    cluster.run("nodes", "replace", name)
    wait_for_text(browser, "#events", f"replaces {name}")
    wait_for_text(browser, "#banner", "stripecast nodes retire")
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


def test_shows_stalled_viewers_an_unavailable_group_and_its_blocked_rebuild(
    start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=2, group_size=5, settings={"headend.spare_delay_s": 600})
    titles_by_group = {}
    for title in ("first", "second"):
        cluster.run("ingest", make_film(60), "--title", title)
        titles_by_group[cluster.request("GET", f"/v1/titles/{title}").json["replicas"][0]["replica"]["group"]] = title
    cluster.play(titles_by_group[1]).wait_for_unit(0)
    open_dashboard(browser, cluster)

    cluster.kill_node(0, 0)
    names = [cluster.kill_node(1, slot)["name"] for slot in (0, 1)]
    wait_for_text(browser, "#banner.critical strong", "1 viewer is stalled")
    wait_for_text(browser, ".group:first-child", "Group 1unavailable")
    capacities = [group["capacity_viewers"] for group in cluster.get_status()["groups"]]
    assert capacities[0] > 0 == capacities[1]
    assert cluster.request("POST", "/v1/streams", {"title": titles_by_group[1]}).status == 503
    assert cluster.get_status()["recent_unavailable_count"] >= 1
    wait_for_text(browser, "#banner", "in the last minute (unavailable group)")

    cluster.run("nodes", "replace", names[0], "--force")
    wait_for_text(browser, ".rebuild.critical", "is blocked")
    assert cluster.request("PUT", "/v1/groups/0/drain").status == 200
    wait_for_text(browser, "#metrics", "of 0 admissible")


def test_distinguishes_unavailable_titles_from_lost_units(
    start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film())
    browser.get(cluster.run("dashboard").stdout.strip())
    nodes = [cluster.kill_node(0, slot) for slot in (0, 1)]
    wait_for_text(browser, "#banner.critical", "titles in unavailable groups: 1")
    assert "lost units" not in browser.find_element(By.ID, "banner").text

    for node in nodes:
        flip_byte(list_replica_files(node, "*.layer0")[0])
    cluster.up()
    assert cluster.run("verify", check=False).returncode == 1
    wait_for_text(browser, "#banner.critical", "titles with lost units: 1")
    wait_for_text(browser, ".group.critical .badge", "damaged")
    assert "unavailable" not in browser.find_element(By.ID, "banner").text


def test_shows_refusals(start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, link_mbit=20, settings={"gateway.link_mbit": 0.5})
    url = ingest_film(cluster, make_film())
    open_dashboard(browser, cluster)
    assert cluster.request("GET", url, role=None).status == 503
    wait_for_text(browser, "#banner.warning", "viewers are being refused: 1 in the last minute (gateway_link)")
    backend = Backend(cluster)
    while backend.admit(title="film").status == 200:
        pass
    wait_for_text(browser, "#banner.warning", "viewers are being refused: 2 in the last minute (link, gateway_link)")
    assert sum_metric(cluster, "headends", 'refusals_total{resource="link"}') == 1


def test_remembers_a_dead_gateway_and_reports_no_loss_after_a_restart(
    start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3)
    ingest_film(cluster, make_film())
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#servers", "gateway-0up")
    gateway_pid = cluster.get_status()["gateways"][0]["pid"]
    os.kill(gateway_pid, signal.SIGSTOP)  # `cluster up` would restart a killed one.
    wait_for_text(browser, "#banner.critical", "gateway-0 is down")

    # The nodes answer late, so that the first request comes before their first reports.
    node_pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    cluster.kill_all("headends")
    token = cluster.issue_token("admin")
    for pid in node_pids:
        os.kill(pid, signal.SIGSTOP)
    with subprocess.Popen(make_command("cluster", "up", cluster.directory, "--detach")):
        try:
            wait_until(lambda: is_listening(cluster.headend_urls[0]), "the head-end listens")
            assert fetch_first_answer(cluster, "/v1/status", token)["is_starting"]
            for pid in node_pids:
                os.kill(pid, signal.SIGCONT)
            assert fetch_first_answer(cluster, "/v1/catalog", token)["damaged_title_count"] == 0
            browser.refresh()
            wait_for_text(browser, "#banner.critical strong", "gateway-0 is down")
            cluster.run("gateways", "retire", "gateway-0")
            wait_for_text(browser, "#banner.ok", "healthy")
        finally:
            for pid in (*node_pids, gateway_pid):
                os.kill(pid, signal.SIGCONT)


def test_shows_full_disks_and_keeps_scrolling_and_selection(
    start_cluster: StartCluster, browser: Chrome, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("FULL_DISK_FLAG", str(tmp_path / "full"))
    monkeypatch.setenv("LD_PRELOAD", compile_preload_library("full_disk.cc", tmp_path))
    browser.set_window_size(500, 600)
    open_dashboard(browser, start_cluster())
    browser.execute_script("scrollTo(0, 200); getSelection().selectAllChildren(document.querySelector('.slot .name'))")
    view_script = "return [getSelection().toString(), scrollY >= 200]"
    expected_view = browser.execute_script(view_script)
    assert expected_view[0].startswith("node-") and expected_view[1]
    assert browser.execute_script(
        "return [...document.querySelectorAll('.slot')]"
        ".every((slot) => slot.getBoundingClientRect().right <= innerWidth)"
    )
    (tmp_path / "full").touch()
    wait_for_text(browser, "#banner.warning", "and 8 more are short of disk space")
    assert browser.execute_script(view_script) == expected_view


def test_group_that_is_not_restored_after_a_loss_of_etcd_is_critical(
    start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=3, group_size=3)
    ingest_film(cluster, make_film())
    url, nodes = cluster.run("dashboard").stdout.strip(), [cluster.get_node(2, slot) for slot in (0, 1)]
    erase_etcd(cluster)
    with start_without_nodes(cluster, nodes):
        browser.get(url)
        wait_for_text(browser, "#banner.critical", "group 2 is unavailable")
        wait_for_text(browser, "#banner", "holding files of a group")
        wait_for_text(browser, "#banner", "the state of the titles is unknown")
    wait_for_text(browser, "#banner.ok", "healthy")


def test_selected_text_follows_later_failures(start_cluster: StartCluster, browser: Chrome) -> None:
    cluster = start_cluster(groups=2, group_size=3, settings={"headend.spare_delay_s": 600})
    open_dashboard(browser, cluster)
    first_name = cluster.kill_node(0, 0)["name"]
    wait_for_text(browser, "#banner.critical strong", f"{first_name} is down")
    browser.execute_script("getSelection().selectAllChildren(document.body)")
    cluster.kill_node(0, 1)
    wait_for_text(browser, "#banner strong", "group 0 is unavailable")
    wait_for_text(browser, ".group:first-child .badge", "unavailable")


def test_states_are_marked_as_outdated_without_etcd(start_cluster: StartCluster, browser: Chrome) -> None:
    cluster = start_cluster(group_size=3)
    open_dashboard(browser, cluster)
    cluster.kill_all("metadata")
    wait_for_text(browser, "#banner.critical strong", "may be outdated")
    wait_for_text(browser, "main.stale", "node-0")


def test_viewer_that_has_not_connected_is_idle(
    start_cluster: StartCluster, browser: Chrome, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, settings={"headend.admission.reconnect_grace_s": 300})
    ingest_film(cluster, make_film())
    assert Backend(cluster).admit(title="film").status == 200
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#metrics", "Viewers0and 1 idle")


def test_woken_headend_reports_no_outage(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3)
    token, pid = cluster.issue_token("admin"), cluster.get_status()["headends"][0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(3)  # The fault: every report times out.
    finally:
        os.kill(pid, signal.SIGCONT)
    status = fetch_first_answer(cluster, "/v1/status", token)
    assert status["is_starting"] or all(node["state"] != "down" for node in status["nodes"])
    wait_until(lambda: not cluster.get_status()["is_starting"], "the head-end has the reports")


def test_events_survive_the_restart_of_their_headend(start_cluster: StartCluster) -> None:
    def list_replacements(url: str) -> list[str]:
        events = fetch_first_answer(cluster, f"{url}/v1/status", token)["events"]
        return [event["message"] for event in events if event["type"] == "spare_assigned"]

    cluster = start_cluster(group_size=3, headends=2, settings={"headend.spare_delay_s": 600})
    token = cluster.issue_token("admin")
    cluster.run("nodes", "replace", cluster.kill_node(0, 0)["name"], "--force")
    wait_until(lambda: all(map(list_replacements, cluster.headend_urls)), "both head-ends list the replacement")
    for headend in cluster.get_status()["headends"]:
        os.kill(headend["pid"], signal.SIGKILL)
        wait_until(lambda: not all(map(is_listening, cluster.headend_urls)), "the head-end has ended")
        cluster.up()
        wait_until(lambda: all(map(list_replacements, cluster.headend_urls)), "both list the replacement again")
    assert [len(list_replacements(url)) for url in cluster.headend_urls] == [1, 1]
