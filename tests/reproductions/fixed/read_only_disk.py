"""A node whose file system becomes read-only stays active, and every ingest into its group fails.

Expected: an ingest succeeds within 90 s (six times spare_delay_s), for example because the spare takes the slot.
--control: the file system stays writable.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message, run_command

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    data_directory = cluster.move_data_to_tmpfs("node-1")
    cluster.ingest_title("first", cluster.generate_film("first.ts", 4, 0.3, 1))
    if not IS_CONTROL:
        run_command("mount", "-o", "remount,ro", data_directory)
    film = cluster.generate_film("second.ts", 30, 0.3, 2)
    deadline = time.monotonic() + 90
    while (result := cluster.run_cli("ingest", film)).returncode and time.monotonic() < deadline:
        time.sleep(1)
    log_message("node states:", {node["name"]: node["state"] for node in cluster.get_status()["nodes"]})
last_error = result.stderr.strip().rpartition("\n")[2].replace(f"{cluster.directory}/", "")
exit_with_result(
    result.returncode == 0,
    "an ingest with exit_status=0 within 90 s",
    f"exit_status={result.returncode} {last_error}",
)
