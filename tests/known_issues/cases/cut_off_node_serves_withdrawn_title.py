"""A node that the head-end cannot reach serves a title after its window was closed and its streams were revoked.

Promise: after an acknowledged revocation, no node serves the stream, even a cut-off node.
Trigger: one node is cut off from the head-end, but not from its peers. The operator withdraws a title with `titles
window --until NOW` and then `titles revoke-streams`, as docs/rights-and-reports.md shows. Both succeed. 10 s later,
a viewer with direct delivery asks that node for units, with `avoid` for those of other nodes.
Expected: no unit is served. The control has no partition. Needs root and nftables.
"""

import collections
import subprocess
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.history_support import restart_with_marked_connections, wait_for_stable_owners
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
    restart_with_marked_connections(cluster, ["headend-0"])
    wait_for_stable_owners(cluster, 1)
    playback = cluster.start_playback(cluster.sign_url("film", account="customer"), delivery="direct")
    segment_map = playback.fetch_file(playback.list_segment_uris()[0].rpartition("/")[0] + "/map.json")[1]
    nodes = segment_map["nodes"]

    def request_unit(slot, unit):
        holder = nodes["holders"][unit]
        path = f"/units/{nodes['ticket']}/{segment_map['track']}/{unit}?deadline_ms=4000" + f"&avoid={1 << holder}" * (
            holder != slot
        )
        return send_request(nodes["node_urls"][slot].removeprefix("http://"), "GET", path)[0]

    check_setup(request_unit(node["slot"], 0) == 200, "the node serves the viewer")
    if not IS_CONTROL:
        rule = f"ct mark 1 tcp dport {node['internal_address'].rpartition(':')[2]} drop"
        ruleset = f"table inet partition {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
    playback.play_media(3)
    cluster.run_cli(
        "titles", "window", "film", "--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), check=True
    )
    log_message(cluster.run_cli("titles", "revoke-streams", "film", check=True).stdout.strip())
    time.sleep(10)
    log_message("unit 1 at each slot:", [request_unit(slot, 1) for slot in range(8)])
    statuses = collections.Counter(request_unit(node["slot"], unit) for unit in range(2, 32))
    exit_with_result(200 not in statuses, "a refusal of 30 units", dict(statuses))
