"""File system workloads on two mounts of one volume. Each worker is a process, so that no interpreter lock is shared.

Every read is checked. A result is a rate in operations per second, and a count of wrong answers.
"""

import math
import mmap
import multiprocessing
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

KIB = 1024
MIB = 1024 * KIB
IMAGE_MIB = 1024
FRAGMENTED_MIB = 16
SMALL_FILE_COUNT = 1000
SMALL_FILE_DATA = b"x" * 16 * KIB
TREE_DIRECTORY_COUNT = 16
TREE_FILE_COUNT = 4000
PATH_DEPTH = 16
PARALLEL_WORKER_COUNT = 16
# Between workloads, so that background work of one is not charged to the next.
SETTLE_SECONDS = 0.5

# Yields once per operation: whether its answer was right. The parameters are the worker's index and their count.
Worker = Callable[[int, int], Iterator[bool]]


@dataclass
class Measurement:
    workload: str
    operations_per_second: float
    wrong_answers: int


def run_workers(name: str, worker: Worker, worker_count: int = 1, duration: float = float("inf")) -> Measurement:
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(worker_count)
    results = context.SimpleQueue()

    def run_worker(index: int) -> None:
        barrier.wait()
        start_time = time.monotonic()
        operation_count = wrong_count = 0
        for is_right in worker(index, worker_count):
            operation_count += 1
            wrong_count += not is_right
            if time.monotonic() - start_time > duration:
                break
        results.put((start_time, time.monotonic(), operation_count, wrong_count))

    time.sleep(SETTLE_SECONDS)
    processes = [context.Process(target=run_worker, args=[index], daemon=True) for index in range(worker_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise OSError(f"workload {name!r} failed")
    start_times, end_times, operation_counts, wrong_counts = zip(*(results.get() for _ in processes))
    return Measurement(name, sum(operation_counts) / (max(end_times) - min(start_times)), sum(wrong_counts))


@contextmanager
def open_file(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class FileWorkloads:
    """`local` and `remote` are the same empty directory, through two mounts. A timed workload lasts `duration`."""

    def __init__(self, local: Path, remote: Path, duration: float, scale: float) -> None:
        self.local = local
        self.remote = remote
        self.duration = duration
        self.image_mib = math.ceil(IMAGE_MIB * scale)
        self.fragmented_mib = math.ceil(FRAGMENTED_MIB * scale)
        self.small_file_count = math.ceil(SMALL_FILE_COUNT * scale)
        self.tree_file_count = math.ceil(TREE_FILE_COUNT * scale)
        # Every MiB of a large file has this content, and overwrites keep it. A mapping is aligned, as O_DIRECT needs.
        self.pattern = random.randbytes(MIB)
        self.aligned_pattern = memoryview(mmap.mmap(-1, MIB))
        self.aligned_pattern[:] = self.pattern

    def run_all(self) -> Iterator[Measurement]:
        yield from self.measure_large_file()
        for worker_count in (1, PARALLEL_WORKER_COUNT):
            yield from self.measure_small_files(worker_count)
        yield from self.measure_coherence()
        yield from self.measure_tree()
        yield from self.measure_small_writes()

    def write_stream(self, name: str, size_mib: int, write_bytes: int) -> Iterator[bool]:
        with open_file(self.local / name, os.O_WRONLY | os.O_CREAT) as file:
            for offset in range(0, size_mib * MIB, write_bytes):
                yield os.write(file, self.aligned_pattern[offset % MIB:][:write_bytes]) == write_bytes
            os.fsync(file)

    def read_stream(self, name: str, size_mib: int) -> Iterator[bool]:
        buffer = bytearray(MIB)
        with open_file(self.remote / name, os.O_RDONLY) as file:
            for _ in range(size_mib):
                yield os.readv(file, [buffer]) == MIB and buffer == self.pattern

    def access_randomly(self, path: Path, size: int, write_fraction: float) -> Iterator[bool]:
        buffer = mmap.mmap(-1, size)
        with open_file(path, os.O_RDWR | os.O_DIRECT) as file:
            block_count = os.fstat(file).st_size // size
            while True:
                offset = random.randrange(block_count) * size
                expected = self.aligned_pattern[offset % MIB:][:size]
                if random.random() < write_fraction:
                    written_size = os.pwrite(file, expected, offset)
                    os.fsync(file)
                    yield written_size == size
                else:
                    yield os.preadv(file, [buffer], offset) == size and buffer[:] == bytes(expected)

    def measure_large_file(self) -> Iterator[Measurement]:
        paths = [self.local / "image", self.remote / "image"]
        yield run_workers("1 MiB write", lambda *_: self.write_stream("image", self.image_mib, MIB))
        yield run_workers("1 MiB cold read", lambda *_: self.read_stream("image", self.image_mib))
        for count in (1, PARALLEL_WORKER_COUNT):
            yield run_workers(f"4 KiB direct read x{count}", lambda *_: self.access_randomly(paths[0], 4 * KIB, 0),
                              count, self.duration)
        yield run_workers("4 KiB write and fsync", lambda *_: self.access_randomly(paths[0], 4 * KIB, 1), 1,
                          self.duration)
        yield run_workers("64 KiB mix on two mounts x8",
                          lambda index, _: self.access_randomly(paths[index % 2], 64 * KIB, 0.09), 8, self.duration)
        paths[0].unlink()

    def measure_small_files(self, worker_count: int) -> Iterator[Measurement]:
        def create_file(path: Path) -> bool:
            with open_file(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as file:
                written_size = os.write(file, SMALL_FILE_DATA)
                os.fsync(file)
            return written_size == len(SMALL_FILE_DATA)

        def read_file(path: Path) -> bool:
            with open_file(path, os.O_RDONLY) as file:
                return os.read(file, len(SMALL_FILE_DATA)) == SMALL_FILE_DATA

        def run_on_files(name: str, directory: Path, operation: Callable[[Path], bool]) -> Measurement:
            paths = [directory / f"file-{number}" for number in range(self.small_file_count)]
            return run_workers(f"{name} x{worker_count}", lambda index, count: map(operation, paths[index::count]),
                               worker_count)

        # Two directories, so that both the stats and the reads are cold.
        stat_name, read_name = f"stat-{worker_count}", f"read-{worker_count}"
        for name in (stat_name, read_name):
            (self.local / name).mkdir()
        yield run_on_files("Create with fsync", self.local / stat_name, create_file)
        yield run_on_files("Cold stat", self.remote / stat_name,
                           lambda path: path.stat().st_size == len(SMALL_FILE_DATA))
        run_on_files("Create with fsync", self.local / read_name, create_file)
        yield run_on_files("Cold read", self.remote / read_name, read_file)
        yield run_on_files("Absent name", self.remote / stat_name, lambda path: not os.path.exists(f"{path}.absent"))

    def measure_coherence(self) -> Iterator[Measurement]:
        def write_versions() -> Iterator[bytes]:
            with open_file(self.local / "shared", os.O_WRONLY) as file:
                while True:
                    data = random.randbytes(8) * (MIB // 8)
                    os.pwrite(file, data, 0)
                    os.fsync(file)
                    yield data

        def read_versions() -> Iterator[bytes]:
            with open_file(self.remote / "shared", os.O_RDONLY) as file:
                while True:
                    yield os.pread(file, MIB, 0)

        def write_or_read(index: int, _count: int) -> Iterator[bool]:
            if index == 0:
                return (True for _ in write_versions())
            return (data == data[:8] * (MIB // 8) for data in read_versions())

        (self.local / "shared").write_bytes(bytes(MIB))
        yield run_workers("1 MiB write, then remote read (stale)",
                          lambda *_: map(bytes.__eq__, write_versions(), read_versions()), 1, self.duration)
        yield run_workers("1 MiB writes and remote reads (torn)", write_or_read, 2, self.duration)

    def measure_tree(self) -> Iterator[Measurement]:
        def create_files(index: int, count: int) -> Iterator[bool]:
            directory = self.local / "tree" / str(index)
            directory.mkdir()
            for number in range(index, self.tree_file_count, count):
                os.close(os.open(directory / f"file-{number}", os.O_WRONLY | os.O_CREAT, 0o644))
                yield True

        def list_tree(*_: int) -> Iterator[bool]:
            listing = subprocess.run(["ls", "-lR", self.remote / "tree"], check=True, stdout=subprocess.PIPE).stdout
            yield from [listing.count(b"file-") == self.tree_file_count] * self.tree_file_count

        def remove_tree(*_: int) -> Iterator[bool]:
            subprocess.run(["rm", "-r", self.remote / "tree"], check=True)
            yield from [True] * self.tree_file_count

        (self.local / "tree").mkdir()
        yield run_workers(f"Empty files in {TREE_DIRECTORY_COUNT} directories", create_files, TREE_DIRECTORY_COUNT)
        yield run_workers("Cold ls -lR, files", list_tree)
        yield run_workers("rm -r, files", remove_tree)
        deep_path = Path(*["level"] * PATH_DEPTH)
        (self.local / deep_path).mkdir(parents=True)
        yield run_workers(f"Stat at depth {PATH_DEPTH}", lambda *_: iter((self.remote / deep_path).is_dir, None), 1,
                          self.duration)
        shutil.rmtree(self.local / "level")

    def measure_small_writes(self) -> Iterator[Measurement]:
        yield run_workers("4 KiB sequential write", lambda *_: self.write_stream("log", self.fragmented_mib, 4 * KIB),
                          1, self.duration)
        list(self.write_stream("fragmented", self.fragmented_mib, MIB))
        run_workers("Fragmentation", lambda *_: self.access_randomly(self.local / "fragmented", 4 * KIB, 1),
                    PARALLEL_WORKER_COUNT, self.duration)
        yield run_workers("1 MiB cold read, fragmented",
                          lambda *_: self.read_stream("fragmented", self.fragmented_mib))
