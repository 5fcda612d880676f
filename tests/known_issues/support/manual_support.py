"""Common code of the scripts in manual/."""

import re
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import (
    LocalCluster,
    check_setup,
    format_response,
    parse_playlist_uris,
    send_request,
)


def create_small_cluster(*options):
    return LocalCluster("--group-size", 3, "--spares", 0, *options)


def call_required_api(cluster, method, path, body=None):
    """Returns the content of the head-end's response, and raises unless its status is 200."""
    status, content = cluster.call_api(method, path, body, timeout_s=30)
    check_setup(status == 200, f"{method} {path}: {format_response(status, content)}")
    return content


def call_required_gateway(cluster, method, path, body=None):
    """Returns the content of the gateway's response, and raises unless its status is 200."""
    status, content = send_request(cluster.gateway_address, method, path, body, timeout_s=30)
    check_setup(status == 200, f"{method} at the gateway: {format_response(status, content)}")
    return content


def watch_until_position(cluster, title, account, position_s):
    """Starts a playback for `account`, and reports that it has stopped at `position_s`. Returns its stream id."""
    link_path = call_required_api(cluster, "POST", "/v1/urls", {"title": title, "account": account})["link_path"]
    playback = call_required_gateway(cluster, "POST", link_path + "playbacks", {})
    playback_path = urljoin(link_path, playback["url"])
    for state in ("playing", "stopped"):
        call_required_gateway(cluster, "POST", playback_path + "position", {"position_s": position_s, "state": state})
    return playback["stream_id"]


def fetch_video_segments(cluster, hls_path, segment_indexes):
    """Requests the playlists and the given video segments, as an HLS player without position reports does."""
    master_playlist = call_required_gateway(cluster, "GET", hls_path)
    variant_path = urljoin(hls_path, parse_playlist_uris(master_playlist)[0])
    segment_uris = parse_playlist_uris(call_required_gateway(cluster, "GET", variant_path))
    for index in segment_indexes:
        call_required_gateway(cluster, "GET", urljoin(variant_path, segment_uris[index]))


def mentions_any_word(text, *words):
    return bool(re.search("|".join(words), text, re.IGNORECASE))
