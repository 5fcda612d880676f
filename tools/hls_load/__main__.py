"""Plays HLS viewers through nginx and two gateways, kills a node and then a gateway, and prints a JSON report."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.programs import REPOSITORY, make_command
from tools.nginx import start_nginx
from tools.scenario.sampler import read_process_usage

TITLE_COUNT = 4
CLIENT_PROCESS_COUNT = 2
NGINX_TLS_SETTINGS = """
    ssl_certificate {secrets_directory}/localhost.crt;
    ssl_certificate_key {secrets_directory}/localhost.key;
    ssl_protocols TLSv1.3;
    ssl_ecdh_curve X25519:P-256;
    ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
    proxy_ssl_protocols TLSv1.3;
    proxy_ssl_conf_command Groups X25519:P-256;
"""


def read_cpu_seconds(pids: list[int]) -> float:
    return sum(read_process_usage(pid)[0] for pid in pids)


def measure_cores(processes: dict[str, list[int]], duration_s: float) -> dict[str, float]:
    """Returns the mean number of cores that each list of process ids uses during the next `duration_s`."""
    start_seconds = {name: read_cpu_seconds(pids) for name, pids in processes.items()}
    time.sleep(duration_s)
    return {
        name: round((read_cpu_seconds(pids) - start_seconds[name]) / duration_s, 2) for name, pids in processes.items()
    }


def make_nginx_config(cluster: LocalCluster, scheme: str) -> str:
    """With "https", nginx decrypts and encrypts each byte once, as a gateway does, and with the same cipher."""
    values = {"scheme": scheme, "ssl": "", "tls_settings": ""}
    if scheme == "https":
        values["ssl"] = "ssl"
        values["tls_settings"] = NGINX_TLS_SETTINGS.format(secrets_directory=cluster.ca_file.parent)
    values |= {f"gateway_{index}": urlsplit(url).netloc for index, url in enumerate(cluster.gateway_urls)}
    config = Path(__file__).with_name("nginx.conf").read_text()
    for name, value in values.items():
        config = config.replace(f"@{name}@", value)
    return config


def issue_viewer_urls(cluster: LocalCluster, viewer_count: int) -> list[dict[str, str]]:
    url, token = f"{cluster.headend_urls[0]}/v1/urls", cluster.issue_token("backend")
    titles = [f"film-{index % TITLE_COUNT}" for index in range(viewer_count)]
    return [
        {"title": title, "path": cluster.request("POST", url, {"title": title}, token=token).json["hls_path"]}
        for title in titles
    ]


def start_client(plan: dict[str, Any], cleanup: ExitStack) -> subprocess.Popen[bytes]:
    with tempfile.TemporaryFile("w+") as plan_file:
        json.dump(plan, plan_file)
        plan_file.seek(0)
        client = subprocess.Popen(make_command(program="stripecast-hls-load"), stdin=plan_file, stdout=subprocess.PIPE)
    cleanup.callback(client.kill)
    return client


def run_load(options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> dict[str, Any]:
    duration_s = 4 * options.phase_s + 1
    film = directory / f"film.{options.container}"
    subprocess.run(
        [REPOSITORY / "scripts/generate-film", film, str(duration_s + 60), str(options.bitrate_mbit)], check=True
    )
    cluster = LocalCluster(directory / "cluster")
    cleanup.callback(cluster.down)
    settings = {"gateway.worker_threads": options.worker_threads}
    cluster.up(settings, groups=options.groups, spares=0, gateways=2, link_mbit=options.link_mbit, with_tls=options.tls)
    for index in range(TITLE_COUNT):
        cluster.run("ingest", film, "--title", f"film-{index}")
    gateway_pids = [gateway["pid"] for gateway in cluster.get_status()["gateways"]]
    scheme = "https" if options.tls else "http"
    address, nginx_pid = start_nginx(make_nginx_config(cluster, scheme), directory, cleanup)
    viewers = issue_viewer_urls(cluster, options.viewers)

    ca_file = str(cluster.ca_file) if options.tls else ""
    plan = {"server": f"{scheme}://{address}", "ca_file": ca_file, "ramp_s": options.phase_s, "duration_s": duration_s}
    greedy_count = round(options.viewers * options.greedy_fraction)
    clients = [
        start_client(plan | {"is_greedy": is_greedy, "viewers": members[index::CLIENT_PROCESS_COUNT]}, cleanup)
        for is_greedy, members in ((False, viewers[greedy_count:]), (True, viewers[:greedy_count]))
        for index in range(CLIENT_PROCESS_COUNT)
    ]
    time.sleep(options.phase_s)
    worker_pids = [int(pid) for pid in subprocess.check_output(["pgrep", "-P", str(nginx_pid)]).split()]
    processes = {"gateways": gateway_pids, "nginx": worker_pids, "clients": [client.pid for client in clients]}
    cores = {"healthy": measure_cores(processes, options.phase_s)}
    cluster.kill_node(0, 3)
    cores["node_dead"] = measure_cores(processes, options.phase_s)
    kill_process(gateway_pids.pop())
    cores["node_and_gateway_dead"] = measure_cores(processes, options.phase_s)

    results = [json.loads(client.communicate()[0]) for client in clients]
    report: dict[str, Any] = {}
    for key in results[0]:
        values = [result[key] for result in results]
        report[key] = min(values) if key.startswith("min_") else max(values) if key.startswith("max_") else sum(values)
    report["greedy_byte_count"] = sum(result["byte_count"] for result in results[CLIENT_PROCESS_COUNT:])
    peak_kib = int(Path(f"/proc/{gateway_pids[0]}/status").read_text().partition("VmHWM:")[2].split()[0])
    has_passed = (
        report["started_viewer_count"] == options.viewers
        and report["stall_count"] == report["mismatched_segment_count"] == 0
    )
    return report | {"cores": cores, "max_gateway_rss_mib": peak_kib // 1024, "passed": has_passed}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--viewers", type=int, default=2000)
    parser.add_argument("--greedy-fraction", type=float, default=0, help="viewers that download as fast as they can")
    parser.add_argument("--bitrate-mbit", type=float, default=4)
    parser.add_argument("--tls", action="store_true", help="encrypt every connection, also those of nginx")
    parser.add_argument("--groups", type=int, default=2)
    parser.add_argument("--link-mbit", type=int, default=2500, help="the link of each node")
    parser.add_argument("--worker-threads", type=int, default=4)
    parser.add_argument("--container", choices=["mp4", "ts"], default="mp4")
    parser.add_argument(
        "--phase-s", type=int, default=20, help="the length of the ramp and of each of the three phases"
    )
    with tempfile.TemporaryDirectory(prefix="stripecast-hls-") as directory, ExitStack() as cleanup:
        report = run_load(parser.parse_args(), Path(directory), cleanup)
    print(json.dumps(report))
    return 0 if report["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
