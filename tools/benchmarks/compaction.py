"""Measures what a shard's compaction gains and costs on a local cluster.

`stream` compares cold sequential reads of a new file with those of an overwritten file that a snapshot shares, before
and after compaction. `map` builds extent maps of the given sizes with copy_file_range, and measures the CPU time of
the busiest meta server while one block is overwritten per second. Every stream's content is checked.
"""

import argparse
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.idle import read_cpu_seconds
from benchmarks.standard import print_row, start_cluster
from harness import Cluster

MIB = 2**20
GIB = 2**30
BLOCK_BYTES = 4096
SOURCE_BYTES = 64 * MIB
STREAM_COUNT = 3
SETTLING_SECONDS = 30
# Covers two of RocksDB's compactions of level 0.
SAMPLE_SECONDS = 120


def time_cold_stream(cluster: Cluster, name: str, expected_content: bytearray) -> float:
    """Returns the MiB per second of a new mount that reads `name` through restarted gateways."""
    for gateway in cluster.list_nodes("gateway"):
        cluster.stop_node(gateway)
        cluster.start_node(gateway)
    cluster.wait_until_healthy()
    mount = cluster.mount("files")
    content = bytearray(b"\1") * len(expected_content)
    with open(mount.path / name, "rb", buffering=0) as file:
        start_time = time.monotonic()
        for offset in range(0, len(content), MIB):
            file.readinto(memoryview(content)[offset:offset + MIB])
        duration = time.monotonic() - start_time
    mount.stop()
    if content != expected_content:
        raise RuntimeError(f"the content of {name} is wrong")
    return len(content) / MIB / duration


def measure_streams(cluster: Cluster, file_bytes: int, compaction_seconds: int) -> None:
    mount = cluster.mount("files")
    contents = {name: bytearray(os.urandom(file_bytes)) for name in ("new", "overwritten")}
    for name, content in contents.items():
        (mount.path / name).write_bytes(content)
    with open(mount.path / "overwritten", "r+b", buffering=0) as file, ThreadPoolExecutor(16) as executor:
        def overwrite_block(offset: int) -> None:
            contents["overwritten"][offset:offset + BLOCK_BYTES] = block = os.urandom(BLOCK_BYTES)
            os.pwrite(file.fileno(), block, offset)

        # Each snapshot holds a quarter of the overwrites, which cover half of the blocks.
        offsets = random.sample(range(0, file_bytes, BLOCK_BYTES), file_bytes // BLOCK_BYTES // 2)
        for index in range(4):
            list(executor.map(overwrite_block, offsets[index::4]))
            cluster.run("snapshot", "create", "files", f"s{index}")
    mount.stop()
    print_row(["MiB/s", "New", "Overwritten", "Ratio", "MiB on the stores"])
    for index in range(1 + STREAM_COUNT):
        new_rate, overwritten_rate = (time_cold_stream(cluster, name, content) for name, content in contents.items())
        print_row(["After compaction" if index else "First stream", f"{new_rate:.0f}", f"{overwritten_rate:.0f}",
                   f"{overwritten_rate / new_rate:.2f}", f"{cluster.measure_disk_bytes('store') / MIB:.0f}"])
        if index == 0:
            time.sleep(compaction_seconds)


def write_copies(directory: Path, index: int) -> None:
    with open(directory / "source", "rb") as source, open(directory / str(index), "wb") as target:
        offset = 0
        while offset < GIB:
            source_offset = offset % SOURCE_BYTES
            offset += os.copy_file_range(source.fileno(), target.fileno(), SOURCE_BYTES - source_offset, source_offset,
                                         offset)


def measure_maps(cluster: Cluster, sizes_gib: list[int]) -> None:
    directory = cluster.mount("files").path
    (directory / "source").write_bytes(os.urandom(SOURCE_BYTES))
    pids = [cluster.get_pid(name) for name in cluster.list_nodes("meta")]
    print_row(["Map, GiB", "Built in, s", "Cores of the busiest meta server"])
    for previous_size, size in zip([0, *sizes_gib], sizes_gib):
        start_time = time.monotonic()
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: write_copies(directory, index), range(previous_size, size)))
        build_seconds = time.monotonic() - start_time
        time.sleep(SETTLING_SECONDS)
        initial_seconds = {pid: read_cpu_seconds(pid) for pid in pids}
        for _ in range(SAMPLE_SECONDS):
            with open(directory / str(random.randrange(size)), "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), os.urandom(BLOCK_BYTES), random.randrange(0, GIB, BLOCK_BYTES))
            time.sleep(1)
        cores = max(read_cpu_seconds(pid) - initial_seconds[pid] for pid in pids) / SAMPLE_SECONDS
        print_row([str(size), f"{build_seconds:.0f}", f"{cores:.3f}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    stream_parser = commands.add_parser("stream")
    stream_parser.add_argument("--size-mib", type=int, default=512)
    stream_parser.add_argument("--compaction-seconds", type=int, default=60, help="the wait after the first stream")
    commands.add_parser("map").add_argument("sizes_gib", type=int, nargs="+", metavar="GIB")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster("--sites=0", "--stores=7", "--gateways=2") as cluster:
        cluster.run("volume", "create", "files")
        if arguments.command == "stream":
            measure_streams(cluster, arguments.size_mib * MIB, arguments.compaction_seconds)
        else:
            measure_maps(cluster, sorted(arguments.sizes_gib))
