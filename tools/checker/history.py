"""Reads the histories that `stripecast-load play` writes, plain or compressed with gzip."""

import gzip
from collections.abc import Iterable, Iterator
from pathlib import Path

from tools.checker.tally import CheckContext, Tally, Violation
from tools.checker.viewer_check import ViewerCheck

HEADER = "stripecast-history 1"
HANDLERS = {name.removeprefix("handle_"): method for name, method in vars(ViewerCheck).items() if "handle_" in name}
EXCERPTS_PER_KEY = 2
EXCERPT_BEFORE_S, EXCERPT_AFTER_S = 11.0, 3.0


def read_lines(path: Path) -> Iterator[str]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as history_file:
        yield from history_file


def check_history(lines: Iterable[str], context: CheckContext) -> Tally:
    """Raises ValueError if the history is malformed or incomplete."""
    lines = iter(lines)
    if (header := next(lines, "").strip()) != HEADER:
        raise ValueError(f"the history starts with {header!r}, expected {HEADER!r}")
    checks: dict[str, ViewerCheck] = {}
    for line in lines:
        try:
            time_us, viewer, event, *fields = line.split()
            time = int(time_us) / 1e6
            if event == "finish":
                for check in checks.values():
                    check.advance_clock(time)
                    check.handle_close()
                return context.tally
            if viewer not in checks:
                checks[viewer] = ViewerCheck(context, viewer)
            checks[viewer].advance_clock(time)
            HANDLERS[event](checks[viewer], *fields)
        except (KeyError, TypeError, ValueError) as error:
            raise ValueError(f"invalid history line {line!r}: {error!r}") from error
    raise ValueError("the history has no finish event, so its process ended early")


def select_first_violations(violations: Iterable[Violation]) -> list[Violation]:
    """Returns the earliest violations of each report key, from distinct viewers."""
    selected: dict[str, dict[str, Violation]] = {}
    for violation in sorted(violations):
        by_viewer = selected.setdefault(violation.report_key, {})
        if len(by_viewer) < EXCERPTS_PER_KEY:
            by_viewer.setdefault(violation.viewer, violation)
    return [violation for by_viewer in selected.values() for violation in by_viewer.values()]


def extract_excerpts(lines: Iterable[str], violations: list[Violation]) -> dict[Violation, list[str]]:
    """Returns the admission of each violation's viewer and its events around that time."""
    excerpts: dict[Violation, list[str]] = {violation: [] for violation in violations}
    for line in lines if violations else ():
        time_us, viewer, *rest = line.rstrip().split(" ", 2)
        for violation in violations:
            if rest and viewer == violation.viewer:
                offset_s = int(time_us) / 1e6 - violation.time
                if offset_s < EXCERPT_AFTER_S and (offset_s > -EXCERPT_BEFORE_S or rest[0].startswith("admitted")):
                    excerpts[violation].append(f"{int(time_us) / 1e6:9.3f} {rest[0]}")
    return excerpts
