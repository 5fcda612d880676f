#!/usr/bin/python3
"""Checks that the simulator catches deliberate bugs.

Applies each mutation to a copy of the source tree in build-mutation/, builds the simulator there, and requires that a
seed which passes without the mutation violates the expected promise with it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build-mutation"


@dataclass(frozen=True)
class Mutation:
    name: str
    expected_promise: str
    path: str
    pattern: str
    replacement: str
    needs_rollbacks: bool = False  # These five select the simulator's workload.
    needs_disk_faults: bool = False
    needs_shard_faults: bool = False
    needs_moves: bool = False
    needs_position_faults: bool = False
    # The path, pattern and replacement of each further edit that the bug consists of.
    other_edits: tuple[tuple[str, str, str], ...] = ()

    def apply_edits(self, root: Path) -> dict[Path, str]:
        """Returns the original text of each changed file."""
        sources: dict[Path, str] = {}
        for path, pattern, replacement in ((self.path, self.pattern, self.replacement), *self.other_edits):
            source = (root / path).read_text()
            sources.setdefault(root / path, source)
            mutated_source, match_count = re.subn(pattern, replacement, source)
            if match_count != 1:
                sys.exit(f'the pattern of "{self.name}" matches {path} {match_count} times; expected 1')
            (root / path).write_text(mutated_source)
        return sources

    def list_workload_flags(self) -> tuple[str, ...]:
        flags = {
            "--rollbacks": self.needs_rollbacks,
            "--disks": self.needs_disk_faults,
            "--shards": self.needs_shard_faults,
            "--moves": self.needs_moves,
            "--positions": self.needs_position_faults,
        }
        return tuple(flag for flag, is_set in flags.items() if is_set)


MUTATIONS = [
    Mutation(
        "inherited files count as rebuilt",
        "Durability",
        "src/node/storage/scrubber.cc",
        r"= context_\.NeedsRebuild\(\) \|\| ",
        "= ",
        needs_disk_faults=True,
    ),
    # As in 0.2.0, neither a new assignment nor known damage starts a verification.
    Mutation(
        "no verification of the files of a returning disk",
        "Durability",
        "src/node/storage/scrubber.cc",
        r"if \(distrusts_all_files \|\| context_\.directory\.flags\(\)\.contains\(file\)\)",
        "if (distrusts_all_files && false)",
        needs_disk_faults=True,
    ),
    # As in 0.2.0, a write error has the code of lost data, a job stays lost until it is finished, and neither the node
    # nor the head-end doubts a loss.
    Mutation(
        "a failed write counts as lost data",
        "Durability",
        "src/node/storage/replica_directory.cc",
        r"result\.error\(\)\.code = ErrorCode::kInternal;",
        "return result;",
        needs_disk_faults=True,
        other_edits=(
            ("src/node/storage/rebuilder.cc", r"lost_jobs_\.erase\(\{id, false\}\) > 0", "false"),
            ("src/node/storage/storage_service.cc", r"slot_state_->rebuilder\.HasUnconfirmedLoss\(\)", "false"),
            ("src/headend/cluster/view_publisher.cc", r"\|= FindSlotsWithRepairableDamage\(view\)", "|= 0"),
        ),
    ),
    Mutation(
        "no fsync before acknowledging a replica",
        "Durability|Rebuild|Continuity",
        "src/node/storage/layer_writer.cc",
        r"if \(status_\) status_ = co_await SyncFile\(\);",
        "",
    ),
    Mutation(
        "no fsync before acknowledging a position",
        "Position|Admission",
        "src/node/positions/position_log.cc",
        r"disk_\.SyncFile\(GetLogPath\(file_index\),(?=[^;]*finish)",
        "disk_.SyncDirectory(kPositionDirectory,",
    ),
    Mutation(
        "no fencing of the previous viewer",
        "Position",
        "src/protocol/stream_record.cc",
        r" && resume_epoch >= record\.viewer_epoch\(\)",
        "",
    ),
    Mutation(
        "no fencing of a replaced node",
        "One sender",
        "src/node/membership/membership.cc",
        r"if \(!is_accepted\) return;",
        "if (!is_accepted || (slot_ && !FindSlot(config, GetNodeId()))) return;",
    ),
    Mutation(
        "no fencing of a copied disk",
        "One sender",
        "src/node/membership/membership.cc",
        r"return !rival_address_\.empty\(\);",
        "return false;",
    ),
    Mutation(
        "no fencing of a delayed resume",
        "Continuity|Position",
        "src/headend/streams/stream_transition.cc",
        r"resume\.viewer_epoch\(\) < record_\.viewer_epoch\(\)",
        "false",
    ),
    Mutation(
        "no hold-down",
        "One sender",
        "src/client/viewer/hold_down_timer.h",
        r"kInitialHoldDown = \w+",
        "kInitialHoldDown = 0s",
    ),
    Mutation(
        "positions merged by highest unit",
        "Position",
        "src/protocol/stream_record.cc",
        r"std::max\(previous_position, GetVersionedPosition\(source\)\)",
        "std::ranges::max(previous_position, GetVersionedPosition(source), {}, [](auto p) { return p.second; })",
    ),
    Mutation(
        "reconstruction from unverified parity",
        "Integrity",
        "src/node/reconstruction/piece_reader.cc",
        r"read->data\.checksum != GetPieceChecksum",
        r"!request.piece.is_parity() && \g<0>",
    ),
    Mutation(
        "a wrong coefficient in a plan with Q",
        "Continuity|Durability|Integrity|Liveness|Rebuild",
        "src/erasure/reconstruction_plan.cc",
        r"get_q_coefficient\(lost\.unit\) \^ own_multiple",
        "get_q_coefficient(lost.unit)",
    ),
    Mutation(
        "a position quorum that two faults can exhaust",
        "Position",
        "src/erasure/quorum_policy.h",
        r"return (?=std::min\(GetMarkerWriteQuorum\(\) \+ 1)",
        "return scheme_.HasQParity() ? 2 : ",
    ),
    Mutation(
        "no rollback detection from the nodes' stamps",
        "Durability|Rebuild|Position",
        "src/protocol/catalog_stamp.cc",
        r"if \(other\.writers\(\)\.empty\(\)\) return true;",
        "if (other.writers().empty() || !stamp.writers().empty()) return true;",
        needs_rollbacks=True,
    ),
    Mutation(
        "a catalog that counts as complete with one group",
        "Durability|Position",
        "src/headend/catalog/catalog_store.cc",
        r"if \(auto restored = check_groups_\(\); !restored\) return restored;",
        "if (!usable_group_ids_.empty()) return {};",
        needs_rollbacks=True,
    ),
    Mutation(
        "one holder of a shard counts as a quorum",
        "Access|Position|Admission",
        "src/headend/accounts/shard_table.cc",
        r"kHolderQuorum = 2;",
        "kHolderQuorum = 1;",
        needs_shard_faults=True,
    ),
    Mutation(
        "a move of shards ends before their records are copied",
        "Access|Position|Admission",
        "src/headend/accounts/shard_balancer.cc",
        r"result = co_await WaitForMovers\(map\.version\(\)\);",
        "",
        needs_shard_faults=True,
    ),
    Mutation(
        "a stream leaves a lost group with its shard's position",
        "Position",
        "src/headend/streams/stream_transition.cc",
        r"AdoptPosition\(renew\);",
        "AdoptPosition({});",
        needs_moves=True,
    ),
    Mutation(
        "a stream leaves a lost group without its shard's fence",
        "Access",
        "src/headend/streams/stream_transition.cc",
        r"CheckViewerEpoch\(record_, renew\.resume_epoch\(\)\)",
        "CheckViewerEpoch(record_, ticket_.group() == owner_.group ? renew.resume_epoch() : ticket_.resume_epoch())",
        needs_moves=True,
    ),
    Mutation(
        "a new owner does not look for missing copies",
        "Position",
        "src/headend/admission/reservation_tracker.cc",
        r"copy_search_ = FindMissingCopies\(\);",
        "",
        needs_position_faults=True,
        other_edits=(
            (
                "src/node/positions/position_service.cc",
                r"is_durable && !Has",
                "is_durable && !report.is_closed && !Has",
            ),
        ),
    ),
    Mutation(
        "a group that cannot be fenced counts as fenced",
        "Access",
        "src/headend/streams/move_origin.cc",
        r"if \(!stored && origin\.state\(\) != Origin::ENDED\) result = ForwardError\(stored\);",
        "",
        needs_position_faults=True,
    ),
]


def find_violations(seed_count: int, job_count: int, workload_flags: tuple[str, ...]) -> dict[int, str]:
    """Builds and runs the simulator in COPY. Returns the message of each failing seed."""
    build = ["cmake", "--build", "build", "--target", "stripecast-simulate", f"-j{job_count}"]
    for command in (["cmake", "--preset", "release"], build):
        environment = os.environ | {"CCACHE_BASEDIR": str(COPY), "CCACHE_NOHASHDIR": "1"}
        subprocess.run(command, cwd=COPY, env=environment, check=True, stdout=subprocess.DEVNULL)
    simulate = [str(COPY / "build/bin/stripecast-simulate"), f"--count={seed_count}", f"--jobs={job_count}"]
    simulate += workload_flags
    output = subprocess.run(simulate, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    return {int(seed): message for seed, message in re.findall(r"^seed (\d+): (.*)", output, re.MULTILINE)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=300, help="seeds for each mutation")
    parser.add_argument("--jobs", type=int, default=int(subprocess.check_output(ROOT / "scripts/count-jobs")))
    parser.add_argument("--name", default="", help="a regular expression that selects mutations by name")
    arguments = parser.parse_args()

    shutil.rmtree(COPY, ignore_errors=True)
    shutil.copytree(ROOT, COPY, ignore=shutil.ignore_patterns("build", "build-*", ".git"))
    mutations = [mutation for mutation in MUTATIONS if re.search(arguments.name, mutation.name)]
    baselines: dict[tuple[str, ...], dict[int, str]] = {}
    for flags in {mutation.list_workload_flags() for mutation in mutations}:
        baselines[flags] = find_violations(arguments.count, arguments.jobs, flags)
        print(f"no mutation: {len(baselines[flags])} of {arguments.count} seeds fail")
    missed_count = 0
    for mutation in mutations:
        sources = mutation.apply_edits(COPY)
        violations = find_violations(arguments.count, arguments.jobs, mutation.list_workload_flags())
        for path, source in sources.items():
            path.write_text(source)
        new_seeds = sorted(violations.keys() - baselines[mutation.list_workload_flags()].keys())
        seeds = [seed for seed in new_seeds if re.match(mutation.expected_promise, violations[seed])]
        example = f", such as {seeds[0]}: {violations[seeds[0]]}" if seeds else ""
        print(f"{mutation.name}: caught by {len(seeds)} seeds{example}", flush=True)
        missed_count += not seeds
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
