"""Common code of the scripts in known/."""
import contextlib
import socket
import threading
from urllib.parse import urljoin

from local_cluster import Playback, check_setup, format_response, send_request


def call_required_api(cluster, method, path, body=None):
    """Returns the parsed response, and raises unless its status is 200."""
    status, content = cluster.call_api(method, path, body)
    check_setup(status == 200, f"{method} {path}: {format_response(status, content)}")
    return content


def list_owners(cluster):
    return [group["owner"] for group in cluster.get_status()["groups"]]


class LinkPlayback(Playback):
    """A playback of `link`, a response of POST /v1/urls. `path` is None if the start was refused with `status`."""

    def __init__(self, cluster, link, **request):
        self.address, self.path = cluster.gateway_address, None
        self.status, content = send_request(
            self.address, "POST", link["link_path"] + "playbacks", request, timeout_s=20
        )
        if self.status == 200:
            self.stream_id, self.path = content["stream_id"], urljoin(link["link_path"], content["url"])

    def can_fetch_segment(self, segment_index):
        return bool(self.path) and self.fetch_file(f"0/0/{segment_index}.m4s")[0] == 200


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


def get_port(address):
    return int(address.rpartition(":")[2])


def replace_in_config(cluster, name, old_text, new_text):
    path = cluster.directory / f"config/{name}.toml"
    check_setup(old_text in path.read_text(), f"{path.name} lacks old_text={old_text!r}")
    path.write_text(path.read_text().replace(old_text, new_text))
