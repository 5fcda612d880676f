"""The action "revoke": revokes accounts during the run, and checks the acknowledged revocations afterward."""

import asyncio
import json
import time
from dataclasses import dataclass
from http import HTTPStatus
from itertools import count
from typing import Any

from tools.scenario.cluster import Cluster
from tools.scenario.run_record import LibraryRecord
from tools.scenario.scenario_library import RECOVERY_TIMEOUT_S
from tools.scenario.server import Server
from tools.scenario_file import Event

MAX_CONCURRENT_CHECKS = 16


@dataclass(frozen=True)
class RevokedAccess:
    stream_id: str
    link_path: str


class RevocationCheck:
    def __init__(self, cluster: Cluster, record: LibraryRecord) -> None:
        self._cluster = cluster
        self._record = record
        self._account_indexes = count()
        self._title = ""
        self._revoked: list[RevokedAccess] = []

    async def find_title(self) -> None:
        self._title = (await asyncio.to_thread(self._cluster.list_title_names))[0]

    async def revoke_accounts(self, event: Event) -> None:
        delays_s = (event.over_s * index / event.accounts for index in range(event.accounts))
        await asyncio.gather(*map(self._revoke_account, delays_s))

    async def check_revocations(self) -> None:
        limit, deadline = asyncio.Semaphore(MAX_CONCURRENT_CHECKS), time.monotonic() + RECOVERY_TIMEOUT_S

        async def is_refused(servers: list[Server], path: str) -> bool:
            """Tries each of `servers` once, and again until `deadline` while none gives a definite answer."""
            for index in count():
                async with limit:
                    status, _ = await self._cluster.http.call_server(servers[index % len(servers)], "POST", path, {})
                if 0 < status < HTTPStatus.INTERNAL_SERVER_ERROR:
                    return status == HTTPStatus.FORBIDDEN
                if index >= len(servers):
                    if time.monotonic() > deadline:
                        break
                    await asyncio.sleep(1)
            return False

        async def is_revoked(access: RevokedAccess) -> bool:
            gateways = self._cluster.gateways
            is_url_refused = not gateways or await is_refused(gateways, f"{access.link_path}playbacks")
            return is_url_refused and await is_refused(self._cluster.headends, f"/v1/streams/{access.stream_id}/resume")

        self._record.acknowledged_revocations = len(self._revoked)
        self._record.lost_revocations = (await asyncio.gather(*map(is_revoked, self._revoked))).count(False)

    async def _revoke_account(self, delay_s: float) -> None:
        """Signs a URL and starts a stream for a new account, then revokes it. A failed step skips the account."""
        await asyncio.sleep(delay_s)
        index = next(self._account_indexes)
        headend, account = self._cluster.headends[index % len(self._cluster.headends)], f"revoked-{index}"

        async def call_headend(method: str, path: str, body: Any = None) -> Any:
            status, text = await self._cluster.http.call_server(headend, method, path, body)
            return json.loads(text) if status == HTTPStatus.OK else None

        request = {"title": self._title, "account": account}
        url = await call_headend("POST", "/v1/urls", request)
        grant = url and await call_headend("POST", "/v1/streams", request)
        if grant and await call_headend("DELETE", f"/v1/accounts/{account}/streams"):
            self._revoked.append(RevokedAccess(grant["stream_id"], url["link_path"]))
