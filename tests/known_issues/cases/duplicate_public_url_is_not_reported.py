"""docs/deployment.md: `status` notes "players use gateways" until all nodes are set up for direct delivery.

Trigger: step 3 of "Let players fetch from the nodes" is followed as written, so each machine gets the same
`public_url`. One node then gets all requests, and answers 400 for the other slots' units. Loaders fall back to the
gateways, which were sized for 2% of that traffic.
Expected: a node refuses to start, `status` names the fault, or the grants are not direct.
"""

import re

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from tests.known_issues.support.manual_support import create_small_cluster, mentions_any_word

with create_small_cluster() as cluster:
    cluster.ingest_title("dune", cluster.generate_film("dune.mp4", 6, 0.3, 1))
    names = cluster.list_group_nodes(0)
    first_url = cluster.read_config(names[0])["public_url"]
    cluster.kill_processes(*names)
    for name in [] if IS_CONTROL else names:
        path = cluster.directory / f"config/{name}.toml"
        path.write_text(re.sub(r"(?m)^public_url = .*", f'public_url = "{first_url}"', path.read_text()))
    cluster.start_processes(*names)

    def request_grant_with_duplicates():
        status, grant = cluster.call_api("POST", "/v1/streams", {"title": "dune", "delivery": "direct"})
        is_direct = status == 200 and grant["delivery"] == "direct"
        urls = [slot["public_url"] for slot in grant["group"]["slots"]] if is_direct else []
        return urls if len(set(urls)) < len(urls) else None

    duplicate_urls = wait_until(request_grant_with_duplicates, 15, interval_s=1)
    is_reported = wait_until(
        lambda: mentions_any_word(cluster.run_cli("status").stdout, "public_url", "use gateways"), 5
    )
exit_with_result(
    not duplicate_urls or is_reported,
    "distinct URLs in a direct grant, or a note in the status",
    f"duplicate_urls={duplicate_urls}, is_reported={bool(is_reported)}",
)
