"""An old holder with a damaged group.config is never reinstated if the head-end restarted during its absence.

Trigger: node-1 crashes, which damages its group.config, and a spare starts to rebuild its slot. node-2 dies during the
rebuild, and the head-end restarts. node-1 returns with all of its data.
Expected: node-1 is reinstated, so the title exports.
--control: group.config is intact.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, wait_until
from storage_support import get_data_directory, get_node, invert_byte, log_events, wait_for_state

with LocalCluster("--gateways", 0, "--set", "headend.spare_delay_s=5") as cluster:
    film = cluster.generate_film("film.ts", 120, 2, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    cluster.stop_cluster()
    config_path = cluster.directory / "config/node-2.toml"
    config_path.write_text("link_mbit = 2\n" + config_path.read_text())  # A rebuild lasts 20 s; a real one, hours.
    cluster.start_cluster()
    cluster.wait_for_redundancy(1)
    cluster.kill_processes("node-1")
    if not IS_CONTROL:
        invert_byte(get_data_directory(cluster, "node-1") / "group.config", 40)
    wait_for_state(cluster, "node-8", ["rebuilding"])
    time.sleep(2)
    cluster.kill_processes("node-2", "headend-0")
    cluster.start_processes("headend-0")
    time.sleep(3)
    cluster.start_processes("node-1")
    wait_until(lambda: get_node(cluster, "node-1").get("slot") == 1, 30)
    time.sleep(3)
    log_events(cluster, 5)
    state, sha256 = get_node(cluster, "node-1")["state"], cluster.export_sha256("film", 30)
exit_with_result(
    sha256 == expected_sha256,
    "an exact export",
    f"state={state} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
