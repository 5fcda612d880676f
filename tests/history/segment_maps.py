"""Finds the nodes that serve a playback's units, as a loader does."""

import re


def fetch_segment_map(call_gateway, path):
    """Returns the map of the first video track of the playback at `path` if it lists nodes, or else None."""
    status, playlist = call_gateway("playlist", "GET", path + "master.m3u8")
    if status != 200:
        return None
    track_path = re.search("^tracks/[^/]+/", playlist.decode(), re.MULTILINE)[0]
    status, segment_map = call_gateway("segment_map", "GET", path + track_path + "map.json")
    return segment_map if status == 200 and "nodes" in segment_map else None
