"""Plays every kind of player of stripecast-load from a cluster."""

import json
import re
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.load_run import LoadRun
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tools.nginx import start_nginx

MIXED_PLAYERS = {"library": 0.34, "http_tuned": 0.33, "http_default": 0.33}


def ingest_library(run: LoadRun, cluster: LocalCluster) -> list[str]:
    """Returns the flags that select the cluster."""
    token_path = run.directory.path / "token"
    token_path.write_text(cluster.issue_token("admin"))
    flags = [f"--headend={cluster.headend_urls[0]}", f"--token-file={token_path}"]
    run.run_command("ingest", *flags)
    return flags


def test_all_kinds_play_seek_and_resume(tmp_path: Path, start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    events = [
        {"at_s": 3, "action": "seek_burst", "fraction": 1, "over_s": 0},
        {"at_s": 8, "action": "reconnect", "fraction": 1},
    ]
    viewers = {"count": 9, "players": MIXED_PLAYERS, "accounts": 5, "max_streams": 2}
    run = LoadRun(tmp_path / "run", duration_s=11, viewers=viewers, events=events)
    flags = ingest_library(run, cluster)
    report = run.play_and_check("play", *flags, *(f"--gateway={url}" for url in cluster.gateway_urls))
    assert report["failures"] == []
    assert 0.5 < report["gateway_byte_share"] < 0.85 and report["top_quality_share"] > 0.9
    assert len(run.list_events("resume")) >= 9
    assert {fields[3] for fields in run.list_events("request")} == set(MIXED_PLAYERS)
    assert cluster.run_json("accounts", "positions", "account-4")


def test_stalled_player_resumes_in_the_unit_that_it_shows(tmp_path: Path, cluster: LocalCluster) -> None:
    # Each unit takes 5 s to arrive, so the player stalls from 7 s to 10 s.
    viewers = {"count": 2, "players": {"http_tuned": 1}, "downlink_mbit": 0.2}
    library = {"ladder": None, "audio_tracks": None, "vbr_peak_ratio": 1}
    events = [{"at_s": 9.5, "action": "reconnect", "fraction": 1}]
    run = LoadRun(tmp_path / "run", duration_s=12, viewers=viewers, library=library, events=events)
    report = run.play_and_check("play", *ingest_library(run, cluster), f"--gateway={cluster.gateway_url}")
    assert (report["stalled_viewers"], len(run.list_events("admitted")), report["position_violations"]) == (2, 4, 0)


@pytest.mark.parametrize("abandon_fraction, expected_states", [(0, {"stopped"}), (1, {"playing", "paused"})])
def test_only_abandoned_sessions_stay_active(
    tmp_path: Path, cluster: LocalCluster, abandon_fraction: float, expected_states: set[str]
) -> None:
    viewers = {"count": 3, "players": MIXED_PLAYERS, "session_mean_s": 0.2, "abandon_fraction": abandon_fraction}
    run = LoadRun(tmp_path / "run", duration_s=4, viewers=viewers, library={"ladder": None, "audio_tracks": None})
    run.play_and_check("play", *ingest_library(run, cluster), f"--gateway={cluster.gateway_url}")
    sessions = run.read_sessions()
    for viewer in range(3):  # One of each kind.
        assert ("abandon" if abandon_fraction else "close") in sessions[viewer, 0]
        path = f"/v1/streams/{sessions[viewer, 0]['admitted'][0]}"
        wait_until(lambda: cluster.request("GET", path).json["state"] in expected_states, "the stream has that state")


def test_read_back_finds_other_samples(tmp_path: Path, cluster: LocalCluster) -> None:
    run = LoadRun(tmp_path / "run")
    flags = ingest_library(run, cluster)
    assert len(run.run_command("read-back", *flags).splitlines()) == 2
    # These titles have the same names, and differ only in their lowest rendition.
    other_run = LoadRun(tmp_path / "other", library={"ladder": [0.5, 0.26]})
    outcomes = map(json.loads, other_run.run_command("read-back", *flags, check=False).splitlines())
    assert [outcome["has_wrong_content"] for outcome in outcomes] == [True, True]


def test_shipped_nginx_configuration_hides_a_dead_gateway(tmp_path: Path, start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    run = LoadRun(tmp_path / "run", duration_s=5)
    flags = ingest_library(run, cluster)
    values = {f"gateway_{index}": urlsplit(url).netloc for index, url in enumerate(cluster.gateway_urls)}
    values |= {"listen": "@listen@", "scheme": "http"}
    template = (REPOSITORY / "packaging/nginx.conf").read_text()
    kill_process(cluster.get_status()["gateways"][0]["pid"])
    with ExitStack() as cleanup:
        address, _ = start_nginx(
            re.sub(r"@(\w+)@", lambda match: values.get(str(match[1]), ""), template), tmp_path, cleanup
        )
        report = run.play_and_check("play", *flags, f"--gateway={address}")
    assert report["failures"] == [] and not run.list_events("retry")
