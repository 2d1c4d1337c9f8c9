"""One writer exchanges a directory, or sets its time, while readers use it so often that the kernel caches it."""

import ctypes
import os
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from soak.devices import LIBC
from soak.history import Call, Violation
from soak.machine import MOUNTS, Machine
from soak.order import check_version_order, find_unwritten_values, observe_values
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

AT_FDCWD = -100
RENAME_EXCHANGE = 2
BURST_DURATION = 0.5
READ_INTERVAL = 0.0005


def exchange_directory(path: Path, value: int) -> None:
    """The old directory remains, so a path walk that has already entered it succeeds."""
    replacement = tempfile.mkdtemp(dir=path.parent / "replaced")
    os.symlink(str(value), Path(replacement, "value"))
    if LIBC.renameat2(AT_FDCWD, os.fsencode(replacement), AT_FDCWD, os.fsencode(path), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


WRITERS: dict[str, Callable[[Path, int], None]] = {
    "exchange": exchange_directory, "mtime": lambda path, value: os.utime(path, ns=(0, value))}
READERS: dict[str, Callable[[Path], int]] = {
    "exchange": lambda path: int(os.readlink(path / "value")), "mtime": lambda path: path.stat().st_mtime_ns}


def get_key(change: str, machine_index: int) -> str:
    return f"directories/{change}-{machine_index}"


def read_directory(worker: Worker, client: str, change: str, machine_index: int) -> None:
    with worker.record(client, get_key(change, machine_index), "read") as call:
        call.value = READERS[change](worker.machine.get_path(client) / call.key)


def run_writer(change: str, worker: Worker) -> None:
    value = 0
    while worker.pace_writes(0.6):
        value += 1
        worker.write_until_acknowledged(
            worker.choose_client(MOUNTS), get_key(change, worker.machine.index), value,
            lambda call: WRITERS[change](worker.machine.get_path(call.client) / call.key, call.value))
        for client in worker.random.sample(MOUNTS, 2):
            read_directory(worker, client, change, worker.machine.index)


def run_reader(change: str, client: str, worker: Worker) -> None:
    """Of each series of reads with one value, only the first and the last can violate an order, and are recorded."""
    key = get_key(change, worker.machine.index)
    path = worker.machine.get_path(client) / key
    while worker.sleep(BURST_DURATION):
        reads: list[Call] = []
        with worker.record(client, key, "read") as burst:
            while not reads or time.monotonic() < burst.start + BURST_DURATION:
                start = time.monotonic()
                burst.value = READERS[change](path)
                reads.append(Call(burst.machine, client, key, "read", start, time.monotonic(), burst.value))
                time.sleep(READ_INTERVAL)
        for index, read in enumerate(reads):
            if index in (0, len(reads) - 1) or not reads[index - 1].value == read.value == reads[index + 1].value:
                worker.append_call(read)


class DirectoryWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        root = machine.get_path(MOUNTS[0])
        (root / "directories/replaced").mkdir(parents=True)
        for index in range(machine_count):
            for change, write in WRITERS.items():
                (root / get_key(change, index)).mkdir()
                write(root / get_key(change, index), 0)

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [*(partial(run_writer, change) for change in WRITERS),
                *(partial(run_reader, change, client) for change in READERS for client in MOUNTS)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for index in range(machine_count):
            for change in READERS:
                read_directory(worker, MOUNTS[0], change, index)

    def check(self, calls: list[Call]) -> list[Violation]:
        return find_unwritten_values(*split_calls(calls)) + check_version_order(observe_values(calls))
