"""A process on a copy of a spare's disk does not exit, and later takes the original's slot with an empty disk.

The disk of the spare node-8 is copied, and a node with its own name and ports starts on the copy. node-8 then rebuilds
a slot, and pauses for 4 s.
Expected: the copy exits after 5 s; in any case, node-8 keeps running and keeps its slot.
--control: the new node starts with an empty directory.
"""
import re
import shutil
import signal
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    send_request,
)
from storage_support import get_data_directory, get_node, log_events, wait_for_state

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 28, 1, 1))
    if not IS_CONTROL:
        shutil.copytree(get_data_directory(cluster, "node-8"), get_data_directory(cluster, "node-9"))
    config = (cluster.directory / "config/node-8.toml").read_text().replace("node-8", "node-9")
    config = re.sub(r"(listen = .)127\.0\.0\.1", r"\g<1>127.0.0.2", config)
    (cluster.directory / "config/node-9.toml").write_text(config)
    (cluster.directory / "run/node-9.lock").touch()
    cluster.start_processes("node-9")

    cluster.kill_processes("node-1")
    wait_for_state(cluster, "node-8", ["active"])
    time.sleep(2)
    health_status = send_request(cluster.read_config("node-9")["http_listen"], "GET", "/healthz")[0]
    log_message(f"node-9: is_running={bool(cluster.get_process_id('node-9'))} health_status={health_status}")
    cluster.signal_process("node-8", signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_process("node-8", signal.SIGCONT)
    time.sleep(10)

    log_events(cluster, 6)
    last_log_line = (cluster.directory / "logs/node-8.log").read_text().splitlines()[-1]
    log_message("node-8 logged:", last_log_line.replace(f"{cluster.directory}/", ""))
    is_running, slot = bool(cluster.get_process_id("node-8")), get_node(cluster, "node-8").get("slot")
exit_with_result(
    is_running and slot == 1, "node-8 with is_running=True and slot=1", f"is_running={is_running} and slot={slot}"
)
