"""Shaped paths for viewers. A test that uses them must be `isolated`."""

import subprocess

from tests.support.isolation import require_private_namespaces
from tests.support.programs import run_command

FIRST_GROUP_ID = 41000


def run_nft(rules):
    require_private_namespaces()
    result = subprocess.run(["nft", "-f", "-"], input=rules, text=True, capture_output=True)
    assert result.returncode == 0, f"nft: {result.stderr}"


class ViewerNetwork:
    """Gives viewers their own paths on loopback. A path is identified by the Unix group id of the viewer's process."""

    def __init__(self):
        require_private_namespaces()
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
