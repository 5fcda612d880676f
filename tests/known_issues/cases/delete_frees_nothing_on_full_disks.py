"""When other files have filled a group's disks, `delete` fails and frees nothing.

Promise: docs/cli.md (`delete` "removes its data after its last viewer").
Trigger: a foreign file fills each disk of the group, and the operator deletes titles to make room.
Expected: each `delete` exits 0, and the disks get free space. The control leaves 1 MiB free.
"""

import os
import time

from tests.known_issues.support.local_cluster import IS_CONTROL, enter_private_namespaces, exit_with_result
from tests.known_issues.support.operator_support import OperatedCluster

enter_private_namespaces()
with OperatedCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    directories = [cluster.move_data_to_tmpfs(node) for node in cluster.list_group_nodes(0)]
    cluster.wait_for_redundancy(1)
    film = cluster.generate_film("film.mp4", 20, 1, 1)
    for index in range(8):
        cluster.ingest_title(f"film-{index}", film)
    for directory in directories:
        space = os.statvfs(directory)
        (directory / "foreign").write_bytes(bytes(space.f_bavail * space.f_frsize - (IS_CONTROL << 20)))
    time.sleep(3)
    result = cluster.run_logged("delete", "film-0")
    time.sleep(5)
    free_bytes = [os.statvfs(directory).f_bavail * os.statvfs(directory).f_frsize for directory in directories]
    exit_with_result(
        result.returncode == 0 and min(free_bytes) > 0,
        "exit status 0 and free space",
        f"exit status {result.returncode} ({result.output}), free_bytes={free_bytes}",
    )
