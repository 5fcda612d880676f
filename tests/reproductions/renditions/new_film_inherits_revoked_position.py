"""Expected: a film that is saved under the name of a deleted one inherits no position (docs/positions.md).

A stream at 50 s is revoked, as max_streams does. The title is deleted, and another film gets its name. The player
page's request (`stream_id` with `replaces_revoked_stream`) must get 404 or position 0.
With --control, the stream is not revoked.
"""
from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("1.mp4", 60, 0.3, 1))
    link_path = sign_link(cluster, account="alice")
    playback = LinkPlayback(cluster.gateway_address, link_path, title="film")
    report = {"position_s": 50, "state": "stopped"}
    check_setup(send_request(playback.address, "POST", playback.path + "position", report)[0] == 200, "report")
    if not IS_CONTROL:
        check_setup(cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation")
    check_setup(cluster.call_api("DELETE", "/v1/titles/film")[0] in (200, 204), "deletion")
    cluster.ingest_title("film", cluster.generate_film("2.mp4", 60, 0.3, 2))
    request = {"title": "film", "stream_id": playback.stream_id, "replaces_revoked_stream": True}
    status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    check_setup(status in (200, 404), f"status={status} content={content}")
    position_s = content.get("position_s", 0)
    exit_with_result(position_s < 1, "HTTP 404 or position_s=0", f"HTTP {status} and position_s={position_s}")
