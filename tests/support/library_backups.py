"""The files of a library's backup, and streams that are stored as a restore stores them."""

import base64
import http.client
import http.server
import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from email.message import Message
from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.minio_server import MinioServer


def list_files(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*") if path.is_file()}


def find_title_file(directory: Path, name: str) -> Path:
    snapshot = json.loads(max(directory.glob("snapshots/*")).read_text())
    return directory / str(next(title["object"]["key"] for title in snapshot["titles"] if title["name"] == name))


def flip_last_bit(path: Path) -> None:
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def run_refused(cluster: LocalCluster, *arguments: object) -> str:
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1, result
    return result.stderr


def encode_field(number: int, value: int | bytes, is_fixed: bool = False) -> bytes:
    """Returns one field in the wire format of Protocol Buffers."""

    def encode_varint(integer: int) -> bytes:
        return bytes([integer]) if integer < 128 else bytes([integer & 127 | 128]) + encode_varint(integer >> 7)

    if isinstance(value, bytes):
        return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
    return encode_varint(number << 3 | is_fixed) + (value.to_bytes(8, "little") if is_fixed else encode_varint(value))


def store_old_streams(cluster: LocalCluster, stream_ids: list[int], age_s: float) -> int:
    """Stores stopped streams of "film" at 6 s, each with its id as its account."""
    time_ms = int(1000 * (time.time() - age_s))
    batch = encode_field(1, encode_field(1, 7, is_fixed=True) + encode_field(2, b"film"))
    for stream_id in stream_ids:
        ticket = encode_field(1, stream_id, is_fixed=True) + encode_field(2, 1000 * time_ms)
        ticket += encode_field(5, str(stream_id).encode()) + encode_field(6, 7, is_fixed=True)
        batch += encode_field(2, encode_field(1, ticket) + encode_field(4, 6_100_000) + encode_field(9, time_ms))
    body = {"batch": base64.b64encode(batch).decode(), "import_id": 1 << 52, "is_for_shards": False}
    return int(cluster.request("POST", "/v1/positions", body).json["restored_count"])


def write_s3_config(path: Path, minio: MinioServer, port: int) -> Path:
    path.write_text(
        f'endpoint = "http://127.0.0.1:{port}"\naccess_key_id = "{minio.access_key_id}"\n'
        f'secret_access_key = "{minio.secret_access_key}"\n'
    )
    return path


@dataclass
class ProxyRequest:
    method: str
    path: str
    headers: Message


@dataclass
class ProxyResponse:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


@contextmanager
def run_proxy(target_address: str, intercept: Callable[[ProxyRequest], ProxyResponse | None]) -> Iterator[int]:
    """Yields the port of an HTTP proxy, which forwards a request unless `intercept` returns a response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            response = intercept(ProxyRequest(self.command, self.path, self.headers))
            if response is None:
                connection = http.client.HTTPConnection(target_address)
                connection.request(self.command, self.path, body, dict(self.headers))
                answer = connection.getresponse()
                response = ProxyResponse(answer.status, answer.read(), dict(answer.getheaders()))
                connection.close()
            self.send_response_only(response.status)
            for name, value in response.headers.items():
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("content-length", str(len(response.body)))
            self.end_headers()
            self.wfile.write(response.body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()
