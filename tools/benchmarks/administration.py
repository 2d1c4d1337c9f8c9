"""Times the administrative commands on a new local cluster for each size, and prints a table of seconds.

A cluster of size N has N volumes in one release, each with a snapshot schedule, N grants, N rate limits, N user quotas,
and one volume with 100 N files. Each figure is the median and the worst of the runs.
"""

import argparse
import signal
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from benchmarks.backup import time_command
from benchmarks.standard import print_row
from benchmarks.transfer import create_tree
from harness import Cluster, wait_until

FILES_PER_VOLUME_COUNT = 100
FIRST_USER_ID = 60_000


def populate_cluster(cluster: Cluster, size: int) -> None:
    names = [f"show-{index}" for index in range(size)]

    def add_show(index: int) -> None:
        cluster.run("volume", "create", names[index], "--quota", "1T")
        cluster.run("snapshot", "schedule", names[index], "--every", "1d", "--keep", 7)
        cluster.run("access", "grant", f"client-{index}", "--volume", names[index], "--write")
        cluster.run("limit", "set", "--host", f"render-{index}", "--requests", 10_000)
        cluster.run("volume", "quota", "users", "--user", FIRST_USER_ID + index, "1T")

    create_tree(cluster.root / "tree", FILES_PER_VOLUME_COUNT * size, 1000)
    cluster.run("volume", "create", "users")
    time_command(cluster, "import", cluster.root / "tree", "users")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(add_show, range(size)))
    time_command(cluster, "release", "publish", "nightly", *names)


def time_first_quota(cluster: Cluster, volume: str) -> float:
    """Includes the count of the existing files, which continues after the command."""
    cluster.run("volume", "create", volume)
    time_command(cluster, "import", cluster.root / "tree", volume)
    start_time = time.monotonic()
    cluster.run("volume", "quota", volume, "--default-user", "1T")
    wait_until(lambda: not cluster.run_json("volume", "quota", volume)["is_counting"], "the files are counted", 600)
    return time.monotonic() - start_time


def time_commands(cluster: Cluster, run_index: int) -> Iterator[tuple[str, float]]:
    serial = cluster.run_json("access", "issue", "lost", cluster.root / f"lost-{run_index}")["serial"]
    yield "first `volume quota`, until all files are counted", time_first_quota(cluster, f"copy-{run_index}")
    for command, arguments in [
            ("status", ""), ("top", "--once --interval 0.1"), ("volume list", ""),
            ("volume quota", "users"), ("volume quota --user", f"{FIRST_USER_ID} users {run_index + 2}T"),
            ("limit set --user", f"{FIRST_USER_ID} --bytes 1G"), ("limit list", ""),
            ("limit remove", f"--user {FIRST_USER_ID}"),
            ("access grant --mirror", f"backup-{run_index} --volume show-*"), ("access certificates", ""),
            ("access revoke --serial", serial), ("volume demote", "users"), ("volume promote", "users")]:
        yield f"`{command}`", time_command(cluster, *command.split(), *arguments.split())


def measure_size(size: int, run_count: int) -> dict[str, list[float]]:
    cluster = Cluster()
    try:
        cluster.start("--set", "cache_size=256M")
        populate_cluster(cluster, size)
        seconds_by_step = defaultdict(list)
        for run_index in range(run_count):
            for step, seconds in time_commands(cluster, run_index):
                seconds_by_step[step].append(seconds)
        return seconds_by_step
    finally:
        cluster.destroy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[100, 1000], metavar="N")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = [measure_size(size, arguments.runs) for size in arguments.sizes]
    print_row(["Command", *(f"N = {size}" for size in arguments.sizes)])
    print("|---" * (1 + len(results)) + "|")
    for step in results[0]:
        print_row([step, *(f"{statistics.median(result[step]):.2f} ({max(result[step]):.2f})" for result in results)])
