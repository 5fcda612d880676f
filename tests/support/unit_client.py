"""A client of the nodes' unit listeners; see docs/unit-requests.md."""

import http.client
import ssl
from typing import Any

from tests.support.local_cluster import LocalCluster, Response


class UnitClient:
    """Keeps one TLS connection to each slot of group 0, and fails if a node has closed it. Not thread-safe."""

    def __init__(self, cluster: LocalCluster, ticket: str, tls_context: ssl.SSLContext | None = None) -> None:
        self.ticket = ticket
        context = tls_context or ssl.create_default_context(cafile=cluster.ca_file)
        self.nodes: dict[int, Any] = {
            node["slot"]: node for node in cluster.get_status()["nodes"] if node["group"] == 0
        }
        self._connections = {
            slot: http.client.HTTPSConnection(
                cluster.read_config(node["name"])["unit_listen"], timeout=60, context=context
            )
            for slot, node in self.nodes.items()
        }

    def send_request(
        self,
        slot: int,
        target: str,
        method: str = "GET",
        byte_range: str | None = None,
        headers: dict[str, str] | None = None,
    ) -> Response:
        connection = self._connections[slot]
        connection.request(
            method, target, headers=({"Range": f"bytes={byte_range}"} if byte_range else {}) | (headers or {})
        )
        response = connection.getresponse()
        assert not response.will_close
        return Response(response.status, response.headers, response.read())

    def request_unit(
        self, slot: int, unit: int, query: str = "deadline_ms=4000", method: str = "GET", byte_range: str | None = None
    ) -> Response:
        return self.send_request(slot, f"/units/{self.ticket}/0/{unit}?{query}", method, byte_range)

    def list_holders(self) -> list[int]:
        """Returns the slot of each unit."""
        holders: list[int] = []
        while True:
            statuses = {slot: self.request_unit(slot, len(holders), method="HEAD").status for slot in self.nodes}
            if set(statuses.values()) == {404}:
                return holders
            assert sorted(statuses.values()) == [200] + [400] * (len(self.nodes) - 1)
            holders += [slot for slot, status in statuses.items() if status == 200]
