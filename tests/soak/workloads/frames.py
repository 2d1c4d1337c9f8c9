"""Each mount replaces its own large files in turn, with calls that are long enough for the direct path.

A frame stays for many faults, and is read so rarely that no gateway caches it. So a fragment that an acknowledged
write has not stored makes a read fail before the frame is replaced.
"""

import contextlib
import itertools
import os
from functools import partial

from soak.content import MAX_CONTENT_SIZE, decode_content, encode_content, get_header_value
from soak.devices import FileDevice
from soak.history import Call, Violation
from soak.machine import FILE_MOUNTS, MOUNTS, Machine
from soak.order import check_version_order, find_unwritten_values, observe_values
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls
from soak.workloads.counters import replace_content

FRAMES_PER_MOUNT = 8
FRAME_SIZES = (5000, 128 << 10, 700_001, (2 << 20) + 4097, MAX_CONTENT_SIZE)
CALL_SIZES = (128 << 10, 300_007, 1 << 20, MAX_CONTENT_SIZE)
# Frame 0 of a mount is replaced most often, and its last one every few minutes.
FRAME_WEIGHTS = [0.5 ** index for index in range(FRAMES_PER_MOUNT)]


def list_keys(machine_index: int, writers: tuple[str, ...] = FILE_MOUNTS) -> list[str]:
    return [f"frames/{machine_index}-{writer}-{index}" for writer in writers for index in range(FRAMES_PER_MOUNT)]


def get_frame_size(value: int) -> int:
    return FRAME_SIZES[value % len(FRAME_SIZES)]


def write_frame(worker: Worker, call: Call) -> None:
    data = encode_content(call.value, get_frame_size(call.value))
    replace_content(worker.machine.get_path(call.client) / call.key, data, worker.random.choice(CALL_SIZES))


def read_frame(worker: Worker, client: str, key: str) -> None:
    with worker.record(client, key, "read") as call:
        with contextlib.closing(FileDevice(worker.machine.get_path(client) / key, os.O_RDONLY)) as file:
            data = b"".join(iter(partial(os.read, file.descriptor, worker.random.choice(CALL_SIZES)), b""))
        call.value = decode_content(data, get_frame_size(get_header_value(data)))


def run_writer(client: str, worker: Worker) -> None:
    keys = list_keys(worker.machine.index, (client,))
    values = itertools.count(1)
    while worker.sleep(1):
        key = worker.random.choices(keys, FRAME_WEIGHTS)[0]
        worker.write_until_acknowledged(client, key, next(values), partial(write_frame, worker))
        if worker.random.randrange(2):
            read_frame(worker, worker.random.choice(MOUNTS), key)


def run_reader(client: str, worker: Worker) -> None:
    while worker.sleep(1):
        read_frame(worker, client, worker.random.choice(list_keys(worker.machine.index)))


class FrameWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        (machine.get_path(MOUNTS[0]) / "frames").mkdir()
        for index in range(machine_count):
            for key in list_keys(index):
                (machine.get_path(MOUNTS[0]) / key).write_bytes(encode_content(0, get_frame_size(0)))

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [partial(run, client) for client in FILE_MOUNTS for run in (run_writer, run_reader)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for index in range(machine_count):
            for key in list_keys(index):
                read_frame(worker, MOUNTS[0], key)

    def check(self, calls: list[Call]) -> list[Violation]:
        return find_unwritten_values(*split_calls(calls)) + check_version_order(observe_values(calls))
