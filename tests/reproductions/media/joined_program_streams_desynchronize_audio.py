"""In MPEG-PS with timestamp resets, the remuxed audio drifts from the video at each reset.

The file joins 20 VOB clips. Each clip's AC-3 audio is 16 ms longer than its video, because it has whole frames.
Expected: in the export, the last clip's audio is within 0.1 s of its video, or ingest refuses the file or warns.
--control: the file has one clip.
"""
import json

from local_cluster import IS_CONTROL, exit_with_result, run_command
from media_support import create_cluster, encode_noise, list_packets, list_time_offsets

CLIP_COUNT = 1 if IS_CONTROL else 20
EXPECTED = "an audio delay under 0.1 s, a refusal or a warning"


def list_ac3_packets(path):
    options = "-v error -select_streams a:0 -show_data_hash md5 -show_entries packet=pts_time,data_hash -of json"
    packets = json.loads(run_command("ffprobe", *options.split(), path))["packets"]
    return [(float(packet["pts_time"]), packet["data_hash"]) for packet in packets if "pts_time" in packet]


with create_cluster() as cluster:
    with open(cluster.directory / "film.vob", "wb") as film:
        for index in range(CLIP_COUNT):
            clip = encode_noise(cluster, "clip.vob", 2, index + 1, "-c:v mpeg2video -q:v 4 -c:a ac3")
            film.write(clip.read_bytes())
    is_saved, output = cluster.attempt_ingest(film.name)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    export = cluster.directory / "export.mp4"
    cluster.run_cli("export", "film", "-o", export, check=True)
    video_offset_s = list_time_offsets(list_packets(clip, "v:0"), list_packets(export, "v:0"))[-10]
    audio_delay_s = list_time_offsets(list_ac3_packets(clip), list_ac3_packets(export))[-10] - video_offset_s
exit_with_result(abs(audio_delay_s) < 0.1, EXPECTED, f"audio_delay_s={audio_delay_s:.3f} and no warning")
