"""A position file that disappears while its node is stopped, as after an fsck, is never noticed or restored.

Two nodes of a group of three lose the same bucket file, one after the other, and the group is `full` after each. Then
the third node dies.
Expected: the archived stream is still found, or the lookup fails with 503.
--control: the file is corrupt instead of missing, and a listing reads it after each start.
"""
import struct
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response
from streams_support import add_archived_positions

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    add_archived_positions(cluster, records_per_bucket=1, age_s=86400)
    nodes = cluster.list_group_nodes(0)
    paths = [cluster.directory / "data" / name / "positions/bucket-0100" for name in nodes]
    content = paths[0].read_bytes()
    [stream_id] = struct.unpack_from("<Q", content, content.index(b"\x09\x00\x00", 12) + 1)
    stream_path = f"/v1/streams/{stream_id:016x}"
    time.sleep(2)
    check_setup(cluster.call_api("GET", stream_path)[0] == 200, "the archived stream is not found before the faults")
    for name, path in zip(nodes[:2], paths):
        cluster.kill_processes(name)
        path.unlink()
        if IS_CONTROL:
            path.write_bytes(content[:-1] + b"\xff")
        cluster.start_processes(name)
        time.sleep(4)
        cluster.call_api("GET", "/v1/accounts/customer/positions")
        time.sleep(3)
        cluster.wait_for_redundancy(1)
    cluster.kill_processes(nodes[2])
    time.sleep(2)
    response = cluster.call_api("GET", stream_path)
exit_with_result(response[0] in (200, 503), "HTTP 200 or 503", format_response(*response))
