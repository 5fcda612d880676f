"""Builds the table with one row for each second of a run."""

import csv
import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from pathlib import Path

from tools.checker.observations import Observations
from tools.checker.tally import SLACK_BINS_PER_SECOND, Tally

Row = dict[str, float]
SLACK_QUANTILES = {"slack_min_s": 0.0, "slack_p1_s": 0.01, "slack_p10_s": 0.1, "slack_p50_s": 0.5}


def build_rows(tally: Tally, observations: Observations, duration_s: float) -> list[Row]:
    rows: defaultdict[int, Row] = defaultdict(dict)
    viewer_count = 0
    for second in range(math.ceil(duration_s)):
        viewer_count += tally.series[second, "viewer_change"]
        rows[second] = {"second": second, "viewers": viewer_count}
    histograms: defaultdict[int, dict[int, int]] = defaultdict(dict)
    for (second, slack_bin), count in sorted(tally.slack_histogram.items()):
        histograms[second][slack_bin] = count
    for second, histogram in histograms.items():
        slack_bins, cumulative_counts = list(histogram), list(accumulate(histogram.values()))
        for column, quantile in SLACK_QUANTILES.items():
            slack_bin = slack_bins[bisect_left(cumulative_counts, quantile * cumulative_counts[-1])]
            rows[second][column] = slack_bin / SLACK_BINS_PER_SECOND
    for (second, column), count in sorted(tally.series.items()):
        if column != "viewer_change":
            rows[second][column] = count
    for sample in observations.samples:
        rows[int(sample["second"])] |= sample
    return [rows[second] for second in range(math.ceil(duration_s))]


def get_values(row: Row, prefix: str) -> list[float]:
    """Returns the values of the columns named `prefix`:*, such as each node's egress."""
    return [value for column, value in row.items() if column.startswith(f"{prefix}:")]


def write_rows(rows: list[Row], path: Path) -> None:
    columns = sorted(dict.fromkeys(column for row in rows for column in row), key=lambda column: "_mbit:" in column)
    with path.open("w") as output_file:
        writer = csv.DictWriter(output_file, columns, lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
