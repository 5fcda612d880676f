"""An idempotency key that starts a new stream under its old id loses watched time, without an error or a mark.

Promise (each played stream has one viewing record; a report fails if one might be missing) and
Trigger: no fault. A viewer is admitted with an `idempotency_key` and plays 12 s. The title is deleted and saved
again under its name, in another group. The backend admits with the same key, and that viewer plays 8 s. With
--control, the second admission has another key. The viewer sends the reports of docs/formats/protocol.md, since
`stripecast play` takes no key.
Expected: the title's total is 20 s.
"""

import socket
import struct
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message
from tests.support.subscription import PROTOCOL_VERSION, encode_field

PLAYING, CLOSED = 1, 4  # Values of Schedule.State in src/protocol/viewer.proto.


def send_message(connections, message):
    for connection in connections:
        connection.sendall(struct.pack("<II", len(message), 0) + message)


def play_with_key(cluster, key, duration_s):
    """Admits a stream, reports `duration_s` of playback to all nodes in real time, and returns its group."""
    request = {"title": "film", "account": "customer", "idempotency_key": key}
    grant = cluster.call_required("POST", "/v1/streams", request)
    connections = [socket.create_connection(slot["viewer_address"].split(":")) for slot in grant["group"]["slots"]]
    subscription = encode_field(1, PROTOCOL_VERSION) + encode_field(2, grant["ticket"].encode())
    send_message(connections, encode_field(1, subscription))
    for second in range(duration_s + 1):
        time.sleep(1)
        state = PLAYING if second < duration_s else CLOSED
        schedule = encode_field(4, second // 2) + encode_field(6, state) + encode_field(7, second * 10**6)
        position = encode_field(2, second) + encode_field(3, second // 2)
        send_message(connections, encode_field(2, schedule) + encode_field(3, position))
    time.sleep(3)
    log_message("viewings:", [(row["stream_id"], row["watched_s"]) for row in cluster.list_viewings()])
    return grant["group"]["group"]


with AccountCluster("--groups", 3, "--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("first.mp4", 20, 0.1, 1))
    first_group = play_with_key(cluster, "customer/film", 12)
    film_path = cluster.generate_film("second.mp4", 20, 0.1, 2)
    for attempt in range(20):
        cluster.run_cli("delete", "film", check=True)
        cluster.ingest_title(f"other-{attempt}", film_path)
        cluster.ingest_title("film", film_path)
        if first_group not in cluster.list_replica_groups("film"):
            break
    second_group = play_with_key(cluster, "another key" if IS_CONTROL else "customer/film", 8)
    check_setup(first_group != second_group, "both playbacks used one group")
    [total] = cluster.list_totals("?title=film")
    exit_with_result(
        total["watched_s"] > 19,
        "watched_s=20",
        f"watched_s={total['watched_s']}, stream_count={total['stream_count']}, is_stale={total['is_stale']}",
    )
