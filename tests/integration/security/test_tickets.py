"""What a storage node answers to a subscription, by the state of its ticket."""

import base64
import hmac
import json
import socket
import struct
import time

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm
from tests.support.local_cluster import LocalCluster

# Field numbers in src/protocol/viewer.proto and ticket.proto.
SUBSCRIBED_FIELD, REJECTION_FIELD, EXPIRY_FIELD = 1, 3, 4
PROTOCOL_VERSION = 4


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_field(field_number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(field_number << 3) + encode_varint(value)
    return encode_varint(field_number << 3 | 2) + encode_varint(len(value)) + value


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def send_subscription(address: str, ticket: str) -> int:
    """Returns the field number of the answer. Nothing may follow a rejection."""
    message = encode_field(1, encode_field(1, PROTOCOL_VERSION) + encode_field(2, ticket.encode()))
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection, connection.makefile("rb") as reader:
        connection.sendall(struct.pack("<II", len(message), 0) + message)
        answer_length, _ = struct.unpack("<II", reader.read(8))
        field_number = reader.read(answer_length)[0] >> 3
        assert field_number != REJECTION_FIELD or reader.read() == b""
        return field_number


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
