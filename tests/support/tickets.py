"""Tickets that no head-end would issue."""

import base64
import hmac
import json
import time

from tests.support.local_cluster import LocalCluster
from tests.support.subscription import encode_field

EXPIRY_FIELD = 4  # In src/auth/ticket.proto.


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def sign_with_lifetime(cluster: LocalCluster, ticket: str, lifetime_s: int) -> str:
    """Returns a copy of `ticket` that expires in `lifetime_s`, signed with the cluster's first key."""
    key_id, payload, _ = ticket.split(".")
    secret = base64.b64decode(json.loads(cluster.key_file.read_text())["keys"][0]["secret"])
    expiry = encode_field(EXPIRY_FIELD, int(time.time()) + lifetime_s)
    text = f"{key_id}.{encode_base64(base64.urlsafe_b64decode(payload + '==') + expiry)}"
    return f"{text}.{encode_base64(hmac.digest(secret, f'ticket.{text}'.encode(), 'sha256'))}"
