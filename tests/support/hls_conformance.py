"""Checks a short title's playlists and segments against the requirements of RFC 8216. Messages name the section."""

import re
from dataclasses import dataclass
from urllib.parse import urljoin

from tests.support.hls_client import HlsClient

ATTRIBUTE = r'([A-Z0-9-]+)=("[^"\r\n]*"|0x[0-9A-F]+|\d+x\d+|[\d.]+|[A-Z-]+)'


@dataclass
class MediaPlaylist:
    target_duration_s: int
    peak_bitrate: float
    mean_bitrate: float


def parse_tags(playlist: str, tag: str) -> list[dict[str, str]]:
    """Returns the attributes of each occurrence of `tag`, without quotes."""
    lists = re.findall(rf"^#EXT-X-{tag}:(.*)", playlist, re.MULTILINE)
    assert all(re.fullmatch(rf"{ATTRIBUTE}(,{ATTRIBUTE})*", text) for text in lists), f"4.2: {lists}"
    return [{name: value.strip('"') for name, value in re.findall(ATTRIBUTE, text)} for text in lists]


def parse_boxes(content: bytes) -> list[tuple[str, bytes]]:
    """Returns the type and the payload of each MP4 box."""
    boxes = []
    while content:
        size = int.from_bytes(content[:4])
        assert 8 <= size <= len(content), f"3.3: a box has size {size}"
        boxes.append((content[4:8].decode(), content[8:size]))
        content = content[size:]
    return boxes


def assert_box_order(content: bytes, expected_pattern: str) -> None:
    box_types = "".join(box_type for box_type, _ in parse_boxes(content))
    assert re.fullmatch(expected_pattern, box_types), f"3.3: the boxes are {box_types}"


def check_init_segment(content: bytes) -> None:
    assert_box_order(content, "ftypmoov")
    boxes = dict(parse_boxes(content))
    assert b"iso6" in boxes["ftyp"], "3.3: no brand is iso6"
    assert_box_order(boxes["moov"], "mvhd(pssh)*trak(pssh)*mvex")


def check_media_playlist(client: HlsClient, path: str) -> MediaPlaylist:
    url = urljoin(client.base_url, path)
    playlist = client.fetch_body(url).decode()
    assert playlist.startswith("#EXTM3U\n") and "#EXT-X-ENDLIST" in playlist, "4.3.1.1 and 6.2.1"
    (target_duration_s,) = map(int, re.findall(r"#EXT-X-TARGETDURATION:(\d+)\n", playlist))
    entries = re.findall(r"#EXTINF:([\d.]+),\n(.+)", playlist)
    durations_s = [float(duration) for duration, _ in entries]
    assert int(max(durations_s) + 0.5) <= target_duration_s, f"4.3.3.1: {durations_s}"
    segments = [client.fetch_body(urljoin(url, name)) for _, name in entries]
    if maps := parse_tags(playlist, "MAP"):
        init_segment = client.fetch_body(urljoin(url, maps[0]["URI"]))
        check_init_segment(init_segment)
        assert bool(parse_tags(playlist, "KEY")) == (b"tenc" in init_segment), "6.2.3: EXT-X-KEY"
        assert_box_order(b"".join(segments), "(moofmdat)+")
    else:
        assert all(segment.startswith(b"WEBVTT\n") for segment in segments), "3.5: no WebVTT header"
    return MediaPlaylist(
        target_duration_s,
        max(8 * len(segment) / duration_s for segment, duration_s in zip(segments, durations_s)),
        8 * sum(map(len, segments)) / sum(durations_s),
    )


def check_presentation(client: HlsClient) -> None:
    master = client.master_playlist
    tags = [tag for tag in parse_tags(master, "MEDIA") if tag["TYPE"] != "CLOSED-CAPTIONS"]
    renditions = [(tag["GROUP-ID"], check_media_playlist(client, tag["URI"])) for tag in tags]
    for variant, path in zip(parse_tags(master, "STREAM-INF"), re.findall(r"^[^#\n].*", master, re.M), strict=True):
        video = check_media_playlist(client, path)
        audio, subtitles = (
            [playlist for group, playlist in renditions if group == variant.get(kind)]
            for kind in ("AUDIO", "SUBTITLES")
        )
        assert all(playlist.target_duration_s == video.target_duration_s for playlist in audio), "6.2.4"
        groups = [group for group in ([video], audio, subtitles) if group]
        peak_bitrate = sum(max(playlist.peak_bitrate for playlist in group) for group in groups)
        mean_bitrate = sum(max(playlist.mean_bitrate for playlist in group) for group in groups)
        assert peak_bitrate <= int(variant["BANDWIDTH"]), f"4.3.4.2: the peak is {peak_bitrate}: {variant}"
        assert 1 <= int(variant["AVERAGE-BANDWIDTH"]) / mean_bitrate < 1.2, f"the mean is {mean_bitrate}: {variant}"
