"""A change of a deleted title's window takes one of the 256 pending windows for good.

Promise (a window can precede the ingest; at most 256 names without a saved title can have one).
Trigger: no fault. 256 titles are deleted, and both bounds of each are then removed, so no name has a window. With
--control, the bounds are removed before the deletions.
Expected: an embargo for a new name is accepted.
"""

import os
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result

TITLE_COUNT = 256
NO_BOUNDS = {"available_from_unix_s": 0, "available_until_unix_s": 0}

with AccountCluster("--group-size", 5, "--spares", 0, "--gateways", 0) as cluster:
    film_path = cluster.generate_film("film.mp4", 2, 0.05, 1)
    (source_directory := cluster.directory / "sources").mkdir()
    for index in range(TITLE_COUNT):
        os.link(film_path, source_directory / f"film-{index}.mp4")
    cluster.run_cli("ingest", source_directory, check=True)
    for index in range(TITLE_COUNT):
        calls = [("DELETE", f"/v1/titles/film-{index}"), ("PUT", f"/v1/titles/film-{index}/rights", NO_BOUNDS)]
        for call in reversed(calls) if IS_CONTROL else calls:
            cluster.call_required(*call)
    time.sleep(20)
    result = cluster.run_cli("titles", "window", "premiere", "--from", "2100-01-01T00:00:00Z")
    exit_with_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}: {result.stderr}")
