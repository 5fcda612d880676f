"""`ingest` ignores everything after a backup's last unit, so it restores only the first of several piped backups.

Trigger: `for title in a b; do stripecast export $title --backup -o -; done > library.stripecast`.
Expected: `ingest library.stripecast` restores both titles, or fails, or names what it left out.
--control: each backup has its own file in one directory.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    backup_directory = cluster.directory / "backups"
    backup_directory.mkdir()
    for seed, title in enumerate("ab"):
        cluster.ingest_title(title, cluster.generate_film("film.ts", 10, 0.3, seed))
        with open(backup_directory / f"{title if IS_CONTROL else 'library'}.stripecast", "ab") as backup_file:
            backup_file.write(run_command(*cluster.build_command("export", title, "--backup", "-o", "-")))
        cluster.run_cli("delete", title, check=True)
    result = cluster.run_cli("ingest", backup_directory)
    titles = cluster.list_titles()
exit_with_result(
    titles == ["a", "b"] or result.returncode != 0 or bool(result.stderr),
    "titles=['a', 'b'], or an error or warning",
    f"titles={titles}, exit status {result.returncode}, stderr={result.stderr!r}",
)
