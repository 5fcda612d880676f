"""If a node is dead at the upgrade from 0.2.0 and no spare replaces it, a stopped stream cannot resume.

The script clears `has_spare_copies` in every position log, which is how 0.2.0 leaves them, and starts seven of the
eight nodes.
Expected: a resume succeeds at the stored position, because only one node has failed.
--control: the logs keep that flag.
"""
import re
import struct
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, format_response, wait_until
from streams_support import encode_position_frame

# The encoding of PositionFrame.catch_up_mark, up to the value of its last field.
MARK_PATTERN = re.compile(rb"(\x22.\x09.{8}\x10[\x80-\xff]*[\x00-\x7f]\x18.\x20)\x01", re.DOTALL)


def clear_spare_copy_flags(path):
    """Returns the number of frames that had the flag."""
    content, offset, flag_count = bytearray(path.read_bytes()), 0, 0
    while length := struct.unpack_from("<I", content, offset + 8)[0]:
        message, count = MARK_PATTERN.subn(lambda match: match[1] + b"\0", bytes(content[offset + 12 :][:length]))
        content[offset : offset + 12 + length] = encode_position_frame(message)
        offset, flag_count = offset + 12 + length, flag_count + count
    path.write_bytes(content)
    return flag_count


with LocalCluster("--spares", 0) as cluster:
    node_names = cluster.list_group_nodes(0)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes(*node_names)
    for name in [] if IS_CONTROL else node_names:
        log_paths = (cluster.directory / "data" / name).glob("positions/log-*")
        check_setup(sum(map(clear_spare_copy_flags, log_paths)), f"{name} has no flag")
    cluster.start_processes(*node_names[:-1])
    wait_until(lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, 40, "admission")
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 5, interval_s=1)
    status, content = cluster.call_api("POST", resume_path)
exit_with_result(
    status == 200 and 28 <= content["start_s"] <= 31, "HTTP 200 at 28 to 31 s", format_response(status, content)
)
