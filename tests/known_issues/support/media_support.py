"""Generates media, downloads a title over HLS, and compares both through FFmpeg."""

import re
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import LocalCluster, Playback
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.served_media import list_packets, parse_cue_time

ENCODER_OPTIONS = "-c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -pix_fmt yuv420p -c:a aac"
HLS_OPTIONS = "-f hls -hls_time 2 -hls_playlist_type vod"


def create_cluster():
    return LocalCluster("--group-size", 3, "--spares", 0)


def encode_noise(cluster, file_name, duration_s, seed=1, options=""):
    """Encodes H.264 at 25 frames/s and AAC at 48 kHz. Noise gives each packet a unique hash."""
    (cluster.directory / file_name).parent.mkdir(parents=True, exist_ok=True)
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=d={duration_s}:s=160x90,noise=alls=20:allf=t:all_seed={seed}"
        f" -f lavfi -i anoisesrc=d={duration_s}:r=48000:seed={seed} {ENCODER_OPTIONS} {options} {file_name}"
    )
    return cluster.directory / file_name


class HlsTitle:
    """Downloads the tracks of one title from the gateway."""

    def __init__(self, cluster, title):
        self.directory, self.playback = cluster.directory, Playback(cluster, title)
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
