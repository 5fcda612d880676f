"""A cluster that is rebuilt from its keys and a backup refuses the URLs that were revoked before the backup."""

from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.rebuilt_cluster import open_url, rebuild_cluster, sign_url


@pytest.fixture
def original(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    return cluster


def test_backup_of_a_title_restores_the_revocations_in_every_group(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    valid_url, revoked_url, account_url = sign_url(original), sign_url(original), sign_url(original, account="17")
    original.run("accounts", "revoke-url", revoked_url["link_id"])
    original.run("accounts", "revoke", "17")
    later_url = sign_url(original, account="17")
    original.run("export", "film", "--backup", "-o", tmp_path / "film.stripecast")

    rebuilt = rebuild_cluster(start_cluster, original, groups=2)
    output = rebuilt.run("ingest", tmp_path / "film.stripecast").stdout
    assert [open_url(rebuilt, url) for url in (valid_url, revoked_url, account_url, later_url)] == [200, 403, 403, 200]
    assert "Restored 2 revocations" in output
    assert open_url(rebuilt, sign_url(rebuilt, account="17")) == 200
    listed = rebuilt.request("GET", "/v1/revocations").json
    assert rebuilt.request("POST", "/v1/revocations", listed).json == {"restored_count": 0}  # No group lacks one.


def test_exported_revocations_end_a_playback_that_began_before_their_restore(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    url = sign_url(original)
    original.run("accounts", "revoke-url", url["link_id"])
    backup = tmp_path / "backups" / "revocations.stripecast"
    backup.parent.mkdir()
    assert original.run_json("accounts", "export-revocations", "-o", backup) == {"revocation_count": 1}

    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("ingest", make_film(), "--title", "film")
    playback = HlsClient(rebuilt, rebuilt.gateway_url + url["hls_path"])
    assert playback.send_request("0/0/0.m4s").status == 200
    assert "Restored 1 revocation " in rebuilt.run("ingest", backup.parent).stdout
    wait_until(lambda: playback.send_request("0/0/1.m4s").status == 403, "the playback has ended", 5)
    assert open_url(rebuilt, url) == 403
    assert "Restored 0 revocations" in rebuilt.run("ingest", backup).stdout


def test_ingest_token_restores_a_title_only_if_no_revocation_is_missing(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    original.run("accounts", "revoke", "17")
    backup = tmp_path / "film.stripecast"
    token = original.issue_token("ingest")
    monkeypatch.setenv("STRIPECAST_TOKEN", token)
    original.run("export", "film", "--backup", "-o", backup)
    assert original.run_json("ingest", backup)[0]["result"] == "already_saved"

    monkeypatch.delenv("STRIPECAST_TOKEN")
    rebuilt = rebuild_cluster(start_cluster, original)
    monkeypatch.setenv("STRIPECAST_TOKEN", token)
    refused = rebuilt.run("ingest", backup, check=False)
    assert refused.returncode == 1 and "needs an admin token" in refused.stderr
    assert rebuilt.list_title_names() == []


def test_backup_revokes_no_account_of_another_cluster(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    other = start_cluster(group_size=3, spares=0)
    original.run("accounts", "revoke", "17")
    original.run("export", "film", "--backup", "-o", tmp_path / "film.stripecast")
    other.run("ingest", tmp_path / "film.stripecast")
    assert other.list_title_names() == ["film"]
    assert other.request("GET", "/v1/revocations").json["revocations"] == []


def test_restore_needs_every_group_only_for_a_missing_revocation(start_cluster: StartCluster) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    cluster.run("accounts", "revoke", "17")
    listed = cluster.request("GET", "/v1/revocations").json
    for slot in range(4):
        cluster.kill_node(1, slot)
    assert cluster.request("POST", "/v1/revocations", listed).json == {"restored_count": 0}

    listed["revocations"][0]["id"] = "00000000000000aa"
    assert cluster.request("POST", "/v1/revocations", listed).status == 503
    listed["revocations"][0]["revocation_unix_ms"] *= 1000
    assert cluster.request("POST", "/v1/revocations", listed).status == 400
