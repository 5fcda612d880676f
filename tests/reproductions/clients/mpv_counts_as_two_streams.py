"""One mpv on a link must be one stream, so that a customer with max_streams=2 can watch on a second device.

mpv, with default settings, requests the link's manifest twice. With --control, the second device is FFmpeg, which
requests it once. With --dash, it opens manifest.mpd.
"""
import subprocess
import sys

from delivery_support import TimedPlayer
from gateway_support import sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster() as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    television = TimedPlayer(cluster, "film", "--account", "customer", "--max-streams", 2)
    television.wait_for_event("unit")
    link_path = sign_link(cluster, title="film", account="customer", max_streams=2)
    url = f"http://{cluster.gateway_address}{link_path}{'manifest.mpd' if '--dash' in sys.argv else 'master.m3u8'}"
    command = (
        f"ffmpeg -re -t 4 -i {url} -f null -" if IS_CONTROL else f"mpv --no-config --vo=null --ao=null --length=4 {url}"
    )
    result = subprocess.run(command.split(), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30)
    check_setup(result.returncode == 0, f"{command.split()[0]}: {result.stdout} {result.stderr}")
    stream_count = len(cluster.call_api("GET", "/v1/accounts/customer/streams")[1]["streams"])
    errors = [event["message"] for event in television.list_events("error")]
    exit_with_result(
        not errors, "no error on the television", f"errors={errors}, active streams of the account: {stream_count}"
    )
