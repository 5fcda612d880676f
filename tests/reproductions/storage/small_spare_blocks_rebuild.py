"""A slot is given to a spare that has too little free space for it, and is never given to the spare that has enough.

Each slot stores about 60 MiB. node-8 has an empty disk of 64 MiB, of which a node keeps a tenth free. node-9 has a
large disk. node-1 dies.
Expected: the group has full redundancy again within 90 s (six times spare_delay_s).
--control: node-8 has a large disk too.
"""
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
    wait_until,
)
from storage_support import get_node, get_redundancy, log_events, wait_for_state

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 2) as cluster:
    data_directory = cluster.move_data_to_tmpfs("node-8")
    if IS_CONTROL:
        run_command("mount", "-o", "remount,size=256m", data_directory)
    cluster.kill_processes("node-9")  # The spare that registered first is chosen.
    cluster.start_processes("node-9")
    film = cluster.generate_film("film.ts", 112, 3, 1)
    title_count = 0
    while get_node(cluster, "node-1")["stored_bytes"] < 58 << 20:
        cluster.ingest_title(f"title-{title_count}", film)
        title_count += 1
        time.sleep(1.2)
    wait_for_state(cluster, "node-9", ["spare"])
    stored_bytes, spare = get_node(cluster, "node-1")["stored_bytes"], get_node(cluster, "node-8")
    log_message(
        f"stored_bytes={stored_bytes}; node-8: total_bytes={spare['total_bytes']} free_bytes={spare['free_bytes']}"
    )
    check_setup(stored_bytes < 63 << 20, f"stored_bytes={stored_bytes} is below 63 MiB")

    cluster.kill_processes("node-1")
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == "full", 90)
    log_events(cluster, 4)
    redundancy = get_redundancy(cluster)
    states = {name: get_node(cluster, name)["state"] for name in ("node-8", "node-9")}
    rebuild = get_node(cluster, "node-8")["rebuild"]
exit_with_result(
    redundancy == "full", "redundancy=full", f"redundancy={redundancy}, states={states}, rebuild={rebuild}"
)
