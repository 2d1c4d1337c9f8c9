#!/usr/bin/python3
"""Merges the reports of `rowan bench load --json` processes that ran at the same time into one JSON report.

Percentiles come from the sum of the histograms, so they are bucket bounds, at most 1/32 above the true value.
"""

import argparse
import collections
import itertools
import json
import pathlib
import sys
from typing import Any

Report = dict[str, Any]

SUMMED_KEYS = ("sessions", "offered_per_second", "reads_per_second", "writes_per_second", "dropped_arrivals",
               "wrong_answers", "errors")
PERCENTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999}


def compute_percentiles(histograms: list[list[tuple[float, int]]]) -> dict[str, float]:
    counts: collections.Counter[float] = collections.Counter()
    for upper_bound, count in itertools.chain.from_iterable(histograms):
        counts[upper_bound] += count
    upper_bounds = sorted(counts)
    cumulative_counts = list(zip(upper_bounds, itertools.accumulate(counts[bound] for bound in upper_bounds)))
    total_count = counts.total()
    return {name: next((bound for bound, count in cumulative_counts if count >= fraction * total_count), 0.0)
            for name, fraction in PERCENTILES.items()}


def merge_seconds(seconds: tuple[Report, ...]) -> Report:
    merged = {key: sum(second[key] for second in seconds) for key in ("reads", "writes", "failures")}
    merged["max_ms"] = max(second[key]["max"] for second in seconds for key in ("read_ms", "write_ms"))
    return merged


def merge_reports(reports: list[Report]) -> Report:
    durations = {report["seconds"] for report in reports}
    if len(durations) != 1:
        raise ValueError(f"the reports have different durations: {sorted(durations)} s")
    merged: Report = {"processes": len(reports), "seconds": durations.pop()}
    merged.update({key: sum(report[key] for report in reports) for key in SUMMED_KEYS})
    for kind in ("read", "write"):
        merged[f"{kind}_ms"] = compute_percentiles([report[f"{kind}_histogram"] for report in reports])
    merged["longest_stall_ms"] = max(report["longest_stall_ms"] for report in reports)
    merged["timeline"] = [merge_seconds(seconds) for seconds in zip(*(report["timeline"] for report in reports))]
    return merged


def read_report(path: pathlib.Path, expected_key: str, command: str) -> Report:
    """`expected_key` tells a report of `command` from other JSON files."""
    try:
        report = json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        raise ValueError(f"cannot read the report {str(path)!r}: {error}") from error
    if not isinstance(report, dict) or expected_key not in report:
        raise ValueError(f"{str(path)!r} is not a report of `{command}`")
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", metavar="REPORT", nargs="+", type=pathlib.Path)
    try:
        reports = [read_report(path, "read_histogram", "rowan bench load --json") for path in parser.parse_args().paths]
        print(json.dumps(merge_reports(reports)))
    except ValueError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
