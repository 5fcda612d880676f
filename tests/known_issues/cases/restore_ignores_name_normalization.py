"""`restore --title` does not find a title whose accented name was saved in the other Unicode normalization.

Promise (docs/design/catalog.md): names match in either Unicode normalization.
Trigger: a file from macOS gives a title a decomposed name. After a backup and a deletion, the operator types the
name, which is composed, as every other command accepts it.
Expected: the title is restored. The control passes the decomposed name.
"""

import unicodedata

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.operator_support import OperatedCluster

SAVED_NAME = unicodedata.normalize("NFD", "Am\u00e9lie")
TYPED_NAME = SAVED_NAME if IS_CONTROL else unicodedata.normalize("NFC", SAVED_NAME)

with OperatedCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title(SAVED_NAME, cluster.generate_film("film.mp4", 10, 0.3, 1))
    backup_directory = cluster.directory / "backup"
    cluster.run_cli("backup", backup_directory, check=True)
    cluster.run_cli("delete", TYPED_NAME, check=True)
    result = cluster.run_logged("restore", backup_directory, "--title", TYPED_NAME)
    exit_with_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}: {result.output}")
