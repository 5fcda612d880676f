"""`nodes maintenance` is granted while another node of the group is still repairing pieces that it knows to be corrupt.

Trigger: one file of node-1 is zeroed, and `verify` makes node-1 find that and start the repair. The operator gets
maintenance for node-2, and then follows "Replace a disk" for it. The links are slow, so that the repair takes seconds.
Expected: maintenance is refused until the repair has ended, so the title exports afterwards.
--control: the operator waits for the end of `verify`.
"""
import shutil
import subprocess
import time

from gateway_support import get_metric
from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_data_directory, get_redundancy, list_damaged_titles, log_events

with LocalCluster("--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 400, 1, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    cluster.stop_cluster()
    for config_path in cluster.directory.glob("config/node-*.toml"):
        config_path.write_text("link_mbit = 8\n" + config_path.read_text())
    layer_path.write_bytes(bytes(layer_path.stat().st_size))
    cluster.start_cluster()
    cluster.wait_for_redundancy(1)
    verify = cluster.spawn_cli("verify", "film", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    metrics_address = cluster.read_config("node-1")["http_listen"]
    wait_until(lambda: get_metric(metrics_address, "repaired_pieces_total") >= 3, 30, "start of the repair")
    if IS_CONTROL:
        verify.wait(90)
    log_message(f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}")
    wait_until(lambda: cluster.run_cli("nodes", "maintenance", "node-2").returncode == 0, 90, "maintenance", 1)
    log_message(f"granted with repaired_pieces_total={get_metric(metrics_address, 'repaired_pieces_total')}")
    cluster.kill_processes("node-2")
    shutil.rmtree(get_data_directory(cluster, "node-2"))
    cluster.start_processes("node-2")
    time.sleep(30)
    log_events(cluster, 5)
    damaged_titles, sha256 = list_damaged_titles(cluster), cluster.export_sha256("film", 60)
exit_with_result(
    sha256 == expected_sha256,
    "an exact export",
    f"damaged_titles={damaged_titles} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
