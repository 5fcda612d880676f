"""The position promise, on real processes."""

import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.cluster_state import get_server
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.playback import Playback
from tests.support.polling import wait_until


def assert_resumes_at_position(cluster: LocalCluster, crashed: Playback) -> None:
    resumed = cluster.play("--resume", crashed.stream_id)
    resumed.wait_for_unit(0)
    assert crashed.unit_indexes[-1] - resumed.unit_indexes[0] in (0, 1)


def play_and_crash(cluster: LocalCluster, title: str) -> Playback:
    playback = cluster.play(title, "--from", 10)
    playback.wait_for_unit(8)
    playback.kill()
    return playback


@pytest.mark.parametrize("group_size", [3, 8])
def test_position_survives_a_viewer_crash_without_headends_and_a_crash_of_all_nodes(
    start_cluster: Callable[..., LocalCluster], make_film: Callable[..., Path], group_size: int
) -> None:
    cluster = start_cluster(group_size=group_size)
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    playback = cluster.play("film")
    playback.wait_for_unit(0)
    cluster.kill_all("headends")
    playback.wait_for_unit(4)
    playback.kill()
    cluster.kill_all("nodes")
    cluster.kill_all("metadata")
    cluster.up()
    assert_resumes_at_position(cluster, playback)


def test_position_survives_the_loss_of_each_log_in_turn(cluster: LocalCluster, make_film: Callable[..., Path]) -> None:
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    playback = play_and_crash(cluster, "film")
    for slot in range(8):
        shutil.rmtree(Path(cluster.kill_node(0, slot)["data_directory"]) / "positions")
        cluster.up()
        wait_until(lambda: cluster.get_node(0, slot)["state"] == "active", f"slot {slot} has caught up")
    assert_resumes_at_position(cluster, playback)


def test_reservation_outlasts_an_outage_of_every_headend_and_etcd(
    start_cluster: Callable[..., LocalCluster], make_film: Callable[..., Path]
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 8}, group_size=4, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    stream_id = backend.admit(title="film", start_s=10).json["stream_id"]
    cluster.kill_all("headends")
    cluster.kill_all("metadata")
    time.sleep(12)
    cluster.up()
    assert backend.call("GET", stream_id).json["state"] == "playing"
    assert backend.call("POST", stream_id, "resume").json["start_s"] == 10


def test_another_headend_serves_a_group_whose_owner_fails_while_etcd_is_down(
    start_cluster: Callable[..., LocalCluster], make_film: Callable[..., Path]
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 12}, group_size=4, headends=3, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    owner = get_server(cluster, cluster.get_status()["groups"][0]["owner"])
    others = [headend for headend in cluster.get_status()["headends"] if headend["url"] != owner["url"]]
    other_urls = [headend["url"] for headend in others]
    backend = Backend(cluster)
    stream_id = backend.admit(title="film", start_s=10).json["stream_id"]
    time.sleep(1)  # Every head-end reads the last change of the catalog.
    cluster.kill_all("metadata")
    # The outage lasts longer than the grace, and must not count toward it.
    for headend in others:
        os.kill(headend["pid"], signal.SIGSTOP)
    kill_process(owner["pid"])
    time.sleep(16)
    for headend in others:
        os.kill(headend["pid"], signal.SIGCONT)
    for url in other_urls:
        stream_url = f"{url}/v1/streams/{stream_id}"
        wait_until(lambda: cluster.request("GET", stream_url).status == 200, f"{url} finds the stream", 30)
        assert cluster.request("GET", stream_url).json["state"] == "playing"
        assert cluster.request("POST", f"{stream_url}/resume").json["start_s"] == 10
    new_id = cluster.request("POST", f"{other_urls[0]}/v1/streams", {"title": "film", "start_s": 4}).json["stream_id"]
    cluster.up()
    assert backend.call("GET", stream_id).json["state"] == "playing"
    assert backend.call("POST", stream_id, "resume").json["start_s"] == 10
    assert backend.call("POST", new_id, "resume").json["start_s"] == 4


def test_position_moves_with_a_drained_group(
    start_cluster: Callable[..., LocalCluster], make_film: Callable[..., Path]
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 1}, groups=2, group_size=4, headends=2)
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    playback = play_and_crash(cluster, "film")
    group = Backend(cluster).call("GET", playback.stream_id).json["group"]
    assert cluster.request("PUT", f"/v1/groups/{group}/drain").status == 200
    wait_until(lambda: cluster.request("DELETE", f"/v1/groups/{group}").status == 200, "the group is removed", 60)
    assert_resumes_at_position(cluster, playback)
