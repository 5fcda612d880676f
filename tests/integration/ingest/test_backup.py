"""`export --backup` writes a file from which `ingest` restores the whole title."""

from pathlib import Path

import pytest

from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, assert_refused
from tests.support.media_samples import H264, encode_media, generate_sample


def read_title_state(cluster: LocalCluster) -> object:
    (entry,) = cluster.run_json("titles")
    title = SavedTitle(cluster, entry["name"])
    assert len(title.variants) == len(title.fetch_subtitles()) == 2
    return entry["name"], entry["renditions"], title.variants, title.fetch_subtitles()


@pytest.mark.sanitized
def test_backup_restores_every_rendition_and_subtitle(cluster: LocalCluster, tmp_path: Path) -> None:
    sources = [generate_sample(tmp_path, name) for name in ("subtitles.mkv", "late-start.ts")]
    cluster.run("ingest", *sources, tmp_path / "subtitles.srt", "--title", "series/pilot")
    expected_state = read_title_state(cluster)
    warning = cluster.run("export", "series/pilot", "-o", tmp_path / "pilot.mp4").stderr
    assert "leaves out 1 of 2 renditions and 2 subtitle tracks; --backup" in warning

    backup = tmp_path / "backups/1.stripecast"
    backup.parent.mkdir()
    assert cluster.run("export", "series/pilot", "--backup", "-o", backup).stderr == ""
    cluster.run("delete", "series/pilot")
    assert [cluster.run_json("ingest", backup.parent)[0]["result"] for _ in range(2)] == ["saved", "already_saved"]
    assert read_title_state(cluster) == expected_state
    assert SavedTitle(cluster, "series/pilot").count_video_frames(1) == 175


def test_damaged_backup_is_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", H264, 4))
    backup = tmp_path / "backup"
    cluster.run("export", "film", "--backup", "-o", backup)
    cluster.run("delete", "film")
    content = backup.read_bytes()
    for offset in (21, 60, 1000, len(content) - 1):
        backup.write_bytes(content[:offset])
        assert_refused(cluster, backup, "truncated")
        backup.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        assert_refused(cluster, backup, "corrupt")
    backup.write_bytes(b"stripecast backup 3" + content[len("stripecast backup 3") :])
    assert_refused(cluster, backup, "upgrade")
    assert cluster.list_title_names() == []


def test_title_of_version_0_1_gets_the_attributes_that_its_headers_state(cluster: LocalCluster) -> None:
    cluster.run("ingest", Path(__file__).with_name("title-0.1.0.stripecast"))
    title = SavedTitle(cluster, "old")
    assert [variant["VIDEO-RANGE"] for variant in title.variants] == ["PQ", "HLG", "HLG"] * 2  # Two audio groups.
    assert "CLOSED-CAPTIONS" not in title.client.master_playlist
    assert "public.accessibility.describes-video" in title.list_attribute("AUDIO", "CHARACTERISTICS")
    assert title.list_attribute("SUBTITLES", "FORCED") == ["YES"]
    assert [title.count_video_frames(rendition) for rendition in range(3)] == [5] * 3
    assert all(title.count_audio_frames())
