"""A running owner that misses a key rotation keeps its group, and the group admits no one.

The owner cannot load the new key file (it keeps a copy of the old one) while steps 1 and 2 of docs/security.md run. Key
1 still verifies everywhere, all nodes are healthy, and the two other head-ends have both keys.
Expected: another head-end takes the group, or the owner continues; a viewer is admitted within 20 s.
--control: the owner gets each new key file.
"""
import re
import shutil
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    format_response,
    send_request,
    wait_until,
)


def admit_viewer(token):
    return send_request(cluster.headend_addresses[1], "POST", "/v1/streams", {"title": "film"}, token)


with LocalCluster("--headends", 3, "--group-size", 5, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    key_file, owner_key_file = cluster.directory / "secrets/keys.json", cluster.directory / "owner-keys.json"
    shutil.copy(key_file, owner_key_file)
    path = cluster.directory / "config/headend-0.toml"
    path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{owner_key_file}"', path.read_text()))
    cluster.kill_processes("headend-0", "headend-1", "headend-2")
    cluster.start_processes("headend-0")
    time.sleep(5)
    cluster.start_processes("headend-1", "headend-2")
    wait_until(lambda: admit_viewer(cluster.token)[0] == 200, 20, "admission")
    check_setup(cluster.get_status()["groups"][0]["owner"] == "headend-0", "headend-0 owns the group")
    for step in (["add"], ["activate", 2]):
        cluster.run_cli("keys", *step, check=True)
        if IS_CONTROL:
            shutil.copy(key_file, owner_key_file)
        time.sleep(2)
    wait_until(lambda: admit_viewer(cluster.token)[0] == 200, 20, interval_s=0.5)
    response = admit_viewer(cluster.token)
exit_with_result(response[0] == 200, "HTTP 200", format_response(*response))
