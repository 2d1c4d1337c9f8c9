"""Times writes inside and outside a transaction, and its commands, on a new local cluster.

The writes alternate between the three places. Every committed file is compared on a second mount.
"""

import argparse
import concurrent.futures
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster

MIB = 1 << 20
# Replaces argv[2] files of argv[3] bytes in the directory argv[1], and prints the seconds that this took.
WRITER_SCRIPT = """
import os, sys, time
directory, count, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
block = os.urandom(min(size, 1 << 20))
start_time = time.monotonic()
for index in range(count):
    with open(f"{directory}/{index}.tmp", "wb", buffering=0) as file:
        for _ in range(size // len(block)):
            file.write(block)
    os.rename(f"{directory}/{index}.tmp", f"{directory}/{index}")
print(time.monotonic() - start_time)
"""


def time_command(cluster: Cluster, *arguments: object) -> tuple[float, str]:
    start_time = time.monotonic()
    output = cluster.run(*arguments).stdout.strip()
    return (time.monotonic() - start_time) * 1000, output


def time_writes(cluster: Cluster, directory: Path, mode: str, count: int, size: int) -> float:
    writer = [sys.executable, "-c", WRITER_SCRIPT]
    if mode == "run":
        return float(cluster.run("transaction", "run", directory, "--", *writer, directory, count, size).stdout)
    path = cluster.run("transaction", "begin", directory).stdout.strip() if mode == "begin" else str(directory)
    seconds = float(subprocess.check_output([*writer, path, str(count), str(size)]))
    if mode == "begin":
        cluster.run("transaction", "commit", path)
    return seconds


def measure_writes(cluster: Cluster, directory: Path, count: int, size: int, repeat_count: int) -> None:
    directory.mkdir()
    time_writes(cluster, directory, "outside", count, size)
    seconds: dict[str, list[float]] = {"outside": [], "run": [], "begin": []}
    for _ in range(repeat_count):
        for mode, values in seconds.items():
            values.append(time_writes(cluster, directory, mode, count, size))
    for mode, values in seconds.items():
        ratio = statistics.median(outside / value for outside, value in zip(seconds["outside"], values))
        print(f"{count} files of {size} bytes, {mode}: {' '.join(f'{value:.2f}' for value in values)} s; "
              f"{ratio:.2f} of the rate outside", flush=True)


def write_files(directory: Path, count: int, text: str) -> None:
    def replace_file(index: int) -> None:
        path = directory / str(index % 16) / str(index)
        path.with_suffix(".tmp").write_text(text)
        os.rename(path.with_suffix(".tmp"), path)

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(replace_file, range(count)))


def measure_commands(cluster: Cluster, directory: Path, remote: Path, count: int, repeat_count: int) -> None:
    for index in range(16):
        (directory / str(index)).mkdir(parents=True)
    write_files(directory, count, "old")
    for repetition in range(repeat_count):
        start_milliseconds, _ = time_command(cluster, "--version")
        begin_milliseconds, view = time_command(cluster, "transaction", "begin", directory)
        write_files(Path(view), count, str(repetition))
        commit_milliseconds, _ = time_command(cluster, "transaction", "commit", view)
        assert [path.read_text() for path in remote.glob("*/*")] == [str(repetition)] * count
        print(f"begin: {begin_milliseconds:.0f} ms; commit of {count} replaced files: {commit_milliseconds:.0f} ms; "
              f"start of the program, included in both: {start_milliseconds:.0f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1000, help="the number of files that a commit replaces")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--write-back", action="store_true", help="mount with that option")
    arguments = parser.parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 0)
        cluster.run("volume", "create", "assets")
        root = cluster.mount("assets", *["--write-back"] * arguments.write_back).path
        measure_writes(cluster, root / "small", 300, 4096, arguments.repeat)
        measure_writes(cluster, root / "large", 4, 16 * MIB, arguments.repeat)
        measure_commands(cluster, root / "set", cluster.mount("assets").path / "set", arguments.files, arguments.repeat)
    finally:
        cluster.destroy()
