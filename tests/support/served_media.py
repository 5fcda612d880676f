"""Downloads a title over HLS, and compares it with its source through FFmpeg."""

import re
import subprocess
from collections import Counter
from urllib.parse import urljoin

from tests.support.gateway_playback import parse_playlist_uris, start_playback


def list_packets(path, stream):
    """Returns (presentation time in seconds, hash) of each decoded video frame or raw AAC packet of `stream`."""
    options = "-vsync passthrough -enc_time_base 1/90000" if stream.startswith("v") else "-c copy -bsf:a aac_adtstoasc"
    command = [
        "ffmpeg",
        "-v",
        "error",
        "-copyts",
        "-i",
        path,
        "-map",
        f"0:{stream}",
        *options.split(),
        "-f",
        "framemd5",
    ]
    text = subprocess.run([*command, "-"], stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    time_base = re.search(r"#tb 0: (\d+)/(\d+)", text)
    rows = [line.split(",") for line in text.splitlines() if not line.startswith("#")]
    return [(int(row[2]) * int(time_base[1]) / int(time_base[2]), row[5].strip()) for row in rows]


def list_time_offsets(source_packets, served_packets):
    """Returns the served time minus the source time for each packet that both lists have."""
    counts = Counter(digest for _, digest in source_packets)
    source_times = {digest: time_s for time_s, digest in source_packets if counts[digest] == 1}
    return [time_s - source_times[digest] for time_s, digest in served_packets if digest in source_times]


def measure_audio_delay(source_path, video_packets, audio_packets):
    """Returns the seconds by which the served audio of the end of `source_path` follows its served video."""
    video_offsets = list_time_offsets(list_packets(source_path, "v:0"), video_packets)
    audio_offsets = list_time_offsets(list_packets(source_path, "a:0")[:-10], audio_packets)
    assert video_offsets and audio_offsets, f"the title has no packets of source_path={source_path}"
    return audio_offsets[-1] - video_offsets[-1]


def parse_cue_time(text):
    return sum(float(field) * 60**index for index, field in enumerate(reversed(text.split(":"))))


class HlsTitle:
    """Downloads the tracks of one title from the gateway."""

    def __init__(self, cluster, title):
        self.directory, self.playback = cluster.directory, start_playback(cluster, title)
        self.master_playlist = self.playback.fetch_required_file("master.m3u8").decode()

    def list_media_uris(self, media_type):
        return re.findall(rf'^#EXT-X-MEDIA:TYPE={media_type},.*URI="([^"]+)"', self.master_playlist, re.MULTILINE)

    def download_track(self, playlist_uri):
        playlist = self.playback.fetch_required_file(playlist_uri)
        uris = re.findall(r'#EXT-X-MAP:URI="([^"]+)"', playlist.decode()) + parse_playlist_uris(playlist)
        base_path, path = urljoin(self.playback.path, playlist_uri), self.directory / "served-track"
        path.write_bytes(b"".join(self.playback.fetch_required_file(urljoin(base_path, uri)) for uri in uris))
        return path

    def list_video_packets(self, variant_index=0):
        return list_packets(self.download_track(self.playback.list_variants()[variant_index]), "v:0")

    def list_audio_packets(self, track_index=0):
        return list_packets(self.download_track(self.list_media_uris("AUDIO")[track_index]), "a:0")

    def list_cues(self, track_index=0):
        """Returns (start time in seconds, text) of each cue."""
        text = self.download_track(self.list_media_uris("SUBTITLES")[track_index]).read_text(encoding="utf-8")
        cues = re.findall(r"^([\d:.]+) --> .*\n((?:.+\n?)+)", text, re.MULTILINE)
        return [(parse_cue_time(start_time), cue_text.strip()) for start_time, cue_text in cues]
