"""A damaged dub cannot be repaired if its title also has an intact added track.

Promise: docs/runbooks.md, "Repair a damaged title": "ingest the source again under the same name, and add later
tracks again". docs/tracks.md: a repeated `tracks add` "repairs its tracks if they are damaged".

Trigger: a title has an added dub and added subtitles. Two disks of its 7+1 group are lost, which damages the video,
the audio and the dub, but not the single unit of the subtitles. The operator follows the runbook.

Expected: `tracks add` repairs the dub, and the title leaves `titles --damaged`.
With --control, the title has no added subtitles.
"""

import time

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    wait_until,
)

from tests.known_issues.support.storage_support import (
    generate_dub,
    list_damaged_titles,
    list_nodes_without_piece,
    list_replicas,
    lose_disks,
    run_logged_command,
    write_subtitles,
)

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    cluster.wait_for_redundancy(2)
    film = cluster.generate_film("film.mp4", 60, 0.5, 1)
    dub, subtitles = generate_dub(cluster, "film.fr.m4a", 60, 500), write_subtitles(cluster, "later.de.srt", "Hallo")
    cluster.ingest_title("film", film, "--as-tracks")
    cluster.run_cli("tracks", "add", "film", dub, check=True)
    lost_nodes = cluster.list_group_nodes(cluster.list_replica_groups("film")[0])[:2]
    if not IS_CONTROL:
        cluster.run_cli("tracks", "add", "film", subtitles, check=True)
        lost_nodes = list_nodes_without_piece(cluster, "film", 3)[:2]

    lose_disks(cluster, *lost_nodes)
    check_setup(list_damaged_titles(cluster) == ["film"], "the title is not damaged")
    log_message("replicas after the loss:", list_replicas(cluster, "film"))
    exit_status, output = run_logged_command(cluster, "ingest", film, "--title", "film", "--as-tracks")
    check_setup(exit_status == 0, output)

    deadline = time.monotonic() + 45
    while (result := run_logged_command(cluster, "tracks", "add", "film", dub))[0] and time.monotonic() < deadline:
        time.sleep(5)
    log_message("replicas after the repair:", list_replicas(cluster, "film"))
    is_repaired = wait_until(lambda: not list_damaged_titles(cluster), 10)
exit_with_result(
    result[0] == 0 and is_repaired,
    "exit status 0 of `tracks add` within 45 s, and no damaged title",
    f"exit_status={result[0]} is_repaired={bool(is_repaired)} output={result[1]}",
)
