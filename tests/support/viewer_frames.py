"""Encodes the frames of the viewer protocol."""

import struct

from tests.support.subscription import PROTOCOL_VERSION, encode_varint


def encode_protobuf(values_by_field):
    """Returns the Protocol Buffers encoding of a map from field number to a non-negative integer or bytes."""
    return b"".join(
        encode_varint(field << 3 | 2) + encode_varint(len(value)) + value
        if isinstance(value, bytes)
        else encode_varint(field << 3) + encode_varint(value)
        for field, value in values_by_field.items()
    )


def encode_viewer_frame(ticket=None, schedule=None, is_probe=False):
    """Returns a frame with one ViewerMessage of src/protocol/viewer.proto. `schedule` maps field numbers to values."""
    fields = {4: 1} if is_probe else {}
    if ticket:
        fields[1] = encode_protobuf({1: PROTOCOL_VERSION, 2: ticket.encode()})
    if schedule:
        fields[2] = encode_protobuf(schedule)
    message = encode_protobuf(fields)
    return struct.pack("<II", len(message), 0) + message
