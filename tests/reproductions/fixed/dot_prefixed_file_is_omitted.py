"""Directory ingest omits "...And Justice for All.mp4" without a message.

Expected: the film is saved, or the output names the file or reports that hidden files were omitted.
--control: the file name has no leading dots.
"""
import re

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

FILE_NAME = "And Justice for All.mp4" if IS_CONTROL else "...And Justice for All.mp4"
with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    (cluster.directory / "library").mkdir()
    for seed, file_name in enumerate((FILE_NAME, "Heat.mp4")):
        cluster.generate_film(f"library/{file_name}", 4, 0.2, seed)
    _, output = cluster.attempt_ingest(cluster.directory / "library")
    titles = cluster.list_titles()
    check_setup("Heat" in titles, f"Heat.mp4 was not saved: {output}")
is_reported = re.search(r"(?i)And Justice|hidden|\bdot|ignor|omit", output)
exit_with_result(
    len(titles) == 2 or is_reported, f"a title or a message for {FILE_NAME!r}", f"titles={titles} output={output!r}"
)
