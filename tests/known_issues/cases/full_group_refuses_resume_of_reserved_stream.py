"""A full group refuses to resume a stream that still has its reservation, if the new viewer is of another kind.

Promise (docs/design/admission.md): a resume can be refused only if the reservation has ended.
Trigger: no fault. The group is full. Streams that the viewer library has started are resumed through a gateway, as
when a customer moves from a television to a browser. The title has a dub with a higher bitrate than its default
audio. The gateway playbacks of the control are resumed in the same way.
Expected: every resume gets 200.
"""

import collections
import time

from tests.known_issues.support.accounts_support import AccountCluster, ReportingPlayback
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message
from tests.support.http_requests import format_response

with AccountCluster(
    "--groups", 1, "--group-size", 8, "--spares", 0, "--link-mbit", 20, "--set", 'headend.catalog.mirrors="off"'
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.8, 1))
    cluster.run_cli("titles", "convert", "film", check=True)
    cluster.run_ffmpeg("-f lavfi -i anoisesrc=duration=60:sample_rate=48000 -ac 2 -b:a 192k dub.fr.m4a")
    cluster.run_cli("tracks", "add", "film", cluster.directory / "dub.fr.m4a", check=True)
    links = [cluster.sign_url("film", account=f"customer-{index}") for index in range(8)]
    if IS_CONTROL:
        stream_ids = [cluster.start_playback(link).stream_id for link in links]
    else:
        requests = [{"title": "film", "account": f"customer-{index}", "has_prefix_xor": True} for index in range(8)]
        stream_ids = [cluster.call_required("POST", "/v1/streams", request)["stream_id"] for request in requests]
    for _ in range(2):
        cluster.fill_group("film", 56)
        time.sleep(1.5)
    log_message(f"utilization={cluster.get_group(0)['utilization']:.3f}")
    results = collections.Counter()
    for link, stream_id in zip(links, stream_ids):
        check_setup(cluster.get_stream(stream_id)["state"] == "playing", "the stream has its reservation")
        resumed = ReportingPlayback(cluster, link, stream_id=stream_id)
        results[format_response(resumed.status, resumed.response)] += 1
    exit_with_result(set(results) == {"HTTP 200"}, "8 resumes with HTTP 200", dict(results))
