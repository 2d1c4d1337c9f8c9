"""Where the time of a wave's first tasks goes, from the machines' reports of `tools/farm_wave.py run`."""

import math
from collections import defaultdict
from statistics import fmean
from typing import Any

from harness.machine_counters import PROCESS_KINDS

Report = dict[str, Any]

PHASES = ("small_files", "texture_headers", "textures", "geometry", "live_cache", "frame", "log", "composite")
TAIL_FRACTION = 0.9
RATE_INTERVAL_SECONDS = 5
MB = 1e6


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[max(math.ceil(fraction * len(values)) - 1, 0)]


def summarize_times(seconds: list[float]) -> list[float]:
    """Returns the times at which half, 90% and all had finished."""
    return [get_quantile(seconds, fraction) for fraction in (0.5, TAIL_FRACTION, 1)]


def list_seconds(latencies: Report) -> list[float]:
    return [min(bound, latencies["max"]) / 1000 for bound, count in latencies["histogram"] for _ in range(count)]


def get_sample(report: Report, seconds: float) -> dict[str, float]:
    """Returns the machine's counters from the start of the wave until about `seconds`."""
    return min(report["samples"][1:], key=lambda sample: abs(float(sample["seconds"]) - seconds))


def divide_machine_time(report: Report, seconds: float) -> dict[str, float]:
    """Returns percentages of the cores' time, and then of the elapsed time, and rates per second."""
    sample = get_sample(report, seconds)
    core_seconds = sum(sample[f"{name}_seconds"] for name in ("machine_cpu", "io_wait", "stolen", "idle")) or 1
    shares = {kind: sample[f"{kind}_cpu_seconds"] for kind in PROCESS_KINDS if f"{kind}_cpu_seconds" in sample}
    shares["network_and_other"] = sample["cpu_seconds"] - sum(shares.values())
    shares |= {name: sample[f"{name}_seconds"] for name in ("io_wait", "stolen", "idle")}
    rates = {f"{name} % of time": 100 * sample.get(f"{name}_seconds", math.nan)
             for name in ("busiest_server_thread", "disk_busy", "cpu_pressure", "io_pressure", "memory_pressure")}
    rates |= {f"{name} MB/s": sample[f"{name}_bytes"] / MB for name in ("sent", "received", "disk_written")}
    rates |= {f"{name}/s": sample[name] for name in ("sent_messages", "retransmissions")}
    return ({f"{name} % of cores": 100 * value / core_seconds for name, value in shares.items()}
            | {name: value / sample["seconds"] for name, value in rates.items() if not math.isnan(value)})


def summarize_machines(reports: list[Report], seconds: float) -> Report:
    """Returns the mean and the maximum of each figure of `divide_machine_time`."""
    values = defaultdict(list)
    for report in reports:
        for name, value in divide_machine_time(report, seconds).items():
            values[name].append(value)
    return {name: [fmean(row), max(row)] for name, row in values.items()}


def summarize_roles(reports: list[Report], seconds: float) -> Report:
    groups = defaultdict(list)
    for report in reports:
        groups["+".join(report["roles"])].append(report)
    return {name: summarize_machines(members, seconds) for name, members in sorted(groups.items())}


def analyze_cold_wave(reports: list[Report]) -> Report:
    """A machine has finished a phase when its last host has. Machines are measured until 90% of those with hosts have
    finished their first tasks, and those that finish later are also shown apart."""
    hosts = [report for report in reports if PHASES[-1] in report.get("wave", {}).get("cold_phase_end_ms", {})]
    if not hosts:
        return {}
    end_times = {"mount": [report["mount_seconds"] for report in hosts]}
    end_times |= {phase: [list_seconds(report["wave"]["cold_phase_end_ms"][phase]) for report in hosts]
                  for phase in PHASES}
    machine_end_times = [max(row) for row in end_times[PHASES[-1]]]
    tail_start = get_quantile(machine_end_times, TAIL_FRACTION)
    groups = summarize_roles(reports, tail_start)
    if last_hosts := [report for report, seconds in zip(hosts, machine_end_times) if seconds > tail_start]:
        groups["last hosts"] = summarize_machines(last_hosts, tail_start)
    verification_times = [seconds for report in hosts
                          for seconds in list_seconds(report["wave"]["verification_time_ms"])]
    rates = [0.0] * (int(max(verification_times, default=0) // RATE_INTERVAL_SECONDS) + 1)
    for seconds in verification_times:
        rates[int(seconds // RATE_INTERVAL_SECONDS)] += 1 / RATE_INTERVAL_SECONDS
    return {"phases": {phase: {"hosts": summarize_times([seconds for row in rows for seconds in row]),
                               "machines": summarize_times(list(map(max, rows)))} for phase, rows in end_times.items()},
            "tail_start_seconds": tail_start, "task_rates": rates, "groups": groups}


def format_cold_wave(analysis: Report) -> list[str]:
    if not analysis:
        return []
    lines = ["", f"tasks/s in each {RATE_INTERVAL_SECONDS} s: "
             + ", ".join(f"{rate:.0f}" for rate in analysis["task_rates"]),
             "", f"{'first task, seconds':22}{'hosts':-^30}{'machines':-^30}",
             f"{'end of':22}" + f"{'half':>10}{'90%':>10}{'last':>10}" * 2]
    lines += [f"{phase:22}" + "".join(f"{seconds:10.2f}" for seconds in row["hosts"] + row["machines"])
              for phase, row in analysis["phases"].items()]
    return lines + format_machine_groups(analysis["groups"], analysis["tail_start_seconds"])


def format_machine_groups(groups: Report, seconds: float) -> list[str]:
    lines = []
    for name, figures in groups.items():
        title = f"{name}, until {seconds:.1f} s"
        lines += ["", f"{title:42}{'mean':>10}{'max':>10}"]
        lines += [f"  {figure:40}{mean:10.1f}{maximum:10.1f}" for figure, (mean, maximum) in figures.items() if maximum]
    return lines
