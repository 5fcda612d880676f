"""The output of `play --from` is undecodable for MPEG-TS whose H.264 parameter sets are only at its start.

The init segment has only the PAT and the PMT. The same title decodes over HLS.
Expected: the output from 4 s of a film of 6 s has 50 decodable frames, or ingest refuses the file or warns.
--control: each keyframe repeats the parameter sets.
"""
import re

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import create_cluster, encode_noise, list_packets, rewrite_video_pes

PARAMETER_SET = re.compile(rb"\x00?\x00\x00\x01[\x67\x68].*?(?=\x00?\x00\x00\x01)", re.DOTALL)
EXPECTED = "at least 50 frames, a refusal or a warning"


def remove_repeated_parameter_sets(frames):
    return [[frames[0]]] + [[(header, PARAMETER_SET.sub(b"", payload))] for header, payload in frames[1:]]


with create_cluster() as cluster:
    film = encode_noise(cluster, "film.ts", 6)
    if not IS_CONTROL:
        rewrite_video_pes(film, film, remove_repeated_parameter_sets)
    check_setup(len(list_packets(film, "v:0")) == 150, "the source does not decode")
    is_saved, output = cluster.attempt_ingest(film)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    cluster.run_cli("play", "film", "--from", 4.5, "-o", cluster.directory / "played.ts", check=True)
    frame_count = len(list_packets(cluster.directory / "played.ts", "v:0"))
exit_with_result(frame_count >= 50, EXPECTED, f"frame_count={frame_count}")
