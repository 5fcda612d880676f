"""A group is `full`, and grants maintenance, while two nodes repair pieces that have become recoverable again.

The layer file of node-1 is corrupt, and node-2 is down for longer than spare_delay_s, so the spare's rebuild ends with
lost pieces. node-2 then returns with its intact disk, and the spare starts to repair its pieces from it. The operator
repeats `nodes maintenance node-3` until it is granted, and then replaces the disk of node-3.
Expected: maintenance is refused until nothing that can be repaired remains, so the title survives the disk swap.
--control: the operator also waits until `titles --damaged` is empty.
"""
import re
import shutil

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, send_request
from local_cluster import wait_until
from storage_support import find_layer_file, get_data_directory, get_node, get_redundancy, list_damaged_titles
from storage_support import wait_for_state


def count_repaired_pieces(name):
    metrics = send_request(get_node(cluster, name)["http_address"], "GET", "/metrics")[1].decode()
    return int(float(re.search(r"\nstripecast_repaired_pieces_total (\S+)", metrics)[1]))


with LocalCluster("--gateways", 0, "--link-mbit", 20, "--set", "headend.spare_delay_s=2") as cluster:
    film = cluster.generate_film("film.ts", 200, 2, 1)
    cluster.ingest_title("film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    with open(layer_path, "r+b") as layer_file:
        layer_file.write(bytes(layer_path.stat().st_size))
    cluster.kill_processes("node-2")
    wait_for_state(cluster, "node-8", ["active"])
    cluster.wait_for_redundancy(1)
    log_message(f"the rebuild has ended: damaged_titles={list_damaged_titles(cluster)}")

    cluster.start_processes("node-2")
    # node-1 can repair one piece without node-2: that of the last, shorter stripe.
    wait_until(lambda: count_repaired_pieces("node-8") or count_repaired_pieces("node-1") > 1, 40, "the first repair")
    if IS_CONTROL:
        wait_until(lambda: not list_damaged_titles(cluster), 90, "no damaged title")
    wait_until(lambda: cluster.run_cli("nodes", "maintenance", "node-3").returncode == 0, 90, "maintenance", 1)
    repaired_counts = {name: count_repaired_pieces(name) for name in ("node-1", "node-8")}
    log_message(f"maintenance is granted: redundancy={get_redundancy(cluster)} repaired_counts={repaired_counts}")

    cluster.kill_processes("node-3")
    shutil.rmtree(get_data_directory(cluster, "node-3"))
    get_data_directory(cluster, "node-3").mkdir()
    cluster.start_processes("node-3")
    wait_until(lambda: get_redundancy(cluster) not in ("full", "damaged"), 10, "the loss of node-3")
    wait_until(lambda: get_redundancy(cluster) == "full" and not list_damaged_titles(cluster), 30)
    expected_sha256, actual_sha256 = compute_sha256(film), cluster.export_sha256("film")
exit_with_result(actual_sha256 == expected_sha256, f"an export with sha256={expected_sha256}", actual_sha256)
