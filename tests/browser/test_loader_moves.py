"""The loader follows its stream to another group."""

from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import encode_film, open_loader_page
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film
from tests.support.local_cluster import kill_process
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas


@pytest.mark.parametrize("cause", ["drain", "loss"])
def test_loader_continues_on_the_nodes_of_another_group(
    start_cluster: StartCluster, loader_project: Path, tmp_path: Path, cause: str
) -> None:
    cluster = start_cluster(groups=3, group_size=4, spares=0, headends=1, gateways=1)
    url = ingest_film(cluster, encode_film(tmp_path / "film.mp4", 120, 0.5))
    [title] = cluster.list_title_names()
    group = list_replicas(cluster, title)[0]["group"]
    with open_loader_page(loader_project, EmulatedNetwork(20, round_trip_s=0.04)) as page:
        page.start_playback("hls", url)
        page.wait_for_position(3)

        def list_node_ports() -> set[int | None]:
            requests = page.list_requests("/units/")
            return {urlsplit(request["url"]).port for request in requests if request.get("status") == 200}

        if cause == "drain":
            cluster.run("groups", "drain", group, "--wait")
        else:
            cluster.run("titles", "prepare", title, "--replicas", 2)
            for node in cluster.get_status()["nodes"]:
                if node["group"] == group:
                    kill_process(node["pid"])
        wait_until(lambda: len(list_node_ports()) > 6, "the nodes of a second group deliver units", 60)
        page.wait_for_position(page.get_position_s() + 6)
        defects = page.judge_frames().defects
        assert [defect for defect in defects if cause == "drain" or not defect.endswith("0.00 s")] == []
