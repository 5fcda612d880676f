"""A link that is opened at the moment of `ingest --replace` gets status 404, although its title always exists.

Four players open and stop playbacks in a loop while the title is replaced ten times. A proxy delays the head-end's
responses to the gateway by 10 ms.
Expected: no start gets a status other than 200 or 503.
--control: the title is not replaced.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

from gateway_support import restart_gateway_with_proxy
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, send_request

has_finished = threading.Event()


def open_playbacks(address, link_path):
    responses = []
    while not has_finished.wait(0.01):
        responses.append(response := send_request(address, "POST", link_path + "playbacks", {}, timeout_s=20))
        if response[0] == 200:
            path = urljoin(link_path, response[1]["url"]) + "position"
            send_request(address, "POST", path, {"position_s": 0, "state": "stopped"})
    return responses


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, ThreadPoolExecutor(4) as executor:
    restart_gateway_with_proxy(cluster, 0.01)
    films = [cluster.generate_film(f"film-{seed}.mp4", 10, 0.3, seed) for seed in (1, 2)]
    cluster.ingest_title("film", films[1])
    futures = [executor.submit(open_playbacks, cluster.gateway_address, cluster.sign_link("film")) for _ in range(4)]
    try:
        for index in range(10):
            cluster.ingest_title("other" if IS_CONTROL else "film", films[index % 2], "--replace")
            time.sleep(0.5)
    finally:
        has_finished.set()
    responses = [response for future in futures for response in future.result()]
failures = [format_response(*response) for response in responses if response[0] not in (200, 503)]
exit_with_result(not failures, f"HTTP 200 or 503 for {len(responses)} starts", f"{len(failures)} others {failures[:1]}")
