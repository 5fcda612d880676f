"""A running node that has lost its `replicas` directory stays `active`, repairs nothing, and fails every ingest.

Expected: within 60 s (four times spare_delay_s), `verify` exits 0, because the node has repaired its slot or the spare
has taken it, and an ingest succeeds.
--control: only the files in the directory are removed.
"""
import shutil

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from storage_support import get_data_directory, get_node, get_redundancy

with LocalCluster("--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 28, 1, 1)
    cluster.ingest_title("first", film)
    replica_directory = get_data_directory(cluster, "node-1") / "replicas"
    if IS_CONTROL:
        for path in list(replica_directory.iterdir()):
            path.unlink()
    else:
        shutil.rmtree(replica_directory)

    wait_until(lambda: cluster.run_cli("verify").returncode == 0, 60, interval_s=2)
    verification, ingest = cluster.run_cli("verify"), cluster.run_cli("ingest", film, "--title", "second")
    log_message("verify:", verification.stdout.replace(f"{cluster.directory}/", ""))
    redundancy, state = get_redundancy(cluster), get_node(cluster, "node-1")["state"]
exit_with_result(
    verification.returncode == ingest.returncode == 0,
    "exit_status=0 for verify and for ingest",
    f"{verification.returncode} and {ingest.returncode}, with redundancy={redundancy} and node-1 {state}",
)
