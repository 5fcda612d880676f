"""Common code of the scripts in leads/."""
import os
import re

from local_cluster import run_command, send_request, wait_until

FIRST_HEADEND_GROUP_ID = 4240  # Head-end N runs with this group id plus N, which identifies its sockets in nftables.
ISOLATED_GROUP_ID = 4300


def get_port(cluster, name, key="listen"):
    return cluster.read_config(name)[key].rpartition(":")[2]


def restart_headends_with_group_ids(cluster, group_count):
    """Prepares drop_headend_packets. Needs root; call enter_private_namespaces first."""
    original_group_id = os.getgid()
    for index, address in enumerate(cluster.headend_addresses):
        cluster.kill_processes(f"headend-{index}")
        os.setgid(FIRST_HEADEND_GROUP_ID + index)
        cluster.start_processes(f"headend-{index}")
        os.setgid(original_group_id)
        wait_until(lambda: send_request(address, "GET", "/v1/titles", None, cluster.token)[0] == 200, 30, "head-end")
    cluster.wait_for_redundancy(group_count)
    run_command("nft", "add table ip faults; add chain ip faults output { type filter hook output priority 0; }")


def restart_nodes_with_group_id(cluster, node_names):
    """Makes ISOLATED_GROUP_ID identify the sockets of these nodes in nftables. Needs root."""
    original_group_id = os.getgid()
    cluster.kill_processes(*node_names)
    os.setgid(ISOLATED_GROUP_ID)
    cluster.start_processes(*node_names)
    os.setgid(original_group_id)


def drop_headend_packets(cluster, headend_index, target_names):
    """Drops the packets that the head-end sends to the RPC ports of `target_names`."""
    ports = ", ".join(get_port(cluster, name) for name in target_names)
    group_id = FIRST_HEADEND_GROUP_ID + headend_index
    run_command("nft", f"add rule ip faults output meta skgid {group_id} tcp dport {{ {ports} }} drop")


def set_config_value(cluster, name, key, value):
    path = cluster.directory / f"config/{name}.toml"
    path.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = '{value}'", path.read_text()))


def create_node_config(cluster, name, template_name):
    """Configures process `name` like `template_name`, but on 127.0.0.2 and with its own, empty data directory."""
    config = (cluster.directory / f"config/{template_name}.toml").read_text()
    (cluster.directory / f"config/{name}.toml").write_text(
        re.sub(r"(listen = .)127\.0\.0\.1", r"\g<1>127.0.0.2", config)
    )
    set_config_value(cluster, name, "data_directory", f"../data/{name}")
    (cluster.directory / f"run/{name}.lock").touch()
