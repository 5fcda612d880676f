"""The systems that Stripecast is compared with, each in its best known configuration."""

import json
import math
import secrets
import subprocess
from abc import ABC, abstractmethod
from pathlib import Path

from tools.scenario.configuration import Configurator
from tools.scenario.processes import Command, wait_until
from tools.scenario.server import Server
from tools.scenario.testbed import print_progress
from tools.scenario_file import ScenarioError

PORT = 9000
MBIT_PER_NGINX_WORKER = 2500


class Peer(ABC):
    store_flags: tuple[str, ...] = ()
    progress_timeout_s: float

    def __init__(self, servers: list[Server], configurator: Configurator) -> None:
        self.servers = servers
        self.configurator = configurator

    async def wait_for_response(self, server: Server, target: str, *curl_flags: str) -> None:
        async def send_request() -> bool:
            command = ["curl", "-q", "--fail", "--noproxy", "*", "--max-time", "10", *tls_flags, *curl_flags, url]
            return subprocess.run(command, capture_output=True).returncode == 0

        tls_flags = ["--cacert", str(self.configurator.ca_file)] if self.configurator.ca_file else []
        url = f"{self.configurator.scheme}://{server.host.address}:{PORT}{target}"
        await wait_until(send_request, f"{url} succeeds")

    @abstractmethod
    def configure_server(self, server: Server) -> Command:
        """Returns the server's command."""

    @abstractmethod
    async def prepare_upload(self) -> None:
        """Returns when every server accepts anonymous PUT and GET requests below /video."""

    def has_full_redundancy(self) -> bool:
        return True


class Nginx(Peer):
    """Static files, each on two servers."""

    store_flags = ("--two-copies",)
    progress_timeout_s = 0.75

    def __init__(self, servers: list[Server], configurator: Configurator, openssl_directory: Path | None) -> None:
        """`openssl_directory` contains the libssl.so.3 and libcrypto.so.3 that replace those of the system."""
        super().__init__(servers, configurator)
        self._program: Command = ["nginx"]
        if openssl_directory:
            if not (openssl_directory / "libssl.so.3").exists():
                raise ScenarioError(f"--openssl-library-directory {openssl_directory} contains no libssl.so.3")
            self._program = ["env", f"LD_LIBRARY_PATH={openssl_directory.resolve()}", "nginx"]
        version_text = subprocess.run([*self._program, "-V"], capture_output=True, text=True).stderr
        print_progress("; ".join(version_text.splitlines()[:2]))

    def configure_server(self, server: Server) -> Command:
        modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        tls_directives = ""
        if self.configurator.ca_file:
            certificate, key = self.configurator.issue_certificate(server)
            tls_directives = f"""ssl_certificate {certificate}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;
                ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256; ssl_conf_command Options KTLS;
                ssl_ecdh_curve X25519; ssl_session_timeout 1h; ssl_buffer_size 64k; output_buffers 2 256k;"""
        (server.data_directory / "nginx.conf").write_text(
            f"""daemon off; user root; pid nginx.pid; error_log stderr;
            worker_processes {math.ceil(server.host.link_mbit / MBIT_PER_NGINX_WORKER)};
            events {{ worker_connections 13000; }}
            http {{
                sendfile on; tcp_nopush on; access_log off; etag off; keepalive_requests 100000;
                open_file_cache max=6000 inactive=1h; open_file_cache_valid 1h;
                keepalive_timeout 1h; {" ".join(f"{module}_temp_path temporary;" for module in modules)}
                server {{
                    listen {server.host.address}:{PORT} backlog=4096 reuseport {"ssl" if tls_directives else ""};
                    {tls_directives}
                    location = /health {{ return 200; }}
                    location /video {{ root .; dav_methods PUT; create_full_put_path on; client_max_body_size 0; }}
                }}
            }}"""
        )
        # In a PID namespace, the workers end with their master.
        prefix = ["prlimit", "--nofile=20000", "unshare", "--pid", "--fork", "--kill-child"]
        return [*prefix, *self._program, "-e", "stderr", "-p", server.data_directory, "-c", "nginx.conf"]

    async def prepare_upload(self) -> None:
        for server in self.servers:
            await self.wait_for_response(server, "/health")


class Minio(Peer):
    """One erasure set with the scenario's parities, and timeouts of 1 s instead of 20 to 30 s for a silent node."""

    # A shorter timeout ends a request that is waiting for the silent node's shard, and the retry waits for it again.
    progress_timeout_s = 2.5
    password = secrets.token_hex(16)

    def configure_server(self, server: Server) -> Command:
        certificate_directory = server.data_directory.with_suffix(".certificates")
        (certificate_directory / "CAs").mkdir(parents=True)
        if self.configurator.ca_file:
            files = (*self.configurator.issue_certificate(server), self.configurator.ca_file)
            for name, path in zip(("public.crt", "private.key", "CAs/ca.crt"), files):
                (certificate_directory / name).write_bytes(path.read_bytes())
        return [
            "env",
            f"HOME={server.data_directory.parent}",
            "GOMAXPROCS=4",
            "MINIO_ROOT_USER=benchmark",
            f"MINIO_ROOT_PASSWORD={self.password}",
            f"MINIO_STORAGE_CLASS_STANDARD=EC:{self.configurator.parity_count}",
            "MINIO_STORAGE_CLASS_OPTIMIZE=capacity",
            *(f"MINIO_{name}=off" for name in ("UPDATE", "CALLHOME_ENABLE", "BROWSER", "API_ODIRECT")),
            "MINIO_SCANNER_SPEED=slowest",
            "MINIO_CI_CD=on",  # Accepts a drive on the root file system.
            *(f"{name}_TIMEOUT=1s" for name in ("MINIO_DRIVE_MAX", "_MINIO_DRIVE_MAX", "MINIO_CONN_USER")),
            "minio",
            "server",
            f"--address={server.host.address}:{PORT}",
            f"--certs-dir={certificate_directory}",
            *(f"{self.configurator.scheme}://{peer.host.address}:{PORT}{peer.data_directory}" for peer in self.servers),
        ]

    async def prepare_upload(self) -> None:
        statement = {
            "Effect": "Allow",
            "Principal": "*",
            "Action": ["s3:GetObject", "s3:PutObject"],
            "Resource": "arn:aws:s3:::video/*",
        }
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        flags = ["-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"benchmark:{self.password}"]
        flags += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        await self.wait_for_response(self.servers[0], "/video", *flags, "--data-binary", "")
        await self.wait_for_response(self.servers[0], "/video?policy=", *flags, "--data-binary", policy)
        for server in self.servers:
            # This requires a write quorum without the server's own drive, so all other drives must be online.
            await self.wait_for_response(server, "/minio/health/cluster?maintenance=true")

    def has_full_redundancy(self) -> bool:
        """MinIO acknowledges a PUT that has reached only seven of eight drives."""
        shard_lists = [sorted(server.data_directory.glob("video/*/xl.meta")) for server in self.servers]
        return len({tuple(path.parent.name for path in paths) for paths in shard_lists}) == 1
