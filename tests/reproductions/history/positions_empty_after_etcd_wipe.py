"""An account's positions are listed as empty, with HTTP 200, while etcd is being restored after a wipe.

Four clients list the positions of an account with one stopped stream, while etcd is wiped up to 15 times as
docs/runbooks.md describes. The head-ends keep running.
Expected: each response has the stream, or is an error.
--control: etcd is restarted with its data.
"""
import collections
import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request

counts, stop_event = collections.Counter(), threading.Event()


def list_positions(cluster, address):
    while not stop_event.is_set():
        status, content = send_request(address, "GET", "/v1/accounts/customer/positions", None, cluster.token)
        counts["error" if status != 200 else "complete" if content["streams"] else "empty"] += 1


with LocalCluster("--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.3, 1))
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "account": "customer", "start_s": 20})
    check_setup(status == 200, f"admission: {content}")
    for address in cluster.headend_addresses * 2:
        threading.Thread(target=list_positions, args=(cluster, address), daemon=True).start()
    for _ in range(5 if IS_CONTROL else 15):
        if IS_CONTROL:
            cluster.kill_processes("etcd-0")
            cluster.start_processes("etcd-0")
        else:
            cluster.wipe_etcd()
        time.sleep(3)
        cluster.wait_for_catalog()
        if counts["empty"]:
            break
    stop_event.set()
    check_setup(counts["complete"], "no listing succeeded")
exit_with_result(not counts["empty"], "no empty list", dict(counts))
