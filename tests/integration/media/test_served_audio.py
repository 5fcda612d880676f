"""The served audio has the source's frames and attributes."""

import array
import json
import re
import struct
import subprocess

from tests.support.gateway_playback import parse_playlist_uris, start_playback
from tests.support.media_files import ENCODER_OPTIONS, encode_noise, encode_test_pattern, run_ffmpeg
from tests.support.programs import run_command
from tests.support.served_media import HlsTitle, list_packets
from tests.support.title_transfers import attempt_ingest, ingest_title

AUDIO_PID, SWITCH_INDEX = 0x101, 3


def create_box(box_type, body):
    return struct.pack(">I4s", len(body) + 8, box_type) + body


def read_audio_entry(content):
    offset = content.rindex(b"mp4a") - 4
    return content[offset:][: int.from_bytes(content[offset : offset + 4])]


def replace_audio_boxes(content, bodies, is_audio=False):
    output = b""
    while content:
        size, box_type = struct.unpack_from(">I4s", content)
        body, content = content[8:size], content[size:]
        if box_type in (b"moov", b"trak", b"mdia", b"minf", b"stbl"):
            body = replace_audio_boxes(body, bodies, b"mp4a" in body)
        output += create_box(box_type, bodies.get(box_type, body) if is_audio else body)
    return output


def probe_audio(path, entries):
    return json.loads(
        run_command("ffprobe", "-v", "error", "-select_streams", "a", "-show_entries", entries, "-of", "json", path)
    )


def test_served_audio_has_longest_aac_format(start_cluster):
    """An MP4 file has two AAC sample descriptions: 2 s of mono at 22.05 kHz, then 20 s of 5.1 at 48 kHz.
    Expected (docs/media.md): the track has the format that lasts longest.
    """
    cluster = start_cluster(group_size=3, spares=0)
    directory = cluster.directory
    for index, (duration_s, options) in enumerate([(2, "-ac 1 -ar 22050"), (20, "-af aformat=cl=5.1")]):
        inputs = f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -f lavfi -i anoisesrc=d={duration_s}:r=48000"
        run_ffmpeg(cluster, f"{inputs} {ENCODER_OPTIONS} {options} part-{index}.ts")
        run_ffmpeg(cluster, f"-i part-{index}.ts -c copy part-{index}.mp4")
    (directory / "parts.txt").write_text("file part-0.ts\nfile part-1.ts\n")
    run_ffmpeg(cluster, "-f concat -i parts.txt -c copy film.ts")
    run_ffmpeg(cluster, "-i film.ts -c copy film.mp4")
    offsets = [int(packet["pos"]) for packet in probe_audio(directory / "film.mp4", "packet=pos")["packets"]]
    intro_frame_count = len(probe_audio(directory / "part-0.mp4", "packet=pos")["packets"])
    entries = b"".join(read_audio_entry((directory / f"part-{index}.mp4").read_bytes()) for index in range(2))
    bodies = {
        b"stsd": struct.pack(">II", 0, 2) + entries,
        b"stsc": struct.pack(">8I", 0, 2, 1, 1, 1, intro_frame_count + 1, 1, 2),
        b"stco": struct.pack(f">{len(offsets) + 2}I", 0, len(offsets), *offsets),
    }
    (directory / "film.mp4").write_bytes(replace_audio_boxes((directory / "film.mp4").read_bytes(), bodies))
    source = directory / ("film.mp4")
    last_frame = probe_audio(source, "frame=channels")["frames"][-1]
    assert last_frame["channels"] == 6, f"the source ends with {last_frame}"
    is_saved, output = attempt_ingest(cluster, source)
    assert is_saved, output
    cluster.run("export", "film", "-o", directory / "exported")
    channel_count = probe_audio(directory / "exported", "frame=channels")["frames"][-1]["channels"]
    assert channel_count == 6, f"channel_count={channel_count} after: {output}"


def count_audio_frames(path):
    command = ["ffmpeg", "-v", "quiet", "-i", path, "-map", "0:a:0", "-f", "framecrc", "-"]
    output = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    return sum(not line.startswith("#") for line in output.splitlines())


def test_served_audio_has_channel_layout_from_start_time(start_cluster):
    """FFmpeg writes such a program config element for the layout 5.1(side), which is that of every decoded AC-3 5.1
    track.
    Expected: the audio of the output decodes.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    film = encode_test_pattern(cluster, "film.ts", 12, "-af aformat=channel_layouts=5.1(side)")
    assert count_audio_frames(film) > 500, "the source's audio does not decode"
    ingest_title(cluster, "film", film)
    cluster.run("play", "film", "--from", 7, "-o", cluster.directory / "output.ts")
    frame_count = count_audio_frames(cluster.directory / "output.ts")
    assert frame_count > 200, frame_count


def measure_tone_duration(path):
    """Returns the seconds of decoded audio whose zero crossings match 1,000 Hz, in windows of 0.1 s."""
    command = ["ffmpeg", "-i", path, *"-vn -ac 1 -ar 48000 -f s16le -".split()]
    samples = array.array("h", subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout)
    windows = (samples[offset : offset + 4800] for offset in range(0, len(samples), 4800))
    return (
        sum(95 <= sum(left < 0 <= right for left, right in zip(window, window[1:])) <= 105 for window in windows) / 10
    )


def test_served_audio_follows_aac_format_change(start_cluster):
    """Each half of the film has a 1,000 Hz tone of 4 s.
    Expected: the HLS audio has 8 s of that tone, as the source does.
    """
    cluster = start_cluster(group_size=3, spares=0)
    for index, audio_format in enumerate(["-ar 48000 -ac 2", "-ar 24000 -ac 1"]):
        inputs = "-f lavfi -i testsrc2=d=4:s=160x90 -f lavfi -i sine=f=1000:d=4"
        run_ffmpeg(cluster, f"{inputs} {ENCODER_OPTIONS} {audio_format} part-{index}.ts")
    (cluster.directory / "parts.txt").write_text("file part-0.ts\nfile part-1.ts\n")
    run_ffmpeg(cluster, "-f concat -i parts.txt -c copy film.ts")
    assert measure_tone_duration(cluster.directory / "film.ts") >= 7.5, "the source lacks the tone"
    is_saved, output = attempt_ingest(cluster, cluster.directory / "film.ts")
    assert is_saved, output
    title = HlsTitle(cluster, "film")
    tone_duration_s = measure_tone_duration(title.download_track(title.list_media_uris("AUDIO")[0]))
    assert tone_duration_s >= 7.5, f"tone_duration_s={tone_duration_s}"


def test_served_audio_is_independent_of_video_requests(start_cluster):
    """Trigger: two renditions have constant-bitrate AC-3 with equal settings and labels, but different content, such
    as two mixes.
    Expected: "the one with the lowest bitrate supplies it", so the segment's bytes are always the same.
    """
    cluster = start_cluster(group_size=3, spares=0)
    for name, size, frequency in (("low", "160x90", 440), ("high", "320x180", 880)):
        inputs = f"-f lavfi -i testsrc2=d=10:s={size} -f lavfi -i sine=d=10:r=48000:f={frequency}"
        run_ffmpeg(cluster, f"{inputs} -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -c:a ac3 {name}.mp4")
    ingest_title(cluster, "film", cluster.directory / "low.mp4", cluster.directory / "high.mp4")
    segments = set()
    for rendition in (0, 1):
        playback = start_playback(cluster, "film")
        playback.fetch_required_file(f"{rendition}/0/1.m4s")
        segments.add(playback.fetch_required_file("0/1/1.m4s"))
    assert len(segments) == 1, len(segments)


def interleave_audio(path):
    """Moves the last transport packet of each audio PES packet behind the video that follows it."""
    data, packets, last_audio_index = path.read_bytes(), [], None
    for offset in range(0, len(data), 188):
        packet = data[offset : offset + 188]
        if int.from_bytes(packet[1:3]) & 0x1FFF == AUDIO_PID:
            if packet[1] & 0x40 and last_audio_index is not None:
                packets.append(packets.pop(last_audio_index))
            last_audio_index = len(packets)
        packets.append(packet)
    path.write_bytes(b"".join(packets))


def test_served_audio_is_complete_after_quality_change(start_cluster):
    """Broadcast multiplexers interleave the transport packets of audio and video, so this holds at nearly every unit
    boundary. The gateway reads the audio from the new rendition with a new demuxer, which lacks the start of that
    PES packet. The player fetches each video and audio segment in order, and changes the video rendition once.
    Expected: the audio segments have every frame of the source.
    """
    cluster = start_cluster(group_size=3, spares=0)
    films = [encode_noise(cluster, f"crf{crf}.ts", 40, options=f"-crf {crf} -aac_coder fast") for crf in (30, 23)]
    source_digests = [digest for _, digest in list_packets(films[0], "a:0")]
    for film in films:
        interleave_audio(film)
        assert [digest for _, digest in list_packets(film, "a:0")] == source_digests, "the audio has changed"
    ingest_title(cluster, "film", *films)
    playback = HlsTitle(cluster, "film").playback
    audio_data = playback.fetch_required_file("0/1/init.mp4")
    for index, uri in enumerate(parse_playlist_uris(playback.fetch_required_file("0/1/playlist.m3u8"))):
        playback.fetch_required_file(f"{int(index >= SWITCH_INDEX)}/0/{uri}")
        audio_data += playback.fetch_required_file(f"0/1/{uri}")
    (cluster.directory / "audio.mp4").write_bytes(audio_data)
    frame_count = len(list_packets(cluster.directory / "audio.mp4", "a:0"))
    assert frame_count == len(source_digests), frame_count


def test_served_audio_keeps_default_language(start_cluster):
    """A film has English AAC, French AC-3 with the default flag, and French AAC. HLS players must start in French.
    Expected: each audio track with DEFAULT=YES is French, and there is one.
    """
    cluster = start_cluster(group_size=3, spares=0)
    options = "-map 0 -map 1 -map 1 -map 1 -c:v libx264 -g 50 -c:a aac -c:a:1 ac3 -ac:a:1 6"
    for index, language in enumerate(["eng", "fra", "fra"]):
        disposition = "default" if index == 1 else "0"
        options += f" -metadata:s:a:{index} language={language} -disposition:a:{index} {disposition}"
    run_ffmpeg(cluster, f"-f lavfi -i testsrc2=d=6:s=160x90 -f lavfi -i sine=d=6:r=48000 {options} film.mkv")
    ingest_title(cluster, "film", cluster.directory / "film.mkv")
    playlist = start_playback(cluster, "film").fetch_required_file("master.m3u8").decode()
    print(playlist)
    defaults = dict(re.findall(r'TYPE=AUDIO,GROUP-ID="(\w+)".*LANGUAGE="(\w+)",DEFAULT=YES', playlist))
    assert set(defaults.values()) == {"fr"}, f"languages_by_group={defaults}"
