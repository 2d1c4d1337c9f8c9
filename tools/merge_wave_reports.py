#!/usr/bin/python3
"""Merges the reports of one `tools/farm_wave.py run` or `load` on many machines. Empty files are ignored."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

import merge_load_reports
from harness.farm_release import format_release, merge_release_reports
from harness.node_metrics import format_role_metrics, sum_role_metrics
from harness.wave_timeline import analyze_cold_wave, format_cold_wave, format_machine_groups, summarize_roles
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


def list_failures(parts: list[Report]) -> list[str]:
    return [message for key in ("first_wrong_answers", "first_errors") for part in parts for message in part[key]]


def merge_reports(reports: list[Report]) -> Report:
    if len(start_times := {report["start_time"] for report in reports}) != 1:
        raise ValueError(f"the reports are of waves with different start times: {sorted(start_times)}")
    hosts = [report for report in reports if "wave" in report or "load" in report]
    if not hosts:
        raise ValueError("no report is that of a host")
    metrics = {name: values for report in reports for name, values in report["metrics"].items()}
    return (merge_loads(reports) if "load" in hosts[0] else merge_waves(reports)) | {
        "missing_host_machine_count": hosts[0]["host_machine_count"] - len(hosts), "metrics": sum_role_metrics(metrics)}


def merge_loads(reports: list[Report]) -> Report:
    loads = {report["address"]: report["load"] for report in reports if "load" in report}
    merged = merge_load_reports.merge_reports(list(loads.values()))
    return merged | {"failures": list_failures(list(loads.values())),
                     "stall_ms_by_address": {address: load["longest_stall_ms"] for address, load in loads.items()},
                     "groups": summarize_roles(reports, merged["seconds"])}


def merge_waves(reports: list[Report]) -> Report:
    waves = [report["wave"] for report in reports if "wave" in report]
    merged: Report = {key: sum(wave[key] for wave in waves) for key in ("verified_tasks", "wrong_answers", "errors")}
    failures = list_failures(waves)
    if release := merge_release_reports(reports):
        merged |= {key: merged[key] + len(release[key]) for key in ("wrong_answers", "errors")}
        failures = release["wrong_answers"] + failures + release["errors"]
    seconds = max(wave["seconds"] for wave in waves)
    return merged | {
        "seconds": seconds, "tasks_per_second": merged["verified_tasks"] / seconds,
        "distinct_asset_bytes": sum(wave.get("distinct_asset_bytes", 0) for wave in waves),
        "tasks_by_version": sum((Counter(wave["tasks_by_version"]) for wave in waves), Counter()),
        "publish_seconds": max(report.get("publish_seconds", 0) for report in reports),
        "failures": failures, "release": release,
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


def format_load(report: Report) -> str:
    stalls = sorted(report["stall_ms_by_address"].items(), key=lambda item: -float(item[1]))
    lines = [f"{report['offered_per_second']} operations/s offered, {report['dropped_arrivals']} dropped; "
             f"{report['wrong_answers']} wrong answers, {report['errors']} errors",
             *report["failures"][:MAX_PRINTED_FAILURE_COUNT]]
    lines += [f"{report[f'{kind}s_per_second']:.0f} {kind}s/s; "
              + ", ".join(f"{name} {value:.1f} ms" for name, value in report[f"{kind}_ms"].items())
              for kind in ("read", "write")]
    lines += ["longest stall, ms: " + ", ".join(f"{address} {value:.0f}" for address, value in stalls), "",
              f"{'second':>6}{'reads':>10}{'writes':>10}{'max ms':>10}{'failures':>10}"]
    lines += [f"{index:6}{row['reads']:10}{row['writes']:10}{row['max_ms']:10.0f}{row['failures']:10}"
              for index, row in enumerate(report["timeline"])]
    return "\n".join(lines + format_machine_groups(report["groups"], report["seconds"]))


def format_report(report: Report, includes_calls: bool = True) -> str:
    rate, task_count = report["tasks_per_second"], report["verified_tasks"]
    lines = [f"{rate:.1f} tasks/s, {report['wrong_answers']} wrong answers, {report['errors']} errors; tasks by asset "
             f"version {dict(report['tasks_by_version'])}; publish {report['publish_seconds']:.2f} s",
             *report["failures"][:MAX_PRINTED_FAILURE_COUNT], *format_release(report["release"])]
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
    parser.add_argument("--metrics", action="store_true", help="also print the servers' counters and histograms")
    arguments = parser.parse_args()
    try:
        report = merge_reports([read_report(path, "roles", "farm_wave.py run") for path in arguments.paths
                                if path.stat().st_size])
    except (OSError, ValueError) as error:
        sys.exit(str(error))
    if arguments.json:
        print(json.dumps(report))
    else:
        if report["missing_host_machine_count"]:
            print(f"{report['missing_host_machine_count']} machines with hosts have no report")
        print(format_load(report) if "timeline" in report else format_report(report))
        for role, metrics in report["metrics"].items() if arguments.metrics else []:
            print("\n".join(format_role_metrics(role, metrics)))
    sys.exit(1 if report["wrong_answers"] or report["errors"] else 0)


if __name__ == "__main__":
    main()
