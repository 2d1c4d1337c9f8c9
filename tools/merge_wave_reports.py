#!/usr/bin/python3
"""Merges the reports of one `tools/farm_wave.py run` on many machines, with a time per phase and per system call."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from harness.wave_timeline import analyze_cold_wave, format_cold_wave
from merge_load_reports import Report, compute_percentiles, read_report

TASK_LATENCIES = ("cold_start", "cold_task", "warm_task")
ASSET_CALL_PREFIXES = ("small_files.", "texture_headers.", "textures.", "geometry.")
MAX_PRINTED_FAILURE_COUNT = 10
MB = 1e6


def merge_latencies(waves: list[Report]) -> Report:
    parts = defaultdict(list)
    for wave in waves:
        for name, latencies in ({name: wave[f"{name}_ms"] for name in TASK_LATENCIES} | wave["profile_ms"]).items():
            parts[name].append(latencies)
    return {name: {**{key: sum(part[key] for part in latencies) for key in ("count", "sum")},
                   **compute_percentiles([part["histogram"] for part in latencies]),
                   "max": max(part["max"] for part in latencies)} for name, latencies in parts.items()}


def sum_role_usage(reports: list[Report], wave_seconds: float) -> Report:
    """For each role: its machines' counters from the start of the wave until its last task ended, or their last
    sample. "seconds" is a sum over the machines too."""
    usage: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for report in reports:
        sample = min(report["samples"], key=lambda sample: abs(float(sample["seconds"]) - wave_seconds))
        for name, value in (sample | {"machines": 1}).items():
            usage["+".join(report["roles"])][name] += value
    return dict(sorted(usage.items()))


def merge_reports(reports: list[Report]) -> Report:
    if len(start_times := {report["start_time"] for report in reports}) != 1:
        raise ValueError(f"the reports are of waves with different start times: {sorted(start_times)}")
    waves = [report["wave"] for report in reports if "wave" in report]
    if not waves:
        raise ValueError("no report is that of a host")
    merged: Report = {key: sum(wave[key] for wave in waves) for key in ("verified_tasks", "wrong_answers", "errors")}
    seconds = max(wave["seconds"] for wave in waves)
    return merged | {
        "seconds": seconds, "tasks_per_second": merged["verified_tasks"] / seconds,
        "distinct_asset_bytes": sum(wave.get("distinct_asset_bytes", 0) for wave in waves),
        "tasks_by_version": sum((Counter(wave["tasks_by_version"]) for wave in waves), Counter()),
        "publish_seconds": max(report.get("publish_seconds", 0) for report in reports),
        "failures": [message for wave in waves for message in wave["first_wrong_answers"] + wave["first_errors"]],
        "roles": sum_role_usage(reports, seconds), "latencies": merge_latencies(waves),
        "cold_wave": analyze_cold_wave(reports)}


def format_summary(report: Report) -> list[str]:
    latencies = report["latencies"]
    longest_call = max(row["max"] for name, row in latencies.items() if name.startswith(ASSET_CALL_PREFIXES))
    lines = ["; ".join(f"{name.replace('_', ' ')} p50 {latencies[name]['p50'] / 1000:.2f} s, max "
                       f"{latencies[name]['max'] / 1000:.2f} s" for name in TASK_LATENCIES),
             f"longest asset call {longest_call / 1000:.2f} s; create p50 {latencies['frame.create']['p50']:.1f} ms; "
             f"the last task ended after {report['seconds']:.1f} s"]
    if report["distinct_asset_bytes"] and "sites" in report["roles"]:
        lines.append(f"sites sent {report['roles']['sites']['sent_bytes'] / report['distinct_asset_bytes']:.3f} bytes "
                     f"per distinct byte that each host read, of which a task had "
                     f"{report['distinct_asset_bytes'] / MB / report['verified_tasks']:.1f} MB")
    return lines


def format_roles(roles: Report, task_count: int) -> list[str]:
    lines = [f"{'':22}{'per task':-^40}  {'per machine and second':-^48}",
             f"{'':22}{'CPU ms':>10}{'sent MB':>10}{'recv MB':>10}{'messages':>10}"
             f"{'cores':>10}{'sent MB':>10}{'recv MB':>10}{'messages':>10}{'resent':>10}{'stolen':>8}"]
    for role, usage in roles.items():
        traffic = [usage["sent_bytes"] / MB, usage["received_bytes"] / MB, usage["sent_messages"]]
        values = [value / task_count for value in (usage["cpu_seconds"] * 1000, *traffic)]
        values += [value / usage["seconds"] for value in (usage["cpu_seconds"], *traffic, usage["retransmissions"])]
        stolen_share = usage["stolen_seconds"] / (usage["stolen_seconds"] + usage["machine_cpu_seconds"] or 1)
        lines.append(f"{usage['machines']:3.0f} {role:18}{''.join(f'{value:10.2f}' for value in values)}"
                     f"{stolen_share:8.0%}")
    return lines


def format_report(report: Report, includes_calls: bool = True) -> str:
    rate, task_count = report["tasks_per_second"], report["verified_tasks"]
    lines = [f"{rate:.1f} tasks/s, {report['wrong_answers']} wrong answers, {report['errors']} errors; tasks by asset "
             f"version {dict(report['tasks_by_version'])}; publish {report['publish_seconds']:.2f} s",
             *report["failures"][:MAX_PRINTED_FAILURE_COUNT]]
    if task_count == 0:
        return "\n".join(lines)
    lines += [*format_summary(report), *format_roles(report["roles"], task_count)]
    if not includes_calls:
        return "\n".join(lines)
    lines += format_cold_wave(report["cold_wave"])
    lines += ["", f"{'phase.call':28}{'per task':>10}{'ms/task':>10}{'mean ms':>10}{'p50':>10}{'p99':>10}{'max':>10}"]
    lines += [f"{name:28}{row['count'] / task_count:10.2f}{row['sum'] / task_count:10.1f}"
              f"{row['sum'] / row['count']:10.2f}{row['p50']:10.2f}{row['p99']:10.2f}{row['max']:10.1f}"
              for name, row in report["latencies"].items() if row["count"]]
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", metavar="REPORT", nargs="+", type=Path)
    parser.add_argument("--json", action="store_true", help="print JSON instead of tables")
    arguments = parser.parse_args()
    try:
        report = merge_reports([read_report(path, "roles", "farm_wave.py run") for path in arguments.paths])
    except ValueError as error:
        sys.exit(str(error))
    print(json.dumps(report) if arguments.json else format_report(report))
    sys.exit(1 if report["wrong_answers"] or report["errors"] else 0)


if __name__ == "__main__":
    main()
