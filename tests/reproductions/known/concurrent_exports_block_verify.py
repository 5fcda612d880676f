"""`verify` of a 5 MB title does not end while five exports share its group's links of 8 Mbit/s.

The exports' read-ahead (48 MiB each) exceeds what the links send within the read timeout of 60 s, so the nodes keep
their links saturated with responses that the clients have abandoned.
Expected: `verify` succeeds within 180 s; an equal share of the links transfers the title in 12 s.
--control: one export runs.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0, "--link-mbit", 8) as cluster:
    for title, duration_s in (("long", 300), ("short", 10)):
        cluster.ingest_title(title, cluster.generate_film("film.ts", duration_s, 4, 1))
    output_paths = [cluster.directory / f"export-{index}.ts" for index in range(1 if IS_CONTROL else 5)]
    for path in output_paths:
        with open(path, "wb") as output_file:
            cluster.spawn_cli("export", "long", "-o", "-", stdout=output_file)
    time.sleep(3)
    start_time = time.monotonic()
    result = cluster.run_cli("verify", "short", timeout_s=180)
    elapsed_s = time.monotonic() - start_time
    exported_mb = [path.stat().st_size // 10**6 for path in output_paths]
exit_with_result(
    result.returncode == 0,
    "a successful verification within 180 s",
    f"elapsed_s={elapsed_s:.0f} exported_mb={exported_mb} output={(result.stdout + result.stderr).strip()!r}",
)
