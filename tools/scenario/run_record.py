"""What one runner has measured, and the checker's observations that follow from the records of all runners."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from tools.checker.observations import Observations
from tools.scenario.fault_ledger import FaultLedger
from tools.scenario.timeline import Entry
from tools.scenario_file import ClusterShape

# Maps a name to a value. Values of several runners add up, unless the name starts with "max_" or "min_".
Figures = dict[str, float]


@dataclass
class LibraryRecord:
    """The results of a runner that saves titles and reads them back. Those of several runners add up."""

    byte_count: int = 0
    saved_titles: int = 0
    acknowledged_revocations: int = 0
    lost_revocations: int = 0
    failed_ingests: int = 0
    wrong_read_backs: int = 0
    # For each saved title that did not read back, the groups that the catalog lists for it.
    unreadable_title_groups: list[list[int]] = field(default_factory=list)

    def __add__(self, other: "LibraryRecord") -> "LibraryRecord":
        return LibraryRecord(**{name: value + getattr(other, name) for name, value in vars(self).items()})


@dataclass
class ServerRecord:
    """The measurements of one runner's machine and servers."""

    figures: Figures = field(default_factory=dict)
    samples: list[Figures] = field(default_factory=list)  # Each has the key "second".
    crashed_servers: list[str] = field(default_factory=list)


def combine_figures(figure_sets: Iterable[Figures]) -> Figures:
    values_by_name: defaultdict[str, list[float]] = defaultdict(list)
    for figures in figure_sets:
        for name, value in figures.items():
            values_by_name[name].append(value)
    return {
        name: max(values) if name.startswith("max_") else min(values) if name.startswith("min_") else sum(values)
        for name, values in values_by_name.items()
    }


def combine_samples(records: list[ServerRecord]) -> list[Figures]:
    """Returns one row for each second."""
    rows_by_second: defaultdict[float, dict[int, Figures]] = defaultdict(lambda: defaultdict(dict))
    for index, record in enumerate(records):
        for sample in record.samples:
            rows_by_second[sample["second"]][index] |= sample
    return [combine_figures(rows.values()) | {"second": second} for second, rows in sorted(rows_by_second.items())]


def build_observations(
    shape: ClusterShape,
    uses_tls: bool,
    timeline: Iterable[Entry],
    records: list[ServerRecord],
    library: LibraryRecord | None,
) -> Observations:
    ledger = FaultLedger(shape)
    for entry in timeline:
        ledger.add_entry(entry)
    figures = combine_figures(record.figures for record in records)
    reconstruction_count = figures.get("reconstruction_count")
    observations = replace(
        ledger.observations,
        tls=uses_tls,
        crashed_servers=[name for record in records for name in record.crashed_servers],
        host_cpu_s=figures.get("host_cpu_s"),
        node_cpu_s=figures.get("node_cpu_s"),
        server_cpu_s=figures.get("server_cpu_s"),
        reconstruction_mean_s=figures["reconstruction_s"] / reconstruction_count if reconstruction_count else None,
        max_reconstruction_ingress_ratio=figures.get("max_reconstruction_ingress_ratio") or None,
        rebuild_mbit=figures.get("min_rebuild_mbit"),
        max_node_rss_mib=figures.get("max_node_rss_without_cache_mib"),
        max_headend_rss_mib=figures.get("max_headend_rss_mib"),
        max_gateway_rss_mib=figures.get("max_gateway_rss_mib"),
        samples=combine_samples(records),
    )
    if not library:
        return observations
    excused_groups = ledger.list_groups_beyond_parity()
    return replace(
        observations,
        saved_titles=library.saved_titles,
        failed_ingests=library.failed_ingests,
        acknowledged_revocations=library.acknowledged_revocations,
        lost_revocations=library.lost_revocations,
        wrong_read_backs=library.wrong_read_backs,
        unreadable_titles=len(library.unreadable_title_groups),
        lost_titles=sum(not groups or not excused_groups >= set(groups) for groups in library.unreadable_title_groups),
        storage_overhead=figures.get("holder_bytes", 0) / library.byte_count,
        replica_overhead=figures.get("replica_bytes", 0) / library.byte_count,
    )
