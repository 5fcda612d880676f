"""After a restore, a paused player gets 403 if it has resumed its stream since the snapshot.

Promise (docs/backup.md): after `restore`, stream ids and URLs work as before, "and paused players continue".
Trigger: a viewer stops at 11 s, and the library is backed up. The viewer resumes that stream, and pauses at 31 s.
The cluster is lost, and restored into a new one with the same keys. The player requests a segment and reports a
stop.
Expected: both succeed, and the account lists the reported position. The control makes the backup after the resume.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, format_response, send_request
from tests.known_issues.support.operator_support import OperatedCluster

with OperatedCluster("--group-size", 3, "--spares", 0) as lost:
    lost.ingest_title("film", lost.encode_test_pattern("film.mkv", 60, "-s 64x36"))
    url = lost.sign_url("film", account="alice")
    stream_id = lost.watch_until(url, 11)["stream_id"]
    backup_directory = lost.directory / "backup"
    lost.run_cli("backup", backup_directory, check=True)
    playback = lost.watch_until(url, 31, "paused", stream_id=stream_id)
    if IS_CONTROL:
        lost.run_cli("backup", backup_directory, check=True)
    lost.stop_cluster()

    with OperatedCluster("--group-size", 3, "--spares", 0, keys_from=lost) as rebuilt:
        rebuilt.run_cli("restore", backup_directory, check=True)
        segment = send_request(rebuilt.gateway_address, "GET", playback["path"] + "0/0/16.m4s", timeout_s=30)
        report = rebuilt.report_position(playback, 35, "stopped")
        positions = rebuilt.list_positions("alice")
        exit_with_result(
            segment[0] == report[0] == 200 and positions[0][1] >= 32,
            "a segment, and a stored stop at 35 s",
            f"segment: {format_response(*segment)}, report: HTTP {report[0]}, positions={positions}",
        )
