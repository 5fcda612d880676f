"""A studio's master goes from a bucket to a viewer, and its viewing into the report."""

from pathlib import Path

from selenium.webdriver import ActionChains, Chrome
from selenium.webdriver.common.by import By

from tests.support.fixture_types import StartCluster
from tests.support.hls_client import issue_url
from tests.support.jobs import create_job, wait_for_job
from tests.support.masters import make_master
from tests.support.minio_server import BUCKET, MinioServer
from tests.support.polling import wait_until
from tests.support.scripted_page import ScriptedPage


def test_master_from_a_bucket_plays_with_thumbnails_and_is_reported(
    start_cluster: StartCluster, minio: MinioServer, browser: Chrome, tmp_path: Path
) -> None:
    minio.send_request("PUT", "/master.mov", make_master(tmp_path, "prores").read_bytes())
    (tmp_path / "profile.toml").write_text('preset = "ultrafast"\nrenditions = [{ height = 90, max_kbit = 200 }]\n')
    settings: dict[str, object] = {
        "worker.allowed_hosts": [f"127.0.0.1:{minio.port}"],
        "worker.profile_file": str(tmp_path / "profile.toml"),
        "worker.s3.endpoint": minio.endpoint,
        "worker.s3.access_key_id": minio.access_key_id,
        "worker.s3.secret_access_key": minio.secret_access_key,
    }
    cluster = start_cluster(settings, group_size=3, spares=0, workers=1)
    job = wait_for_job(cluster, create_job(cluster, "film", f"s3://{BUCKET}/master.mov", encode=True, thumbnails=True))
    assert job["state"] == "succeeded", job

    browser.get(issue_url(cluster, "--page", "--all-titles"))
    page = ScriptedPage(browser)
    page.select_title("film", "hls")
    page.wait_for_condition("video.currentTime > 3 && video.videoHeight === 90 && position.checkVisibility()", 60)
    page.evaluate_script("video.pause()")
    ActionChains(browser).move_to_element(browser.find_element(By.ID, "position")).perform()
    page.wait_for_condition("thumbnail.checkVisibility()", 60)

    def has_viewing() -> bool:
        return any(row["title"] == "film" and row["watched_s"] >= 1 for row in cluster.run_json("viewings", "totals"))

    wait_until(has_viewing, "the report has the viewing", 90, 0.5)
