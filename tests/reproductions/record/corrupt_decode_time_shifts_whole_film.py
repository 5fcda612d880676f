"""One flipped bit in the decode time of an MPEG-TS file's first or last video frame desynchronizes the whole film.

The bit adds 2^19 ticks (5.8 s). A third case has it in two consecutive frames in the middle, as after a burst of
errors.
Expected: the middle of each title is in sync, or ingest refuses it or warns.
--control: the bit is flipped in one frame in the middle.
"""
import json
import statistics

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets, list_time_offsets

VIDEO_PID = 0x100


def corrupt_decode_times(data, frame_indexes):
    offsets = [
        offset + (5 + data[offset + 4] if data[offset + 3] & 0x20 else 4)
        for offset in range(0, len(data), 188)
        if int.from_bytes(data[offset + 1 : offset + 3], "big") == 0x4000 | VIDEO_PID
    ]
    offsets, output = [offset for offset in offsets if data[offset + 7] & 0x40], bytearray(data)
    for index in frame_indexes:
        check_setup(not data[offsets[index] + 16] & 0x20, f"the DTS of frame index={index} has bit 19 already")
        output[offsets[index] + 16] |= 0x20
    return output


with create_cluster() as cluster:
    source_path, audio_delays_s = encode_noise(cluster, "source.ts", 12, seed=2), {}
    cases = {"middle": [10]} if IS_CONTROL else {"first": [0], "last": [-1], "consecutive": [10, 11]}
    for name, frame_indexes in cases.items():
        path = cluster.directory / f"{name}.ts"
        path.write_bytes(corrupt_decode_times(source_path.read_bytes(), frame_indexes))
        result = cluster.run_cli("ingest", path, "--json")
        if result.returncode or json.loads(result.stdout)[0]["warnings"]:
            continue
        title = HlsTitle(cluster, name)
        video_offset_s = statistics.median(
            list_time_offsets(list_packets(source_path, "v:0"), title.list_video_packets())
        )
        audio_offset_s = statistics.median(
            list_time_offsets(list_packets(source_path, "a:0"), title.list_audio_packets())
        )
        audio_delays_s[name] = round(audio_offset_s - video_offset_s, 2)
exit_with_result(
    all(abs(delay_s) < 0.1 for delay_s in audio_delays_s.values()),
    "audio delays below 0.1 s",
    f"audio_delays_s={audio_delays_s}",
)
