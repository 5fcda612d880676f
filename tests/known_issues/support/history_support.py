"""Shared setup for the scripts in history/."""

import time
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import check_setup, wait_until
from tests.support.http_requests import format_response, send_request

ISOLATED_GROUP_ID = 50001


def call_required_api(cluster, method, path, body=None):
    """Repeats the call while it is unavailable, and returns the content of its response with status 200."""
    deadline = time.monotonic() + 30
    while (response := cluster.call_api(method, path, body))[0] in (0, 503, 504) and time.monotonic() < deadline:
        time.sleep(0.2)
    check_setup(response[0] == 200, f"{method} {path}: {format_response(*response)}")
    return response[1]


def wait_for_stable_owners(cluster, group_count):
    """Returns the owner of each group, once all groups admit and no owner has changed for 3 s."""

    def read_terms():
        groups = cluster.get_status()["groups"]
        return {group["group"]: (group["owner"], group["term"]) for group in groups if group["is_admitting"]}

    def find_stable_terms():
        terms = read_terms()
        time.sleep(3)
        return len(terms) == group_count and terms == read_terms() and terms

    return {group: owner for group, (owner, _) in wait_until(find_stable_terms, 60, "stable owners").items()}


def ingest_replicated_title(cluster, title, duration_s, replica_count):
    cluster.ingest_title(title, cluster.generate_film(f"{title}.mp4", duration_s, 0.1, 1))
    if replica_count > 1:
        cluster.run_cli("titles", "prepare", title, "--replicas", replica_count, check=True)


class LinkPlayback:
    """One playback of a signed link, with numbered reports. `link` is a response of POST /v1/urls."""

    def __init__(self, cluster, link, **request):
        self.cluster, self.sequence = cluster, 0
        status, content = request_playback(cluster, link, **request)
        check_setup(status == 200, f"playback with {request}: {format_response(status, content)}")
        self.stream_id, self.path = content["stream_id"], urljoin(link["link_path"], content["url"])

    def send_report(self, position_s, state, address):
        self.sequence += 1
        body = {"position_s": position_s, "state": state, "sequence": self.sequence}
        return send_request(address, "POST", self.path + "position", body, timeout_s=30)

    def report_position(self, position_s, state, address=None):
        status, content = self.send_report(position_s, state, address or self.cluster.gateway_address)
        check_setup(status == 200, f"report of {position_s=}: {format_response(status, content)}")

    def fetch_segment(self, number, timeout_s=3):
        return send_request(self.cluster.gateway_address, "GET", f"{self.path}0/0/{number}.m4s", timeout_s=timeout_s)

    def look_up_stream(self):
        return call_required_api(self.cluster, "GET", f"/v1/streams/{self.stream_id}")


def request_playback(cluster, link, **request):
    return send_request(cluster.gateway_address, "POST", link["link_path"] + "playbacks", request, timeout_s=30)
