"""A plain `restore` prepares an intact title again whose preparation was released after the snapshot.

Promise (docs/backup.md) and `restore --help`: only --replace changes "the content and settings that titles have".
Trigger: prepare a title with two copies, back up, release the title, and run `restore`, as after the loss of
another one.
Expected: the title stays released. A preparation ignores the storage budget, and lasts until someone notices it.
The control releases the title before the backup.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.operator_support import OperatedCluster

with OperatedCluster("--groups", 2, "--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    cluster.run_cli("titles", "prepare", "film", "--replicas", 2, check=True)
    backup_directory = cluster.directory / "backup"
    steps = [("backup", backup_directory), ("titles", "release", "film")]
    for step in reversed(steps) if IS_CONTROL else steps:
        cluster.run_cli(*step, check=True)
    check_setup(not cluster.run_json("titles", "--prepared"), "the release")
    check_setup(cluster.run_logged("restore", backup_directory).returncode == 0, "restore")
    names = [title["name"] for title in cluster.run_json("titles", "--prepared")]
    exit_with_result(not names, "no prepared title", names)
