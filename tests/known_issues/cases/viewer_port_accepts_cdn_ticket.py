"""A node pushes media for the ticket in a CDN playback's URL, so a viewer can bypass the edge despite cdn_secrets.

Promise (docs/cdn.md): with cdn_secrets, a viewer cannot bypass the edge.
Trigger: the token of a CDN playback is Base64 and contains the stream's ticket. A client subscribes with that
ticket at the nodes' viewer ports, as the viewer library does. With --download, the link is a download link. The
control sends the ticket to the nodes' unit ports, which check its delivery.
Expected: no node sends media.
"""

import base64
import contextlib
import socket
import struct
import sys

from tests.known_issues.support.edge_support import CDN_OPTIONS, LinkPlayback, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from tests.support.subscription import PROTOCOL_VERSION, encode_field

TICKET_FIELD = 17  # Of PlaybackClaims.


def read_varint(data, offset):
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
        if data[offset - 1] < 128:
            return value, offset


def read_ticket(token):
    data, offset = base64.urlsafe_b64decode(token.split(".")[1] + "=="), 0
    while True:
        tag, offset = read_varint(data, offset)
        if tag & 7 in (1, 5):
            offset += 8 if tag & 7 == 1 else 4
            continue
        value, offset = read_varint(data, offset)
        if tag >> 3 == TICKET_FIELD:
            return data[offset : offset + value]
        offset += value if tag & 7 == 2 else 0


def count_pushed_bytes(address, ticket):
    """Subscribes with a Schedule whose startup_end_unit is 3, and returns the length of the frames' payloads."""
    subscription = encode_field(1, encode_field(1, PROTOCOL_VERSION) + encode_field(2, ticket))
    message, byte_count = subscription + encode_field(2, encode_field(3, 3)), 0
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=1) as connection, connection.makefile("rb") as reader:
        connection.sendall(struct.pack("<II", len(message), 0) + message)
        with contextlib.suppress(OSError, struct.error):
            for _ in range(100):
                message_length, payload_length = struct.unpack("<II", reader.read(8))
                byte_count += len(reader.read(message_length + payload_length)[message_length:])
    return byte_count


with LocalCluster("--group-size", 4, "--spares", 0, *CDN_OPTIONS) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    link_path = sign_link(cluster, title="film", **{"download" if "--download" in sys.argv else "cdn": True})
    ticket = read_ticket(LinkPlayback(cluster.gateway_address, link_path).path.split("/")[2])
    byte_count = 0
    for node in (cluster.read_config(f"node-{index}") for index in range(4)):
        if IS_CONTROL:
            response = send_http(node["unit_listen"], f"/units/{ticket.decode()}/0/0")
            byte_count += len(response.body) if response.status == 200 else 0
        else:
            byte_count += count_pushed_bytes(node["viewer_listen"], ticket)
    exit_with_result(byte_count == 0, "no media from the nodes", f"{byte_count} bytes")
