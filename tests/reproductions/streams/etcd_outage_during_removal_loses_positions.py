"""A position and a revocation are lost if the owner loses contact with etcd while it commits `groups remove`.

A proxy passes the removal's transaction to etcd, and then holds all traffic for 35 s. After 30 s the owner accepts
writes again: one stream resumes in group 2 and seeks from 51 s to 11 s, and another is revoked. When the traffic
continues, the removal completes without another copy of the group's records.

Expected: each of those changes fails, or else survives the removal.
--control: the proxy holds nothing, so the changes follow the removal.
"""
import contextlib
import socket
import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, wait_until
from streams_support import LinkPlayback, sign_link


class EtcdProxy:
    """Forwards TCP connections. While `is_armed`, the next transaction clears `is_connected`."""

    def __init__(self, etcd_port):
        self.etcd_port, self.is_armed, self.is_connected = etcd_port, False, threading.Event()
        self.is_connected.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.etcd_port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_connected.wait()
                if self.is_armed and data.startswith(b"POST /v3/kv/txn"):
                    self.is_armed = False
                    self.is_connected.clear()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def is_removal_started():
    status, content = cluster.call_api("DELETE", "/v1/groups/1")
    return status == 200 or "being recorded" in format_response(status, content) or not proxy.is_connected.is_set()


with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 4) as cluster:
    etcd_port = int(cluster.read_config("headend-0")["etcd"]["endpoints"][0].rsplit(":", 1)[1])
    proxy, config_path = EtcdProxy(etcd_port), cluster.directory / "config/headend-0.toml"
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}", f":{proxy.listener.getsockname()[1]}"))
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0")
    cluster.wait_for_redundancy(2)
    film = cluster.generate_film("film.mp4", 60, 0.2, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    link = sign_link(cluster, title=next(title for title in "ab" if cluster.list_replica_groups(title) == [1]))
    playback = LinkPlayback(cluster, link)
    playback.report_position(51, "stopped")
    revoked_id = LinkPlayback(cluster, link).report_position(51, "stopped")
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(3)
    time.sleep(2)
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    time.sleep(3)
    proxy.is_armed = not IS_CONTROL
    wait_until(is_removal_started, 30, "start of the removal")
    time.sleep(35)
    report = playback.send_report(11, "stopped")
    revocation = cluster.call_api("DELETE", f"/v1/streams/{revoked_id}")
    log_message(f"report: {format_response(*report)}; revocation: {format_response(*revocation)}")
    proxy.is_connected.set()
    time.sleep(10)
    cluster.run_cli("groups", "remove", 1, check=True)
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{revoked_id}")[0] != 503, 30, "answer to a lookup")
    start_s = cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume")[1].get("start_s", -1)
    revoked_status = cluster.call_api("POST", f"/v1/streams/{revoked_id}/resume")[0]
exit_with_result(
    (report[0] != 200 or 8 <= start_s <= 11) and (revocation[0] != 200 or revoked_status == 403),
    "start_s from 8 to 11 and revoked_status=403, for changes that succeeded",
    f"start_s={start_s} after HTTP {report[0]}, and revoked_status={revoked_status} after HTTP {revocation[0]}",
)
