"""An admitted viewer finishes a deleted title, also if it reconnects by stream id within its reservation (promise 5,
CAT-3).

The viewer pauses, the title is deleted, and the viewer resumes through the gateway with its link. In the control, it
resumes through the head-end's API.
"""
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, send_request
from streams_support import LinkPlayback, look_up_stream, sign_link

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    link = sign_link(cluster, title="film")
    playback = LinkPlayback(cluster, link)
    playback.report_position(10, "paused")
    cluster.run_cli("delete", "film", check=True)
    playback.fetch_required_file("0/0/5.m4s")
    check_setup(look_up_stream(cluster, playback.stream_id)["state"] == "paused", "the stream has no reservation")
    if IS_CONTROL:
        response = cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume", {})
    else:
        response = send_request(
            cluster.gateway_address, "POST", link["link_path"] + "playbacks", {"stream_id": playback.stream_id}
        )
    exit_with_result(response[0] == 200, "HTTP 200", format_response(*response))
