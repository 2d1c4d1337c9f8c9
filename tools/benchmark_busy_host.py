#!/usr/bin/python3
"""Measures a host whose cores are all busy, with 256 pages per FUSE request, and prints a table. Run it as root.

The servers get one half of this machine's cores. The mounts, the programs and one busy loop per core get the other.
"""

import argparse
import json
import os
import subprocess
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from benchmark import print_row, start_cluster
from benchmark_programs import WORKLOADS, Programs, create_user_directory
from harness import ROWAN_BINARY, Cluster, run_rowan

CALLER_PROGRAM = ROWAN_BINARY.parent / "tests/caller_benchmark"
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES, HOST_CORES = CORES[:len(CORES) // 2], CORES[len(CORES) // 2:]


def measure(cluster: Cluster, programs: Programs, remote: Path, arguments: argparse.Namespace) -> dict[str, float]:
    results = {}
    with ExitStack() as stack:
        os.sched_setaffinity(0, HOST_CORES)
        release, live = cluster.mount_release("assets"), cluster.mount("shots", *arguments.mount_options)
        stack.callback(release.stop)
        stack.callback(live.stop)
        for core in HOST_CORES * (not arguments.idle):
            loop = stack.enter_context(subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
            stack.callback(loop.kill)
        report = json.loads(run_rowan(
            "bench", "render", "--json", "--through-current", "--duration", 4, "--tasks", arguments.tasks, "--assets",
            release.path / "current/assets", "--shots", live.path, "--compositor", remote).stdout)
        results["wave, tasks/s"] = report["tasks_per_second"]
        for name in arguments.only:
            directory = f"{name}-{time.time_ns()}"
            create_user_directory(live.path / directory)
            results[f"{name}, s"] = WORKLOADS[name](programs, live.path / directory, remote / directory)
        for name, path, size in [("current", release.path / "current/assets/c", 0), ("stat", live.path / "c", 0),
                                 ("read", live.path / "c", 4096)] * (len(arguments.only) > 1):
            results[f"16 x {name}/s"] = int(subprocess.check_output([CALLER_PROGRAM, path, "16", str(size)]))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", help="the names of environment variables, with commas")
    parser.add_argument("--only", nargs="+", default=["ls", "imports", "build", "read"], choices=WORKLOADS)
    parser.add_argument("--tasks", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--idle", action="store_true")
    parser.add_argument("--mount-options", type=str.split, default=[])
    arguments = parser.parse_args()
    samples = defaultdict(list)
    os.sched_setaffinity(0, SERVER_CORES)
    with start_cluster() as cluster:
        for name in ("shots", "assets"):
            cluster.run("volume", "create", name)
            remote = cluster.mount(name).path
            if name == "assets":
                run_rowan("bench", "assets", remote, 1)
            (remote / "c").mkdir()
            for index in range(16):
                (remote / "c" / str(index)).write_bytes(os.urandom(1 << 20))
        cluster.run("release", "publish", "assets")
        programs = Programs(cluster.root / "inputs", 300)
        for variant in arguments.variants * arguments.runs:
            names = [f"ROWAN_NO_{name}" for name in variant.split(",")]
            os.environ.update(dict.fromkeys(names, "1"))
            for name, value in measure(cluster, programs, cluster.clients[0].path, arguments).items():
                samples[name, variant].append(f"{value:.0f}" if value > 99 else f"{value:.3g}")
            for name in names:
                del os.environ[name]
    for name in dict.fromkeys(name for name, _ in samples):
        print_row([name, *(" ".join(samples[name, variant]) for variant in arguments.variants)])


if __name__ == "__main__":
    main()
