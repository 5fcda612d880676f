"""A node that was cut off during a resume serves the evicted viewer after its return, for as long as the new one
plays.

Promise (docs/security.md: "resuming it elsewhere ends it at once"): a node answers 403 if the stream was resumed
elsewhere.
Trigger: one node loses the internal network for 12 s. Meanwhile a second device resumes a stream with direct
delivery, and then plays. 35 s after the node's return, the first device asks it for units, with `avoid` for those
of other nodes.
Expected: 403 for each. In the control, the resume precedes the partition. Needs root and nftables.
"""

import collections
import subprocess
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.history_support import cut_internal_network, restart_with_marked_connections
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    send_request,
)

enter_private_namespaces()
with AccountCluster("--groups", 1, "--group-size", 8, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.1, 1))
    node = cluster.get_status()["nodes"][3]
    restart_with_marked_connections(cluster, [node["name"]])
    time.sleep(4)
    cluster.wait_for_redundancy(1)
    link = cluster.sign_url("film", account="customer", max_streams=1)
    first = cluster.start_playback(link, delivery="direct")
    segment_map = first.fetch_file(first.list_segment_uris()[0].rpartition("/")[0] + "/map.json")[1]
    nodes = segment_map["nodes"]

    def request_unit(slot, unit):
        holder = nodes["holders"][unit]
        path = f"/units/{nodes['ticket']}/{segment_map['track']}/{unit}?deadline_ms=4000" + f"&avoid={1 << holder}" * (
            holder != slot
        )
        return send_request(nodes["node_urls"][slot].removeprefix("http://"), "GET", path)[0]

    check_setup(request_unit(node["slot"], 0) == 200, "the node serves the first device")
    first.store_report("playing", 0)
    second = cluster.start_playback(link, stream_id=first.stream_id, delivery="direct") if IS_CONTROL else None
    time.sleep(1)
    cut_internal_network(cluster, [node["name"]])
    time.sleep(6)
    second = second or cluster.start_playback(link, stream_id=first.stream_id, delivery="direct")
    second.play_media(6)
    subprocess.run(["nft", "delete table inet partition"], check=True)
    second.play_media(35)
    cluster.wait_for_redundancy(1)
    log_message("unit 1 at each slot:", [request_unit(slot, 1) for slot in range(8)])
    statuses = collections.Counter(request_unit(node["slot"], unit) for unit in range(2, 32))
    exit_with_result(200 not in statuses, "HTTP 403 for 30 units", dict(statuses))
