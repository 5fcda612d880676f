import asyncio
import json
from types import SimpleNamespace
from typing import Any

import pytest

from tools.scenario import revocation_check
from tools.scenario.revocation_check import RevocationCheck
from tools.scenario.run_record import LibraryRecord
from tools.scenario_file import Event


@pytest.mark.parametrize(
    "statuses, expected_counts",
    [
        ({}, (1, 0)),
        ({"/v1/streams/a/resume": 200}, (1, 1)),
        ({"/v1/streams/a/resume": 404}, (1, 1)),
        ({"/links/b/playbacks": 200}, (1, 1)),
        ({"/links/b/playbacks": 503}, (1, 1)),
        ({"/v1/accounts/revoked-0/streams": 503, "/links/b/playbacks": 200}, (0, 0)),
    ],
)
def test_only_403_confirms_an_acknowledged_revocation(
    monkeypatch: pytest.MonkeyPatch, statuses: dict[str, int], expected_counts: tuple[int, int]
) -> None:
    async def call_server(server: str, method: str, path: str, body: object = None) -> tuple[int, str]:
        default_status = 403 if path.endswith(("resume", "playbacks")) else 200
        return statuses.get(path, default_status), json.dumps({"stream_id": "a", "link_path": "/links/b/"})

    monkeypatch.setattr(revocation_check, "RECOVERY_TIMEOUT_S", 0)
    cluster: Any = SimpleNamespace(
        headends=["headend"], gateways=["gateway"], http=SimpleNamespace(call_server=call_server)
    )
    record = LibraryRecord()
    check = RevocationCheck(cluster, record)
    asyncio.run(check.revoke_accounts(Event(0, "revoke", accounts=1)))
    asyncio.run(check.check_revocations())
    assert (record.acknowledged_revocations, record.lost_revocations) == expected_counts
