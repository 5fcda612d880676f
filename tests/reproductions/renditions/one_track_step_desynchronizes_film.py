"""Expected: if the timestamps of one track of MPEG-TS go back, video and audio stay synchronized (docs/media.md).

Case `splice`: a clip whose audio outlasts its video by 2 s is followed by one whose clock continues from the video.
Case `bit_error`: one audio PES header has a timestamp that is 2^19 ticks (5.8 s) too high.
The end of each title must be in sync, or ingest must refuse it. With --control, both files lack these properties.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import ENCODER_OPTIONS, HlsTitle, create_cluster, encode_noise, measure_audio_delay

AUDIO_PID = 0x101


def set_timestamp_bit(data):
    """Sets bit 19 in the first audio PTS after a tenth of the file that lacks it."""
    for offset in range(len(data) // 1880 * 188, len(data), 188):
        if int.from_bytes(data[offset + 1 : offset + 3], "big") == 0x4000 | AUDIO_PID:
            index = offset + (5 + data[offset + 4] if data[offset + 3] & 0x20 else 4) + 11
            if not data[index] & 0x20:
                return data[:index] + bytes([data[index] | 0x20]) + data[index + 1 :]
    raise RuntimeError("setup failed: no audio PTS lacks bit 19")


with create_cluster() as cluster:
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=d=4:s=160x90 -f lavfi -i anoisesrc=d={4 if IS_CONTROL else 6}:r=48000:seed=9"
        f" {ENCODER_OPTIONS} first.ts"
    )
    source_path = encode_noise(cluster, "second.ts", 20, options="-output_ts_offset 4.1")
    intact_path = encode_noise(cluster, "intact.ts", 20, seed=2)
    cases = {
        "splice": (source_path, (cluster.directory / "first.ts").read_bytes() + source_path.read_bytes()),
        "bit_error": (intact_path, (bytes if IS_CONTROL else set_timestamp_bit)(intact_path.read_bytes())),
    }
    audio_delays_s = {}
    for name, (reference_path, data) in cases.items():
        (cluster.directory / f"{name}.ts").write_bytes(data)
        if cluster.attempt_ingest(cluster.directory / f"{name}.ts")[0]:
            title = HlsTitle(cluster, name)
            delay_s = measure_audio_delay(reference_path, title.list_video_packets(), title.list_audio_packets())
            audio_delays_s[name] = round(delay_s, 2)
    is_fixed = all(abs(delay_s) < 0.1 for delay_s in audio_delays_s.values())
    exit_with_result(is_fixed, "audio delays below 0.1 s", f"audio_delays_s={audio_delays_s}")
