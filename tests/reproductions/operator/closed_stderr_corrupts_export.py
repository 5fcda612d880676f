"""With its standard descriptors closed, `export` writes a warning into the exported file and exits 0.

Trigger: a job runs `stripecast export film -o FILE <&- >&- 2>&-` for a title with two renditions.
Expected: FILE has the rendition's bytes, or the command fails and writes no FILE.
--control: the descriptors refer to /dev/null.
"""
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

redirections = "</dev/null >/dev/null 2>&1" if IS_CONTROL else "<&- >&- 2>&-"
with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_two_renditions("film", 10)
    expected_path, path = cluster.directory / "expected.mp4", cluster.directory / "export.mp4"
    cluster.run_cli("export", "film", "-o", expected_path, check=True)
    command = ["sh", "-c", f'"$@" {redirections}', "sh", *cluster.build_command("export", "film", "-o", path)]
    exit_status = subprocess.run(command, timeout=30).returncode
    expected_bytes, actual_bytes = expected_path.read_bytes(), path.read_bytes() if path.exists() else None
exit_with_result(
    actual_bytes == expected_bytes or (exit_status != 0 and actual_bytes is None),
    "an exact export or none",
    f"exit_status={exit_status} extra_bytes={(actual_bytes or b'')[len(expected_bytes):][:80]}",
)
