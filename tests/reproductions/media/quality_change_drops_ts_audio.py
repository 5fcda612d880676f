"""A change of quality drops audio frames if an MPEG-TS audio PES packet spans two units.

Broadcast multiplexers interleave the transport packets of audio and video, so this holds at nearly every unit boundary.
The gateway reads the audio from the new rendition with a new demuxer, which lacks the start of that PES packet.
The player fetches each video and audio segment in order, and changes the video rendition once.
Expected: the audio segments have every frame of the source.
--control: the player does not change the rendition.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result, parse_playlist_uris
from media_support import HlsTitle, create_cluster, encode_noise, list_packets

AUDIO_PID, SWITCH_INDEX = 0x101, 3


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


with create_cluster() as cluster:
    films = [encode_noise(cluster, f"crf{crf}.ts", 40, options=f"-crf {crf} -aac_coder fast") for crf in (30, 23)]
    source_digests = [digest for _, digest in list_packets(films[0], "a:0")]
    for film in films:
        interleave_audio(film)
        check_setup([digest for _, digest in list_packets(film, "a:0")] == source_digests, "the audio has changed")
    cluster.ingest_title("film", *films)
    playback = HlsTitle(cluster, "film").playback
    audio_data = playback.fetch_required_file("0/1/init.mp4")
    for index, uri in enumerate(parse_playlist_uris(playback.fetch_required_file("0/1/playlist.m3u8"))):
        playback.fetch_required_file(f"{int(index >= SWITCH_INDEX and not IS_CONTROL)}/0/{uri}")
        audio_data += playback.fetch_required_file(f"0/1/{uri}")
    (cluster.directory / "audio.mp4").write_bytes(audio_data)
    frame_count = len(list_packets(cluster.directory / "audio.mp4", "a:0"))
exit_with_result(frame_count == len(source_digests), f"{len(source_digests)} audio frames", frame_count)
