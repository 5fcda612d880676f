"""The client and the checks of recorder.py for windows, hard ends and the revocation of a title's streams."""

import time
from urllib.parse import urljoin, urlsplit

from tests.history.segment_maps import fetch_segment_map
from tests.support.http_requests import send_request

RIGHTS_TITLES, RIGHTS_FILM = ["rights-0", "rights-1"], 5
REQUEST_TIMEOUT_S, PLAYBACK_DURATION_S, PROBE_DURATION_S = 4, 8, 9
# The time for which media may be served after each kind of end. Tickets that precede a closed window lack its end.
MEDIA_GRACE_S = {"revocation": 0, "closed_window": 6, "window_end": 0, "hard_end": 0}


def format_unix_time(unix_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s)) if unix_s else "none"


class RightsClient:
    """The only client of one title. Each of its `rights_*` events names the `end_kind` that forbids it, or None."""

    def __init__(self, recorder, generator, title, get_time):
        self.recorder, self.generator, self.title, self.get_time = recorder, generator, title, get_time
        self.until_unix_s, self.revoked_playbacks = 0, []

    def send_request(self, operation, addresses, method, path, body=None, describe=None, **fields):
        address = self.generator.choice(addresses)
        return self.recorder.send_recorded(
            operation, address, method, path, body, REQUEST_TIMEOUT_S, describe, title=self.title, **fields
        )

    def call_gateway(self, operation, *arguments, **fields):
        return self.send_request(operation, self.recorder.gateway_addresses, *arguments, **fields)

    def change_rights(self, command, *flags):
        """Repeats the command until it is acknowledged."""
        while self.recorder.run_recorded("operate", ["titles", command, self.title, *flags], action=command) != 200:
            if self.recorder.stop_event.wait(0.5):
                return False
        return True

    def set_window(self, until_unix_s):
        self.until_unix_s = until_unix_s
        return self.change_rights("window", "--until", format_unix_time(until_unix_s))

    def read_window(self):
        path, addresses = f"/v1/titles/{self.title}/rights", self.recorder.cluster.headend_addresses
        self.send_request("rights_read", addresses, "GET", path, None, dict, expected_until_unix_s=self.until_unix_s)

    def sign_link(self, end_unix_s=0):
        body = {"title": self.title, "account": self.title, "end_unix_s": end_unix_s}
        status, link = self.send_request("sign_link", self.recorder.cluster.headend_addresses, "POST", "/v1/urls", body)
        return link["link_path"] if status == 200 else None

    def start_playback(self, link_path, end_kind, resumed=None):
        body = {"delivery": "direct"} | ({"stream_id": resumed["stream_id"]} if resumed else {})
        fields = {"end_kind": end_kind, "expected_position_s": resumed and resumed["position_s"], "body": body}
        fields["describe"] = lambda content: {key: content[key] for key in ("stream_id", "position_s")}
        status, content = self.call_gateway("rights_start", "POST", link_path + "playbacks", **fields)
        return (
            {"stream_id": content["stream_id"], "path": urljoin(link_path, content["url"])} if status == 200 else None
        )

    def prepare_playback(self, link_path):
        """Returns a playback with a stored position and a segment in both gateways' caches, or None."""
        if not (playback := self.start_playback(link_path, "unknown")):
            return None
        for address in self.recorder.gateway_addresses:
            send_request(address, "GET", playback["path"] + "0/0/1.m4s", timeout_s=REQUEST_TIMEOUT_S)
        playback["segment_map"] = fetch_segment_map(self.call_gateway, playback["path"])
        playback["position_s"] = self.generator.randrange(2, 12) * 2 + 1
        body = {"position_s": playback["position_s"], "state": self.generator.choice(["paused", "paused", "stopped"])}
        return (
            playback
            if self.call_gateway("rights_report", "POST", playback["path"] + "position", body)[0] == 200
            else None
        )

    def fetch_media(self, playback, end_kind, end_time):
        fields = {"end_kind": end_kind, "end_time": end_time, "stream_id": playback["stream_id"]}
        self.call_gateway("rights_media", "GET", playback["path"] + "0/0/1.m4s", **fields)
        if segment_map := playback["segment_map"]:
            start, nodes = self.get_time(), segment_map["nodes"]
            address = urlsplit(nodes["node_urls"][nodes["holders"][1]]).netloc
            status, _ = send_request(address, "GET", f"/units/{nodes['ticket']}/{segment_map['track']}/1", timeout_s=1)
            self.recorder.record_event("rights_media", start, status=None, node_status=status, **fields)

    def run_session(self):
        end_kind = self.generator.choice(list(MEDIA_GRACE_S))
        if not self.set_window(int(time.time()) + PLAYBACK_DURATION_S if end_kind == "window_end" else 0):
            return
        end_unix_s = self.until_unix_s or int(time.time()) + PLAYBACK_DURATION_S
        link_path = self.sign_link(end_unix_s if end_kind == "hard_end" else 0)
        if not link_path or not (playback := self.prepare_playback(link_path)):
            return
        if end_kind == "revocation":
            if not self.change_rights("revoke-streams"):
                return
            self.revoked_playbacks.append(playback)
        elif end_kind == "closed_window":
            if not self.set_window(int(time.time()) - 1):
                return
        else:
            time.sleep(max(0, end_unix_s - time.time()))
        end_time = self.get_time()
        while self.get_time() < end_time + PROBE_DURATION_S:
            self.fetch_media(playback, end_kind, end_time)
            self.start_playback(link_path, end_kind, playback)
            if end_kind != "revocation":
                self.start_playback(link_path, end_kind)
            self.read_window()
            if self.recorder.stop_event.wait(0.7):
                return
        if not self.set_window(0) or not (link_path := self.sign_link()):
            return
        if started := self.start_playback(link_path, None, None if end_kind == "revocation" else playback):
            self.call_gateway(
                "rights_report", "POST", started["path"] + "position", {"position_s": 1, "state": "stopped"}
            )
        for revoked in self.revoked_playbacks:
            self.start_playback(link_path, "revocation", revoked)
            self.fetch_media(revoked, "revocation", 0)


def check_rights(checker):
    for event in checker.select_events("rights_read"):
        is_current = event["status"] == 200 and event["available_until_unix_s"] == event["expected_until_unix_s"]
        checker.check_condition("RIGHTS-1 window stays", is_current or event["status"] in (0, 503, 504), event)
    for event in checker.select_events("rights_start"):
        if event["end_kind"] in MEDIA_GRACE_S:
            checker.check_condition("RIGHTS-2 no start after an end", event["status"] != 200, event)
        elif event["end_kind"] is None:
            checker.check_condition("RIGHTS-3 open title starts", event["status"] not in (403, 404), event)
            if event["status"] == 200 and event["expected_position_s"]:
                is_kept = 0 <= event["expected_position_s"] // 2 - event["position_s"] // 2 <= 1
                checker.check_condition("RIGHTS-4 position outlasts an end", is_kept, event)
    for event in checker.select_events("rights_media"):
        if event["start"] >= event["end_time"] + MEDIA_GRACE_S[event["end_kind"]]:
            is_served = 200 in (event["status"], event.get("node_status"))
            checker.check_condition("RIGHTS-5 no media after an end", not is_served, event)
