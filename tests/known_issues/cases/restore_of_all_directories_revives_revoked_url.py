"""docs/runbooks.md "Restore data directories": restored nodes copy later revocations from their peers. The runbook
restores revocations only after 503s and the event `replacement_blocked`, which need a node that is down.

Trigger: all data directories are restored by copying files, so each node can tell by its inodes. No node is down,
and etcd is intact. An account was revoked after the backup.
Expected: its URL is refused, or the status tells the operator that nodes were restored. The control restores two
nodes.
"""

import json
import shutil
import time

from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from tests.known_issues.support.manual_support import call_required_api, mentions_any_word
from tests.support.http_requests import send_request

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("dune", cluster.generate_film("dune.mp4", 6, 0.3, 1))
    link_path = call_required_api(cluster, "POST", "/v1/urls", {"title": "dune", "account": "alice"})["link_path"]

    def open_link():
        return send_request(cluster.gateway_address, "POST", link_path + "playbacks", {}, timeout_s=20)[0]

    names = cluster.list_group_nodes(0)
    restored_names = names[:2] if IS_CONTROL else names
    for name in restored_names:
        shutil.copytree(cluster.directory / "data" / name, cluster.directory / "backup" / name)
    call_required_api(cluster, "DELETE", "/v1/accounts/alice/streams")
    check_setup(open_link() == 403, "the revocation has no effect")
    time.sleep(10)
    cluster.kill_processes(*names)
    for name in restored_names:
        shutil.move(cluster.directory / "data" / name, cluster.directory / f"old-{name}")
        shutil.copytree(cluster.directory / "backup" / name, cluster.directory / "data" / name)
    cluster.start_processes(*names)
    time.sleep(10)
    wait_until(lambda: open_link() in (200, 403), 30)
    status = open_link()
    status_text = cluster.run_cli("status").stdout + json.dumps(cluster.get_status()["events"])
is_reported = mentions_any_word(status_text, "backup", "were restored", "was restored")
exit_with_result(
    status != 200 or is_reported, "a refusal or a note in the status", f"HTTP {status}, is_reported={is_reported}"
)
