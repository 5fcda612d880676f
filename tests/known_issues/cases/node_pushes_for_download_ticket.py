"""A node pushes units for the ticket of a download, which has reserved nothing and which `max_streams` does not count.

Promise: a `--download` URL "uses only spare capacity". Unit requests refuse this ticket with 403.
Trigger: the ticket in a download's playback URL is sent to each node's viewer port, with a schedule for the first
units. --control alters the ticket's signature.
Expected: the nodes reject the subscription.
"""

import base64
import socket
import struct
from contextlib import suppress

from tests.known_issues.support.control_support import ControlCluster, GatewayPlayback
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.subscription import PROTOCOL_VERSION, encode_field
from tests.support.http_requests import format_response

TICKET_FIELD = 17  # Of PlaybackClaims in src/auth/url_claims.proto.


def parse_varint(data, offset):
    value = shift = 0
    while data[offset] & 128:
        value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
    return value | data[offset] << shift, offset + 1


def find_bytes_field(data, field_number):
    offset = 0
    while True:
        tag, offset = parse_varint(data, offset)
        if tag & 7 in (1, 5):
            offset += 8 if tag & 7 == 1 else 4
            continue
        value, offset = parse_varint(data, offset)
        if tag & 7 == 2:
            if tag >> 3 == field_number:
                return data[offset : offset + value]
            offset += value


def count_pushed_bytes(address, ticket):
    subscribe = encode_field(1, PROTOCOL_VERSION) + encode_field(2, ticket)
    schedule = encode_field(1, 1) + encode_field(3, 3) + encode_field(6, 1) + encode_field(8, 1)
    message, byte_count = encode_field(1, subscribe) + encode_field(2, schedule), 0
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=1) as connection, suppress(OSError, struct.error):
        connection.sendall(struct.pack("<II", len(message), 0) + message)
        reader = connection.makefile("rb")
        while True:
            message_length, payload_length = struct.unpack("<II", reader.read(8))
            byte_count += len(reader.read(message_length + payload_length)) - message_length
    return byte_count


with ControlCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 4, 1))
    slots = cluster.call_required("POST", "/v1/streams", {"title": "film"})["group"]["slots"]
    download = GatewayPlayback(cluster.gateway_address, cluster.sign_url("film", download=True))
    check_setup(download.path, f"download: {format_response(*download.response)}")
    claims = base64.urlsafe_b64decode(download.path.split("/")[2].split(".")[1] + "==")
    ticket = find_bytes_field(claims, TICKET_FIELD)
    if IS_CONTROL:
        ticket = ticket[:-8] + b"A" * 8
    byte_count = sum(count_pushed_bytes(slot["viewer_address"], ticket) for slot in slots)
exit_with_result(byte_count == 0, "no push for a download's ticket", f"{byte_count} pushed bytes")
