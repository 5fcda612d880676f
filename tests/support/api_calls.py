"""Queries and commands through the HTTP API, which also work while some servers are down."""

import re
import time

from tests.support.http_requests import format_response, require_success, send_request
from tests.support.polling import wait_until


def call_headend(cluster, index, method, path, body=None):
    return send_request(cluster.headend_addresses[index], method, path, body, cluster.token)


def call_required_headend(cluster, index, method, path, body=None):
    """Returns the parsed response of head-end `index`, and raises unless its status is 200."""
    status, content = call_headend(cluster, index, method, path, body)
    require_success(status, content, f"{method} {path}")
    return content


def list_draining_groups(cluster):
    wait_for_catalog(cluster)
    return [group["group"] for group in cluster.call_api("GET", "/v1/catalog")[1]["groups"] if group["is_draining"]]


def call_required_api(cluster, method, path, body=None):
    """Returns the parsed response, and raises unless its status is 200."""
    status, content = cluster.call_api(method, path, body)
    require_success(status, content, f"{method} {path}")
    return content


def list_owners(cluster):
    return [group["owner"] for group in poll_status(cluster)["groups"]]


def map_rendition_groups(cluster, title):
    """Returns the sorted (rendition, group) pairs of the replicas of `title`."""
    replicas = cluster.call_api("GET", f"/v1/titles/{title}")[1].get("replicas", [])
    return sorted((replica["replica"]["rendition"], replica["replica"]["group"]) for replica in replicas)


def find_distinct_owners(cluster):
    """Returns the owner of each of two groups, or None until both admit and have different owners."""
    owners = {group["group"]: group["owner"] for group in poll_status(cluster)["groups"] if group["is_admitting"]}
    return owners if len(set(owners.values())) == 2 else None


def list_gateway_addresses(cluster, gateway_count):
    return [cluster.read_config(f"gateway-{index}")["listen"] for index in range(gateway_count)]


def get_stream(cluster, stream_id):
    return call_required_api(cluster, "GET", f"/v1/streams/{stream_id}")


def get_metric(address, name):
    status, content = send_request(address, "GET", "/metrics")
    require_success(status, content, f"metrics of {address}")
    return sum(map(float, re.findall(rf"^stripecast_{name}(?:{{.*}})? (\S+)$", content.decode(), re.MULTILINE)))


def get_node(cluster, name):
    return next((node for node in poll_status(cluster)["nodes"] if node["name"] == name), {})


def get_redundancy(cluster, group=0):
    return next((entry["redundancy"] for entry in poll_status(cluster)["groups"] if entry["group"] == group), None)


def wait_for_node_state(cluster, name, states, timeout_s=60):
    wait_until(lambda: get_node(cluster, name).get("state") in states, f"{name} in states={states}", timeout_s)


def fail_nodes(cluster, *names):
    """Kills the nodes, and returns when the status shows that none of them serves.

    That can take less than a second, so a test whose trigger is the duration of the outage must sleep instead.
    """
    cluster.kill_processes(*names)

    def is_detected():
        nodes = poll_status(cluster)["nodes"]
        return nodes and not any(node["state"] in ("active", "rebuilding") for node in nodes if node["name"] in names)

    wait_until(is_detected, f"the failure of {names} is detected")


def list_damaged_titles(cluster):
    status, content = cluster.call_api("GET", "/v1/titles?damaged=true")
    assert status == 200, f"listing of damaged titles: status={status}"
    return [title["name"] for title in content["titles"]]


def log_events(cluster, event_count=12):
    for event in sorted(poll_status(cluster)["events"], key=lambda event: event["time_unix_s"])[-event_count:]:
        print(f"event at {event['time_unix_s'] - time.time():.1f} s: {event['type']}: {event['message']}")


def get_stream_state(cluster, stream_id):
    return get_stream(cluster, stream_id)["state"]


def sum_reservations(cluster):
    return sum(group["admitted_viewers"] for group in poll_status(cluster)["groups"])


def list_account(cluster, account, listing):
    """`listing` is "streams" or "positions"."""
    return call_required_api(cluster, "GET", f"/v1/accounts/{account}/{listing}")["streams"]


def map_reservation_counts(cluster):
    """Returns admitted_viewers of each group, by group index."""
    return {group["group"]: group["admitted_viewers"] for group in poll_status(cluster)["groups"]}


def poll_status(cluster):
    status, content = cluster.call_api("GET", "/v1/status")
    return content if status == 200 else {"groups": [], "nodes": [], "events": []}


def fetch_title_names(cluster):
    status, content = cluster.call_api("GET", "/v1/titles")
    require_success(status, content, "title listing")
    return [title["name"] for title in content["titles"]]


def fill_group(cluster, title, duration_s):
    """Admits streams of `title` until 60 consecutive requests are refused. Each reservation lasts 30 s."""
    refusal_count = 0
    for index in range(2000):
        request = {"title": title, "has_prefix_xor": True, "start_s": index * 37 % duration_s}
        status, content = cluster.call_api("POST", "/v1/streams", request)
        assert status in (200, 503), f"admission of {request}: {format_response(status, content)}"
        refusal_count = refusal_count + 1 if status == 503 else 0
        if refusal_count == 60:
            return
    raise AssertionError("the group still admits streams after 2000 requests")


def list_group_nodes(cluster, group):
    return [node["name"] for node in poll_status(cluster)["nodes"] if node["group"] == group]


def list_replica_groups(cluster, title):
    status, content = cluster.call_api("GET", f"/v1/titles/{title}")
    return sorted(replica["replica"]["group"] for replica in content["replicas"]) if status == 200 else None


def count_replicas(cluster):
    status, content = cluster.call_api("GET", "/v1/catalog")
    return {group["group"]: group["replica_count"] for group in content["groups"]} if status == 200 else {}


def wait_for_redundancy(cluster, group_count, timeout_s=60):
    def is_ready(group):
        return group["redundancy"] in ("full", "damaged") and not group["has_stale_address"]

    wait_until(
        lambda: list(map(is_ready, poll_status(cluster)["groups"])) == [True] * group_count,
        f"{group_count} groups whose slots are all active",
        timeout_s,
    )


def wait_for_catalog(cluster):
    wait_until(lambda: cluster.call_api("GET", "/v1/titles")[0] == 200, "title listing", 60)
