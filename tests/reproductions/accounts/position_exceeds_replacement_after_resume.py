"""The listed position still exceeds a shorter replacement while the stream is reserved, and again after a resume.

A customer pauses at 51 s of a 60 s title, which is then replaced by a cut of 20 s. The customer later stops, and opens
the title again in a player that sends no report.
Expected: an admission at the listed `position_s` gets HTTP 200 in each of these states.
--control: the replacement lasts 58 s.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_responses, log_message
from streams_support import LinkPlayback, list_account, sign_link


def admit_at_listed_position():
    [stream] = list_account(cluster, "customer", "positions")
    log_message({key: stream[key] for key in ("state", "title_version", "position_s")})
    return cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": stream["position_s"]})


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("long.mp4", 60, 0.3, 1))
    link = sign_link(cluster, title="film", account="customer")
    playback = LinkPlayback(cluster, link)
    playback.report_position(51, "paused")
    cluster.ingest_title("film", cluster.generate_film("short.mp4", 58 if IS_CONTROL else 20, 0.3, 2), "--replace")
    responses = {"paused": admit_at_listed_position()}
    playback.report_position(51, "stopped")
    time.sleep(1)
    responses["stopped"] = admit_at_listed_position()
    LinkPlayback(cluster, link, stream_id=playback.stream_id)
    time.sleep(1)
    responses["resumed"] = admit_at_listed_position()
exit_with_responses(responses, "HTTP 200 in each state")
