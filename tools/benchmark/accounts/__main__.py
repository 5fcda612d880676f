"""Measures starts through signed URLs and lists of positions, on real head-ends, gateways and etcd.

Three groups are real nodes with their full share of the accounts. The others are stand-ins with the real position
store, and the full archive files of the accounts that the clients use. One start in 40 passes a gateway to a real
group; for the others, the clients make a gateway's calls. Each phase prints one line of JSON.

Usage, from the repository root. The network namespace keeps other traffic out of the packet counts:
unshare -n sh -c 'ip link set lo up; python3 -m tools.benchmark.accounts /dev/shm'
"""

import argparse
import collections
import json
import math
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY, make_command, run_program
from tools.benchmark.stand_ins import StandIns, publish_titles
from tools.scenario.sampler import read_process_usage

REAL_GROUP_COUNT = 3
GATEWAY_INTERVAL = 40
BUCKET_COUNT = 4096
# The streams never end, so their bitrate is low enough for six groups.
BITS_PER_SECOND = 40_000
WARM_UP_S = 3
FAILOVER_S = 5
FIRST_PORT = 10_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="where all nodes keep their files, such as /dev/shm")
    parser.add_argument("--groups", type=int, default=125, help="at least 5")
    parser.add_argument("--headends", type=int, default=8, help="at least 2; each has one client")
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--titles", type=int, default=2000)
    parser.add_argument("--accounts-per-group", type=int, default=80_000)
    parser.add_argument("--positions", type=int, default=10, help="of each account")
    parser.add_argument("--rate", type=float, default=5000, help="starts each second, and as many lists")
    parser.add_argument("--phase-s", type=float, default=20)
    parser.add_argument("--first-port", type=int, default=FIRST_PORT, help="of the stand-ins")
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster: LocalCluster, stand_ins: StandIns, arguments: argparse.Namespace) -> None:
        self.cluster, self.stand_ins, self.arguments = cluster, stand_ins, arguments
        self.accounts: list[str] = []  # Each is used once.
        self.pids: dict[str, list[int]] = {}
        self.cpu_times_s: dict[int, float] = {}

    def build_cluster(self) -> None:
        cluster, arguments = self.cluster, self.arguments
        film = cluster.directory / "film.mp4"
        subprocess.run([REPOSITORY / "scripts/generate-film", film, "600", "0.04", "0", "32x18"], check=True)
        cluster.run("ingest", film)
        cluster.run("titles", "prepare", "film", "--viewers", 10**7, check=False)  # Copies it to every real group.
        self.stand_ins.add_groups(arguments.groups - REAL_GROUP_COUNT - 1)
        self.stand_ins.add_groups(1)
        publish_titles(cluster, arguments.titles, BITS_PER_SECOND, REAL_GROUP_COUNT)
        names = [headend["name"] for headend in cluster.get_status()["headends"]]
        line = f"the account shards are now in {arguments.groups} groups"
        wait_until(lambda: any(line in cluster.read_log(name) for name in names), "every group has its shards", 180)

    def store_positions(self) -> None:
        """The nodes of a group share their files, which they only ever replace."""
        cluster, arguments = self.cluster, self.arguments
        account_count = arguments.accounts_per_group * arguments.groups
        used_count = arguments.rate * (WARM_UP_S + 3 * arguments.phase_s)
        title_ids = [title["title_id"] for title in cluster.run_json("titles") if title["name"] != "film"]
        archives = cluster.directory / "archives"
        self.accounts = run_program(
            f"--output-directory={archives}",
            f"--groups={arguments.groups}",
            f"--full-groups={REAL_GROUP_COUNT}",
            f"--common-buckets={math.ceil(1.2 * BUCKET_COUNT * used_count / account_count)}",
            f"--accounts={account_count}",
            f"--positions={arguments.positions}",
            f"--title-ids={','.join(title_ids)}",
            program="accounts-archive",
            timeout_s=600,
        ).stdout.split()
        assert len(self.accounts) >= used_count, f"the phases need {used_count} accounts, not {account_count}"
        random.Random(1).shuffle(self.accounts)
        nodes = cluster.request("GET", "/v1/status").json["nodes"]
        cluster.kill_processes(*(node["name"] for node in nodes if node["group"] < REAL_GROUP_COUNT))
        self.stand_ins.kill_processes()
        for node in nodes:
            for path in (archives / str(node["group"])).iterdir():
                os.link(path, cluster.directory / "data" / node["name"] / "positions" / path.name)
        self.stand_ins.restart_processes()
        cluster.up()
        wait_until(lambda: all(group["redundancy"] == "full" for group in cluster.get_status()["groups"]), "full", 180)
        self.stand_ins.wait_for_groups()
        status = cluster.get_status()
        self.pids = {role: [entry["pid"] for entry in status[role]] for role in ("headends", "gateways", "metadata")}
        self.pids["nodes"] = [node["pid"] for node in status["nodes"] if node["group"] < REAL_GROUP_COUNT]
        self.pids["nodes"] += [process.pid for process in self.stand_ins.processes]

    def read_meters(self) -> dict[str, float]:
        for pids in self.pids.values():
            for pid in pids:
                with suppress(FileNotFoundError, ProcessLookupError):  # A fault has ended the process.
                    self.cpu_times_s[pid] = read_process_usage(pid)[0]
        meters = {f"{role}_cpu_s": sum(self.cpu_times_s[pid] for pid in pids) for role, pids in self.pids.items()}
        byte_count, packet_count = Path("/proc/net/dev").read_text().split("lo:")[1].split()[:2]
        return meters | {"kbytes": int(byte_count) / 1000, "packets": int(packet_count), "time_s": time.monotonic()}

    def run_clients(self, duration_s: float, run_meanwhile: Callable[[], object] = lambda: None) -> list[list[str]]:
        """Returns the fields of the clients' lines."""
        arguments, urls, gateway_urls = self.arguments, self.cluster.headend_urls, self.cluster.gateway_urls
        rate = arguments.rate / len(urls)
        inputs = ["\n".join(self.accounts.pop() for _ in range(int(rate * duration_s))) for _ in urls]

        def run_client(index: int) -> str:
            command = make_command(
                f"--urls={','.join(urls[index:] + urls[:index])}",
                f"--gateway-url={gateway_urls[index % len(gateway_urls)]}",
                f"--key-file={self.cluster.key_file}",
                f"--titles={arguments.titles}",
                f"--gateway-interval={GATEWAY_INTERVAL}",
                f"--positions={arguments.positions}",
                f"--rate={rate}",
                program="accounts-client",
            )
            return subprocess.run(command, input=inputs[index], stdout=subprocess.PIPE, text=True, check=True).stdout

        with ThreadPoolExecutor(len(urls)) as executor:
            outputs = executor.map(run_client, range(len(urls)))
            run_meanwhile()
            return [
                line.split(" ", 4) for line in "".join(outputs).splitlines() if line.startswith(("list ", "start "))
            ]

    def run_phase(self, name: str, inject_fault: Callable[[], object] | None = None, lost_group: int = -1) -> None:
        """After a fault, it counts the requests from FAILOVER_S on, without the starts in `lost_group`."""
        lost_titles = self.list_titles_of_group(lost_group) if lost_group >= 0 else set()
        idle_start = self.read_meters()
        time.sleep(self.arguments.phase_s / 4)
        start = self.read_meters()
        end: dict[str, float] = {}

        def measure_phase() -> None:
            """It ends with the load, since the retries of starts in a lost group last longer."""
            if inject_fault:
                inject_fault()
            time.sleep(max(start["time_s"] + self.arguments.phase_s - time.monotonic(), 0))
            end.update(self.read_meters())

        rows = self.run_clients(self.arguments.phase_s, measure_phase)
        report: dict[str, object] = {"phase": name, "groups": self.arguments.groups}
        duration_s = end["time_s"] - start["time_s"]
        operation_count = max(sum(not row[4] and float(row[2]) + float(row[3]) < duration_s for row in rows) / 2, 1)
        report["operations_per_s"] = round(operation_count / duration_s)
        for meter in sorted(start.keys() - {"time_s"}):
            idle_rate = (start[meter] - idle_start[meter]) / (start["time_s"] - idle_start["time_s"])
            report[f"idle_{meter}_per_s"] = round(idle_rate, 2)
            report[f"{meter}_per_s"] = round((end[meter] - start[meter]) / duration_s, 2)
            report[f"{meter}_per_operation"] = round(
                (end[meter] - start[meter] - idle_rate * duration_s) / operation_count, 6
            )
        rows = [row for row in rows if not (row[0] == "start" and row[1] in lost_titles)]
        rows = [row for row in rows if inject_fault is None or float(row[2]) >= FAILOVER_S]
        for kind in ("start", "list"):
            latencies_ms = [1000 * float(row[3]) for row in rows if row[0] == kind and not row[4]] or [math.nan] * 2
            report[f"{kind}_count"] = len(latencies_ms)
            report[f"{kind}_p50_ms"] = round(statistics.median(latencies_ms), 1)
            report[f"{kind}_p99_ms"] = round(statistics.quantiles(latencies_ms, n=100, method="inclusive")[-1], 1)
        errors = collections.Counter(f"{row[0]}: {re.sub(r'[0-9]+', 'N', row[4])}" for row in rows if row[4])
        print(json.dumps(report | {"failed_count": errors.total(), "errors": dict(errors.most_common(3))}), flush=True)

    def list_titles_of_group(self, group: int) -> set[str]:
        names = (f"title-{index}" for index in range(self.arguments.titles))
        replicas = {
            name: self.cluster.request("GET", f"/v1/titles/{name}?cached=true").json["replicas"] for name in names
        }
        return {
            name for name, entries in replicas.items() if all(entry["replica"]["group"] == group for entry in entries)
        }


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        cluster = LocalCluster(Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))))
        stack.callback(cluster.down)
        cluster.up(
            {"headend.catalog.mirrors": "off"},
            groups=REAL_GROUP_COUNT,
            headends=arguments.headends,
            gateways=arguments.gateways,
            spares=0,
            link_mbit=1000,
        )
        stand_ins = StandIns(cluster, stack, arguments.first_port)
        benchmark = Benchmark(cluster, stand_ins, arguments)
        benchmark.build_cluster()
        benchmark.store_positions()
        benchmark.run_clients(WARM_UP_S)
        benchmark.run_phase("healthy")
        last_process = stand_ins.processes[-1]
        benchmark.run_phase("group_down", last_process.kill, lost_group=arguments.groups - 1)
        last_process.wait()
        stand_ins.processes[-1] = subprocess.Popen(last_process.args)
        benchmark.pids["nodes"].append(stand_ins.processes[-1].pid)
        wait_until(lambda: all(group["redundancy"] == "full" for group in cluster.get_status()["groups"]), "full", 180)
        benchmark.run_phase("headend_killed", lambda: cluster.kill_processes(f"headend-{arguments.headends - 1}"))


if __name__ == "__main__":
    main()
