"""A playback that starts during its account's revocation plays after that revocation has succeeded.

A proxy delays the gateway's admission request by 200 ms, as one TCP retransmission does. The revocation runs in that
interval, after the gateway has checked the URL.
Expected: the playback is refused, or gets no segment 5 s after the revocation.
--control: the revocation begins after the start has returned.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import LinkPlayback, TcpProxy, call_required_api, get_port, replace_in_config
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until


class AdmissionProxy(TcpProxy):
    admission_arrived = threading.Event()

    def delay_data(self, data):
        if data.startswith(b"POST /v1/streams "):
            self.admission_arrived.set()
            time.sleep(0.2)


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, ThreadPoolExecutor(1) as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    proxy = AdmissionProxy(get_port(cluster.headend_addresses[0]))
    cluster.kill_processes("gateway-0")
    replace_in_config(cluster, "gateway-0", f":{proxy.target_port}'", f":{proxy.port}'")
    cluster.start_processes("gateway-0")
    link = call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"})
    wait_until(lambda: LinkPlayback(cluster, link).can_fetch_segment(0), 20, "segment before the revocation")
    proxy.admission_arrived.clear()
    start = executor.submit(LinkPlayback, cluster, link)
    check_setup(proxy.admission_arrived.wait(10), "the gateway sent no admission request")
    if IS_CONTROL:
        start.result()
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    time.sleep(5)
    has_segment = start.result().can_fetch_segment(10)
exit_with_result(not has_segment, "has_segment=False after the revocation", f"has_segment={has_segment}")
