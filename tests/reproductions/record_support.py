"""Common code of the scripts in record/."""
import contextlib
import os
import socket
import threading

from local_cluster import check_setup, format_response, run_command, send_request, wait_until


class TcpRelay:
    """Forwards connections to `target_port` on loopback until close_connections() is called."""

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


def call_headend(cluster, index, method, path, body=None):
    return send_request(cluster.headend_addresses[index], method, path, body, cluster.token)


def call_required_headend(cluster, index, method, path, body=None):
    """Returns the parsed response of head-end `index`, and raises unless its status is 200."""
    status, content = call_headend(cluster, index, method, path, body)
    check_setup(status == 200, f"{method} {path}: {format_response(status, content)}")
    return content


def relay_etcd_connection(cluster):
    """Restarts headend-1 behind a relay to etcd, after headend-0 has taken every group. Returns the relay."""
    etcd_port = int(cluster.read_config("headend-1")["etcd"]["endpoints"][0].rpartition(":")[2])
    relay, config_path = TcpRelay(etcd_port), cluster.directory / "config/headend-1.toml"
    cluster.kill_processes("headend-1")
    wait_until(lambda: {group["owner"] for group in cluster.get_status()["groups"]} == {"headend-0"}, 20, "takeover")
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}'", f":{relay.port}'"))
    cluster.start_processes("headend-1")
    wait_until(lambda: call_headend(cluster, 1, "GET", "/v1/titles")[0] == 200, 20, "start of headend-1")
    return relay


def start_with_clock_offset(cluster, offset_s, *names):
    """Starts the stopped processes `names` with wall clocks that are `offset_s` ahead."""
    library = cluster.directory / f"wall_clock_offset_{offset_s}.so"
    if not library.exists():
        run_command(
            "g++", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library, "tests/support/wall_clock_offset.cc"
        )
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_processes(*names)
    del os.environ["LD_PRELOAD"]
