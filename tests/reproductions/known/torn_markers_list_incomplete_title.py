"""An unacknowledged ingest is listed with only one of its two renditions after a power loss and a loss of etcd.

All servers and the client are killed before the response to the publish arrives. To model torn writes, each node's
markers.log is truncated inside the second rendition's commit marker. Then etcd is wiped.
Expected: the title is not listed, or both renditions can be exported.
--control: the logs are truncated inside the first commit marker.
"""
import shutil
import struct
import subprocess
import threading

from known_support import TcpProxy, get_port
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

TITLE = "unacknowledged-film"


class PublishProxy(TcpProxy):
    has_request, response_arrived = False, threading.Event()

    def delay_data(self, data):
        self.has_request |= b"/publish HTTP/" in data
        if self.has_request and data.startswith(b"HTTP/"):
            self.response_arrived.set()
            threading.Event().wait()


def truncate_inside_marker(path, marker_index):
    content, offset, midpoints = path.read_bytes(), 0, []
    while offset < len(content):
        end_offset = offset + 12 + struct.unpack_from("<I", content, offset + 8)[0]
        if TITLE.encode() in content[offset:end_offset]:
            midpoints.append((offset + end_offset) // 2)
        offset = end_offset
    check_setup(len(midpoints) == 2, f"{path} has {len(midpoints)} markers")
    path.write_bytes(content[: midpoints[marker_index]])


with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    nodes, proxy = cluster.list_group_nodes(0), PublishProxy(get_port(cluster.headend_addresses[0]))
    films = [cluster.generate_film(f"{bitrate}.mp4", 10, bitrate, 1) for bitrate in (0.2, 0.4)]
    arguments = ["--headend", f"http://127.0.0.1:{proxy.port}", "ingest", *films, "--title", TITLE]
    ingest = cluster.spawn_cli(*arguments, stdout=subprocess.DEVNULL)
    check_setup(proxy.response_arrived.wait(30), "no response to the publish")
    ingest.kill()
    cluster.kill_processes("headend-0", "etcd-0", *nodes)
    for name in nodes:
        truncate_inside_marker(cluster.directory / "data" / name / "markers.log", 0 if IS_CONTROL else 1)
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes("etcd-0", "headend-0", *nodes)
    cluster.wait_for_redundancy(1)
    cluster.wait_for_catalog()
    titles = cluster.list_titles()
    exit_statuses = [
        cluster.run_cli("export", TITLE, "--rendition", rendition, "-o", cluster.directory / "export.mp4").returncode
        for rendition in range(2)
    ]
exit_with_result(
    not titles or exit_statuses == [0, 0],
    "no title, or two exports",
    f"titles={titles} export exit_statuses={exit_statuses}",
)
