"""Checks the records and histories of all machines together. What a machine did not leave is unknown, not passed."""

import heapq
import json
import os
import tempfile
from dataclasses import asdict, replace
from operator import attrgetter
from pathlib import Path
from typing import Any

from tools.checker.observations import Observations
from tools.checker.run_directory import RunDirectory, check_run
from tools.scenario.machines.assignment import Machine, assign_machines, count_shards
from tools.scenario.machines.declared_faults import DeclaredFault, load_declared_faults
from tools.scenario.machines.machine_record import RECORD_NAME, MachineRecord, load_record
from tools.scenario.processes import run_command
from tools.scenario.run_record import LibraryRecord, build_observations
from tools.scenario.testbed import save_report
from tools.scenario.timeline import Entry, ServerEntry
from tools.scenario_file import ScenarioError, parse_scenario


class MachineResults:
    def __init__(self, directory: Path) -> None:
        """Finds the records at any depth below `directory`."""
        records = {path: load_record(path) for path in sorted(directory.rglob(RECORD_NAME))}
        if not records:
            raise ScenarioError(f"{directory} contains no {RECORD_NAME}; copy each machine's --output into it")
        first_path, first_record = next(iter(records.items()))
        self.parameters = first_record.parameters
        for path, record in records.items():
            for name, value in asdict(record.parameters).items():
                if value != getattr(self.parameters, name):
                    raise ScenarioError(f"{path} and {first_path} differ in {name}, so they are not of one run")
        self.scenario = parse_scenario(self.parameters.scenario)
        self.machines = assign_machines(self.scenario, self.parameters.addresses)
        machines_by_address = {machine.address: machine for machine in self.machines}
        self.records = {machines_by_address[record.address]: record for record in records.values()}
        self.histories = {
            index: history_path
            for path, record in records.items()
            for index in machines_by_address[record.address].shard_indexes
            if (history_path := RunDirectory(path.parent).histories / f"{index}.log.gz").exists()
        }

    def count_missing_viewers(self, machine: Machine) -> int:
        viewer_count, shard_count = self.scenario.offered_viewer_count, count_shards(self.machines)
        missing_indexes = set(machine.shard_indexes) - set(self.histories)
        return sum(len(range(index, viewer_count, shard_count)) for index in missing_indexes)

    def list_interrupted_machines(self) -> list[Machine]:
        """Returns the machines whose record is missing, or covers only the time after a restart."""
        return [machine for machine in self.machines if machine not in self.records or self.records[machine].join_s]

    def combine_libraries(self) -> LibraryRecord | None:
        """Returns None unless every machine with viewers has read its titles back."""
        libraries = [record.library for record in self.records.values() if record.library]
        is_complete = len(libraries) == sum(bool(machine.shard_indexes) for machine in self.machines)
        return sum(libraries, LibraryRecord()) if is_complete else None

    def get_observer_record(self) -> MachineRecord:
        """Returns the coordinator's record, or else that of another machine with viewers."""
        for machine in self.machines:
            if machine in self.records and any(index in self.histories for index in machine.shard_indexes):
                return self.records[machine]
        raise ScenarioError(f"the histories of all {self.scenario.offered_viewer_count} viewers are missing")


def merge_timelines(results: MachineResults, faults: list[DeclaredFault]) -> list[Entry]:
    """Takes a server's faults from the machine that applied them, or else from the observer."""
    observer_entries = results.get_observer_record().timeline
    server_entries = [entry for fault in faults for entry in fault.list_entries()]
    for machine in results.machines:
        record = results.records.get(machine)
        assumed_entries = [entry for entry in observer_entries if not record or entry.time < record.join_s]
        server_entries += (
            entry
            for entry in assumed_entries + (record.timeline if record else [])
            if isinstance(entry, ServerEntry) and entry.server in machine.host.server_names
        )
    answers = [entry for entry in observer_entries if not isinstance(entry, ServerEntry)]
    get_time = attrgetter("time")
    return list(heapq.merge(answers, sorted(server_entries, key=get_time), key=get_time))


def merge_observations(results: MachineResults, faults: list[DeclaredFault]) -> Observations:
    observations = build_observations(
        results.scenario.cluster,
        results.parameters.uses_tls,
        merge_timelines(results, faults),
        [record.servers for record in results.records.values()],
        results.combine_libraries(),
    )
    if results.list_interrupted_machines():  # Sums over all machines are unknown.
        observations = replace(observations, host_cpu_s=None, node_cpu_s=None, server_cpu_s=None)
    if any(machine.host.role == "node" and machine not in results.records for machine in results.machines):
        observations = replace(observations, storage_overhead=None, replica_overhead=None)
    return observations


def list_machine_failures(results: MachineResults, faults: list[DeclaredFault]) -> list[str]:
    failures = [
        f"the histories of {count} viewers on {machine} are missing"
        for machine in results.machines
        if (count := results.count_missing_viewers(machine))
    ]
    killed_machines = {fault.machine for fault in faults if fault.kills_runner}
    failures += (
        f"{machine} has no record of the whole run, and no declared power_loss or destroy"
        for machine in results.list_interrupted_machines()
        if machine not in killed_machines
    )
    failures += (
        f"the read-back of {machine} has no result, because --read-back-s was too short"
        for machine, record in results.records.items()
        if machine.shard_indexes and not record.library
    )
    return failures


def merge_results(
    directory: Path, fault_path: Path | None, program_directory: Path, report_path: Path
) -> dict[str, Any]:
    results = MachineResults(directory)
    faults = load_declared_faults(fault_path, results.machines, results.scenario.duration_s) if fault_path else []
    with tempfile.TemporaryDirectory() as temporary_directory:
        run = RunDirectory(Path(temporary_directory))
        run.scenario.write_text(json.dumps(results.scenario.document))
        run.observations.write_text(json.dumps(vars(merge_observations(results, faults))))
        run.histories.mkdir()
        for path in results.histories.values():
            (run.histories / path.name).symlink_to(path.resolve())
        flags = [f"--output={run.library}", f"--threads={len(os.sched_getaffinity(0))}"]
        run_command([program_directory / "stripecast-load", "checksums", run.scenario, *flags])
        report, summary = check_run(run)
        failures = list_machine_failures(results, faults) + report["failures"]
        report |= {
            "passed": not failures,
            "failures": failures,
            "missing_machines": [machine.address for machine in results.machines if machine not in results.records],
            "missing_viewers": sum(map(results.count_missing_viewers, results.machines)),
            "declared_faults": len(faults),
        }
        save_report(report, summary, run, report_path)
    return report
