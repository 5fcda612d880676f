"""An ingest whose publish response is lost publishes a second time, which undoes later acknowledged changes.

A proxy withholds one successful publish response. Another client sees the new version, and replaces the title with a
corrected film in one case and deletes it in the other; both commands exit 0. The proxy closes the connection 3 s later.
Expected: the first ingest takes effect once, so the corrected film stays, and the deleted title stays deleted.
--control: the proxy delivers the response after the same delay.
"""
import threading
import time

from catalog_support import spawn_cli_through_proxy
from local_cluster import IS_CONTROL, LocalCluster, check_setup, compute_sha256, exit_with_result, log_message


def change_title_after_publish(cluster, title, film, ingest_options, later_command):
    """Returns the result of export_sha256 after both commands have ended."""
    is_publishing, is_published, is_changed = threading.Event(), threading.Event(), threading.Event()

    def withhold_publish_response(data):
        if b"/publish" in data:
            is_publishing.set()
        elif is_publishing.is_set() and not is_published.is_set() and b'"title_id"' in data:
            is_published.set()
            is_changed.wait()
            return IS_CONTROL
        return True

    ingest = spawn_cli_through_proxy(
        cluster, withhold_publish_response, "ingest", film, "--title", title, *ingest_options
    )
    check_setup(is_published.wait(30), "the proxy saw no publish response")
    check_setup(cluster.export_sha256(title) == compute_sha256(film), "the first ingest is not visible")
    cluster.run_cli(*later_command, check=True)
    time.sleep(3)
    is_changed.set()
    log_message(f"{title}: the first ingest exited with status {ingest.wait(90)}")
    return cluster.export_sha256(title)


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    original, flawed, corrected = (
        cluster.generate_film(f"{name}.ts", 20, 0.3, seed)
        for seed, name in enumerate(("original", "flawed", "corrected"), start=1)
    )
    names_by_digest = {compute_sha256(film): film.stem for film in (original, flawed, corrected)}
    cluster.ingest_title("replaced", original)
    replacement = ["ingest", corrected, "--title", "replaced", "--replace"]
    digest = change_title_after_publish(cluster, "replaced", flawed, ["--replace"], replacement)
    change_title_after_publish(cluster, "deleted", flawed, [], ["delete", "deleted"])
    content, titles = names_by_digest.get(digest, digest), cluster.list_titles()
exit_with_result(
    content == "corrected" and titles == ["replaced"],
    "content=corrected titles=['replaced']",
    f"content={content} titles={titles}",
)
