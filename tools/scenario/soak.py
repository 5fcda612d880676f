"""Prints a scenario with another one's cluster and load, and random faults that never exceed one node of a group."""

import argparse
import json
import random
from pathlib import Path
from typing import Any

from tools.scenario.command_line import run_main
from tools.scenario_file import ClusterShape, Scenario, load_scenario

JsonObject = dict[str, Any]

# A fault stays shorter than the head-end's spare delay, so that the slot keeps its node.
MAX_FAULT_S = 12
RECOVERY_S = 20
# A rebuild is assumed to get at least this share of a link.
MIN_REBUILD_SHARE = 0.05
MAX_STORAGE_OVERHEAD = 1.5
# A run of at least this duration must also be flat. The bounds allow for sampling noise; see journal/flatness.md.
FLATNESS_DURATION_S = 1800
FLATNESS_MAXIMUMS = {
    "node_rss_growth_mib": 3,
    "headend_rss_growth_mib": 2,
    "etcd_heap_growth_mib": 2,
    "node_descriptor_growth": 10,
    "headend_descriptor_growth": 40,
    "etcd_descriptor_growth": 5,
    "node_disk_growth_mib": 1,
    "etcd_disk_growth_mib": 1,
    "position_bytes_per_stream": 120,
    "replica_overhead": MAX_STORAGE_OVERHEAD,
}


def estimate_rebuild_s(scenario: Scenario) -> float:
    cluster = scenario.cluster
    library_mbit = (
        scenario.title_count * sum(scenario.document["library"]["duration_s"]) / 2 * scenario.mean_bitrate_mbit
    )
    node_mbit = library_mbit * MAX_STORAGE_OVERHEAD / (cluster.groups * cluster.group_size)
    return float(RECOVERY_S + node_mbit / (cluster.link_mbit * MIN_REBUILD_SHARE))


def choose_temporary_fault(generator: random.Random) -> JsonObject:
    peers = generator.choice(["all", "nodes", "headends", "viewers"])
    partition: JsonObject = {"action": "partition", "from": peers, "one_way": generator.random() < 0.5}
    return generator.choice([{"action": "pause"}, partition]) | {"for_s": generator.randint(1, MAX_FAULT_S)}


def choose_node_fault(cluster: ClusterShape, generator: random.Random) -> JsonObject:
    """Leaves out corruption, which keeps a slot faulty for a time that the scenario cannot know."""
    for_s, slow_mbit = generator.randint(1, MAX_FAULT_S), cluster.link_mbit * generator.choice([0.01, 0.1, 0.3])
    faults: list[JsonObject] = [
        choose_temporary_fault(generator),
        {"action": "restart", "disk": generator.choice(["keep", "keep", "empty"])},
        {"action": "throttle", "for_s": for_s, "link_mbit": slow_mbit},
        {"action": "slow_disk", "for_s": for_s, "disk_mib_s": slow_mbit / 8},
    ]
    return generator.choices(faults, weights=[4, 2, 1, 1])[0]


def choose_cluster_event(generator: random.Random) -> JsonObject:
    target = f"{generator.choice(['headend', 'metadata'])}:{generator.choice(['leader', 'all', '0'])}"
    events: list[JsonObject] = [
        {"action": "restart", "target": target},
        choose_temporary_fault(generator) | {"target": target},
        {"action": "seek_burst", "fraction": 0.2, "over_s": 2},
        {"action": "reconnect", "fraction": 0.1},
    ]
    return generator.choice(events)


def generate_soak(base: Scenario, seed: int, duration_s: float) -> JsonObject:
    generator, events = random.Random(seed), []
    for group in [None, *range(base.cluster.groups)]:
        at_s = base.measure_from_s
        while True:
            at_s += generator.uniform(0, RECOVERY_S)
            if group is None:
                event = choose_cluster_event(generator)
            else:
                event = choose_node_fault(base.cluster, generator)
                event["target"] = f"node:{group}.{generator.randrange(base.cluster.group_size)}"
            event = {"at_s": round(at_s, 2)} | event
            at_s += RECOVERY_S + (estimate_rebuild_s(base) if event.get("disk") == "empty" else event.get("for_s", 0))
            if at_s > duration_s:
                break
            events.append(event)
    maximums: dict[str, float] = {"crashed_servers": 0, "degraded_groups_at_end": 0}
    if duration_s >= FLATNESS_DURATION_S:
        maximums |= FLATNESS_MAXIMUMS
    return base.document | {
        "name": f"{base.name}_soak_{seed}",
        "seed": seed,
        "duration_s": duration_s,
        "events": sorted(events, key=lambda event: float(event["at_s"])),
        "expect": {"min": {"final_slack_p10_s": 1.5}, "max": maximums},
    }


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.scenario.soak", description=__doc__)
    parser.add_argument("base", type=Path, metavar="FILE")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=FLATNESS_DURATION_S, metavar="SECONDS")
    arguments = parser.parse_args()
    print(json.dumps(generate_soak(load_scenario(arguments.base), arguments.seed, arguments.duration), indent=1))
    return 0


if __name__ == "__main__":
    run_main(main)
