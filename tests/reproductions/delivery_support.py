"""Common code of the scripts in delivery/. The network classes need root and enter_private_namespaces()."""
import json
import re
import struct
import subprocess
import threading
import time

from local_cluster import check_setup, run_command, wait_until

FIRST_GROUP_ID = 41000
PROTOCOL_VERSION = 4


def run_nft(rules):
    result = subprocess.run(["nft", "-f", "-"], input=rules, text=True, capture_output=True)
    check_setup(result.returncode == 0, f"nft: {result.stderr}")


class ViewerNetwork:
    """Gives viewers their own paths on loopback. A path is identified by the Unix group id of the viewer's process."""

    def __init__(self):
        self.path_count = 0
        run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1, "txqueuelen", 1000)
        run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        run_nft(
            "table inet paths { set blocked { type mark; }; chain output { type filter hook output priority 0; };"
            " chain input { type filter hook input priority 0; ct mark @blocked drop; }; }"
        )

    def add_path(self, downlink_mbit=None, burst_bytes=16000):
        """Returns the group id of a new path whose downlink carries `downlink_mbit` of TCP payload."""
        self.path_count += 1
        group_id, class_id = FIRST_GROUP_ID + self.path_count, f"1:{self.path_count:x}"
        run_nft(f"add rule inet paths output meta skgid {group_id} ct mark set {group_id}")
        if downlink_mbit:
            rate = f"{downlink_mbit * 1514 / 1448:.3f}mbit"  # Adds the Ethernet, IP and TCP headers.
            run_command(
                "tc",
                "class",
                "add",
                "dev",
                "lo",
                "parent",
                "1:",
                "classid",
                class_id,
                "htb",
                "rate",
                rate,
                "burst",
                burst_bytes,
                "cburst",
                burst_bytes,
                "quantum",
                1514,
            )
            run_nft(f'add rule inet paths output ct mark {group_id} ct direction reply meta priority set "{class_id}"')
        return group_id

    def set_blocked(self, group_id, is_blocked):
        run_nft(f"{'add' if is_blocked else 'delete'} element inet paths blocked {{ {group_id} }}")


class TimedPlayer:
    """One `stripecast play --json` process. Each event gets the monotonic `time` at which it was printed."""

    def __init__(self, cluster, *arguments, output_path="/dev/null", group_id=None, stdout=subprocess.DEVNULL):
        self.events = []
        self.process = cluster.spawn_cli(
            "play", *arguments, "--json", "-o", output_path, stdout=stdout, stderr=subprocess.PIPE, group=group_id
        )
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stderr:
            if line.startswith(b"{"):
                self.events.append({**json.loads(line), "time": time.monotonic()})

    def list_events(self, event_type):
        return [event for event in self.events if event.get("event") == event_type]

    def wait_for_event(self, event_type, timeout_s=30):
        events = wait_until(lambda: self.list_events(event_type) or self.list_events("error"), timeout_s, event_type)
        check_setup(events[0]["event"] == event_type, f"expected a {event_type} event, got {events[0]}")
        return events[0]

    def list_stall_durations(self):
        """Returns the seconds from each stall to the next unit, or to now."""
        unit_times = [event["time"] for event in self.list_events("unit")] + [time.monotonic()]
        stall_times = [event["time"] for event in self.list_events("stall") if event["time"] < unit_times[-1]]
        return [round(min(end for end in unit_times if end > start) - start, 2) for start in stall_times]


def summarize_stalls(players):
    """Returns (the number of players with a stall or an error, a description)."""
    durations = [player.list_stall_durations() for player in players]
    errors = [event["message"] for player in players for event in player.list_events("error")]
    failed_count = sum(bool(player.list_events("stall") or player.list_events("error")) for player in players)
    return failed_count, (
        f"{failed_count} of {len(players)} viewers stalled or failed, stall_count={sum(map(len, durations))}"
        f" max_stall_s={max(sum(durations, [0]))}" + (f" first_error={errors[0]!r}" if errors else "")
    )


def encode_constant_rate_film(cluster, file_name, duration_s, bitrate_mbit, gop_s):
    """Returns the path of a fragmented MP4 file whose GOPs have equal durations and nearly equal lengths."""
    rate = f"{bitrate_mbit}M"
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=size=160x90:rate=24:duration={duration_s} -c:v libx264 -preset ultrafast -threads 1"
        f" -g {round(24 * gop_s)} -sc_threshold 0 -pix_fmt yuv420p -b:v {rate} -maxrate {rate} -bufsize {rate}"
        f" -x264-params filler=1 -movflags +frag_keyframe+empty_moov+default_base_moof {file_name}"
    )
    return cluster.directory / file_name


def change_node_ports(cluster, name, first_port):
    """Gives node `name` new `listen` and `viewer_listen` ports at its next start."""
    path = cluster.directory / f"config/{name}.toml"
    text = path.read_text()
    for port, key in enumerate(("listen", "viewer_listen"), first_port):
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = '127.0.0.1:{port}'", text)
    path.write_text(text)


def pad_fragments(path, lengths_by_index):
    """Enlarges fragments of a video-only file of encode_constant_rate_film with filler data in their last frame."""
    source, output, offset, index = path.read_bytes(), bytearray(), 0, 0
    while offset < len(source):
        length, box_type = struct.unpack_from(">I4s", source, offset)
        box = bytearray(source[offset : offset + length])
        offset += length
        if box_type == b"moof":
            [data_length] = struct.unpack_from(">I", source, offset)
            filler_length = lengths_by_index.get(index, 0) - length - data_length
            filler = b""
            if filler_length > 6:
                filler = struct.pack(">IB", filler_length - 4, 12) + b"\xff" * (filler_length - 6) + b"\x80"
            trun_offset = box.index(b"trun") - 4
            trun_length, _, flags = struct.unpack_from(">I4sI", box, trun_offset)
            size_offset = trun_offset + trun_length - 4 * (1 + bool(flags & 0x400) + bool(flags & 0x800))
            struct.pack_into(">I", box, size_offset, struct.unpack_from(">I", box, size_offset)[0] + len(filler))
            box += struct.pack(">I", data_length + len(filler)) + source[offset + 4 : offset + data_length] + filler
            offset += data_length
            index += 1
        if box_type != b"mfra":  # Its offsets would be outdated.
            output += box
    path.write_bytes(output)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(values_by_field):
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
        fields[1] = encode_message({1: PROTOCOL_VERSION, 2: ticket.encode()})
    if schedule:
        fields[2] = encode_message(schedule)
    message = encode_message(fields)
    return struct.pack("<II", len(message), 0) + message
