"""A viewer's network namespace, joined to the cluster's loopback by two TUN devices with delay, loss and a downlink
rate.

The test must be `isolated`. The forwarder is this file, run as a program.
"""
import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, IFF_TUN_WITHOUT_INFO = 0x400454CA, 0x1001


class DelayedPath:
    """Commands that start with `prefix` run behind the path. `downlink_mbit` counts TCP payload; 0 is unlimited."""

    path_count = 0

    def __init__(self, cluster, round_trip_ms, loss_share=0, downlink_mbit=0, queue_ms=200):
        DelayedPath.path_count += 1
        arguments = map(str, (DelayedPath.path_count, round_trip_ms, loss_share, downlink_mbit, queue_ms))
        self.process = subprocess.Popen(
            [sys.executable, __file__, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        cluster.children.append(self.process)
        if not self.process.stdout.readline():
            raise RuntimeError("the forwarder has exited")
        self.prefix = ["nsenter", f"--net=/proc/{self.process.pid}/ns/net"]

    def set_blocked(self, is_blocked):
        os.write(self.process.stdin.fileno(), b"1" if is_blocked else b"0")

    def get_max_lateness_s(self):
        """Returns by how much the forwarder has exceeded a packet's delay, for lack of CPU time."""
        os.write(self.process.stdin.fileno(), b"?")
        return float(self.process.stdout.readline())


def open_tun_device(name, *commands):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_INFO))
    with open(f"/proc/sys/net/ipv4/conf/{name}/route_localnet", "w") as setting:
        setting.write("1")
    for command in (f"link set {name} up txqueuelen 5000", *commands):
        subprocess.run(["ip", *command.split()], check=True)
    return descriptor


def forward_packets(index, round_trip_ms, loss_share, downlink_mbit, queue_ms):
    import ctypes

    name, address = f"path{index:.0f}", f"127.9.0.{index:.0f}"
    server = open_tun_device(name, f"route add {address} dev {name} table local src 127.0.0.1")
    if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
        sys.exit("unshare failed")
    client = open_tun_device(
        name, f"address add {address}/32 dev {name} scope link", f"route add 127.0.0.1 dev {name} src {address}"
    )
    print("ready", flush=True)
    queues = {server: collections.deque(), client: collections.deque()}  # By destination.
    generator, downlink_free_time, is_blocked, max_lateness_s = random.Random(index), 0, False, 0
    while True:
        due_times = [queue[0][0] for queue in queues.values() if queue]
        timeout_s = max(0, min(due_times) - time.monotonic()) if due_times else None
        for source in select.select([server, client, 0], [], [], timeout_s)[0]:
            if source == 0:
                if not (command := os.read(0, 1)):
                    return
                if command == b"?":
                    print(max_lateness_s, flush=True)
                else:
                    is_blocked = command == b"1"
                continue
            while True:
                try:
                    packet, send_time = os.read(source, 2048), time.monotonic()
                except BlockingIOError:
                    break
                if is_blocked or generator.random() < loss_share:
                    continue
                if source == server and downlink_mbit:
                    if downlink_free_time > send_time + queue_ms / 1000:
                        continue
                    transfer_s = len(packet) * 1448 / 1500 * 8 / downlink_mbit / 1e6
                    send_time = downlink_free_time = max(downlink_free_time, send_time) + transfer_s
                queues[client if source == server else server].append((send_time + round_trip_ms / 2000, packet))
        now = time.monotonic()
        for destination, queue in queues.items():
            while queue and queue[0][0] <= now:
                max_lateness_s = max(max_lateness_s, now - queue[0][0])
                os.write(destination, queue.popleft()[1])


if __name__ == "__main__":
    forward_packets(*map(float, sys.argv[1:]))
