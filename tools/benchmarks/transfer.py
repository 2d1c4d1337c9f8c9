"""Times import, export and the deletion of a snapshot on a new local cluster, and prints a table.

The export is compared with the source. The cluster and both trees are below $TMPDIR.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.standard import print_row, start_cluster
from harness import Cluster

FILES_PER_DIRECTORY = 100
COMMAND_TIMEOUT = 3600
STEPS = ["Import", "Import, unchanged", "Export", "Import, all replaced", "Snapshot deletion", "Its collection",
         "Dry run of deleting half", "Import that deletes half"]


def create_tree(root: Path, file_count: int, file_bytes: int) -> None:
    for index in range(file_count):
        directory = root / str(index // FILES_PER_DIRECTORY)
        if index % FILES_PER_DIRECTORY == 0:
            directory.mkdir(parents=True)
        (directory / str(index)).write_bytes(os.urandom(file_bytes))
    subprocess.run(["sync", "--file-system", root], check=True)


def time_steps(cluster: Cluster, source: Path) -> Iterator[float]:
    def time_command(*arguments: object) -> float:
        start_time = time.monotonic()
        cluster.run(*arguments, timeout=COMMAND_TIMEOUT)
        return time.monotonic() - start_time

    cluster.run("volume", "create", "assets")
    yield time_command("import", source, "assets")
    yield time_command("import", source, "assets", "--trust-times")
    yield time_command("export", "assets", cluster.root / "export")
    subprocess.run(["diff", "-r", source, cluster.root / "export"], check=True)
    cluster.run("snapshot", "create", "assets", "old")
    yield time_command("import", source, "assets", "--ignore-times")
    cluster.run("gc", timeout=COMMAND_TIMEOUT)
    yield time_command("snapshot", "delete", "assets", "old")
    yield time_command("gc")
    for directory in sorted(source.iterdir())[1::2]:
        shutil.rmtree(directory)
    yield time_command("import", source, "assets", "--delete", "--exclude", "*.log", "--dry-run", "--trust-times")
    yield time_command("import", source, "assets", "--delete", "--exclude", "*.log", "--keep-going", "--trust-times")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trees", nargs="*", default=["10000x1000", "100000x1000", "16x16777216"], metavar="COUNTxBYTES")
    parser.add_argument("--runs", type=int, default=1)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print_row(["Files x bytes", *(f"{step}, s" for step in STEPS)])
    print("|---" * (1 + len(STEPS)) + "|")
    for tree in arguments.trees * arguments.runs:
        file_count, file_bytes = map(int, tree.split("x"))
        with start_cluster("--sites", "0") as cluster:
            create_tree(cluster.root / "source", file_count, file_bytes)
            print_row([tree, *(f"{seconds:.2f}" for seconds in time_steps(cluster, cluster.root / "source"))])
