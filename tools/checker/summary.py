"""Explains a failed run in a screen of text."""

import math
from collections import Counter

from tools.checker.history import select_first_violations
from tools.checker.tally import Tally
from tools.checker.time_series import Row, get_values

TABLE_LINE_COUNT = 24
EXCERPT_LINE_COUNT = 24
TABLE_HEADER = "second viewers refusals stalls slack_min slack_p10 egress_max ingress_max cpu_cores exclusions"


def format_period(rows: list[Row]) -> str:
    """Returns one table line with the worst or summed values of `rows`."""
    exclusions: Counter[str] = Counter()
    for row in rows:
        exclusions.update({key.partition(":")[2]: int(row[key]) for key in row if key.startswith("exclusions:")})
    values = [
        rows[0]["second"],
        rows[-1]["viewers"],
        *(sum(row.get(column, 0) for row in rows) for column in ("refusals", "stalled_viewers")),
        *(min(row.get(column, math.inf) for row in rows) for column in ("slack_min_s", "slack_p10_s")),
        *(max(max(get_values(row, prefix), default=0) for row in rows) for prefix in ("egress_mbit", "ingress_mbit")),
        max(row.get("host_cpu_cores", 0) for row in rows),
    ]
    cells = [f"{value:{len(column)}g}" for column, value in zip(TABLE_HEADER.split(), values)]
    return " ".join([*cells, ", ".join(f"{reason} {count}" for reason, count in exclusions.most_common(4))])


def format_summary(rows: list[Row], tally: Tally) -> str:
    step = math.ceil(len(rows) / TABLE_LINE_COUNT)
    lines = [TABLE_HEADER, *(format_period(rows[start : start + step]) for start in range(0, len(rows), step))]
    for violation in select_first_violations(tally.excerpts):
        lines.append(f"{violation.time:.3f} s, viewer {violation.viewer}: {violation.description}")
        lines += tally.excerpts[violation][:EXCERPT_LINE_COUNT]
    return "\n".join(lines)
