"""Playbacks of signed links, whose requests may go to any gateway and may fail."""

import time
from urllib.parse import urljoin

from tests.support.api_calls import call_required_api
from tests.support.http_requests import require_success, send_request
from tests.support.polling import sleep_until

SEGMENT_DURATION_S = 2


def parse_playlist_uris(playlist):
    return [line for line in playlist.decode().splitlines() if line and not line.startswith("#")]


def sign_link(cluster, **claims):
    """Returns the response of POST /v1/urls, which has link_id and link_path."""
    return call_required_api(
        cluster, "POST", "/v1/urls", claims if "title" in claims else {"all_titles": True} | claims
    )


def sign_link_path(cluster, **claims):
    return sign_link(cluster, **claims)["link_path"]


class LinkPlayback:
    """URIs are relative to the playback's URL. Assign `address` to send the following requests to another gateway."""

    is_refusable = False

    def __init__(self, address, link_path, start_timeout_s=20, **request):
        self.address, self.path = address, None
        self.status, content = send_request(address, "POST", link_path + "playbacks", request, None, start_timeout_s)
        if not self.is_refusable:
            require_success(self.status, content, f"start with {request}")
        if self.status == 200:
            self.stream_id, self.path = content["stream_id"], urljoin(link_path, content["url"])
            self.position_s = content["position_s"]

    def fetch_file(self, uri, timeout_s=10):
        return send_request(self.address, "GET", urljoin(self.path, uri), timeout_s=timeout_s)

    def fetch_required_file(self, uri):
        status, content = self.fetch_file(uri)
        require_success(status, content, f"uri={uri}")
        return content

    def can_fetch_segment(self, segment_index):
        return bool(self.path) and self.fetch_file(f"0/0/{segment_index}.m4s")[0] == 200

    def send_report(self, position_s, state, timeout_s=10):
        """Returns (HTTP status, content)."""
        body = {"position_s": position_s, "state": state}
        return send_request(self.address, "POST", self.path + "position", body, timeout_s=timeout_s)

    def report_position(self, position_s, state):
        """Returns the id of the stream that holds the position."""
        status, content = self.send_report(position_s, state)
        require_success(status, content, f"report of position_s={position_s}")
        return content["stream_id"]

    def list_variants(self):
        """Returns the URIs of the video playlists in the master playlist."""
        variant_uris = parse_playlist_uris(self.fetch_required_file("master.m3u8"))
        assert variant_uris, "master.m3u8 lists no variant"
        return variant_uris

    def fetch_variant_segment(self, variant_uri, segment_index):
        """Returns the response for the segment, or for its playlist if that request fails."""
        status, content = self.fetch_file(variant_uri)
        if status != 200:
            return status, content
        return self.fetch_file(urljoin(urljoin(self.path, variant_uri), parse_playlist_uris(content)[segment_index]))

    def play_from_start(self, duration_s):
        """Fetches rendition 0 in real time, one segment ahead, and returns the index of the next segment."""
        start_time, segment_count = time.monotonic(), duration_s // SEGMENT_DURATION_S + 2
        for index in range(segment_count):
            sleep_until(start_time + (index - 1) * SEGMENT_DURATION_S)
            for track in (0, 1):
                self.fetch_required_file(f"0/{track}/{index}.m4s")
        sleep_until(start_time + duration_s)
        return segment_count


class RefusablePlayback(LinkPlayback):
    """`path` is None if the start was refused with `status`. `link` is a result of sign_link."""

    is_refusable = True

    def __init__(self, cluster, link, **request):
        super().__init__(cluster.gateway_address, link["link_path"], **request)


def open_link(cluster, link, **request):
    """`link` is a result of sign_link."""
    return LinkPlayback(cluster.gateway_address, link["link_path"], **request)


def start_playback(cluster, title, **request):
    """The playback has a link of its own."""
    return LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title=title), 10, **request)
