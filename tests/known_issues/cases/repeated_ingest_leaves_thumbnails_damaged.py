"""Repeating `ingest --thumbnails` for a damaged title prints "Saved" and exits 0, but the title stays damaged.

Promise: "Ingesting the same source again skips an intact title and repairs a damaged one."

Trigger: two disks of the title's 7+1 group are lost. The operator repeats the one command that saved the title. It
repairs the video and audio, but skips the damaged I-frame and tile tracks because the title lists them. A further
repetition fails with "its damaged track is not from these sources".

Expected: after an ingest that exits 0 without a warning, the title is not damaged.
With --control, the title has no thumbnails.
"""


from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    wait_until,
)

from tests.known_issues.support.storage_support import (
    list_damaged_titles,
    list_replicas,
    lose_disks,
    run_logged_command,
)

with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    command = [
        "ingest",
        cluster.generate_film("film.mp4", 120, 0.3, 1),
        "--as-tracks",
        *([] if IS_CONTROL else ["--thumbnails"]),
    ]
    cluster.run_cli(*command, check=True)
    lose_disks(cluster, "node-0", "node-3")
    check_setup(list_damaged_titles(cluster) == ["film"], "the title is not damaged")
    exit_status, output = run_logged_command(cluster, *command)
    is_repaired = bool(wait_until(lambda: not list_damaged_titles(cluster), 15))
    log_message("replicas after the repair:", list_replicas(cluster, "film"))
    run_logged_command(cluster, *command)
exit_with_result(
    is_repaired or exit_status != 0 or "warning" in output,
    "a repaired title, or an ingest that names the damaged tracks",
    f"is_repaired={is_repaired} exit_status={exit_status} output={output}",
)
