"""The metrics, status and log records of viewers' stalls and waits."""

import os
import signal
import subprocess
import time

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.polling import wait_until
from tests.support.stream_records import get_metrics_url, read_ended_streams, sum_metric

TITLE = 'Филм "1"'


@pytest.mark.sanitized
def test_viewer_reports_its_stall_through_a_headend_restart(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=5, spares=0)
    cluster.run("ingest", make_film(20), "--title", TITLE)
    viewer = cluster.play(TITLE, "--account", "alice")
    viewer.wait_for_unit(0)
    for slot in (0, 1):
        cluster.kill_node(0, slot)
    wait_until(lambda: sum_metric(cluster, "headends", "stalled_viewers") == 1, "the stall is reported")
    assert sum_metric(cluster, "nodes", "stalls_total") >= 1
    cluster.up()
    wait_until(lambda: sum_metric(cluster, "nodes", 'wait_seconds_count{cause="stall"}'), "the stall has ended")
    cluster.kill_all("headends")
    assert viewer.wait_for_exit() == 0
    cluster.up()

    [record] = wait_until(lambda: read_ended_streams(cluster, "headend-0"), "the record is logged")
    assert (record["stream_id"], record["account"], record["title"]) == (viewer.stream_id, "alice", TITLE)
    assert record["end"] == "closed" and record["start_wait_s"] > 0
    assert record["watched_s"] == pytest.approx(20, abs=1)
    assert record["stall_count"] == viewer.stall_count
    event_names = [event["event"] for event in viewer.events]
    played_unit_count = event_names[: event_names.index("stall")].count("unit")
    assert record["waits"][0]["position_s"] == pytest.approx(2 * played_unit_count, abs=0.2)


@pytest.mark.sanitized
def test_gateway_infers_the_stall_of_a_player_without_reports(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=5, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    command = ["ffmpeg", "-nostdin", "-loglevel", "error", "-re", "-i", issue_url(cluster, TITLE), "-f", "null", "-"]
    with subprocess.Popen(command) as player:
        try:
            wait_until(lambda: sum_metric(cluster, "gateways", 'wait_seconds_count{cause="start"}'), "it plays")
            for slot in (0, 1):
                cluster.kill_node(0, slot)
            wait_until(lambda: sum_metric(cluster, "gateways", "stalled_viewers") == 1, "the stall is inferred", 60)
            assert sum_metric(cluster, "gateways", "stalls_total") >= 1
            cluster.up()
            wait_until(lambda: sum_metric(cluster, "gateways", "stalled_viewers") == 0, "the stall has ended")
        finally:
            player.kill()
    assert sum_metric(cluster, "nodes", "stalls_total") == 0


def test_watched_time_excludes_waits_that_are_reported_late(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    player = HlsClient(cluster, ingest_film(cluster, make_film()))
    player.fetch_body("0/0/0.m4s")
    for position_s, state in ((0, "playing"), (0.5, "stalled"), (0.5, "stopped")):
        time.sleep(1.2)
        player.report_position(position_s, state)
    [record] = wait_until(lambda: read_ended_streams(cluster, "gateway-0"), "the record is logged")
    assert record["watched_s"] == pytest.approx(0.5, abs=0.01)
    assert record["estimated_watched_s"] == 0 and not record["is_estimated"]


def test_downloads_do_not_count_as_watched(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, make_film())
    silent_player, late_player = HlsClient(cluster, url), HlsClient(cluster, url)
    for player in (silent_player, late_player):
        for segment in range(8):
            player.fetch_body(f"0/0/{segment}.m4s")
    wait_until(lambda: sum_metric(cluster, "gateways", 'wait_seconds_count{cause="start"}') == 2, "both play")
    late_player.report_position(15, "stopped")
    wait_until(lambda: read_ended_streams(cluster, "gateway-0"), "the first record is logged")
    os.kill(cluster.get_status()["gateways"][0]["pid"], signal.SIGTERM)
    wait_until(lambda: len(read_ended_streams(cluster, "gateway-0")) == 2, "the second record is logged")

    late_record, silent_record = read_ended_streams(cluster, "gateway-0")
    assert late_record["watched_s"] == 0 and late_record["estimated_watched_s"] > 0
    assert silent_record["is_estimated"] and silent_record["estimated_watched_s"] > 0
    assert silent_record["watched_s"] is None and silent_record["position_s"] is None


def test_gateway_serves_metrics_only_on_its_private_port(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    assert cluster.request("GET", f"{cluster.gateway_url}/metrics", role=None).status == 404
    assert cluster.request("GET", f"{cluster.gateway_url}/healthz", role=None).status == 200
    metrics_url = get_metrics_url(cluster, "gateways", cluster.get_status()["gateways"][0])
    assert b"stripecast_gateway_playbacks" in cluster.request("GET", metrics_url, role=None).body
