"""`export -o /dev/fd/N` exits 0 without any output if the caller did not pass descriptor N.

Trigger: a wrapper such as sudo or Python's subprocess closes the descriptor. The command then writes the film into
whichever of its own descriptors has that number, such as its connection to the head-end.
Expected: the command fails for each descriptor that it has not inherited, as in 0.2.0.
--control: the descriptor is inherited, and its file gets the film.
"""
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 6, 0.3, 1)
    cluster.ingest_title("film", film)
    silent_descriptors = []
    for descriptor in range(3, 10):
        output_path = cluster.directory / f"output-{descriptor}"
        output_path.touch()
        script = f'exec "$@" {descriptor}>"$0"' if IS_CONTROL else 'exec "$@"'
        command = cluster.build_command("export", "film", "-o", f"/dev/fd/{descriptor}")
        result = subprocess.run(["sh", "-c", script, output_path, *command], capture_output=True, timeout=30)
        if result.returncode == 0 and compute_sha256(output_path) != compute_sha256(film):
            silent_descriptors.append(descriptor)
exit_with_result(not silent_descriptors, "no success without output", f"one for descriptors {silent_descriptors}")
