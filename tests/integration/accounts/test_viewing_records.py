"""Viewing records and their totals."""

import csv
import io
import time
from typing import Any

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import open_link, sign_link
from tests.support.hls_client import ingest_film
from tests.support.local_cluster import LocalCluster
from tests.support.polling import sleep_until, wait_until

UNIT_DURATION_S = 2


def get_viewing(cluster: LocalCluster, account: str) -> Any:
    (viewing,) = cluster.run_json("viewings", "list", "--account", account)
    return viewing


def test_known_play_times_survive_the_death_of_a_gateway_and_of_all_servers(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=4, spares=0, gateways=2)
    ingest_film(cluster, make_film())
    library_viewer = cluster.play("film", "--account", "library", "--from", 8)
    reporting, silent = (open_link(cluster, sign_link(cluster, title="film", account=name)) for name in ("=1+1", "tv"))
    reporting.report_position(0, "playing")
    for second in range(1, 9):
        sleep_until(time.monotonic() + 1)  # A player that is delayed does not catch up.
        if second % UNIT_DURATION_S == 1:
            silent.fetch_required_file(f"0/0/{4 + second // UNIT_DURATION_S}.m4s")
        if second == 4:
            cluster.kill_processes("gateway-0")
            reporting.address = silent.address = cluster.gateway_urls[1].removeprefix("http://")
        if second not in (4, 5):
            reporting.report_position(second, "stopped" if second == 8 else "playing")
    assert library_viewer.wait_for_exit() == 0
    wait_until(lambda: get_viewing(cluster, "tv")["watched_s"] >= 8 - UNIT_DURATION_S, "the last segment has played")

    for kind in ("headends", "nodes"):
        cluster.kill_all(kind)
    cluster.up()
    for account, stream_id in {"library": library_viewer.stream_id, "=1+1": reporting.stream_id}.items():
        viewing = get_viewing(cluster, account)
        assert (viewing["stream_id"], viewing["title"], viewing["title_version"]) == (stream_id, "film", 1)
        assert (viewing["source"], viewing["watched_s"]) == ("reported", pytest.approx(8, abs=UNIT_DURATION_S))
    viewing = get_viewing(cluster, "tv")
    assert viewing["source"] == "estimated" and 0 < viewing["watched_s"] <= 8.1

    cluster.run("delete", "film")
    text = cluster.run("viewings", "totals", "film", "--csv").stdout
    (total,) = csv.DictReader(io.StringIO(text.removeprefix("\ufeff")))
    assert (total["title"], total["stream_count"]) == ("film", "3")
    assert float(total["reported_s"]) == pytest.approx(16, abs=2 * UNIT_DURATION_S)
    response = cluster.request("GET", cluster.headend_urls[0] + "/v1/viewing-totals?format=csv")
    assert response.headers["content-type"] == "text/csv; charset=utf-8"
    assert response.body.decode().splitlines()[0] == text.splitlines()[0]
    assert '"\'=1+1"' in cluster.run("viewings", "list", "--csv").stdout
    assert "kept for 32 days" in cluster.attempt("viewings", "totals", "--from", "2020-01-01").stderr
