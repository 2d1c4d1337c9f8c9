"""Times `tree copy`, `tree remove` and the change feed on a new local cluster.

The tree has directories of 1,000 files of 100 bytes. Another volume of the same shard is written meanwhile.
"""

import argparse
import concurrent.futures
import contextlib
import os
import statistics
import threading
import time
from pathlib import Path
from typing import Iterator

from harness import Cluster, wait_until

FILES_PER_DIRECTORY = 1000
DIRECTORIES_PER_IMPORT = 20
USER_ID = 1234


def get_content(index: int) -> bytes:
    return f"{index:0100}".encode()


def import_tree(cluster: Cluster, file_count: int) -> None:
    source = cluster.root / "import"
    for directory_index in range(DIRECTORIES_PER_IMPORT):
        (directory := source / str(directory_index)).mkdir(parents=True)
        for index in range(FILES_PER_DIRECTORY):
            (directory / f"frame.{index:04}.exr").write_bytes(get_content(index))
    indexes = range(max(file_count // (DIRECTORIES_PER_IMPORT * FILES_PER_DIRECTORY), 1))
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda index: cluster.run("import", source, f"shots:/shot/{index}"), indexes))


def count_inodes(cluster: Cluster) -> int:
    return int(cluster.run_json("volume", "show", "shots")["inode_count"])


def measure_writes(path: Path, stop_event: threading.Event) -> str:
    milliseconds: list[float] = []
    with open(path, "wb", buffering=0) as file:
        while not stop_event.wait(0.005) or len(milliseconds) < 2:
            start_time = time.monotonic()
            os.pwrite(file.fileno(), b"x", 0)
            milliseconds.append((time.monotonic() - start_time) * 1000)
    percentile = statistics.quantiles(milliseconds, n=100, method="inclusive")[-1]
    return f"p50 {statistics.median(milliseconds):.1f}, p99 {percentile:.1f}, max {max(milliseconds):.0f} ms"


@contextlib.contextmanager
def time_phase(name: str, file_count: int, other_file: Path) -> Iterator[None]:
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        writes = executor.submit(measure_writes, other_file, stop_event)
        start_time = time.monotonic()
        try:
            yield
        finally:
            seconds = time.monotonic() - start_time
            stop_event.set()
    print(f"{name}: {seconds:.2f} s, {file_count / seconds:.0f} files/s; other volume: {writes.result()}", flush=True)


def measure_jobs(cluster: Cluster, root: Path, other_file: Path, repeat_count: int) -> None:
    file_count = cluster.run_json("tree", "usage", "shots:shot")["files"]
    inode_count = count_inodes(cluster)
    with time_phase("idle", 0, other_file):
        time.sleep(2)
    for _ in range(repeat_count):
        with time_phase(f"copy of {file_count}", file_count, other_file):
            cluster.run("tree", "copy", "shots:shot", "shots:copy", timeout=900)
        assert cluster.run_json("tree", "usage", "shots:copy")["files"] == file_count
        assert all((root / f"copy/0/7/frame.{index:04}.exr").read_bytes() == get_content(index) for index in range(100))
        # Unlike root's, this user's removal has to check every directory.
        for directory in (root, root / "copy", *root.glob("copy/*"), *root.glob("copy/*/*")):
            os.chown(directory, USER_ID, USER_ID)
        prefix = cluster.command_prefix
        cluster.command_prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups",
                                  "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        with time_phase("remove", file_count, other_file):
            cluster.run("tree", "remove", root / "copy", "--yes")
        cluster.command_prefix = prefix
        assert not (root / "copy").exists()
        with time_phase("reclamation", file_count, other_file):
            wait_until(lambda: count_inodes(cluster) == inode_count, "the tree has been freed", timeout=900)


def measure_feed(cluster: Cluster, root: Path) -> None:
    follower = cluster.spawn("volume", "changes", "shots", "--follow")
    assert follower.stdout is not None and b"position" in follower.stdout.readline()
    milliseconds = []
    for index in range(30):
        (root / f"event-{index}").mkdir()
        start_time = time.monotonic()
        assert f"event-{index}".encode() in follower.stdout.readline()
        milliseconds.append((time.monotonic() - start_time) * 1000)
    print(f"from mkdir to its event: p50 {statistics.median(milliseconds):.0f}, max {max(milliseconds):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--repeat", type=int, default=3)
    arguments = parser.parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 0, "--set", "meta.shards_per_cell=1")
        for name in ("shots", "other"):
            cluster.run("volume", "create", name)
        root = cluster.mount("shots").path
        (root / "shot").mkdir()
        import_tree(cluster, arguments.files)
        measure_jobs(cluster, root, cluster.mount("other").path / "file", arguments.repeat)
        measure_feed(cluster, root)
    finally:
        cluster.destroy()
