"""Abandoning a lost group undoes an account's revocation for a stream that had moved there.

A playback starts in group 0, and continues in group 1 after its title has moved. The account is revoked with success.
Group 1 is then lost and abandoned, and the title is back in group 0, whose pointer was never marked as revoked.

Expected: the revoked playback's URL gets no segment, and the stream cannot be resumed.
--control: the stream is also revoked by its id, which updates the pointer.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, wait_until
from streams_support import LinkPlayback, call_required_api, look_up_stream, sign_link


def move_titles_from(group):
    cluster.run_cli("groups", "drain", group, "--wait", check=True)
    cluster.run_cli("groups", "drain", group, "--cancel", check=True)


with LocalCluster("--group-size", 4, "--spares", 4) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(51, "stopped")
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    move_titles_from(0)
    playback.report_position(11, "stopped")
    check_setup(look_up_stream(cluster, playback.stream_id)["group"] == 1, "the stream has not moved to group 1")
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    if IS_CONTROL:
        call_required_api(cluster, "DELETE", f"/v1/streams/{playback.stream_id}")
    check_setup(playback.fetch_file("0/0/5.m4s")[0] == 403, "the revoked playback gets no HTTP 403")
    move_titles_from(1)
    cluster.kill_processes(*cluster.list_group_nodes(1))
    wait_until(lambda: cluster.call_api("POST", "/v1/groups/1/abandon")[0] == 200, 30, "abandonment", 1)
    time.sleep(3)
    segment = playback.fetch_file("0/0/5.m4s")
    resume = cluster.call_api("POST", f"/v1/streams/{playback.stream_id}/resume")
exit_with_result(
    {segment[0], resume[0]} <= {403, 404},
    "HTTP 403 or 404 for a segment and a resume",
    f"{format_response(*segment)} and {format_response(*resume)} with start_s={resume[1].get('start_s')}",
)
