"""Concurrent first ingests of the NFC and NFD forms of one name create two titles.

A proxy holds the request that begins one ingest until the other's has arrived. The script makes five attempts.
Expected: one title for each name, because a name finds its title in either normalization.
--control: both ingests use the NFC form.
"""
import contextlib
import subprocess
import threading
import unicodedata

from known_support import TcpProxy, get_port
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message


class SynchronizingProxy(TcpProxy):
    barrier = None

    def delay_data(self, data):
        if b"/ingests HTTP/" in data:
            with contextlib.suppress(threading.BrokenBarrierError):
                self.barrier.wait(timeout=1)


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    films = [cluster.generate_film(f"{seed}.mp4", 10, 0.3, seed) for seed in (1, 2)]
    proxy = SynchronizingProxy(get_port(cluster.headend_addresses[0]))
    arguments = ["--headend", f"http://127.0.0.1:{proxy.port}", "ingest"]
    for index in range(5):
        proxy.barrier = threading.Barrier(2)
        names = [unicodedata.normalize(form, f"caf\u00e9-{index}") for form in ("NFC", "NFC" if IS_CONTROL else "NFD")]
        ingests = [
            cluster.spawn_cli(*arguments, film, "--title", name, stdout=subprocess.DEVNULL)
            for film, name in zip(films, names)
        ]
        log_message("exit statuses:", [ingest.wait(60) for ingest in ingests])
    title_count = len(cluster.list_titles())
exit_with_result(title_count == 5, "title_count=5 for five names", f"title_count={title_count}")
