"""Checks of what a saved title holds, through the gateway."""

import re
import subprocess
from pathlib import Path
from urllib.parse import urljoin
from xml.etree import ElementTree

from tests.support.hls_client import HlsClient, issue_url
from tests.support.hls_conformance import parse_tags
from tests.support.local_cluster import LocalCluster


def count_frames(content: bytes, stream: str = "0") -> int:
    """Returns the number of frames that FFmpeg decodes from the stream with the specifier `stream`."""
    options = f"-v quiet -select_streams {stream} -count_frames -show_entries stream=nb_read_frames -of csv=p=0 -"
    return int(re.findall(rb"\d+", subprocess.check_output(["ffprobe", *options.split()], input=content))[0])


class SavedTitle:
    """One playback of a title."""

    def __init__(self, cluster: LocalCluster, name: str) -> None:
        self.client = HlsClient(cluster, issue_url(cluster, name))
        self.variants = parse_tags(self.client.master_playlist, "STREAM-INF")

    def list_media(self, media_type: str) -> list[dict[str, str]]:
        return [tag for tag in parse_tags(self.client.master_playlist, "MEDIA") if tag["TYPE"] == media_type]

    def list_attribute(self, media_type: str, attribute: str) -> list[str | None]:
        return [tag.get(attribute) for tag in self.list_media(media_type)]

    def fetch_adaptation_sets(self, content_type: str) -> list[ElementTree.Element]:
        manifest = ElementTree.fromstring(self.client.fetch_body("manifest.mpd"))
        return manifest.findall(f".//{{*}}AdaptationSet[@contentType='{content_type}']")

    def fetch_track(self, playlist_uri: str) -> bytes:
        url = urljoin(self.client.base_url, playlist_uri)
        names = re.findall(r"init\.mp4|[\d-]+\.m4s|cues\.vtt", self.client.fetch_body(url).decode())
        return b"".join(self.client.fetch_body(urljoin(url, name)) for name in names)

    def fetch_subtitles(self) -> list[str]:
        return [self.fetch_track(tag["URI"]).decode() for tag in self.list_media("SUBTITLES")]

    def count_video_frames(self, rendition: int = 0) -> int:
        return count_frames(self.fetch_track(f"{rendition}/0/playlist.m3u8"))

    def count_audio_frames(self) -> list[int]:
        return [count_frames(self.fetch_track(tag["URI"])) for tag in self.list_media("AUDIO")]


def ingest_title(cluster: LocalCluster, *paths: Path) -> tuple[SavedTitle, str]:
    """Saves `paths` as one title, named after the first. Returns it and the warnings."""
    warnings = cluster.run("ingest", *paths, "--title", paths[0].name, "--replace").stderr
    return SavedTitle(cluster, paths[0].name), warnings.replace(str(paths[0].parent), "")


def remove_codec_warnings(warnings: str) -> str:
    """Returns `warnings` without those about a codec that no browser plays."""
    return re.sub(r".* is saved, but no browser plays this codec .*\n", "", warnings)


def assert_refused(cluster: LocalCluster, path: Path, expected_cause: str) -> None:
    result = cluster.run("ingest", path, check=False)
    assert result.returncode != 0 and expected_cause in result.stderr.replace(str(path), ""), f"{path}: {result.stderr}"
