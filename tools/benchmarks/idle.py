"""Measures an idle local cluster: the size of its nodes, and then the latency of single changes through a mount.

The cluster is below $TMPDIR, and $ROWAN_BINARY selects another build.
"""

import argparse
import mmap
import os
import re
import signal
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.standard import start_cluster
from harness import Cluster

SETTLING_SECONDS = 12
CALL_COUNT = 1000
BLOCK_BYTES = 4096


def read_cpu_seconds(pid: int) -> float:
    # The id that clock_getcpuclockid returns, which Python does not wrap. /proc has only whole ticks.
    return time.clock_gettime(~pid << 3 | 2)


def read_memory_mib(pid: int) -> float:
    """Returns the proportional set size, which divides shared pages among their processes."""
    return int(re.findall(r"^Pss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text(), re.MULTILINE)[0]) / 1024


def print_node_sizes(cluster: Cluster, duration: int) -> None:
    time.sleep(SETTLING_SECONDS)
    pids = {name: cluster.get_pid(name) for name in cluster.list_nodes()}
    initial_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(duration)
    sizes = {name: (100 * (read_cpu_seconds(pid) - initial_seconds[name]) / duration, read_memory_mib(pid),
                    len(os.listdir(f"/proc/{pid}/task"))) for name, pid in pids.items()}
    print("| Nodes | % of a core | MiB | Threads |\n|---|---|---|---|")
    for role in ("gateway", "site", "store", "meta", ""):
        columns = zip(*(sizes[name] for name in cluster.list_nodes(role)))
        cells = [f"{statistics.mean(column):.2f}" if role else f"{sum(column):.0f}" for column in columns]
        print(f"| {f'One {role}' if role else f'All {len(pids)}'} | {' | '.join(cells)} |")


def print_latency(name: str, call: Callable[[], object]) -> None:
    latencies = []
    for _ in range(CALL_COUNT):
        start_time = time.perf_counter()
        call()
        latencies.append(time.perf_counter() - start_time)
    print(f"| {name} | {statistics.median(latencies) * 1e6:.0f} |")


def print_latencies(cluster: Cluster) -> None:
    cluster.run("volume", "create", "files")
    block = mmap.mmap(-1, BLOCK_BYTES)  # Aligned, for O_DIRECT.
    print("\n| Call | Median, µs |\n|---|---|")
    with (cluster.mount("files").path / "file").open("wb") as file:
        print_latency("fchmod", lambda: os.fchmod(file.fileno(), 0o600))
        print_latency("4 KiB write", lambda: os.pwrite(file.fileno(), block, 0))
    with open(os.open(cluster.root / "local", os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC), "wb") as file:
        print_latency("The same on the local disk, flushed", lambda: os.pwrite(file.fileno(), block, 0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration", type=int, default=15, metavar="SECONDS",
                        help="of the CPU measurement (default: 15)")
    parser.add_argument("--cluster-options", type=str.split, default=[], metavar="OPTIONS",
                        help="for `rowan cluster up`, as in --cluster-options='--gateways 120'")
    arguments = parser.parse_args()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster(*arguments.cluster_options) as cluster:
        print_node_sizes(cluster, arguments.duration)
        print_latencies(cluster)
