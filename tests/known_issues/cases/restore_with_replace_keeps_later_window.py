"""`restore --replace` leaves a window that the snapshot does not have, and reports success.

Promise (docs/backup.md): --replace changes "a title's existing content or window"; its help says "Replace the
content and settings that titles have".
Trigger: back up a title without a window, close it by mistake with `titles window --until`, and run `restore
--replace`.
Expected: the title has the snapshot's rights and plays, or the command says that it has kept the window. In the
control, the snapshot has a window that ends in a year.
"""

import time

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, format_response
from tests.known_issues.support.operator_support import OperatedCluster


def format_time(offset_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset_s))


with OperatedCluster("--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    if IS_CONTROL:
        cluster.run_cli("titles", "window", "film", "--until", format_time(365 * 86400), check=True)
    backup_directory = cluster.directory / "backup"
    cluster.run_cli("backup", backup_directory, check=True)
    cluster.run_cli("titles", "window", "film", "--until", format_time(-86400), check=True)
    result = cluster.run_logged("restore", backup_directory, "--replace")
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film"})
    exit_with_result(
        status == 200 or "window" in result.stderr,
        "a title that plays, or a warning",
        f"exit status {result.returncode} with stderr={result.stderr!r}, and then {format_response(status, content)}",
    )
