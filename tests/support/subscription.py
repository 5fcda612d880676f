"""The first message of the viewer protocol."""

import socket
import ssl
import struct
from typing import Any

# Field numbers in src/protocol/viewer.proto.
SUBSCRIBED_FIELD, REJECTION_FIELD = 1, 3
PROTOCOL_VERSION = 5


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_field(field_number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(field_number << 3) + encode_varint(value)
    return encode_varint(field_number << 3 | 2) + encode_varint(len(value)) + value


def send_subscription(
    address: str, ticket: str, timeout_s: float = 30, tls_context: ssl.SSLContext | None = None
) -> int:
    """Returns the field number of the answer. Nothing may follow a rejection."""
    message = encode_field(1, encode_field(1, PROTOCOL_VERSION) + encode_field(2, ticket.encode()))
    host, port = address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=timeout_s)
    if tls_context:
        connection = tls_context.wrap_socket(connection, server_hostname=host)
    with connection, connection.makefile("rb") as reader:
        connection.sendall(struct.pack("<II", len(message), 0) + message)
        answer_length, _ = struct.unpack("<II", reader.read(8))
        field_number = reader.read(answer_length)[0] >> 3
        assert field_number != REJECTION_FIELD or reader.read() == b""
        return field_number


def use_grant(grant: Any) -> str:
    """Connects to a node as the viewer of `grant`, so that its start counts. Returns the stream's id."""
    assert send_subscription(grant["group"]["slots"][0]["viewer_address"], grant["ticket"]) == SUBSCRIBED_FIELD
    return str(grant["stream_id"])
