"""The player page behind a CDN."""

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.cdn import CdnViewer, run_edge
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import issue_url


@pytest.mark.parametrize("engine, edge_kind", [("hls", "nginx"), ("dash", "varnish")])
def test_page_plays_through_the_cache_until_its_revocation(
    start_cluster: StartCluster, make_film: MakeFilm, browser: WebDriver, engine: str, edge_kind: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    cluster.run("ingest", make_film(duration_s=40), "--title", TITLE, "--as-tracks")
    with run_edge(edge_kind, cluster.gateway_urls) as address:
        page = PlayerPage(browser, cluster, engine, "--cdn", "--account=ann", f"--gateway=http://{address}")
        page.wait_for("video.currentTime > 5")
        viewer = CdnViewer(cluster, address, issue_url(cluster, TITLE, "--cdn"))
        assert {viewer.fetch_file(path).headers["x-cache"] for path in viewer.video[:3] + viewer.audio[:3]} == {"HIT"}
        cluster.run("accounts", "revoke", "ann")
        page.wait_for_message("has stopped this playback")
