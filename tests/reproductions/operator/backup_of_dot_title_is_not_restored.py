"""The backup runbook does not restore a title whose name starts with a dot, and `ingest` exits 0.

Trigger: `export TITLE --backup -o NAME.stripecast` for the titles ".45" and "film", and then `ingest DIRECTORY`.
Expected: both titles are restored, or the exit status is not 0.
--control: the first title is named "45".
"""
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

titles = ["45" if IS_CONTROL else ".45", "film"]
with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.mp4", 10, 0.2, 1)
    (backup_directory := cluster.directory / "backups").mkdir()
    for title in titles:
        cluster.ingest_title(title, film)
        cluster.run_cli("export", title, "--backup", "-o", backup_directory / f"{title}.stripecast", check=True)
        cluster.run_cli("delete", title, check=True)
    is_saved, _ = cluster.attempt_ingest(backup_directory)
    restored_titles = cluster.list_titles()
exit_with_result(
    restored_titles == titles or not is_saved,
    f"titles={titles} or a failure",
    f"titles={restored_titles} is_saved={is_saved}",
)
