"""A resume through a link applies the max_streams of the stream's first admission, not that of the link.

Account "upgraded" stopped a film while its links had max_streams=1. Its links now have max_streams=4; it plays two
streams and resumes the film as the third. Account "downgraded" stopped three streams while its links had
max_streams=4, and resumes all of them through a link with max_streams=1.

Expected: "upgraded" has 3 streams that get segments, and "downgraded" has 1.
--control: each account's links have the final max_streams from the beginning.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message
from streams_support import LinkPlayback, sign_link


def count_served_playbacks(cluster, account, old_limit, new_limit, new_count, resume_count):
    old_link = sign_link(cluster, title="film", account=account, max_streams=new_limit if IS_CONTROL else old_limit)
    stopped_ids = []
    for _ in range(resume_count):
        stopped_ids.append(LinkPlayback(cluster, old_link).report_position(20, "stopped"))
        time.sleep(1)
    new_link = sign_link(cluster, title="film", account=account, max_streams=new_limit)
    playbacks = []
    for request in [{}] * new_count + [{"stream_id": stream_id} for stream_id in stopped_ids]:
        playbacks.append(LinkPlayback(cluster, new_link, **request))
        playbacks[-1].report_position(20, "playing")
        time.sleep(1)
    time.sleep(6)
    responses = [playback.fetch_file("0/0/10.m4s") for playback in playbacks]
    log_message(f"account={account}:", [format_response(*response) for response in responses])
    return sum(status == 200 for status, _ in responses)


with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    upgraded_count = count_served_playbacks(cluster, "upgraded", old_limit=1, new_limit=4, new_count=2, resume_count=1)
    downgraded_count = count_served_playbacks(
        cluster, "downgraded", old_limit=4, new_limit=1, new_count=0, resume_count=3
    )
exit_with_result(
    (upgraded_count, downgraded_count) == (3, 1),
    "3 of 3 playbacks served with max_streams=4, and 1 of 3 with max_streams=1",
    f"{upgraded_count} of 3 with max_streams=4, and {downgraded_count} of 3 with max_streams=1",
)
