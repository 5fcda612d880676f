"""Adding a damaged dub again adds a second track and leaves the title damaged, if the first rendition was removed.

Promise: "A repeated command adds nothing, but repairs its tracks if they are damaged."

Trigger: a title gets a dub and a better rendition with other GOPs, and its original rendition is removed. Two disks
of the 7+1 group are lost. The operator repeats both `tracks add` commands. The dub is now cut at the other
rendition's unit times, so it gets another id.

Expected: the title has its previous number of tracks, and is not damaged; or the command fails.
With --control, both renditions have the same GOPs.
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
    generate_dub,
    list_damaged_titles,
    list_replicas,
    list_track_ids,
    lose_disks,
    run_logged_command,
)

with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    encoder = "-c:v libx264 -preset ultrafast -sc_threshold 0"
    original = cluster.encode_test_pattern("original.mp4", 60, f"{encoder} -g 50 -crf 35 -b:a 32k")
    better = cluster.encode_test_pattern("better.mp4", 60, f"{encoder} -g {50 if IS_CONTROL else 65} -crf 25 -b:a 64k")
    dub = generate_dub(cluster, "dub.fr.m4a", 60, 500)
    original_ids = [track["track_id"] for track in cluster.ingest_title("film", original, "--as-tracks")["tracks"]]
    for path in (dub, better):
        cluster.run_cli("tracks", "add", "film", path, check=True)
    cluster.run_cli("tracks", "remove", "film", *original_ids, check=True)
    track_count = len(list_track_ids(cluster, "film"))

    lose_disks(cluster, "node-0", "node-3")
    check_setup(list_damaged_titles(cluster) == ["film"], "the title is not damaged")
    exit_statuses = [run_logged_command(cluster, "tracks", "add", "film", path)[0] for path in (better, dub)]
    is_repaired = bool(wait_until(lambda: not list_damaged_titles(cluster), 10))
    log_message("replicas:", list_replicas(cluster, "film"))
    final_count = len(list_track_ids(cluster, "film"))
exit_with_result(
    final_count == track_count and (is_repaired or any(exit_statuses)),
    f"track_count={track_count} is_repaired=True",
    f"track_count={final_count} is_repaired={is_repaired} exit_statuses={exit_statuses}",
)
