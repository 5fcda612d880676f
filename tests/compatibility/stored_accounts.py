"""Stores a cluster of three groups with the streams, idempotency keys and revocations of several accounts."""

import time
from dataclasses import dataclass
from typing import Any

from tests.compatibility.stored_cluster import ingest_film, main
from tests.support.backend import Backend
from tests.support.local_cluster import LocalCluster

TITLES = ["first", "second", "third"]
POSITION_S = 4


@dataclass
class ExpectedAccounts:
    unix_time_s: int
    requests_by_stream_id: dict[str, dict[str, Any]]  # Each has an idempotency_key.
    revoked_stream_ids: list[str]  # By their account, and by their link.
    revoked_links: list[dict[str, Any]]  # Bodies for POST /v1/url-checks.
    open_link: dict[str, Any]
    open_link_stream_id: str


def populate_accounts(cluster: LocalCluster) -> ExpectedAccounts:
    backend = Backend(cluster)
    for title in TITLES:
        ingest_film(cluster, f"{title}.mp4", 8)

    def start_with_link(account: str) -> tuple[dict[str, Any], str]:
        link_id = cluster.request("POST", "/v1/urls", {"title": "first", "account": account}).json["link_id"]
        response = backend.admit(title="first", account=account, link_id=link_id, link_signed_unix_ms=1)
        return {"account": account, "link_id": link_id, "signed_unix_ms": 1}, response.json["stream_id"]

    links, stream_ids = zip(*map(start_with_link, ["revoked-account", "revoked-link", "open-link"]))
    requests = [
        {"title": title, "account": account, "idempotency_key": "order-1", "start_s": POSITION_S}
        for title in TITLES
        for account in ("customer-1", "customer-2", "")
    ]
    requests_by_stream_id = {backend.admit(**request).json["stream_id"]: request for request in requests}
    time.sleep(40)  # The reservations end, so the revocations change no stream's own record.
    cluster.run("accounts", "revoke", "revoked-account")
    cluster.run("accounts", "revoke-url", links[1]["link_id"])
    return ExpectedAccounts(
        int(time.time()), requests_by_stream_id, list(stream_ids[:2]), list(links[:2]), links[2], stream_ids[2]
    )


if __name__ == "__main__":
    main(populate_accounts, groups=3, group_size=3, spares=0, gateways=0, link_mbit=100)
