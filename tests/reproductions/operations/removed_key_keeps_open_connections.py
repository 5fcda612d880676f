"""A token of a removed key keeps its rights on the nodes for as long as its connections stay open.

Trigger: `stripecast export` with a token of key 1 waits on a full pipe while the keys are rotated as in
docs/security.md. It buffers at most 48 MiB, so it must request the rest of the 150 MB title afterwards.
Expected: "Old tokens and URLs stop working" after `keys remove 1`, so the export fails.
--control: the export starts after the rotation, with the same token.
"""
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

KEY_RELOAD_TIME_S, DELAY_AFTER_REMOVAL_S = 2, 20

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    film, token_path = cluster.generate_film("film.ts", 150, 8, 1), cluster.directory / "ingest.token"
    film_size = film.stat().st_size
    cluster.ingest_title("film", film)
    token_path.write_text(cluster.run_cli("token", "ingest", check=True).stdout)

    def start_export():
        process = cluster.spawn_cli("--token-file", token_path, "export", "film", "-o", "-", stdout=subprocess.PIPE)
        process.stdout.peek(1)
        return process

    export = None if IS_CONTROL else start_export()
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *arguments, check=True)
        time.sleep(KEY_RELOAD_TIME_S)
    time.sleep(DELAY_AFTER_REMOVAL_S)
    check_setup(cluster.run_cli("--token-file", token_path, "titles").returncode == 1, "the head-end accepts key 1")
    export = export or start_export()
    byte_count = len(export.stdout.read())
    exit_status = export.wait(60)
exit_with_result(
    exit_status != 0 and byte_count < film_size,
    f"a failed export {DELAY_AFTER_REMOVAL_S} s after the key's removal",
    f"exit status {exit_status} and {byte_count} of {film_size} bytes",
)
