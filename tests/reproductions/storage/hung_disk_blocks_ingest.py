"""An ingest waits 300 s for a node whose disk hangs, although a spare has long since taken and rebuilt its slot.

The file system of node-1 is frozen (a loop device, which needs root) just before an ingest.
Expected: the ingest starts again and succeeds within 120 s; the disk counts as failed after 30 s and is replaced after
45 s.
--control: node-1 is paused instead.
"""
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, run_command
from storage_support import get_data_directory, get_redundancy, log_events, move_data_to_loop_device

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    move_data_to_loop_device(cluster, "node-1")
    data_directory, film = get_data_directory(cluster, "node-1"), cluster.generate_film("film.ts", 28, 0.3, 1)
    check_setup(data_directory.is_mount(), "data_directory is a mount point")
    cluster.ingest_title("first", film)
    try:
        if IS_CONTROL:
            cluster.signal_process("node-1", signal.SIGSTOP)
        else:
            run_command("fsfreeze", "--freeze", data_directory)
        start_time = time.monotonic()
        result = cluster.run_cli("ingest", film, "--title", "second", timeout_s=120)
        duration_s, redundancy = time.monotonic() - start_time, get_redundancy(cluster)
        log_events(cluster, 3)
    finally:
        if IS_CONTROL:
            cluster.signal_process("node-1", signal.SIGCONT)
        else:
            run_command("fsfreeze", "--unfreeze", data_directory)
exit_with_result(
    result.returncode == 0,
    "an ingest with exit_status=0 within 120 s",
    f"exit_status={result.returncode} after {duration_s:.0f} s, with redundancy={redundancy}",
)
