"""Compares mounts on a host whose cores are all busy, and prints a Markdown table with a column for each variant.

The servers get one half of this machine's cores. The mounts, the programs and one busy loop per core get the other.
Run it as root, after building the target `caller_benchmark`. It moves to a mount namespace of its own.
"""

import argparse
import ctypes
import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks.programs import MIB, WORKLOADS, Programs, create_user_directory, run_command
from benchmarks.standard import print_row, start_cluster
from harness import ROWAN_BINARY, Cluster, run_rowan

CALLER_PROGRAM = ROWAN_BINARY.parent / "tests/caller_benchmark"
CALLER_COUNT = 16
CORES = sorted(os.sched_getaffinity(0))
PAGE_LIMIT_PATH = Path("/proc/sys/fs/fuse/max_pages_limit")
CLONE_NEWNS = 0x20000


@dataclass
class Host:
    programs: Programs
    core_count: int
    assets: Path
    shots: Path
    remote_shots: Path

    def measure_wave(self) -> float:
        report = run_rowan("bench", "render", "--json", "--through-current", "--duration", 3, "--tasks",
                           self.core_count, "--assets", self.assets, "--shots", self.shots, "--compositor",
                           self.remote_shots)
        return float(json.loads(report.stdout)["tasks_per_second"])

    def time_program(self, workload: Callable[[Programs, Path, Path], float]) -> float:
        name = str(time.time_ns())
        create_user_directory(self.shots / name)
        return workload(self.programs, self.shots / name, self.remote_shots / name)

    def time_small_write(self) -> float:
        seconds = self.time_program(partial(Programs.time_write_stream, call_size="4K"))
        return seconds * 1e6 / (self.programs.stream.stat().st_size / 4096)

    def time_release_imports(self, process_count: int) -> float:
        script = f"import sys; sys.path.insert(0, sys.argv[1]); import {', '.join(self.programs.modules)}"
        time_imports = partial(Programs.time_command, sys.executable, "-c", script, directory=self.programs.tree)
        with ThreadPoolExecutor(process_count) as executor:
            return max(executor.map(time_imports, [self.assets / "modules"] * process_count))


def count_calls(directory: Path, read_bytes: int = 0) -> float:
    return int(subprocess.check_output([CALLER_PROGRAM, directory / "calls", str(CALLER_COUNT), str(read_bytes)])) / 1e3


MEASUREMENTS: dict[str, tuple[str, Callable[[Host], float]]] = {
    "wave": ("tasks/s", Host.measure_wave),
    "release-imports": ("s", lambda host: host.time_release_imports(1)),
    "parallel-release-imports": ("s", lambda host: host.time_release_imports(host.core_count)),
    "current-calls": ("1,000/s", lambda host: count_calls(host.assets)),
    "stat-calls": ("1,000/s", lambda host: count_calls(host.shots)),
    "read-calls": ("1,000/s", lambda host: count_calls(host.shots, 4096)),
    "large-read-calls": ("1,000/s", lambda host: count_calls(host.shots, MIB // 2)),
    "write-4k": ("µs", Host.time_small_write),
    **{name: ("s", partial(Host.time_program, workload=workload)) for name, workload in WORKLOADS.items()}}


def create_volumes(cluster: Cluster, programs: Programs) -> Path:
    """Returns a mount of the volume `shots`."""
    for name in ("assets", "shots"):
        cluster.run("volume", "create", name)
        root = cluster.mount(name).path
        (root / "calls").mkdir()
        for index in range(CALLER_COUNT):
            (root / "calls" / str(index)).write_bytes(os.urandom(MIB))
        if name == "assets":
            run_rowan("bench", "assets", root, 1)
            create_user_directory(root / "modules")
            programs.copy_tree(root / "modules")
            run_command(sys.executable, "-m", "compileall", "-q", "-j16", ".", directory=root / "modules")
            cluster.run("release", "publish", name)
    return root


def start_host(stack: ExitStack, cluster: Cluster, program: str, options: list[str]) -> tuple[Path, Path]:
    # The shell runs `program` in place of $ROWAN_BINARY, which is its first argument.
    cluster.command_prefix = ["sh", "-c", 'shift; exec "$0" "$@"', program]
    paths = cluster.mount_release("assets").path, cluster.mount("shots", *options).path
    cluster.command_prefix = []
    stack.callback(subprocess.check_call, ["umount", "--lazy", *paths])
    return paths[0] / "current/assets", paths[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", metavar="'PROGRAM PAGES [OPTION...]'",
                        help="a build of rowan, the pages of one FUSE request, and options of the live mount")
    parser.add_argument("--only", nargs="+", default=["wave", "ls", "du", "imports"], choices=MEASUREMENTS)
    parser.add_argument("--cores", type=int, default=len(CORES) // 2, help="of the host")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--idle", action="store_true", help="leave the busy loops out")
    arguments = parser.parse_args()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        parser.error(f"cannot create a mount namespace: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    # The namespace's copies of other mounts would keep their processes alive.
    subprocess.run(["umount", "--all", "--lazy", "--no-canonicalize", "--types", "fuse.rowan,fuseblk.rowan"],
                   check=False)
    samples = defaultdict(list)
    os.sched_setaffinity(0, CORES[:len(CORES) // 2])
    with start_cluster() as cluster:
        programs = Programs(cluster.root / "inputs", 400)
        remote_shots = create_volumes(cluster, programs)
        (limit_path := cluster.root / "page-limit").touch()
        subprocess.run(["mount", "--bind", "-o", "ro", limit_path, PAGE_LIMIT_PATH], check=True)
        os.sched_setaffinity(0, CORES[-arguments.cores:])
        for variant in arguments.variants * arguments.runs:
            program, page_count, *options = variant.split()
            limit_path.write_text(page_count)
            with ExitStack() as stack:
                host = Host(programs, arguments.cores, *start_host(stack, cluster, program, options), remote_shots)
                for core in [] if arguments.idle else CORES[-arguments.cores:]:
                    command = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
                    stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
                for name in arguments.only:
                    samples[name, variant].append(f"{MEASUREMENTS[name][1](host):.3g}")
    print_row(["", *arguments.variants])
    print("|---" * (1 + len(arguments.variants)) + "|")
    for name in arguments.only:
        print_row([f"{name}, {MEASUREMENTS[name][0]}",
                   *(", ".join(samples[name, variant]) for variant in arguments.variants)])
