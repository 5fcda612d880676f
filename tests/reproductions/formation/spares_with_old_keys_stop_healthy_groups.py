"""Spares with an old key file take every head-end out of service, although all groups are healthy (regression).

Trigger: steps 1 and 2 of a key rotation have reached every running server. The machines for further groups then join
with the key file of their image, whose key 1 still verifies, and outnumber the cluster's nodes. With --clock, they
have the current keys and a clock that is 12 h ahead instead.
Expected: viewers are admitted and `status` answers, as before ff67da3; those nodes are merely not used.
--control: the new nodes have the current key file and the right time.
"""
import re
import shutil
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_responses
from record_support import start_with_clock_offset

HAS_WRONG_CLOCKS = "--clock" in sys.argv

with LocalCluster("--group-size", 3, "--spares", 6, "--headends", 2, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    new_names = cluster.list_group_nodes(None)
    cluster.kill_processes(*new_names)
    old_key_file = shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "old-keys.json")
    for step in (["add"], ["activate", 2]):
        cluster.run_cli("keys", *step, check=True)
        time.sleep(2)
    for name in [] if IS_CONTROL or HAS_WRONG_CLOCKS else new_names:
        path = cluster.directory / f"config/{name}.toml"
        path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{old_key_file}"', path.read_text()))
    start_with_clock_offset(cluster, 12 * 3600 if HAS_WRONG_CLOCKS and not IS_CONTROL else 0, *new_names)
    time.sleep(10)
    responses = {
        "admission": cluster.call_api("POST", "/v1/streams", {"title": "film"}),
        "status": cluster.call_api("GET", "/v1/status"),
    }
exit_with_responses(responses, "HTTP 200 for both")
