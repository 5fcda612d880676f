"""While etcd is down, the positions of an account that has watched a since deleted title cannot be listed.

An account stops two titles at 11 s. The operator deletes one of them, and etcd is killed afterwards.
Expected: GET /v1/accounts/{account}/positions lists the remaining title, since every group is available.
--control: no title is deleted.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response
from streams_support import LinkPlayback, call_required_api, list_account, sign_link

with LocalCluster("--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 20, 0.2, 1)
    for title in ("withdrawn", "current"):
        cluster.ingest_title(title, film)
        LinkPlayback(cluster, sign_link(cluster, title=title, account="customer")).report_position(11, "stopped")
    if not IS_CONTROL:
        call_required_api(cluster, "DELETE", "/v1/titles/withdrawn")
    time.sleep(5)
    expected_titles = [stream["title"] for stream in list_account(cluster, "customer", "positions")]
    cluster.kill_processes("etcd-0")
    time.sleep(3)
    status, content = cluster.call_api("GET", "/v1/accounts/customer/positions", timeout_s=20)
titles = [stream["title"] for stream in content["streams"]] if status == 200 else None
exit_with_result(titles == expected_titles, expected_titles, titles or format_response(status, content))
