"""Calls the servers' HTTP ports."""

import asyncio
import json
import re
import ssl
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from tools.scenario.configuration import HTTP_PORT
from tools.scenario.server import Server

UNLABELED_METRIC_PATTERN = re.compile(r"^(\w+) (\S+)$", re.MULTILINE)


class HttpClient:
    def __init__(self, token: str, ca_file: Path | None) -> None:
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None

    async def send_request(self, server: Server, path: str, body: Any = None, timeout_s: float = 2) -> str | None:
        """Sends a POST if there is a `body` and a GET otherwise. Returns None after any failure."""
        status, text = await self.call_server(server, "GET" if body is None else "POST", path, body, timeout_s)
        return text if 0 < status < 300 else None

    async def call_server(
        self, server: Server, method: str, path: str, body: Any = None, timeout_s: float = 2
    ) -> tuple[int, str]:
        """Returns the status and the body of the response. The status is 0 if there was none."""
        return await asyncio.to_thread(self._send_blocking_request, server, method, path, body, timeout_s)

    async def fetch_metrics(self, server: Server) -> dict[str, float]:
        text = await self.send_request(server, "/metrics") or ""
        return {name: float(value) for name, value in UNLABELED_METRIC_PATTERN.findall(text)}

    async def is_listening(self, server: Server) -> bool:
        with suppress(OSError):
            connection = asyncio.open_connection(server.host.address, server.get_port(HTTP_PORT))
            _, writer = await asyncio.wait_for(connection, timeout=1)
            writer.close()
            return True
        return False

    def _send_blocking_request(
        self, server: Server, method: str, path: str, body: Any, timeout_s: float
    ) -> tuple[int, str]:
        connection = HTTPConnection(server.get_endpoint(HTTP_PORT), timeout=timeout_s)
        if self._tls_context:
            connection = HTTPSConnection(server.get_endpoint(HTTP_PORT), timeout=timeout_s, context=self._tls_context)
        try:
            with closing(connection):
                connection.request(method, path, None if body is None else json.dumps(body), self._headers)
                response = connection.getresponse()
                return response.status, response.read().decode()
        except (OSError, HTTPException):
            return 0, ""
