"""Partitions between daemons. A test that uses them must be `isolated`."""

import os

from tests.support.api_calls import wait_for_redundancy
from tests.support.config_files import get_listen_port
from tests.support.http_requests import send_request
from tests.support.isolation import require_private_namespaces
from tests.support.polling import wait_until
from tests.support.programs import run_command

FIRST_HEADEND_GROUP_ID = 4240  # Head-end N runs with this group id plus N, which identifies its sockets in nftables.
ISOLATED_GROUP_ID = 4300


def restart_headends_with_group_ids(cluster, group_count):
    """Prepares drop_headend_packets."""
    require_private_namespaces()
    original_group_id = os.getgid()
    for index, address in enumerate(cluster.headend_addresses):
        cluster.kill_processes(f"headend-{index}")
        os.setgid(FIRST_HEADEND_GROUP_ID + index)
        cluster.start_processes(f"headend-{index}")
        os.setgid(original_group_id)
        wait_until(lambda: send_request(address, "GET", "/v1/titles", None, cluster.token)[0] == 200, "head-end", 30)
    wait_for_redundancy(cluster, group_count)
    run_command("nft", "add table ip faults; add chain ip faults output { type filter hook output priority 0; }")


def restart_nodes_with_group_id(cluster, node_names):
    """Makes ISOLATED_GROUP_ID identify the sockets of these nodes in nftables."""
    require_private_namespaces()
    original_group_id = os.getgid()
    cluster.kill_processes(*node_names)
    os.setgid(ISOLATED_GROUP_ID)
    cluster.start_processes(*node_names)
    os.setgid(original_group_id)


def drop_headend_packets(cluster, headend_index, target_names):
    """Drops the packets that the head-end sends to the RPC ports of `target_names`."""
    require_private_namespaces()
    ports = ", ".join(get_listen_port(cluster, name) for name in target_names)
    group_id = FIRST_HEADEND_GROUP_ID + headend_index
    run_command("nft", f"add rule ip faults output meta skgid {group_id} tcp dport {{ {ports} }} drop")
