"""Writes the position files of docs/formats/positions.md."""

import ctypes
import os
import shutil
import struct
import time

from tests.support.api_calls import list_group_nodes, wait_for_redundancy
from tests.support.programs import run_command
from tests.support.subscription import encode_varint


def encode_integer_field(number, value):
    return encode_varint(number << 3) + encode_varint(value)


def encode_fixed64_field(number, value):
    return encode_varint(number << 3 | 1) + struct.pack("<Q", value)


def encode_bytes_field(number, value):
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_bucket_file(bucket, record_count, update_unix_s, first_account=None):
    """Returns a bucket file of docs/formats/positions.md with `record_count` ended streams of group 0.

    The accounts are random, except that the first stream has `first_account`, of 10 bytes, if it is set.
    """
    epoch_us, account = int(update_unix_s * 1e6), b"0123456789"
    ticket = encode_fixed64_field(1, 0) + encode_integer_field(2, epoch_us) + encode_bytes_field(5, account)
    ticket += b"".join(encode_fixed64_field(number, 1) for number in (6, 10, 11))  # title_id, replica_id and seed.
    ticket += encode_integer_field(7, 1) + encode_integer_field(13, 1) + encode_integer_field(16, epoch_us)
    fields = {3: 300, 4: 600_000_000, 6: 1, 7: epoch_us, 9: epoch_us // 1000}
    record = encode_bytes_field(1, ticket) + b"".join(encode_integer_field(*field) for field in fields.items())
    entry = encode_bytes_field(2, record)
    entries, id_offset, account_offset = bytearray(entry * record_count), entry.index(ticket) + 1, entry.index(account)
    # The first 12 bits of a stream id are the bucket, and the last 14 are the group.
    for offset in range(2, 6):
        entries[id_offset + offset :: len(entry)] = os.urandom(record_count)
    entries[id_offset + 6 :: len(entry)] = bytes([bucket << 4 & 255]) * record_count
    entries[id_offset + 7 :: len(entry)] = bytes([bucket >> 4]) * record_count
    for offset in range(5):
        entries[account_offset + offset :: len(entry)] = os.urandom(record_count).hex()[:record_count].encode()
    if first_account:
        struct.pack_into("10s", entries, account_offset, first_account.encode())
    return encode_position_frame(encode_integer_field(1, 3) + entries)


def encode_position_frame(message):
    checked_bytes = struct.pack("<I", len(message)) + message
    compute_crc64 = ctypes.CDLL("liblzma.so.5").lzma_crc64
    compute_crc64.argtypes, compute_crc64.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
    return struct.pack("<Q", compute_crc64(checked_bytes, len(checked_bytes), 0)) + checked_bytes


def add_archived_positions(cluster, records_per_bucket, age_s, accounts_by_bucket=None):
    """Restarts a cluster of one group with the bucket files that earlier streams would have left on its nodes.

    The nodes share the files through hard links, which is safe because a node replaces a file instead of changing it.
    """
    directories = [cluster.directory / "data" / name / "positions" for name in list_group_nodes(cluster, 0)]
    time.sleep(1)  # The nodes sync their catch-up marks.
    cluster.down()
    update_unix_s = time.time() - age_s
    for bucket in range(4096):
        first_path, *other_paths = [directory / f"bucket-{bucket:04}" for directory in directories]
        account = (accounts_by_bucket or {}).get(bucket)
        first_path.write_bytes(encode_bucket_file(bucket, records_per_bucket, update_unix_s, account))
        for path in other_paths:
            is_same_disk = path.parent.stat().st_dev == first_path.stat().st_dev
            (os.link if is_same_disk else shutil.copyfile)(first_path, path)
    run_command("sync", "--", *directories[0].glob("bucket-*"))
    cluster.up()
    wait_for_redundancy(cluster, 1)
