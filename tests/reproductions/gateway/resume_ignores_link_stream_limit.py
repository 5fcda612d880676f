"""A resume through a link applies the max_streams of the stream's first admission, not that of the link.

Upgrade: a stream is started with max_streams=1 and stopped. A new link with max_streams=4 starts two playbacks and
resumes that stream. Expected: all three play.
Downgrade: three streams are started with max_streams=4 and stopped. A new link with max_streams=1 resumes them.
Expected: only one plays.
--control: the earlier link has the same max_streams as the new link.
"""
import time

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message


def count_served_playbacks(cluster, account, earlier_limit, current_limit, resume_count):
    """Opens three playbacks with `current_limit`, of which the last `resume_count` are resumes."""
    address = cluster.gateway_address
    link_path = sign_link(
        cluster, title="film", account=account, max_streams=current_limit if IS_CONTROL else earlier_limit
    )
    stream_ids = [LinkPlayback(address, link_path).report_position(10, "stopped") for _ in range(resume_count)]
    time.sleep(2)
    link_path = sign_link(cluster, title="film", account=account, max_streams=current_limit)
    playbacks = []
    for request in [{}] * (3 - resume_count) + [{"stream_id": stream_id} for stream_id in stream_ids]:
        playbacks.append(LinkPlayback(address, link_path, **request))
        time.sleep(1)
    time.sleep(2)
    responses = [playback.fetch_file("0/0/5.m4s") for playback in playbacks]
    log_message(account, [format_response(*response) for response in responses])
    return sum(status == 200 for status, _ in responses)


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.7, 1))
    upgrade_count = count_served_playbacks(cluster, "upgraded", earlier_limit=1, current_limit=4, resume_count=1)
    downgrade_count = count_served_playbacks(cluster, "downgraded", earlier_limit=4, current_limit=1, resume_count=3)
exit_with_result(
    (upgrade_count, downgrade_count) == (3, 1),
    "3 of 3 playbacks with max_streams=4 and 1 of 3 with max_streams=1",
    f"{upgrade_count} and {downgrade_count}",
)
