"""TCP proxies on loopback that delay, inspect or cut connections. A test that uses one must be `isolated`."""

import contextlib
import os
import socket
import subprocess
import threading
import time

from tests.support.api_calls import call_headend, poll_status
from tests.support.http_requests import send_request
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY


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


def relay_etcd_connection(cluster):
    """Restarts headend-1 behind a relay to etcd, after headend-0 has taken every group. Returns the relay."""
    etcd_port = int(cluster.read_config("headend-1")["etcd"]["endpoints"][0].rpartition(":")[2])
    relay, config_path = TcpRelay(etcd_port), cluster.directory / "config/headend-1.toml"
    cluster.kill_processes("headend-1")
    wait_until(lambda: {group["owner"] for group in poll_status(cluster)["groups"]} == {"headend-0"}, "takeover", 20)
    config_path.write_text(config_path.read_text().replace(f":{etcd_port}'", f":{relay.port}'"))
    cluster.start_processes("headend-1")
    wait_until(lambda: call_headend(cluster, 1, "GET", "/v1/titles")[0] == 200, "start of headend-1", 20)
    return relay


def forward_bytes(source, target, inspect_data):
    try:
        while (data := source.recv(65536)) and inspect_data(data):
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def spawn_cli_through_proxy(cluster, inspect_data, *arguments):
    """Starts a command that reaches the first head-end through a TCP proxy.

    `inspect_data` gets each chunk of either direction before it is forwarded. It may block, and returns False to drop
    the chunk and close the connection.
    """
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(cluster.headend_addresses[0].rsplit(":", 1))
            for source, target in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=(source, target, inspect_data), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    command = [
        PROGRAM_DIRECTORY / "stripecast",
        "--headend",
        f"http://127.0.0.1:{listener.getsockname()[1]}",
        *arguments,
    ]
    cluster.children.append(child := subprocess.Popen(command, env={**os.environ, "STRIPECAST_TOKEN": cluster.token}))
    return child


class TcpProxy:
    """Forwards connections to `target_port` on loopback. Data is held back while the event `forwarding` is clear."""

    def __init__(self, target_port):
        self.target_port, self.listener = target_port, socket.create_server(("127.0.0.1", 0))
        self.port, self.forwarding = self.listener.getsockname()[1], threading.Event()
        self.forwarding.set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            with contextlib.suppress(OSError):
                pair = [self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target_port))]
                for direction in (pair, pair[::-1]):
                    direction[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=direction, daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.delay_data(data)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def delay_data(self, data):
        self.forwarding.wait()


def forward_with_delay(source, destination, delay_s):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(delay_s)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def accept_delayed_connections(listener, target_address, delay_s):
    host, port = target_address.rsplit(":", 1)
    while True:
        with contextlib.suppress(OSError):
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            for arguments in ((client, server, 0), (server, client, delay_s)):
                threading.Thread(target=forward_with_delay, args=arguments, daemon=True).start()


def restart_gateway_with_proxy(cluster, delay_s):
    """Makes gateway-0 receive each response of the only head-end `delay_s` later."""
    listener, [headend_address] = socket.create_server(("127.0.0.1", 0)), cluster.headend_addresses
    threading.Thread(target=accept_delayed_connections, args=(listener, headend_address, delay_s), daemon=True).start()
    config_path = cluster.directory / "config/gateway-0.toml"
    config_path.write_text(config_path.read_text().replace(headend_address, f"127.0.0.1:{listener.getsockname()[1]}"))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, "gateway")
