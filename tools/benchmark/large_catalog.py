"""Measures a large catalog on real head-ends and etcd: listings, the planner, and the restore after a wipe of etcd.

Each title is stored as tracks, in stand-in nodes that keep markers and no media. It prints one line for each phase, and
exits 1 if the restore takes over 120 s, loses or changes a title, or a group changes its owner.

Usage, from the repository root: python3 -m tools.benchmark.large_catalog DIRECTORY
"""

import argparse
import hashlib
import http.client
import json
import re
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from tests.support.etcd_faults import wipe_etcd
from tests.support.local_cluster import LocalCluster
from tests.support.programs import run_program
from tools.benchmark.stand_ins import StandIns, read_usage

MAX_RESTORE_S = 120
TRACK_BITRATES_MBIT = {"video": [4, 2.5, 1.5, 0.8, 0.4, 0.2], "audio": [0.128]}
DURATION_S = 6000
PUBLISHER_COUNT = 4
THREADS_PER_PUBLISHER = 32


def print_row(phase: str, **figures: object) -> None:
    rounded = {name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}
    print(json.dumps({"phase": phase} | rounded), flush=True)


def describe_content(identity: str, bitrate_mbit: float) -> dict[str, Any]:
    byte_count = int(bitrate_mbit * 1e6 / 8 * DURATION_S)
    hashes = {key: hashlib.sha256(f"{identity} {key}".encode()).hexdigest() for key in ("manifest_sha256", "sha256")}
    return hashes | {"duration_us": DURATION_S * 10**6, "unit_count": DURATION_S // 2, "data_bytes": byte_count}


def describe_title(name: str) -> dict[str, Any]:
    """Returns a publish request without its replicas. It depends only on `name`."""
    tracks: list[dict[str, Any]] = []
    renditions = []
    audio_index = len(TRACK_BITRATES_MBIT["video"])
    for kind, bitrates_mbit in TRACK_BITRATES_MBIT.items():
        for bitrate_mbit in bitrates_mbit:
            storage = describe_content(f"{name} {len(tracks)}", bitrate_mbit)
            parity_bytes = storage["data_bytes"] // 7
            storage |= {"parity_bytes": parity_bytes, "mirror_layer_bytes": [parity_bytes] * 6, "partial_saving": 0.1}
            storage |= {"max_unit_length": int(bitrate_mbit * 250e3), "peak_stripe_bits_per_second": bitrate_mbit * 1e6}
            if kind == "video":
                export = describe_content(f"{name} export {len(tracks)}", bitrate_mbit)
                export |= {"source_sha256": export["manifest_sha256"], "manifest_sha256": storage["manifest_sha256"]}
                renditions.append(export | {"export_tracks": [len(tracks), audio_index]})
            track_id = storage["manifest_sha256"][:16]
            tracks.append({"track_id": track_id, "kind": kind, "storage": storage, "boundary_hash": "1" * 16})
    return {"tracks": tracks, "renditions": renditions}


class ApiConnection:
    def __init__(self, url: str, token: str) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self._headers = {"Authorization": f"Bearer {token}"}

    def close(self) -> None:
        self._connection.close()

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        """Returns None unless the request succeeds."""
        try:
            self._connection.request(method, path, None if body is None else json.dumps(body), self._headers)
            response = self._connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self.close()
            return None
        return json.loads(content) if response.status == 200 else None

    def publish_title(self, name: str, is_retry: bool = False) -> bool:
        request, path = describe_title(name), f"/v1/titles/{name}/ingests"
        counts = {"rendition_count": len(request["renditions"]), "track_count": len(request["tracks"])}
        byte_count = sum(track["storage"]["data_bytes"] for track in request["tracks"])
        # An attempt whose response was lost may have published the title.
        options = {"estimated_bytes": byte_count, "excluded_groups": [0], "replace": is_retry}
        grant = self.call_api("POST", path, counts | options)
        if grant is None:
            return False
        request["track_replica_ids"] = [replica["replica_id"] for replica in grant["replicas"]]
        return any(self.call_api("POST", f"{path}/{grant['ingest_id']}/publish", request) for _ in range(3))


def publish_share(url: str, token: str, indexes: range) -> int:
    """Returns the number of failed attempts."""

    def publish_titles(offset: int) -> int:
        failure_count = 0
        with closing(ApiConnection(url, token)) as api:
            for index in indexes[offset::THREADS_PER_PUBLISHER]:
                is_retry = False
                while not api.publish_title(f"title-{index}", is_retry):
                    is_retry = True
                    failure_count += 1
                    assert failure_count < 100, f"cannot publish title-{index}"
                    time.sleep(1)
        return failure_count

    with ThreadPoolExecutor(THREADS_PER_PUBLISHER) as executor:
        return sum(executor.map(publish_titles, range(THREADS_PER_PUBLISHER)))


class CatalogBenchmark:
    def __init__(self, cluster: LocalCluster, title_count: int) -> None:
        self._cluster, self._title_count = cluster, title_count
        self._token = cluster.issue_token("admin")
        self._api = ApiConnection(cluster.headend_urls[0], self._token)
        self._pids = [headend["pid"] for headend in cluster.get_status()["headends"]]

    def _get_sizes(self) -> dict[str, float]:
        database = self._cluster.directory / "data/etcd-0/member/snap/db"
        return {"etcd_mib": database.stat().st_size / 2**20, "headend_rss_mib": read_usage(self._pids)[1]}

    def _count_owner_changes(self) -> int:
        logs = (self._cluster.read_log(f"headend-{index}") for index in range(len(self._pids)))
        return sum(log.count("owner_changed") for log in logs)

    def _sum_metric(self, name: str) -> float:
        texts = [
            self._cluster.request("GET", url + "/metrics", token=self._token).body for url in self._cluster.headend_urls
        ]
        return sum(
            float(value) for text in texts for value in re.findall(rf"^stripecast_{name} (\S+)", text.decode(), re.M)
        )

    def _hash_titles(self) -> str:
        digest, after = hashlib.sha256(), ""
        while True:
            page = self._api.call_api("GET", f"/v1/titles?limit=200&after={after}")
            digest.update(json.dumps(page["titles"]).encode())
            if not (after := page["next_after"]):
                return digest.hexdigest()

    def publish_titles(self) -> None:
        start_time = time.monotonic()
        shares = [range(offset, self._title_count, PUBLISHER_COUNT) for offset in range(PUBLISHER_COUNT)]
        with ProcessPoolExecutor(PUBLISHER_COUNT) as executor:
            failure_count = sum(
                executor.map(partial(publish_share, self._cluster.headend_urls[0], self._token), shares)
            )
        print_row("publish", seconds=time.monotonic() - start_time, failed_attempts=failure_count, **self._get_sizes())

    def measure_listings(self) -> None:
        def measure_ms(query: str) -> float:
            start_time = time.monotonic()
            assert self._api.call_api("GET", f"/v1/titles?limit=200&{query}") is not None, query
            return 1000 * (time.monotonic() - start_time)

        queries = ["brief=true&order=natural", "brief=true&search=le-77", "brief=true&search=dune", "damaged=true"]
        print_row(
            "list, median ms", **{query: statistics.median(measure_ms(query) for _ in range(21)) for query in queries}
        )

    def measure_planner(self, stream_count: int) -> None:
        flags = [
            f"--token={self._token}",
            f"--titles={self._title_count}",
            "--resumes=0",
            "--rate=1500",
            "--accounts=0",
        ]

        def admit_streams(url: str) -> None:
            run_program(
                f"--url={url}",
                f"--streams={stream_count // len(self._pids)}",
                *flags,
                program="admission-client",
                timeout_s=600,
            )

        with ThreadPoolExecutor() as executor:
            list(executor.map(admit_streams, self._cluster.headend_urls))
        round_count, cpu_s, duration_s = self._sum_metric("planner_rounds_total"), read_usage(self._pids)[0], 20
        time.sleep(duration_s)
        round_count = self._sum_metric("planner_rounds_total") - round_count
        cores = (read_usage(self._pids)[0] - cpu_s) / duration_s
        print_row("plan", streams=stream_count, round_s=duration_s / max(round_count, 1), headend_cores=cores)

    def measure_restore(self, observation_s: float) -> bool:
        expected_hash, change_count = self._hash_titles(), self._count_owner_changes()
        start_time, cpu_s = time.monotonic(), read_usage(self._pids)[0]
        wipe_etcd(self._cluster)
        while "restoring the catalog" not in "".join(
            self._cluster.read_log(f"headend-{index}") for index in range(len(self._pids))
        ):
            time.sleep(0.2)
        while self._api.call_api("GET", "/v1/catalog") is None and time.monotonic() < start_time + 5 * MAX_RESTORE_S:
            time.sleep(0.5)
        restore_s = time.monotonic() - start_time
        cores = (read_usage(self._pids)[0] - cpu_s) / restore_s
        print_row(
            "restore",
            seconds=restore_s,
            headend_cores=cores,
            owner_changes=self._count_owner_changes() - change_count,
            **self._get_sizes(),
        )

        # The head-ends now send every marker again.
        names: list[str] = []
        latencies_s, failed_lookups, failed_ingests = [], 0, 0
        while (now := time.monotonic()) < start_time + restore_s + observation_s:
            failed_lookups += self._api.call_api("GET", "/v1/titles/title-0") is None
            latencies_s.append(time.monotonic() - now)
            if len(latencies_s) % 20 == 0:
                names.append(f"later-{len(names)}")
                failed_ingests += not self._api.publish_title(names[-1])
            time.sleep(0.1)
        for name in names:
            self._api.call_api("DELETE", f"/v1/titles/{name}")
        is_equal, change_count = self._hash_titles() == expected_hash, self._count_owner_changes() - change_count
        lookups = {"lookups": len(latencies_s), "failed_lookups": failed_lookups, "max_lookup_s": max(latencies_s)}
        ingests = {"ingests": len(names), "failed_ingests": failed_ingests}
        print_row(
            "afterwards",
            titles_are_equal=is_equal,
            owner_changes=change_count,
            **lookups,
            **ingests,
            **self._get_sizes(),
        )
        return restore_s <= MAX_RESTORE_S and is_equal and change_count == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="where the cluster keeps its data, such as /dev/shm")
    parser.add_argument("--groups", type=int, default=124, help="groups of stand-in nodes")
    parser.add_argument("--titles", type=int, default=100_000, help="titles of six renditions and one audio track")
    parser.add_argument(
        "--streams", type=int, default=100_000, help="streams of random titles, for the planner; 0 for none"
    )
    parser.add_argument("--observation-s", type=float, default=60, help="of lookups and ingests after the restore")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        cluster = LocalCluster(Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))))
        stack.callback(cluster.down)
        cluster.up(headends=3, spares=0, gateways=0)
        StandIns(cluster, stack).add_groups(arguments.groups)
        benchmark = CatalogBenchmark(cluster, arguments.titles)
        benchmark.publish_titles()
        benchmark.measure_listings()
        has_passed = benchmark.measure_restore(arguments.observation_s)
        if arguments.streams:
            benchmark.measure_planner(arguments.streams)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
