"""A node that missed a key rotation serves no viewer, but stays `active`, so the maintenance of another node is
granted.

Trigger: the key file is not copied to node-1 during a rotation. node-2 is later stopped under `nodes maintenance`.
Expected: the maintenance is refused (or a spare has replaced node-1), or a viewer plays without a stall.
--control: node-1 gets the key file.
"""
import shutil
import time

from leads_support import set_config_value
from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message, send_request
from storage_support import get_node, get_redundancy

with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 60, 0.5, 1))
    if not IS_CONTROL:
        shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "secrets/old-keys.json")
        set_config_value(cluster, "node-1", "key_file", "../secrets/old-keys.json")
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *arguments, check=True)
        time.sleep(2)
    cluster.token = cluster.run_cli("token", "admin", check=True).stdout.strip()
    time.sleep(25)
    health_status = send_request(cluster.read_config("node-1")["http_listen"], "GET", "/healthz")[0]
    log_message(f"node-1: state={get_node(cluster, 'node-1')['state']} health_status={health_status}")
    redundancy, player = get_redundancy(cluster), Player(cluster, "film")
    time.sleep(4)
    is_granted = cluster.run_cli("nodes", "maintenance", "node-2").returncode == 0
    if is_granted:
        cluster.kill_processes("node-2")
    time.sleep(25)
    has_stalled = player.has_stall_or_error()
    log_message("last events:", player.event_path.read_text().splitlines()[-2:])
exit_with_result(
    not has_stalled, "no stall", f"redundancy={redundancy} is_granted={is_granted} has_stalled={has_stalled}"
)
