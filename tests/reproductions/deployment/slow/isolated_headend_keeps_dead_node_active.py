"""A group's owner must notice a dead node, also while the previous owner cannot reach etcd.

Trigger: the owner's packets to etcd are dropped, and another head-end takes the group. Later, a node is killed.
Expected: from 4 s after the kill, the new owner never lists the node as `active`.
The result depends on the phases of the head-ends' poll timers, so each trial begins with a restart of the new owner.
--control: no packets are dropped.
"""
import random
import time
from collections import Counter

from deployment_support import ClusterWithSeparateEtcdPorts
from local_cluster import IS_CONTROL, enter_private_namespaces, exit_with_result, log_message, wait_until

TRIAL_PERIOD_S = 150


def get_owner(cluster, headend):
    return wait_until(lambda: cluster.get_status(headend)["groups"], 30, f"status of {headend}")[0]["owner"]


def restart_headend(cluster, headend):
    time.sleep(random.uniform(0, 0.5))
    cluster.kill_processes(headend)
    cluster.start_processes(headend)
    time.sleep(2)
    wait_until(lambda: [g["redundancy"] for g in cluster.get_status(headend)["groups"]] == ["full"], 30, "redundancy")


def sample_node_states(cluster, headend, duration_s):
    """Returns how often `headend` reported each state for node-2."""
    states, deadline = Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        states.update(node["state"] for node in cluster.get_status(headend)["nodes"] if node["name"] == "node-2")
        time.sleep(0.04)
    return states


def request_maintenance(cluster, headend):
    return cluster.send_request(headend, "PUT", "/v1/nodes/node-3/maintenance", {"duration_s": 60})[0] == 200


enter_private_namespaces()
with ClusterWithSeparateEtcdPorts(group_size=8) as cluster:
    restart_headend(cluster, get_owner(cluster, "headend-1"))
    owner = previous_owner = get_owner(cluster, "headend-1")
    if not IS_CONTROL:
        cluster.drop_etcd_packets(previous_owner)
        owner = next(headend for headend in cluster.headends if headend != previous_owner)
        wait_until(lambda: get_owner(cluster, owner) != previous_owner, 30, "another owner")
    deadline, trial_count, states, details = time.monotonic() + TRIAL_PERIOD_S, 0, Counter(), ""
    while time.monotonic() < deadline and not states["active"]:
        if trial_count > 0:
            cluster.start_processes("node-2")
        trial_count += 1
        restart_headend(cluster, get_owner(cluster, owner))
        owner = get_owner(cluster, owner)
        cluster.kill_processes("node-2")
        time.sleep(4)
        states = sample_node_states(cluster, owner, 1)
        log_message(f"trial {trial_count}: {owner} reports {dict(states)} for the dead node")
    if states["active"]:
        grants_maintenance = bool(wait_until(lambda: request_maintenance(cluster, owner), 2))
        details = f"; maintenance of a second node granted: {grants_maintenance}"
exit_with_result(
    not states["active"], "a dead node never listed as active", f"{dict(states)} in trial {trial_count}{details}"
)
