"""A valid link answers 403, because the gateway reuses its unused playback whose stream was just revoked.

Promise (docs/rights-and-reports.md): after `revoke-streams`, the title's "URLs can start new ones".
Trigger: a link with max_streams is opened, and nothing else is fetched. `titles revoke-streams` exits 0, and the
link is opened again at once. The control's link has no max_streams, so nothing is reused.
Expected: 200 in each of five rounds.
"""


from tests.known_issues.support.edge_support import describe_response, send_http, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.5, 1))
    statuses = []
    for index in range(5):
        link_path = sign_link(cluster, title="film", account=f"customer-{index}", max_streams=0 if IS_CONTROL else 2)
        check_setup(send_http(cluster.gateway_address, link_path + "master.m3u8").status == 200, "the first start")
        cluster.run_cli("titles", "revoke-streams", "film", check=True)
        response = send_http(cluster.gateway_address, link_path + "master.m3u8")
        log_message(describe_response(response))
        statuses.append(response.status)
    exit_with_result(set(statuses) == {200}, "status 200 for each start after the revocation", f"statuses={statuses}")
