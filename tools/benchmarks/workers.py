"""Measures cached reads from one gateway and from one site with different numbers of workers, and prints a table.

It needs `ninja -C build/release read_benchmark`. Every byte is checked. The cluster is below $TMPDIR.
"""

import argparse
import os
import signal
import subprocess
from pathlib import Path

from benchmarks.standard import print_row, start_cluster
from harness.processes import ROWAN_BINARY

FILE_COUNT = 16
FILE_BYTES = 4 << 20
CASES = [(role, read_bytes) for role in ("gateway", "site") for read_bytes in (4 << 10, 1 << 20)]
# The default of a node that has a large machine to itself, which the nodes of a local cluster do not.
ADAPTIVE_WORKERS = "1-8"


def measure_read_rates(workers: str, arguments: argparse.Namespace) -> list[int]:
    bounds = workers.split("-")
    settings = [f"--set=min_workers={bounds[0]}", f"--set=max_workers={bounds[-1]}"]
    with start_cluster("--gateways", "1", "--sites", "1", "--set", "cache_size=1G", *settings) as cluster:
        source = cluster.root / "source"
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / str(index)).write_bytes(os.urandom(FILE_BYTES))
        cluster.run("volume", "create", "assets")
        cluster.run("import", source, "assets")
        cluster.run("release", "publish", "assets", "assets")
        program = Path(ROWAN_BINARY).parent / "tests/read_benchmark"
        commands = [[program, cluster.config, role, "assets", source, read_bytes, arguments.threads, arguments.duration]
                    for role, read_bytes in CASES]
        return [int(subprocess.check_output([str(word) for word in command])) for command in commands]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workers", nargs="*", default=["1", "4", ADAPTIVE_WORKERS],
                        help="numbers of workers, or ranges MIN-MAX; ratios are to the first")
    parser.add_argument("--threads", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 8),
                        help="client threads, with four hosts each")
    parser.add_argument("--duration", type=int, default=5, help="seconds per measurement")
    parser.add_argument("--runs", type=int, default=1)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print_row(["Workers", *(f"{role.capitalize()}, {read_bytes >> 10} KiB reads/s" for role, read_bytes in CASES)])
    print("|---" * (1 + len(CASES)) + "|")
    for _ in range(arguments.runs):
        first_rates: list[int] = []
        for workers in arguments.workers:
            rates = measure_read_rates(workers, arguments)
            first_rates = first_rates or rates
            print_row([workers, *(f"{rate:,} ({rate / first:.1f}x)" for rate, first in zip(rates, first_rates))])
