"""`export -o /dev/stdout >> FILE` replaces FILE instead of appending to it, and exits 0.

Trigger: two MPEG-TS titles are exported one after the other to /dev/stdout, which appends to one file.
Expected: the file has both exports.
--control: the output is `-`.
"""
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    films = [cluster.generate_film(f"part-{index}.ts", 10, 0.2, index) for index in (1, 2)]
    path, exit_statuses = cluster.directory / "joined.ts", []
    for film in films:
        cluster.ingest_title(film.stem, film)
        with open(path, "ab") as output_file:
            command = cluster.build_command("export", film.stem, "-o", "-" if IS_CONTROL else "/dev/stdout")
            exit_statuses.append(subprocess.run(command, stdout=output_file, timeout=30).returncode)
    expected_bytes, actual_bytes = b"".join(film.read_bytes() for film in films), path.read_bytes()
exit_with_result(
    actual_bytes == expected_bytes,
    f"size={len(expected_bytes)}",
    f"size={len(actual_bytes)} exit_statuses={exit_statuses}",
)
