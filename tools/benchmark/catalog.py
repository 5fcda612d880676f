"""Measures restarts, listing, admission and memory on a local cluster with many titles of 1 kB.

Usage, from the repository root: python3 -m tools.benchmark.catalog DIRECTORY
A later run on the same DIRECTORY reuses the titles that it holds.
"""

import argparse
import json
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import run_program
from tools.scenario.sampler import read_process_usage

ADMISSION_COUNT = 500


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def ingest_titles(cluster: LocalCluster, title_count: int) -> None:
    library = {"titles": title_count, "duration_s": [4, 4], "bitrate_mbit": [0.002, 0.002], "vbr_peak_ratio": 1}
    scenario_file, token_file = cluster.directory / "library.json", cluster.directory / "secrets" / "ingest.token"
    scenario_file.write_text(json.dumps({"seed": 1, "library": library, "viewers": {}}))
    token_file.write_text(cluster.issue_token("ingest"))
    flags = [f"--headend={cluster.headend_urls[0]}", f"--token-file={token_file}", "--titles-per-thread=64"]
    run_program("ingest", scenario_file, "--threads=2", *flags, program="stripecast-load", timeout_s=3600)


def restart_headends(cluster: LocalCluster, admit_viewer: Callable[[], bool]) -> None:
    cluster.up()
    wait_until(admit_viewer, "a viewer is admitted")


def restart_node(cluster: LocalCluster, previous_pid: int) -> None:
    def is_serving() -> bool:
        node = cluster.get_node(0, 0)
        return bool(node["pid"] != previous_pid and node["state"] == "active")

    cluster.up()
    wait_until(is_serving, "the node is active")


def measure_catalog(cluster: LocalCluster) -> dict[str, float]:
    token, titles = cluster.issue_token("backend"), cluster.run_json("titles")

    def admit_viewer() -> bool:
        return cluster.request("POST", "/v1/streams", {"title": titles.pop()["name"]}, token=token).status == 200

    def require_admission() -> None:
        assert admit_viewer(), "an admission failed"

    report: dict[str, float] = {"titles": len(titles)}
    report["list_page_ms"] = 1000 * measure_seconds(lambda: cluster.request("GET", "/v1/titles", token=token))
    report["list_all_s"] = measure_seconds(lambda: cluster.run("titles", "--json"))
    previous_pid = cluster.kill_node(0, 0)["pid"]
    report["node_restart_s"] = measure_seconds(lambda: restart_node(cluster, previous_pid))
    latencies_ms = [1000 * measure_seconds(require_admission) for _ in range(ADMISSION_COUNT)]
    report["admit_p50_ms"] = statistics.median(latencies_ms)
    report["admit_p99_ms"] = statistics.quantiles(latencies_ms, n=100)[-1]
    cluster.kill_all("headends")
    report["headend_restart_s"] = measure_seconds(lambda: restart_headends(cluster, admit_viewer))
    for role in ("headend", "node"):
        pids = [server["pid"] for server in cluster.get_status()[f"{role}s"]]
        report[f"max_{role}_rss_mib"] = max(read_process_usage(pid)[1] for pid in pids)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="the cluster's directory, such as /dev/shm/catalog")
    parser.add_argument("--titles", type=int, default=100_000, help="titles to ingest, at least 1,000")
    arguments = parser.parse_args()
    is_new, cluster = not arguments.directory.exists(), LocalCluster(arguments.directory)
    # Each node holds a piece of every sixth title, as in six groups of eight.
    cluster.up(groups=6, group_size=3, headends=3, spares=0, gateways=0)
    try:
        if is_new:
            ingest_titles(cluster, arguments.titles)
        print(json.dumps({name: round(value, 2) for name, value in measure_catalog(cluster).items()}))
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
