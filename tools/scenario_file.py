"""Reads and validates scenario files. docs/scenarios.md describes the format."""

import json
import math
import re
from collections.abc import Collection
from dataclasses import dataclass, replace
from itertools import product
from pathlib import Path
from typing import Any

RECONSTRUCTION_MODES = ("full_chain", "fixed_collector", "rotating_collector")
PLAYER_KINDS = ("library", "http_tuned", "http_default")
TARGET_PATTERN = re.compile(
    r"node:(\d+|\*)\.(\d+|\*)|(spare|host|gateway|headend|metadata):(\d+)"
    r"|(?:headend|metadata):(?:leader|all)|gateway:all|all"
)
# The required and the optional keys of each action.
ACTION_KEYS: dict[str, tuple[list[str], list[str]]] = {
    "kill": (["target"], []),
    "restart": (["target"], ["disk"]),
    "pause": (["target", "for_s"], []),
    "partition": (["target", "for_s"], ["from", "one_way"]),
    "throttle": (["target", "for_s", "link_mbit"], []),
    "slow_disk": (["target", "for_s", "disk_mib_s"], []),
    "corrupt": (["target", "fraction"], []),
    "fail_files": (["target"], []),
    "congest": (["fraction", "for_s", "link_mbit"], []),
    "limit_cpu": (["fraction", "for_s"], []),
    "seek_burst": (["fraction", "over_s"], ["forward_s"]),
    "flash_crowd": (["count", "over_s"], ["title_rank"]),
    "reconnect": (["fraction"], []),
    "ingest": (["titles"], []),
    "revoke": (["accounts", "over_s"], []),
    "rolling_restart": ([], ["down_s"]),
}
MIN_POSITIVE = 1e-6
MAX_RENDITION_COUNT, MAX_AUDIO_TRACK_COUNT = 16, 16
MIN_DUAL_PARITY_GROUP_SIZE = 7
FRACTION_SUM_TOLERANCE = 0.01  # Three fractions of 0.333 are valid.
MAX_CPU_FRACTION = 2  # Above 1, "limit_cpu" leaves the nodes only as much spare time as a full group has.
PATH_COUNT = 5  # The action "congest" slows a fraction of this many paths, which the viewers' hosts share evenly.


class ScenarioError(Exception):
    """The scenario is invalid or cannot be run."""


@dataclass(frozen=True)
class ClusterShape:
    groups: int
    group_size: int
    spares: int
    headends: int
    metadata_members: int
    link_mbit: float
    disk_mib_s: float  # 0: unlimited.
    disk_iops: int  # Of reads. 0: unlimited.
    cache_mib: float  # 0: unlimited.
    node_cores: int  # 0: the nodes share all cores with the other processes.
    reconstruction: str  # Empty: the servers' default.
    parity_count: int
    reserved_faults: int
    nodes_per_host: int
    gateways: int
    gateway_link_mbit: float
    gateway_cache_mib: float  # 0: the gateways' default.
    gateway_cores: int  # 0: the gateways share all cores with the other processes.

    @property
    def slot_count(self) -> int:
        return self.groups * self.group_size

    @property
    def holder_host_count(self) -> int:
        """The hosts of the slots' first holders. Each has one link of `link_mbit`."""
        return math.ceil(self.slot_count / self.nodes_per_host)

    @property
    def node_host_count(self) -> int:
        """The hosts of the slots' first holders, and after them those of the spares."""
        return self.holder_host_count + math.ceil(self.spares / self.nodes_per_host)

    def list_slots(self, selector: str) -> list[tuple[int, int]]:
        """Returns the group and slot indexes that `selector`, the GROUP.SLOT of a target, names."""
        groups, slots = (
            range(count) if text == "*" else [int(text)]
            for text, count in zip(selector.split("."), (self.groups, self.group_size))
        )
        return list(product(groups, slots))


@dataclass(frozen=True)
class Event:
    """One occurrence of an event. A key that the action does not have is zero, empty or its default."""

    at_s: float
    action: str
    target: str = ""
    for_s: float = 0
    disk: str = "keep"
    peers: str = "all"  # The key "from".
    one_way: bool = False
    link_mbit: float = 0
    disk_mib_s: float = 0
    fraction: float = 0
    count: int = 0
    titles: int = 0
    accounts: int = 0
    over_s: float = 0
    down_s: float = 0

    def congests_shard(self, shard_index: int) -> bool:
        return shard_index % PATH_COUNT < round(self.fraction * PATH_COUNT)


@dataclass(frozen=True)
class Expectation:
    stalls_allowed: bool
    minimums: dict[str, float]
    maximums: dict[str, float]


@dataclass(frozen=True)
class Scenario:
    document: dict[str, Any]  # The file's content; stripecast-load reads the library and the viewers from it.
    name: str
    seed: int
    duration_s: float
    measure_from_s: float
    cluster: ClusterShape
    title_count: int
    mean_bitrate_mbit: float
    prepared_viewer_count: int  # The audience for which each title is prepared, or 0.
    replica_count: int  # The groups that each title is in, at least, before the viewers start.
    ladder: tuple[float, ...]  # Each lower rendition's share of the title's bitrate.
    audio_track_count: int
    viewer_count: int
    player_fractions: dict[str, float]  # Has each of PLAYER_KINDS whose fraction is positive.
    events: list[Event]  # In time order, with repetitions expanded.
    expectation: Expectation

    @property
    def offered_viewer_count(self) -> int:
        return self.viewer_count + sum(event.count for event in self.events)

    @property
    def http_player_fraction(self) -> float:
        return sum(fraction for kind, fraction in self.player_fractions.items() if kind != "library")

    @property
    def congestions(self) -> list[Event]:
        return [event for event in self.events if event.action == "congest"]


class Section:
    """A JSON object whose values are checked as they are read. Errors name the key's full path."""

    def __init__(self, path: str, values: Any, required: Collection[str], optional: Collection[str] = ()) -> None:
        if not isinstance(values, dict):
            raise ScenarioError(f"{path}: expected an object, got {values!r}")
        if unknown_keys := [key for key in values if key not in required and key not in optional]:
            raise ScenarioError(f"{path}.{unknown_keys[0]}: unknown key; expected one of {[*required, *optional]}")
        if missing_keys := [key for key in required if key not in values]:
            raise ScenarioError(f"{path}.{missing_keys[0]}: missing key")
        self.path = path
        self.values: dict[str, Any] = values

    def make_error(self, key: str, expected: str) -> ScenarioError:
        return ScenarioError(f"{self.path}.{key}: expected {expected}, got {self.values.get(key)!r}")

    def get_section(self, key: str, required: Collection[str], optional: Collection[str] = ()) -> "Section":
        return Section(f"{self.path}.{key}", self.values.get(key, {}), required, optional)

    def get_number(self, key: str, minimum: float = 0, maximum: float = math.inf, default: float = 0) -> float:
        value = self.values.get(key, default)
        if key in self.values and not (is_number(value) and minimum <= value <= maximum):
            raise self.make_error(key, f"a number from {minimum} to {maximum}")
        return float(value)

    def get_integer(self, key: str, minimum: int = 0, maximum: float = 2**53, default: int = 0) -> int:
        value = self.get_number(key, minimum, maximum, default)
        if not value.is_integer():
            raise self.make_error(key, "an integer")
        return int(value)

    def get_flag(self, key: str) -> bool:
        value = self.values.get(key, False)
        if not isinstance(value, bool):
            raise self.make_error(key, "true or false")
        return value

    def get_choice(self, key: str, choices: tuple[str, ...], default: str) -> str:
        if key in self.values and self.values[key] not in choices:
            raise self.make_error(key, f"one of {choices}")
        return str(self.values.get(key, default))

    def get_range(self, key: str) -> tuple[float, float]:
        bounds = self.values[key]
        if isinstance(bounds, list) and len(bounds) == 2 and all(map(is_number, bounds)) and 0 < bounds[0] <= bounds[1]:
            return bounds[0], bounds[1]
        raise self.make_error(key, "[low, high] with 0 < low <= high")


def is_number(value: Any) -> bool:
    return type(value) in (int, float) and math.isfinite(value)


def parse_cluster(root: Section) -> ClusterShape:
    section = root.get_section(
        "cluster",
        ["groups", "group_size", "spares", "headends", "link_mbit"],
        ["metadata_members", "disk_mib_s", "disk_iops", "cache_mib", "node_cores", "reconstruction", "nodes_per_host"]
        + ["parity_count", "reserved_faults", "gateways", "gateway_link_mbit", "gateway_cache_mib", "gateway_cores"],
    )
    link_mbit = section.get_number("link_mbit", MIN_POSITIVE)
    parity_count = section.get_integer("parity_count", 1, 2, default=1)
    return ClusterShape(
        groups=section.get_integer("groups", 1),
        group_size=section.get_integer("group_size", 3 if parity_count == 1 else MIN_DUAL_PARITY_GROUP_SIZE),
        spares=section.get_integer("spares"),
        headends=section.get_integer("headends", 1),
        metadata_members=section.get_integer("metadata_members", 1, default=3),
        link_mbit=link_mbit,
        disk_mib_s=section.get_number("disk_mib_s", MIN_POSITIVE),
        disk_iops=section.get_integer("disk_iops", 1),
        cache_mib=section.get_number("cache_mib", 1),
        node_cores=section.get_integer("node_cores", 1),
        reconstruction=section.get_choice("reconstruction", RECONSTRUCTION_MODES, ""),
        parity_count=parity_count,
        reserved_faults=section.get_integer("reserved_faults", 1, parity_count, default=parity_count),
        nodes_per_host=section.get_integer("nodes_per_host", 1, 100, default=1),
        gateways=section.get_integer("gateways"),
        gateway_link_mbit=section.get_number("gateway_link_mbit", MIN_POSITIVE, default=link_mbit),
        gateway_cache_mib=section.get_number("gateway_cache_mib", 1),
        gateway_cores=section.get_integer("gateway_cores", 1),
    )


def parse_ladder(library: Section) -> tuple[float, ...]:
    shares = library.values.get("ladder", [])
    if isinstance(shares, list) and len(shares) < MAX_RENDITION_COUNT:
        if all(is_number(share) and 0 < share < 1 for share in shares) and len(set(shares)) == len(shares):
            return tuple(sorted(shares, reverse=True))
    raise library.make_error("ladder", f"a list of at most {MAX_RENDITION_COUNT - 1} distinct shares between 0 and 1")


def parse_player_fractions(viewers: Section) -> dict[str, float]:
    if "players" not in viewers.values:
        return {"library": 1.0}
    players = viewers.get_section("players", [], PLAYER_KINDS)
    fractions = {kind: fraction for kind in PLAYER_KINDS if (fraction := players.get_number(kind, 0, 1))}
    if abs(sum(fractions.values()) - 1) > FRACTION_SUM_TOLERANCE:
        raise viewers.make_error("players", "fractions whose sum is 1")
    return fractions


def parse_viewers(root: Section) -> Section:
    """Validates the keys that only stripecast-load reads."""
    rate_keys = ["zipf_exponent", "seeks_per_minute", "pauses_per_minute"]
    section = root.get_section(
        "viewers",
        ["count", "ramp_s", "session_mean_s", "slow_fraction", *rate_keys],
        ["downlink_mbit", "players", "abandon_fraction", "accounts", "max_streams"],
    )
    for key in rate_keys:
        section.get_number(key)
    section.get_number("session_mean_s", MIN_POSITIVE)
    section.get_number("downlink_mbit", MIN_POSITIVE)
    section.get_number("slow_fraction", 0, 1)
    section.get_number("abandon_fraction", 0, 1)
    return section


def validate_accounts(viewers: Section, offered_viewer_count: int) -> None:
    account_count, max_streams = viewers.get_integer("accounts", 1), viewers.get_integer("max_streams", 1)
    if 0 < account_count * max_streams < offered_viewer_count:
        raise viewers.make_error("accounts", f"enough for {offered_viewer_count} viewers with {max_streams=}")


def parse_target(section: Section, cluster: ClusterShape) -> str:
    if "target" not in section.values:
        return ""
    match = TARGET_PATTERN.fullmatch(str(section.values["target"]))
    if not match:
        raise section.make_error("target", "node:GROUP.SLOT, spare:N, host:N, gateway:N, headend:N, metadata:N or all")
    group, slot, role, index = match.group(1, 2, 3, 4)
    counts = {"spare": cluster.spares, "host": cluster.node_host_count, "gateway": cluster.gateways}
    counts |= {"headend": cluster.headends, "metadata": cluster.metadata_members}
    for value, count in ((group, cluster.groups), (slot, cluster.group_size), (index, counts.get(role, 0))):
        if value not in (None, "*") and int(value) >= count:
            raise section.make_error("target", f"an index below {count} instead of {value}")
    stores_units = not match.string.startswith(("gateway", "headend", "metadata"))
    if section.values["action"] in ("corrupt", "fail_files") and not stores_units:
        raise section.make_error("target", "a server that stores units")
    return match.string


def parse_event(path: str, values: Any, cluster: ClusterShape, title_count: int, duration_s: float) -> list[Event]:
    action = Section(path, values, ["action"], values).get_choice("action", tuple(ACTION_KEYS), "")
    required, optional = ACTION_KEYS[action]
    section = Section(path, values, ["at_s", "action", *required], ["repeat", "every_s", *optional])
    section.get_number("forward_s", MIN_POSITIVE)
    section.get_integer("title_rank", 1, title_count)
    event = Event(
        at_s=section.get_number("at_s", 0, duration_s),
        action=action,
        target=parse_target(section, cluster),
        for_s=section.get_number("for_s", MIN_POSITIVE),
        disk=section.get_choice("disk", ("keep", "empty", "stale"), "keep"),
        peers=section.get_choice("from", ("all", "nodes", "headends", "gateways", "viewers"), "all"),
        one_way=section.get_flag("one_way"),
        link_mbit=section.get_number("link_mbit", MIN_POSITIVE),
        disk_mib_s=section.get_number("disk_mib_s", MIN_POSITIVE),
        fraction=section.get_number("fraction", 0, MAX_CPU_FRACTION if action == "limit_cpu" else 1),
        count=section.get_integer("count"),
        titles=section.get_integer("titles"),
        accounts=section.get_integer("accounts"),
        over_s=section.get_number("over_s"),
        down_s=section.get_number("down_s"),
    )
    repeat, every_s = section.get_integer("repeat", 1, 100_000, default=1), section.get_number("every_s", MIN_POSITIVE)
    if repeat > 1 and not every_s:
        raise ScenarioError(f"{path}.every_s: missing key, required with repeat={repeat}")
    times = (event.at_s + index * every_s for index in range(repeat))
    return [replace(event, at_s=at_s) for at_s in times if at_s < duration_s]


def parse_expectation(root: Section) -> Expectation:
    section = root.get_section("expect", [], ["stalls_allowed", "min", "max"])

    def parse_bounds(key: str) -> dict[str, float]:
        bounds = section.get_section(key, [], section.values.get(key, {}))
        return {report_key: bounds.get_number(report_key, -math.inf) for report_key in bounds.values}

    return Expectation(section.get_flag("stalls_allowed"), parse_bounds("min"), parse_bounds("max"))


def parse_scenario(document: Any) -> Scenario:
    root = Section(
        "scenario",
        document,
        ["name", "seed", "duration_s", "cluster", "library", "viewers"],
        ["measure_from_s", "events", "expect"],
    )
    cluster = parse_cluster(root)
    library = root.get_section(
        "library",
        ["titles", "duration_s", "bitrate_mbit", "vbr_peak_ratio"],
        ["scene_s", "prepared_viewers", "replicas", "ladder", "audio_tracks", "layout"],
    )
    library.get_choice("layout", ("tracks", "interleaved"), default="tracks")
    library.get_number("scene_s", MIN_POSITIVE)
    library.get_range("duration_s")
    library.get_number("vbr_peak_ratio", 1)
    title_count = library.get_integer("titles", 1)
    viewers = parse_viewers(root)
    ramp_s = viewers.get_number("ramp_s")
    duration_s = root.get_number("duration_s", MIN_POSITIVE)
    measure_from_s = root.get_number("measure_from_s", 0, duration_s, default=min(ramp_s + 15, duration_s))
    if not isinstance(document.get("events", []), list):
        raise root.make_error("events", "a list")
    events = [
        event
        for index, values in enumerate(document.get("events", []))
        for event in parse_event(f"scenario.events[{index}]", values, cluster, title_count, duration_s)
    ]
    scenario = Scenario(
        document=document,
        name=str(document["name"]),
        seed=root.get_integer("seed"),
        duration_s=duration_s,
        measure_from_s=measure_from_s,
        cluster=cluster,
        title_count=title_count,
        mean_bitrate_mbit=sum(library.get_range("bitrate_mbit")) / 2,
        prepared_viewer_count=library.get_integer("prepared_viewers"),
        replica_count=library.get_integer("replicas", 1, cluster.groups, default=1),
        ladder=parse_ladder(library),
        audio_track_count=library.get_integer("audio_tracks", 0, MAX_AUDIO_TRACK_COUNT),
        viewer_count=viewers.get_integer("count"),
        player_fractions=parse_player_fractions(viewers),
        events=sorted(events, key=lambda event: event.at_s),
        expectation=parse_expectation(root),
    )
    validate_accounts(viewers, scenario.offered_viewer_count)
    return scenario


def load_scenario(path: Path) -> Scenario:
    try:
        return parse_scenario(json.loads(path.read_bytes()))
    except (OSError, ValueError, ScenarioError) as error:
        raise ScenarioError(f"cannot load {path}: {error}") from error
