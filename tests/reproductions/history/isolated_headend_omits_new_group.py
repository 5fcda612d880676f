"""A head-end that cannot reach etcd acknowledges a revocation that misses every group added since.

headend-1 reaches etcd through a TCP relay, which stops. The operator adds a group and saves a title there, and a
customer plays it. headend-1 still passes /healthz, and reaches every node and the other head-end.
Expected: on headend-1, the account's lists have the stream or fail, and its revocation ends the playback or fails.
--control: the relay keeps running.
"""
import contextlib
import socket
import threading
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request, wait_until


class TcpRelay:
    def __init__(self, target_port):
        self.target_port, self.sockets = target_port, [socket.create_server(("127.0.0.1", 0))]
        self.port = self.sockets[0].getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                pair = [self.sockets[0].accept()[0], socket.create_connection(("127.0.0.1", self.target_port))]
                self.sockets += pair
                for direction in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=direction, daemon=True).start()

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                target.sendall(content)

    def close_connections(self):
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


with LocalCluster("--headends", 2, "--spares", 8) as cluster:
    film = cluster.generate_film("film.mp4", 60, 0.3, 1)
    cluster.ingest_title("old", film)
    etcd_port = int(cluster.read_config("headend-1")["etcd"]["endpoints"][0].rpartition(":")[2])
    relay, config_path = TcpRelay(etcd_port), cluster.directory / "config/headend-1.toml"
    cluster.kill_processes("headend-1")
    wait_until(lambda: [group["owner"] for group in cluster.get_status()["groups"]] == ["headend-0"], 20, "takeover")
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}'", f":{relay.port}'"))
    cluster.start_processes("headend-1")
    address = cluster.headend_addresses[1]
    wait_until(lambda: send_request(address, "GET", "/v1/titles", None, cluster.token)[0] == 200, 20, "start")
    if not IS_CONTROL:
        relay.close_connections()
    time.sleep(12)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.ingest_title("new", film)
    check_setup(cluster.list_replica_groups("new") == [1], "the title is not in the new group")
    link_path = cluster.call_api("POST", "/v1/urls", {"title": "new", "account": "customer"})[1]["link_path"]
    status, playback = send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=30)
    check_setup(status == 200, f"playback: {playback}")

    problems = []
    for name in ("streams", "positions"):
        status, content = send_request(address, "GET", f"/v1/accounts/customer/{name}", None, cluster.token)
        if status == 200 and not content["streams"]:
            problems.append(f"an empty list of {name}")
    status, _ = send_request(address, "DELETE", "/v1/accounts/customer/streams", None, cluster.token)
    time.sleep(5)
    segment_path = urljoin(link_path, playback["url"]) + "0/0/10.m4s"
    if status == 200 and send_request(cluster.gateway_address, "GET", segment_path)[0] == 200:
        problems.append("a segment 5 s after the acknowledged revocation")
exit_with_result(not problems, "complete answers or errors from headend-1", ", ".join(problems) or "the same")
