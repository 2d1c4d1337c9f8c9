"""Runs the render wave, the file and block workloads and the peak load on new local clusters, and prints tables.

The clusters are below $TMPDIR, which needs about 30 GiB. $ROWAN_BINARY selects another build, and
--systems other systems, which take turns. The exit status is 1 if any run on Rowan had a wrong answer or an error.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import asdict
from pathlib import Path
from typing import Any

from harness import ROWAN_BINARY, Cluster, CommandError, run_rowan, wait_until
from harness.block_workloads import VOLUME_MIB, run_block_workloads
from harness.file_workloads import FileWorkloads
from harness.peers import PEERS, start_peer
from harness.peers.releases import create_release_directory, publish_release

Report = dict[str, Any]

ROWAN = "rowan"
# The options with which each variant of Rowan creates the volume that a workload writes.
VOLUME_OPTIONS: dict[str, list[str]] = {ROWAN: [], "rowan-copies": ["--redundancy", "copies"]}
HOST_COUNT = 4
COMMAND_TIMEOUT = 3600
# The gateways together cache less than half of the load's 2 GiB, as a farm's caches hold a fraction of its working set.
LOAD_CACHE_MIB = 1024
LOAD_GATEWAY_COUNT = max(3, len(os.sched_getaffinity(0)) // 4)
LOAD_STORE_COUNT = max(4, len(os.sched_getaffinity(0)) // 6)
LOAD_THREAD_COUNT = LOAD_GATEWAY_COUNT * 3 // 4
LOAD_OPTIONS = {"--threads": LOAD_THREAD_COUNT, "--sessions": LOAD_THREAD_COUNT * LOAD_GATEWAY_COUNT,
                "--depth": 512 * LOAD_GATEWAY_COUNT}
LIGHT_CLIENT_OPTIONS = {"--threads": 1, "--sessions": 1, "--rate": 200, "--warmup": 0}
OPEN_LOOP_UTILIZATION = 0.7
OVERLOAD_FACTOR = 2
RENDER_COLUMNS = ["Render wave", "Tasks/s", "Cold start p50 / p99, ms", "Machine CPU per task, ms",
                  "Tasks on release 1 / 2", "Publish, s", "Wrong answers", "Errors", "Steal cores"]
FILE_COLUMNS = ["Files", "Workload", "Operations/s", "Wrong answers", "Errors"]
BLOCK_COLUMNS = ["Block", "Workload", "Operations/s", "p50 / p99, ms", "Wrong answers", "Errors"]
LOAD_COLUMNS = ["Peak load", "Reads/s", "Writes/s", "Read p50 / p99, ms", "Write p50 / p99, ms", "Longest stall, ms",
                "Server CPU per operation, µs", "Wrong answers", "Errors", "Steal cores"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", choices=["render", "file", "block", "load"], help="run one workload instead of all")
    parser.add_argument("--runs", type=int, default=1, help="repetitions of each workload (default: 1)")
    parser.add_argument("--duration", type=int, default=20, metavar="SECONDS",
                        help="of each run; a timed file or block workload takes a quarter (default: 20)")
    parser.add_argument("--max-tasks", type=int, default=8000, metavar="COUNT",
                        help="ends a wave earlier; each task writes up to 12 MiB to the disk (default: 8000)")
    for name, command in [("cluster", "cluster up"), ("assets", "bench assets"), ("render", "bench render"),
                          ("load", "bench load")]:
        parser.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                            help=f"more options for `rowan {command}`, as in --{name}-options='--NAME VALUE'")
    parser.add_argument("--systems", nargs="+", default=[ROWAN], choices=[*VOLUME_OPTIONS, *PEERS], metavar="SYSTEM",
                        help=f"any of {ROWAN} (default), rowan-copies, {', '.join(PEERS)}; peers need root and "
                             "tools/packages-peers.txt; moosefs-cached has hour-long asset caches")
    parser.add_argument("--file-scale", type=float, default=1, metavar="FACTOR",
                        help="multiplies the sizes of the file and block workloads (default: 1)")
    parser.add_argument("--mount-options", type=str.split, default=[], metavar="OPTIONS",
                        help="more options for `rowan mount`")
    parser.add_argument("--recommended", action="store_true",
                        help="Rowan's wave uses --write-back, and pins each task with rowan-exec")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the complete reports to FILE")
    return parser.parse_args()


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
    # The set-up's dirty pages would otherwise be written during the wave.
    os.sync()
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


@contextmanager
def propagate_mounts(directory: Path) -> Iterator[None]:
    """Makes the mounts below `directory` shared, as systemd makes all of them. A job's namespace needs that."""
    if subprocess.check_output(["findmnt", "-no", "PROPAGATION", "-T", directory], text=True).startswith("shared"):
        yield
        return
    subprocess.run(["mount", "--bind", "--make-shared", directory, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def measure_rowan_render_wave(system: str, arguments: argparse.Namespace) -> Report:
    with (start_cluster(*arguments.cluster_options) as cluster,
          propagate_mounts(cluster.root) if arguments.recommended else nullcontext()):
        cluster.run("volume", "create", "assets")
        cluster.run("volume", "create", "shots", *VOLUME_OPTIONS[system])
        workstation = cluster.mount("assets").path
        write_assets(workstation, 1, arguments)
        cluster.run("release", "publish", "assets")
        write_assets(workstation, 2, arguments)
        gateways, sites = cluster.list_nodes("gateway"), cluster.list_nodes("site")
        mount_options = [*arguments.mount_options, *(["--write-back"] if arguments.recommended else [])]
        exec_options = ["--exec", f"{ROWAN_BINARY}-exec"] if arguments.recommended else []
        hosts = [(cluster.mount_release("assets", "--site", sites[index % len(sites)]).path / "current/assets",
                  cluster.mount("shots", "--gateway", gateways[index % len(gateways)], *mount_options).path)
                 for index in range(HOST_COUNT)]
        return run_wave(system, arguments, hosts, lambda: cluster.run("release", "publish", "assets"),
                        "--cluster-directory", cluster.directory, *exec_options)


def measure_peer_render_wave(system: str, arguments: argparse.Namespace) -> Report:
    with start_peer(system) as peer:
        root = peer.mount()
        (root / "shots").mkdir()
        for version in (1, 2):
            write_assets(create_release_directory(root, version), version, arguments)
        publish_release(root, 1)
        mounts = [peer.mount() for _ in range(HOST_COUNT)]
        hosts = [(peer.mount_for_assets(mount) / "current", mount / "shots") for mount in mounts]
        return run_wave(system, arguments, hosts, lambda: publish_release(root, 2))


def measure_render_wave(arguments: argparse.Namespace) -> Iterator[Report]:
    for system in arguments.systems:
        yield (measure_peer_render_wave if system in PEERS else measure_rowan_render_wave)(system, arguments)


@contextmanager
def start_two_mounts(system: str, arguments: argparse.Namespace) -> Iterator[list[Path]]:
    if system in PEERS:
        with start_peer(system) as peer:
            yield [peer.mount(), peer.mount()]
        return
    with start_cluster(*arguments.cluster_options) as cluster:
        cluster.run("volume", "create", "files", *VOLUME_OPTIONS[system])
        gateways = cluster.list_nodes("gateway")
        yield [cluster.mount("files", "--gateway", gateway, *arguments.mount_options).path
               for gateway in (gateways[0], gateways[-1])]


def measure_file_workloads(arguments: argparse.Namespace) -> Iterator[Report]:
    for system in arguments.systems:
        if system == "moosefs-cached":
            continue
        with start_two_mounts(system, arguments) as (local, remote):
            for measurement in FileWorkloads(local, remote, arguments.duration / 4, arguments.file_scale).run_all():
                yield {"name": system, **asdict(measurement), "errors": 0}


@contextmanager
def start_block_device(system: str, size: str, arguments: argparse.Namespace) -> Iterator[list[str] | None]:
    """Yields the start of a fio command, or None if `system` has no block devices."""
    if system in PEERS:
        with start_peer(system) as peer:
            yield peer.create_block_device(size)
        return
    with start_cluster(*arguments.cluster_options) as cluster:
        cluster.run("volume", "create", "disk", "--block", size, *VOLUME_OPTIONS[system])
        yield ["fio", "--ioengine=nbd", f"--uri={cluster.serve_nbd('disk').uri}"]


def measure_block_workloads(arguments: argparse.Namespace) -> Iterator[Report]:
    size = f"{max(16, round(VOLUME_MIB * arguments.file_scale))}M"
    for system in arguments.systems:
        with start_block_device(system, size, arguments) as fio_command:
            if fio_command is not None:
                for report in run_block_workloads(fio_command, size, arguments.duration / 4):
                    yield {"name": system, **report}


def merge_options(*option_sets: Mapping[str, object] | list[str]) -> list[str]:
    """A later set overrides an earlier one, because `rowan` refuses a repeated option. --set may be repeated."""
    merged: list[tuple[str, str]] = []
    for options in option_sets:
        text = " ".join(options if isinstance(options, list) else [f"{key} {value}" for key, value in options.items()])
        pairs = re.findall(r"(--[\w-]+)(?:[ =](?!--)(\S+))?", text)
        merged = [pair for pair in merged if pair[0] == "--set" or pair[0] not in dict(pairs)] + pairs
    return [word for pair in merged for word in pair if word]


def measure_peak_load(arguments: argparse.Namespace) -> Iterator[Report]:
    cluster_options = {"--gateways": LOAD_GATEWAY_COUNT, "--stores": LOAD_STORE_COUNT, "--sites": 0,
                       "--set": f"cache_size={LOAD_CACHE_MIB // LOAD_GATEWAY_COUNT}M"}
    with start_cluster(*merge_options(cluster_options, arguments.cluster_options)) as cluster:
        def run_load(name: str, options: Mapping[str, object]) -> Report:
            result = cluster.run("bench", "load", "--json", "--cluster-directory", cluster.directory,
                                 *merge_options({**LOAD_OPTIONS, "--duration": arguments.duration},
                                                arguments.load_options, options), check=False, timeout=COMMAND_TIMEOUT)
            return parse_report(name, result.stdout, result.stderr)

        short_run = {"--duration": max(1, arguments.duration // 2)}
        peak = run_load("Closed loop", {})
        rate = max(2, peak["reads_per_second"] + peak["writes_per_second"])
        yield peak
        yield run_load("Light client, idle", {**LIGHT_CLIENT_OPTIONS, "--duration": 2})
        yield run_load(f"Open loop at {OPEN_LOOP_UTILIZATION:.0%}",
                       {**short_run, "--rate": round(OPEN_LOOP_UTILIZATION * rate)})
        with ThreadPoolExecutor() as executor:
            light = executor.submit(run_load, "Light client, overload",
                                    {**LIGHT_CLIENT_OPTIONS, **short_run, "--warmup": 2})
            yield run_load(f"Open loop at {OVERLOAD_FACTOR:.0%}",
                           {**short_run, "--rate": round(OVERLOAD_FACTOR * rate)})
            yield light.result()
        yield run_load("Closed loop, only writes", {**short_run, "--reads-per-write": 0})


def format_percentiles(latencies: Report) -> str:
    return f"{latencies['p50']:.2f} / {latencies['p99']:.2f}"


def format_render_cells(report: Report) -> list[str]:
    task_counts = " / ".join(str(report["tasks_by_version"].get(version, 0)) for version in ("1", "2"))
    return [f"{report['tasks_per_second']:.1f}", format_percentiles(report["cold_start_ms"]),
            f"{report['cpu_ms_per_task']['machine']:.0f}", task_counts, f"{report['publish_seconds']:.2f}"]


def format_file_cells(report: Report) -> list[str]:
    return [report["workload"], f"{report['operations_per_second']:,.0f}"]


def format_block_cells(report: Report) -> list[str]:
    return [*format_file_cells(report), format_percentiles(report["latency_ms"])]


def format_load_cells(report: Report) -> list[str]:
    return [f"{report['reads_per_second']:,.0f}", f"{report['writes_per_second']:,.0f}",
            format_percentiles(report["read_ms"]), format_percentiles(report["write_ms"]),
            f"{report['longest_stall_ms']:.0f}", f"{report['cpu_us_per_operation']['servers']:.1f}"]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def run_workload(arguments: argparse.Namespace, measure: Callable[[argparse.Namespace], Iterable[Report]],
                 columns: list[str], format_cells: Callable[[Report], list[str]]) -> list[Report]:
    print_row(columns)
    print("|---" * len(columns) + "|", flush=True)
    reports = []
    for _ in range(arguments.runs):
        for report in measure(arguments):
            steal_cells = [f"{report['steal_cores']:.1f}"] if "steal_cores" in report else []
            print_row([report["name"], *format_cells(report), str(report.get("wrong_answers", "unchecked")),
                       str(report["errors"]), *steal_cells])
            reports.append(report)
    print()
    return reports


def main() -> int:
    arguments = parse_arguments()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    reports = {}
    try:
        if arguments.only in (None, "render"):
            reports["render"] = run_workload(arguments, measure_render_wave, RENDER_COLUMNS, format_render_cells)
        if arguments.only in (None, "file"):
            reports["file"] = run_workload(arguments, measure_file_workloads, FILE_COLUMNS, format_file_cells)
        if arguments.only in (None, "block"):
            reports["block"] = run_workload(arguments, measure_block_workloads, BLOCK_COLUMNS, format_block_cells)
        if arguments.only in (None, "load"):
            reports["load"] = run_workload(arguments, measure_peak_load, LOAD_COLUMNS, format_load_cells)
        if arguments.json:
            arguments.json.write_text(json.dumps(reports, indent=2) + "\n")
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except (CommandError, OSError, subprocess.SubprocessError) as error:
        print(f"benchmark: {error}", file=sys.stderr)
        return 1
    return int(any(report.get("wrong_answers") or report["errors"] for runs in reports.values() for report in runs
                   if report["name"] not in PEERS))
