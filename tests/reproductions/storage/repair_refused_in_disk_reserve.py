"""A node does not use its reserve of free space for the repair of a truncated layer file.

Other files leave 6 MiB free on the 64 MiB disk of node-1, whose reserve is 6.4 MiB. One layer file lacks 0.8 MiB.
Expected: `verify` repairs the file and exits 0.
--control: 16 MiB are free.
"""
import os
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, wait_until
from storage_support import find_layer_file, get_redundancy, list_damaged_titles

FREE_BYTES = (16 if IS_CONTROL else 6) << 20

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    data_directory = cluster.move_data_to_tmpfs("node-1")
    cluster.ingest_title("film", cluster.generate_film("film.ts", 56, 1, 1))
    cluster.kill_processes("node-1")
    os.truncate(find_layer_file(cluster, "node-1", "film"), 300_000)
    (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free - FREE_BYTES))
    cluster.start_processes("node-1")
    time.sleep(4)

    wait_until(lambda: cluster.run_cli("verify").returncode == 0, 30, interval_s=2)
    result = cluster.run_cli("verify")
    redundancy, damaged_titles = get_redundancy(cluster), list_damaged_titles(cluster)
exit_with_result(
    result.returncode == 0,
    "verify with exit_status=0",
    f"exit_status={result.returncode}, redundancy={redundancy}, damaged_titles={damaged_titles}: {result.stdout}",
)
