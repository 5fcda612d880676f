"""Titles whose records are large, because they have many tracks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.support.fixture_types import StartCluster
from tests.support.media_samples import H264, encode_media

TITLE_COUNT = 12
SUBTITLE_COUNT = 200


def test_pages_of_titles_with_many_tracks_are_bounded_in_bytes(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    film = encode_media(tmp_path / "film.mp4", H264, duration_s=2)
    subtitles = [tmp_path / f"subtitles-{index}.srt" for index in range(SUBTITLE_COUNT)]
    for index, path in enumerate(subtitles):
        path.write_text(f"1\n00:00:00,000 --> 00:00:01,000\nCue {index}\n")
    names = [f"film-{index:02}" for index in range(TITLE_COUNT)]

    def save_title(name: str) -> None:
        cluster.run("ingest", film, "--title", name, "--as-tracks")
        cluster.run("tracks", "add", name, *subtitles)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(save_title, names))
    page = cluster.request("GET", "/v1/titles").json
    assert 0 < len(page["titles"]) < TITLE_COUNT
    assert page["next_after"] == page["titles"][-1]["name"]
    assert [title["name"] for title in cluster.run_json("titles")] == names
