"""The manifests and segment names of a title that is stored as tracks."""

import re
from pathlib import Path
from urllib.parse import urljoin

from tests.support.backend import Backend
from tests.support.fixture_types import StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import SavedTitle, count_frames
from tests.support.media_samples import H264, TWO_LANGUAGES, WITH_SUBTITLES, encode_media
from tests.support.unit_client import UnitClient

DURATION_S = 16


def ingest_ladder(cluster: LocalCluster, directory: Path) -> SavedTitle:
    """Each rendition has its own encodes of the same two languages, and the same subtitles."""
    arguments = f"{WITH_SUBTITLES} {H264} {TWO_LANGUAGES} -map 2 -metadata:s:s language=srp -c:a aac"
    renditions = {"high.mkv": "-b:a 96k", "low.mkv": "-b:a 32k -s 160x90"}
    paths = [
        encode_media(directory / name, f"{arguments} {options}", DURATION_S) for name, options in renditions.items()
    ]
    cluster.run("ingest", *paths, "--title", "high.mkv", "--as-tracks")
    return SavedTitle(cluster, "high.mkv")


def test_every_name_of_a_segment_has_the_bytes_of_the_nodes(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(with_tls=True, group_size=4)
    title = ingest_ladder(cluster, tmp_path)
    player = title.client
    nodes = UnitClient(cluster, Backend(cluster).admit(title="high.mkv", delivery="direct").json["ticket"])
    holders = nodes.list_holders()
    audio_tracks = [tag["URI"].split("/")[-2] for tag in title.list_media("AUDIO")]
    assert title.list_attribute("AUDIO", "LANGUAGE") == ["en", "fr"]

    representations = {
        template.attrib["initialization"].split("/")[-2]: template
        for content_type in ("video", "audio")
        for adaptation_set in title.fetch_adaptation_sets(content_type)
        for template in adaptation_set.iterfind(".//{*}SegmentTemplate")
    }
    # The audio is listed once, from the rendition with the lowest bitrate.
    for track, directory in zip([*player.video_tracks, *audio_tracks], ["0/0", "1/0", "1/1", "1/2"], strict=True):
        assert re.fullmatch(r"[0-9a-f]{16}", track)
        names = re.findall(r"(\d+)-(\d+)\.m4s", player.fetch_body(f"tracks/{track}/playlist.m3u8").decode())
        times = [
            int(entry.attrib["t"]) + index * int(entry.attrib["d"])
            for entry in representations[track].iterfind(".//{*}S")
            for index in range(int(entry.attrib["r"]) + 1)
        ]
        assert len(names) == DURATION_S // 2
        assert player.fetch_body(f"{directory}/init.mp4") == player.fetch_body(f"tracks/{track}/init.mp4")
        for number, ((first, last), ticks) in enumerate(zip(names, times, strict=True)):
            units = range(int(first), int(last) + 1)
            expected_bytes = b"".join(
                nodes.send_request(holders[unit], f"/units/{nodes.ticket}/{track}/{unit}").body for unit in units
            )
            assert b"mdat" in expected_bytes
            for path in (f"tracks/{track}/{first}-{last}", f"tracks/{track}/t{ticks}", f"{directory}/{number}"):
                assert player.fetch_body(f"{path}.m4s") == expected_bytes, path
    assert nodes.send_request(holders[0], f"/units/{nodes.ticket}/{'0' * 16}/0").status == 403
    assert nodes.send_request(holders[0], f"/units/{nodes.ticket}/0.0.1/0").status == 403


def test_subtitles_and_unlisted_ranges_are_served_and_other_names_are_not(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    title = ingest_ladder(cluster, tmp_path)
    player = title.client
    [cues] = title.fetch_subtitles()
    assert "Други ред" in cues and player.fetch_body("subtitles/0/cues.vtt").decode() == cues
    [text_set] = title.fetch_adaptation_sets("text")
    assert text_set.attrib["lang"] == "sr"
    assert player.fetch_body(text_set.findtext(".//{*}BaseURL", "")).decode() == cues

    directory = f"tracks/{player.video_tracks[0]}/"
    init_segment = player.fetch_body(f"{directory}init.mp4")
    assert count_frames(init_segment + player.fetch_body(f"{directory}1-6.m4s")) == 12 * 25
    names = [
        "0-6.m4s",
        "2-1.m4s",
        "7-8.m4s",
        "01-1.m4s",
        "-1.m4s",
        "1.m4s",
        "t1.m4s",
        "cues.vtt",
        "../0.0.1/init.mp4",
        "../0/init.mp4",
    ]
    paths = [urljoin(directory, name) for name in names] + [
        "2/0/init.mp4",
        "0/3/0.m4s",
        "0/0/8.m4s",
        "subtitles/1/cues.vtt",
    ]
    assert {path: player.send_request(path).status for path in paths} == dict.fromkeys(paths, 404)
