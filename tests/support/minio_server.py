"""A real MinIO on loopback, with one bucket and credentials of its own."""

import contextlib
import hashlib
import os
import secrets
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from tests.support.http_requests import send_request
from tests.support.polling import wait_until
from tests.support.ports import reserve_loopback_address
from tests.support.programs import REPOSITORY, run_command
from tests.support.tcp_proxies import TcpRelay

BUCKET = "films"


class MinioServer:
    def __init__(self, port: int) -> None:
        self.port = port
        self.endpoint = f"http://127.0.0.1:{port}"
        self.access_key_id, self.secret_access_key = "tester", secrets.token_hex(16)

    def get_environment(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.access_key_id,
            "AWS_SECRET_ACCESS_KEY": self.secret_access_key,
            "AWS_SESSION_TOKEN": "",
            "no_proxy": "127.0.0.1",
        }

    def send_request(self, method: str, path: str, body: bytes = b"") -> bytes:
        """`path` follows the bucket's name, and is encoded."""
        command = ["curl", "--silent", "--fail-with-body", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{self.access_key_id}:{self.secret_access_key}"]
        command += ["--header", f"x-amz-content-sha256: {hashlib.sha256(body).hexdigest()}"]
        command += ["--data-binary", "@-"] if method == "PUT" else []
        command += [f"{self.endpoint}/{BUCKET}{path}"]
        return subprocess.run(command, input=body, capture_output=True, check=True).stdout


@contextlib.contextmanager
def run_minio(directory: Path) -> Iterator[MinioServer]:
    program = run_command(REPOSITORY / "scripts" / "install-minio").decode().strip()
    directory.mkdir()
    with reserve_loopback_address() as address, open(directory.with_suffix(".log"), "w") as log:
        server = MinioServer(int(address.rpartition(":")[2]))
        environment = {f"MINIO_{name}": "off" for name in ("UPDATE", "CALLHOME_ENABLE", "BROWSER", "API_ODIRECT")}
        environment |= {"MINIO_ROOT_USER": server.access_key_id, "MINIO_ROOT_PASSWORD": server.secret_access_key}
        environment |= {"HOME": str(directory), "PATH": os.environ["PATH"], "GOMAXPROCS": "4", "MINIO_CI_CD": "on"}
        command = [program, "server", f"--address={address}", str(directory / "data")]
        process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

        def create_bucket() -> bool:
            with contextlib.suppress(subprocess.CalledProcessError):
                return server.send_request("PUT", "") == b""
            return False

        try:
            wait_until(lambda: send_request(address, "GET", "/minio/health/cluster")[0] == 200, "MinIO is ready", 120)
            wait_until(create_bucket, "MinIO has created the bucket", 60)
            yield server
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(directory)


class PausingRelay(TcpRelay):
    """Forwards `byte_count` bytes in both directions together, then sets `has_paused` and waits for `may_continue`."""

    def __init__(self, target_port: int, byte_count: int) -> None:
        self.remaining_byte_count = byte_count
        self.has_paused, self.may_continue = threading.Event(), threading.Event()
        super().__init__(target_port)

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                self.remaining_byte_count -= len(content)
                if self.remaining_byte_count < 0:
                    self.has_paused.set()
                    self.may_continue.wait()
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)

    def close_connections(self) -> None:
        super().close_connections()
        self.may_continue.set()
