"""A resume through another gateway keeps the stream's reservation, so it is never refused and keeps its renditions.

The title has three renditions, and its lowest lacks the second audio track. A playback starts on gateway-0, the group
fills up, and a spare starts, for whose rebuild admission sets capacity aside. The viewer then reloads, and its resume
arrives at gateway-1. In the control, every rendition has both tracks. With --replace, the group stays idle and the
title is replaced instead: the resume must continue in the reserved version.
"""
import sys

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
    parse_playlist_uris,
    send_request,
    urljoin,
    wait_until,
)

DURATION_S, IS_REPLACED = 60, "--replace" in sys.argv


def start_playback(gateway_index, body):
    """Returns (status, content, playback path, variant count)."""
    address = cluster.read_config(f"gateway-{gateway_index}")["listen"]
    status, content = send_request(address, "POST", link_path + "playbacks", body)
    if status != 200:
        return status, content, None, 0
    path = urljoin(link_path, content["url"])
    return status, content, path, len(set(parse_playlist_uris(send_request(address, "GET", path + "master.m3u8")[1])))


with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 2, "--link-mbit", 100) as cluster:
    films = []
    for index, bitrate_kbit in enumerate((200, 500, 1000)):
        tracks = "-map 0:v -map 1:a" + " -map 1:a -metadata:s:a:1 language=deu" * (index > 0 or IS_CONTROL)
        rate = f"-c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -b:v {bitrate_kbit}k"
        films.append(
            cluster.encode_test_pattern(
                f"film-{index}.mp4", DURATION_S, f"{tracks} -metadata:s:a:0 language=eng {rate}"
            )
        )
    cluster.ingest_title("film", *films)
    for index in range(1 if IS_REPLACED else 6):
        cluster.ingest_title(f"other-{index}", cluster.generate_film(f"other-{index}.mp4", 40, 2, index))
    link_path = cluster.sign_link("film")
    status, first, path, first_variant_count = start_playback(0, {})
    check_setup(
        status == 200 and first_variant_count == 3,
        f"start: {format_response(status, first)}, {first_variant_count} variants",
    )
    status, _ = send_request(cluster.gateway_address, "POST", path + "position", {"position_s": 50, "state": "paused"})
    check_setup(status == 200, f"the position report got status={status}")

    if IS_REPLACED:
        cluster.ingest_title("film", cluster.generate_film("short.mp4", 20, 1, 9), "--replace")
    else:
        for index in range(6 * 200):
            cluster.call_api(
                "POST",
                "/v1/streams",
                {"title": f"other-{index % 6}", "has_prefix_xor": True, "start_s": index * 7 % 38},
            )
            if index % 20 == 0 and cluster.get_status()["groups"][0]["utilization"] > 0.97:
                break
        cluster.start_cluster("--spares", 1)
        wait_until(lambda: cluster.get_status()["groups"][0]["utilization"] > 1.01, 10, "full group")
    group, stream = cluster.get_status()["groups"][0], cluster.call_api("GET", f"/v1/streams/{first['stream_id']}")[1]
    log_message(
        f"admitted_viewers={group['admitted_viewers']} utilization={group['utilization']:.2f} state={stream['state']}"
    )
    check_setup(stream["state"] == "paused", f"the stream has no reservation before its resume: {stream}")

    status, content, _, variant_count = start_playback(1, {"stream_id": first["stream_id"]})
    stream = cluster.call_api("GET", f"/v1/streams/{first['stream_id']}")[1]
    actual = f"{format_response(status, content)} with {variant_count} variants of version {stream['title_version']}"
    exit_with_result(
        (status, variant_count, stream["title_version"]) == (200, 3, 1),
        "HTTP 200 with 3 variants of version 1",
        f"{actual} at position_s={stream['position_s']}, state={stream['state']}",
    )
