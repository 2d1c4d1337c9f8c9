#!/usr/bin/python3
"""Runs the render wave and the peak load, each on a new local cluster, and prints Markdown tables.

The clusters are below $TMPDIR, which needs about 15 GiB. $ROWAN_BINARY selects another build, and --peer-mount
another file system. The exit status is 1 if any run had a wrong answer or an error.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import ROWAN_BINARY, Cluster, CommandError, run_rowan, wait_until

Report = dict[str, Any]

HOST_COUNT = 4
COMMAND_TIMEOUT = 3600
# Three gateways then cache less than half of the load's 2 GiB, as a farm's caches hold a fraction of its working set.
LOAD_CACHE_SIZE = "256M"
OPEN_LOOP_UTILIZATION = 0.7
RENDER_COLUMNS = ["Render wave", "Tasks/s", "Cold start p50 / p99, ms", "Machine CPU per task, ms",
                  "Tasks on release 1 / 2", "Publish, s", "Wrong answers", "Errors", "Steal cores"]
LOAD_COLUMNS = ["Peak load", "Reads/s", "Writes/s", "Read p50 / p99, ms", "Write p50 / p99, ms", "Longest stall, ms",
                "Server CPU per operation, µs", "Wrong answers", "Errors", "Steal cores"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=["render", "load"], help="run one workload instead of both")
    parser.add_argument("--runs", type=int, default=1, help="repetitions of each workload (default: 1)")
    parser.add_argument("--duration", type=int, default=20, metavar="SECONDS", help="of each run (default: 20)")
    parser.add_argument("--max-tasks", type=int, default=1000, metavar="COUNT",
                        help="ends a wave earlier; each task writes 12 MiB to the disk (default: 1000)")
    for name, command in [("cluster", "cluster up"), ("assets", "bench assets"), ("render", "bench render"),
                          ("load", "bench load")]:
        parser.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                            help=f"more options for `rowan {command}`, as in --{name}-options='--NAME VALUE'")
    parser.add_argument("--peer-mount", type=Path, action="append", default=[], metavar="MOUNT_POINT",
                        help="run the render wave on these mounts of another file system; the first is the "
                             "workstation that writes the assets, and the others are the render hosts")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the complete reports to FILE")
    arguments = parser.parse_args()
    if len(arguments.peer_mount) == 1:
        parser.error("--peer-mount is needed at least twice: for the workstation and for each render host")
    return arguments


@contextmanager
def start_cluster(*options: str) -> Iterator[Cluster]:
    cluster = Cluster()
    try:
        cluster.start(*options)
        yield cluster
    finally:
        crashes = cluster.find_crashes()
        cluster.destroy()
        if crashes:
            raise CommandError("\n".join(crashes))


def parse_report(name: str, output: str, error_output: str) -> Report:
    """A benchmark that found wrong answers still prints its report; one that could not start prints none."""
    if not output:
        raise CommandError(f"{name}: {error_output.strip()}")
    print(error_output, end="", file=sys.stderr)
    return {"name": name, **json.loads(output)}


def run_wave(name: str, arguments: argparse.Namespace, hosts: list[tuple[Path, Path]],
             publish_second_release: Callable[[], object], *options: object) -> Report:
    """`hosts` holds the asset and shot directory of each host. The second release is published during the wave."""
    command = [ROWAN_BINARY, "bench", "render", "--json", "--through-current", "--duration", arguments.duration,
               "--max-tasks", arguments.max_tasks, *options, *arguments.render_options]
    for asset_directory, shot_directory in hosts:
        command += ["--assets", asset_directory, "--shots", shot_directory]
    with subprocess.Popen([str(word) for word in command], text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as wave:
        try:
            wait_until(lambda: wave.poll() is not None or any(hosts[0][1].iterdir()), "the render wave has started")
            time.sleep(arguments.duration / 10)
            start_time = time.monotonic()
            publish_second_release()
            publish_seconds = time.monotonic() - start_time
            return {**parse_report(name, *wave.communicate(timeout=COMMAND_TIMEOUT)),
                    "publish_seconds": publish_seconds}
        finally:
            wave.kill()


def write_assets(directory: Path, version: int, arguments: argparse.Namespace) -> None:
    run_rowan("bench", "assets", directory, version, *arguments.assets_options, timeout=COMMAND_TIMEOUT)


def measure_render_wave(arguments: argparse.Namespace) -> list[Report]:
    with start_cluster(*arguments.cluster_options) as cluster:
        cluster.run("volume", "create", "assets")
        cluster.run("volume", "create", "shots")
        workstation = cluster.mount("assets").path
        write_assets(workstation, 1, arguments)
        cluster.run("release", "publish", "assets")
        write_assets(workstation, 2, arguments)
        gateways, sites = cluster.list_nodes("gateway"), cluster.list_nodes("site")
        hosts = [(cluster.mount_release("assets", "--site", sites[index % len(sites)]).path / "current/assets",
                  cluster.mount("shots", "--gateway", gateways[index % len(gateways)]).path)
                 for index in range(HOST_COUNT)]
        return [run_wave("Rowan", arguments, hosts, lambda: cluster.run("release", "publish", "assets"),
                         "--cluster-directory", cluster.directory)]


def measure_peer_render_wave(arguments: argparse.Namespace) -> list[Report]:
    """A release is a directory that shares unchanged files by hard links, and `current` is a symlink to it."""
    root = Path(tempfile.mkdtemp(prefix="rowan-benchmark-", dir=arguments.peer_mount[0]))

    def publish_release(version: int) -> None:
        (root / "next").symlink_to(f"release-{version}")
        (root / "next").rename(root / "current")

    try:
        (root / "shots").mkdir()
        write_assets(root / "release-1", 1, arguments)
        publish_release(1)
        shutil.copytree(root / "release-1", root / "release-2", copy_function=os.link)
        write_assets(root / "release-2", 2, arguments)
        hosts = [(mount / root.name / "current", mount / root.name / "shots") for mount in arguments.peer_mount[1:]]
        return [run_wave("Peer", arguments, hosts, lambda: publish_release(2))]
    finally:
        shutil.rmtree(root)


def measure_peak_load(arguments: argparse.Namespace) -> list[Report]:
    with start_cluster("--set", f"cache_size={LOAD_CACHE_SIZE}", *arguments.cluster_options) as cluster:
        def run_load(name: str, *options: object) -> Report:
            result = cluster.run("bench", "load", "--json", "--duration", arguments.duration, "--cluster-directory",
                                 cluster.directory, *options, *arguments.load_options, check=False,
                                 timeout=COMMAND_TIMEOUT)
            return parse_report(name, result.stdout, result.stderr)

        peak = run_load("Closed loop")
        rate = max(1, round(OPEN_LOOP_UTILIZATION * (peak["reads_per_second"] + peak["writes_per_second"])))
        return [peak, run_load(f"Open loop at {OPEN_LOOP_UTILIZATION:.0%}", "--rate", rate)]


def format_percentiles(latencies: Report) -> str:
    return f"{latencies['p50']:.1f} / {latencies['p99']:.1f}"


def format_render_cells(report: Report) -> list[str]:
    task_counts = " / ".join(str(report["tasks_by_version"].get(version, 0)) for version in ("1", "2"))
    return [f"{report['tasks_per_second']:.1f}", format_percentiles(report["cold_start_ms"]),
            f"{report['cpu_ms_per_task']['machine']:.0f}", task_counts, f"{report['publish_seconds']:.2f}"]


def format_load_cells(report: Report) -> list[str]:
    return [f"{report['reads_per_second']:,.0f}", f"{report['writes_per_second']:,.0f}",
            format_percentiles(report["read_ms"]), format_percentiles(report["write_ms"]),
            f"{report['longest_stall_ms']:.0f}", f"{report['cpu_us_per_operation']['servers']:.1f}"]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def run_workload(arguments: argparse.Namespace, measure: Callable[[argparse.Namespace], list[Report]],
                 columns: list[str], format_cells: Callable[[Report], list[str]]) -> list[Report]:
    print_row(columns)
    print("|---" * len(columns) + "|", flush=True)
    reports = []
    for _ in range(arguments.runs):
        for report in measure(arguments):
            print_row([report["name"], *format_cells(report), str(report["wrong_answers"]), str(report["errors"]),
                       f"{report['steal_cores']:.1f}"])
            reports.append(report)
    print()
    return reports


def main() -> int:
    arguments = parse_arguments()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    reports = {}
    try:
        if arguments.only != "load":
            measure = measure_peer_render_wave if arguments.peer_mount else measure_render_wave
            reports["render"] = run_workload(arguments, measure, RENDER_COLUMNS, format_render_cells)
        if arguments.only != "render" and not arguments.peer_mount:
            reports["load"] = run_workload(arguments, measure_peak_load, LOAD_COLUMNS, format_load_cells)
        if arguments.json:
            arguments.json.write_text(json.dumps(reports, indent=2) + "\n")
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except (CommandError, OSError, subprocess.TimeoutExpired) as error:
        print(f"benchmark: {error}", file=sys.stderr)
        return 1
    return int(any(report["wrong_answers"] or report["errors"] for runs in reports.values() for report in runs))


if __name__ == "__main__":
    sys.exit(main())
