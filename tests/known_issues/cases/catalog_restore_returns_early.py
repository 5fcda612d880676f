"""`catalog restore` exits 0 directly after a wipe of etcd, although the restore has yet to happen.

Promise (docs/runbooks.md, "Restore etcd": `stripecast catalog restore` waits for that).
Trigger: wipe etcd and run the command at once, up to 16 times.
Expected: after exit status 0, each listing of the next 3 s succeeds. The control waits 6 s before the command.
"""

import time

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.operator_support import OperatedCluster
from tests.support.http_requests import format_response

with OperatedCluster("--group-size", 5, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    failures = []
    for _ in range(2 if IS_CONTROL else 16):
        cluster.wipe_etcd()
        time.sleep(6 if IS_CONTROL else 0)
        result = cluster.run_logged("catalog", "restore")
        deadline = time.monotonic() + 3
        while result.returncode == 0 and time.monotonic() < deadline:
            if (response := cluster.call_api("GET", "/v1/titles"))[0] != 200:
                failures.append(format_response(*response))
            time.sleep(0.1)
        if failures:
            break
        time.sleep(2)
    exit_with_result(not failures, "only successful listings", f"{len(failures)} failed listings {failures[-1:]}")
