"""Measures admission on real head-ends and etcd, with stand-ins for nodes and viewers.

Usage, from the repository root: python3 -m tools.benchmark.admission DIRECTORY
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.programs import run_program
from tools.benchmark.stand_ins import StandIns, publish_titles, read_usage

BITS_PER_SECOND = 4_000_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="where all nodes keep their logs, such as /dev/shm")
    parser.add_argument("--groups", type=int, default=125, help="groups of stand-in nodes")
    parser.add_argument("--headends", type=int, default=5, help="head-ends, each with one client")
    parser.add_argument("--titles", type=int, default=2000, help="equally popular titles")
    parser.add_argument("--streams", type=int, default=300_000, help="streams to admit and hold")
    parser.add_argument("--rate", type=float, default=10_200, help="admissions each second")
    parser.add_argument("--resumes", type=int, default=2400, help="simultaneous resumes at the end")
    parser.add_argument("--accounts", action=argparse.BooleanOptionalAction, default=True, help="one for each stream")
    parser.add_argument("--max-streams", type=int, default=0, help="each account's limit; 0 for none")
    return parser.parse_args()


def measure_requests(cluster: LocalCluster, node_pids: list[int], arguments: argparse.Namespace) -> dict[str, float]:
    flags = [f"--token={cluster.issue_token('backend')}", f"--titles={arguments.titles}"]
    flags += [f"--{name}={vars(arguments)[name] // arguments.headends}" for name in ("streams", "resumes", "rate")]
    flags += [f"--accounts={int(arguments.accounts)}", f"--max-streams={arguments.max_streams}"]
    pids = [headend["pid"] for headend in cluster.get_status()["headends"]]
    start_cpu_s, start_node_cpu_s, start_time = read_usage(pids)[0], read_usage(node_pids)[0], time.monotonic()

    def run_client(url: str) -> str:
        return run_program(f"--url={url}", *flags, program="admission-client").stdout

    with ThreadPoolExecutor(arguments.headends) as executor:
        rows = [line.split() for line in "".join(executor.map(run_client, cluster.headend_urls)).splitlines()]
    cpu_s, rss_mib = read_usage(pids)
    duration_s = time.monotonic() - start_time
    admission_times_s = [float(time_s) for kind, _, time_s in rows if kind == "admit"]
    report = {
        "admissions_per_s": len(admission_times_s) / max(admission_times_s),
        "headend_cores": (cpu_s - start_cpu_s) / duration_s,
        "node_cores": (read_usage(node_pids)[0] - start_node_cpu_s) / duration_s,
        "max_headend_rss_mib": rss_mib,
    }
    for kind in ("admit", "resume"):
        latencies_ms = [1000 * float(latency_s) for row_kind, latency_s, _ in rows if row_kind == kind]
        report[f"{kind}_p50_ms"] = statistics.median(latencies_ms)
        report[f"{kind}_p99_ms"] = statistics.quantiles(latencies_ms, n=100)[-1]
        report[f"{kind}_max_ms"] = max(latencies_ms)
    time.sleep(2)  # The age of the status that head-ends exchange.
    report["held_streams"] = sum(group["admitted_viewers"] for group in cluster.get_status()["groups"])
    return report


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        cluster = LocalCluster(Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))))
        cluster.up({"headend.catalog.mirrors": "off"}, headends=arguments.headends, spares=0, gateways=0)
        stack.callback(cluster.down)
        stand_ins = StandIns(cluster, stack)
        stand_ins.add_groups(arguments.groups)
        publish_titles(cluster, arguments.titles, BITS_PER_SECOND, real_group_count=1)
        report = measure_requests(cluster, [process.pid for process in stand_ins.processes], arguments)
        print(json.dumps({name: round(value, 2) for name, value in report.items()}))


if __name__ == "__main__":
    main()
