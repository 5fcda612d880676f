"""What a storage node answers to a subscription, by the state of its ticket."""

import base64
import hmac
import json
import time

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm
from tests.support.local_cluster import LocalCluster
from tests.support.subscription import REJECTION_FIELD, SUBSCRIBED_FIELD, encode_field, send_subscription

EXPIRY_FIELD = 4  # In src/auth/ticket.proto.


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def test_missing_altered_and_expired_tickets_get_nothing(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(duration_s=2), "--title", "film")
    grant = Backend(cluster).admit(title="film").json
    address, ticket = grant["group"]["slots"][0]["viewer_address"], grant["ticket"]
    key_id, payload, signature = ticket.split(".")
    secret = base64.b64decode(json.loads(cluster.key_file.read_text())["keys"][0]["secret"])

    def sign_with_lifetime(lifetime_s: int) -> str:
        expiry = encode_field(EXPIRY_FIELD, int(time.time()) + lifetime_s)
        text = f"{key_id}.{encode_base64(base64.urlsafe_b64decode(payload + '==') + expiry)}"
        return f"{text}.{encode_base64(hmac.digest(secret, f'ticket.{text}'.encode(), 'sha256'))}"

    for valid_ticket in (ticket, sign_with_lifetime(60)):
        assert send_subscription(address, valid_ticket) == SUBSCRIBED_FIELD
    altered_ticket = sign_with_lifetime(60).rpartition(".")[0] + "." + signature
    for invalid_ticket in ("", altered_ticket, sign_with_lifetime(-60), cluster.issue_token("admin")):
        assert send_subscription(address, invalid_ticket) == REJECTION_FIELD
