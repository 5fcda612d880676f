"""A head-end that was down during a key rotation is `up` and healthy afterwards, and fails the calls that reach it.

headend-0 is down during the three steps of docs/security.md, so it keeps its old key file. It returns, and the two
other head-ends restart one at a time, as in the upgrade runbook.
Expected: with two correct head-ends, a link of the new key starts every playback and every `stripecast titles`
succeeds.
--control: headend-0 gets the new key file before it starts.
"""
import collections
import re
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request, wait_until

ATTEMPT_COUNT = 20


def is_healthy(index):
    return send_request(cluster.headend_addresses[index], "GET", "/healthz")[0] == 200


def start_playback():
    return send_request(cluster.gateway_address, "POST", link + "playbacks", {}, timeout_s=20)


with LocalCluster("--headends", 3, "--group-size", 5, "--set", "gateway.max_playbacks_per_url=100") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    cluster.kill_processes("headend-0")
    if not IS_CONTROL:
        old_key_file = shutil.copy(cluster.directory / "secrets/keys.json", cluster.directory / "old-keys.json")
        path = cluster.directory / "config/headend-0.toml"
        path.write_text(re.sub(r"(?m)^key_file\b.*", f'key_file = "{old_key_file}"', path.read_text()))
    for step in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *step, check=True)
        time.sleep(2)
    cluster.token = cluster.run_cli("token", "admin", check=True).stdout.strip()
    link = cluster.sign_link("film")
    log_message("playback while headend-0 is down:", start_playback()[0])

    cluster.start_processes("headend-0")
    wait_until(lambda: is_healthy(0), 10)
    for index in (1, 2):
        cluster.kill_processes(f"headend-{index}")
        start_playback()
        cluster.start_processes(f"headend-{index}")
        wait_until(lambda: is_healthy(index), 20, f"healthy headend-{index}")
        for _ in range(4):
            start_playback()
    time.sleep(8)

    status = send_request(cluster.headend_addresses[1], "GET", "/v1/status", None, cluster.token)[1]
    log_message("head-ends:", [(entry["name"], entry["state"], entry["group_count"]) for entry in status["headends"]])
    log_message("headend-0 is healthy:", is_healthy(0))
    playbacks = [start_playback() for _ in range(ATTEMPT_COUNT)]
    log_message("playbacks:", collections.Counter(str(response) for response in playbacks if response[0] != 200))
    commands = [cluster.run_cli("titles") for _ in range(ATTEMPT_COUNT)]
    log_message("commands:", collections.Counter(result.stderr for result in commands if result.returncode))
failure_counts = [sum(code != 200 for code, _ in playbacks), sum(result.returncode != 0 for result in commands)]
exit_with_result(
    failure_counts == [0, 0],
    "no failure",
    f"{failure_counts[0]} of {ATTEMPT_COUNT} playbacks and {failure_counts[1]} of {ATTEMPT_COUNT} commands failed",
)
