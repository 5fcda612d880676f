"""No one is refused while there is capacity (promise 5), also right after the group's owner was briefly cut off.

All eight nodes are healthy and reach each other, and reservations take 58% of the group. The only head-end cannot reach
the nodes for 2.7 s. Expected: no admission in the 6 s after the partition gets `resource_exhausted`.
--control: there is no partition.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import format_response, log_message, run_command

HEADEND_GROUP_ID = 4242
OPTIONS = ["--spares", 0, "--gateways", 0, "--headends", 1, "--link-mbit", 20]

enter_private_namespaces()
with LocalCluster(*OPTIONS, "--set", "headend.admission.reconnect_grace_s=300") as cluster:
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0", prefix=["setpriv", f"--regid={HEADEND_GROUP_ID}", "--clear-groups"])
    cluster.wait_for_redundancy(1)
    film = cluster.generate_film("film.mp4", 60, 0.4, 1)
    for index in range(4):
        cluster.ingest_title(f"film-{index}", film)
    indexes = iter(range(10000))

    def admit_stream():
        index = next(indexes)
        request = {"title": f"film-{index % 4}", "has_prefix_xor": True, "start_s": index * 37 % 60}
        return cluster.call_api("POST", "/v1/streams", request)

    deadline = time.monotonic() + 40
    while (group := cluster.get_status()["groups"][0])["utilization"] < 0.58:
        check_setup(time.monotonic() < deadline, f"group={group}")
        admit_stream()
        time.sleep(0.05)
    time.sleep(2)
    ports = ",".join(node["internal_address"].rpartition(":")[2] for node in cluster.get_status()["nodes"])
    run_command("nft", "add table inet fault; add chain inet fault output { type filter hook output priority 0; }")
    if not IS_CONTROL:
        run_command("nft", f"add rule inet fault output meta skgid {HEADEND_GROUP_ID} tcp dport {{ {ports} }} drop")
    time.sleep(2.7)
    run_command("nft", "delete table inet fault")
    end_time, refusals = time.monotonic(), []
    while (delay_s := time.monotonic() - end_time) < 6:
        status, content = admit_stream()
        group = cluster.get_status()["groups"][0]
        state = f"redundancy={group['redundancy']} utilization={group['utilization']:.2f}"
        log_message(f"delay_s={delay_s:.1f} {state}: {format_response(status, content)}")
        if status == 503 and content["error"]["code"] == "resource_exhausted":
            refusals.append(f"delay_s={delay_s:.1f} {state}: {format_response(status, content)}")
        time.sleep(0.4)
exit_with_result(not refusals, "no resource_exhausted", f"{len(refusals)} refusals, last {refusals[-1:]}")
