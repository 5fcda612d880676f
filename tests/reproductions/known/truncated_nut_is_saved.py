"""Ingest saves a NUT file that is truncated inside an AAC frame, with exit status 0 and no warning.

Expected: ingest refuses the file, which has lost half of the film, or warns.
--control: the file is truncated inside a video frame.
"""
import json

from local_cluster import IS_CONTROL, exit_with_result, run_command
from media_support import create_cluster, encode_noise

with create_cluster() as cluster:
    film = encode_noise(cluster, "film.nut", 8)
    options = f"-v error -select_streams {'v' if IS_CONTROL else 'a'} -show_entries packet=pos,size -of json"
    packets = json.loads(run_command("ffprobe", *options.split(), film))["packets"]
    saved_count = 0
    for index, packet in enumerate(packets[len(packets) // 2 :][:5]):
        truncated_path = cluster.directory / f"truncated-{index}.nut"
        truncated_path.write_bytes(film.read_bytes()[: int(packet["pos"]) + int(packet["size"]) // 2])
        is_saved, output = cluster.attempt_ingest(truncated_path)
        saved_count += is_saved and "warning" not in output
exit_with_result(saved_count == 0, "0 of 5 truncated files saved without a warning", saved_count)
