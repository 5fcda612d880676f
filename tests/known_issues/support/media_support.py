"""Generates media, downloads a title over HLS, and compares both through FFmpeg."""

import re
import subprocess
from collections import Counter
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import LocalCluster, Playback, check_setup, parse_playlist_uris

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
    check_setup(video_offsets and audio_offsets, f"the title has no packets of source_path={source_path}")
    return audio_offsets[-1] - video_offsets[-1]


def parse_cue_time(text):
    return sum(float(field) * 60**index for index, field in enumerate(reversed(text.split(":"))))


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


def rewrite_video_pes(source_path, output_path, transform):
    """Copies an MPEG-TS file from FFmpeg with other video PES packets.

    `transform` gets a list with (PES header, payload) of each frame, and returns a list of such pairs for each frame.
    """
    data, video_pid = source_path.read_bytes(), 0x100
    items, pes_packets = [], []  # An item is a packet of another PID, or an index in pes_packets.
    for offset in range(0, len(data), 188):
        packet = data[offset : offset + 188]
        if int.from_bytes(packet[1:3]) & 0x1FFF != video_pid:
            items.append(packet)
            continue
        if packet[1] & 0x40:
            items.append(len(pes_packets))
            pes_packets.append(b"")
        pes_packets[-1] += packet[5 + packet[4] if packet[3] & 0x20 else 4 :]
    frames = transform([(pes[: 9 + pes[8]], pes[9 + pes[8] :]) for pes in pes_packets])
    output, continuity_counter = bytearray(), 0
    for item in items:
        if isinstance(item, bytes):
            output += item
            continue
        for header, payload in frames[item]:
            pes = header + payload
            for offset in range(0, len(pes), 184):
                chunk = pes[offset : offset + 184]
                padding_size = 184 - len(chunk)
                flags = (0x30 if padding_size else 0x10) | continuity_counter % 16
                output += bytes([0x47, (0 if offset else 0x40) | video_pid >> 8, video_pid & 0xFF, flags])
                output += bytes([max(padding_size - 1, 0), 0]).ljust(184, b"\xff")[:padding_size] + chunk
                continuity_counter += 1
    output_path.write_bytes(output)
    return output_path
