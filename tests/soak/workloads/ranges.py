"""One writer makes overlapping unaligned writes, holes and truncations, which the check replays on a byte array.

Every read, size, export and snapshot must equal one version that existed during its call. Each machine has its own
files, and its own region of the block volume.
"""

import bisect
import math
import os
import tempfile
import zlib
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from soak.content import MAX_CONTENT_SIZE, encode_content
from soak.devices import FileDevice
from soak.history import ADMINISTRATOR, Call, Violation
from soak.machine import FILE_MOUNTS, FILE_VOLUME, MOUNTS, NBD_SERVERS, Machine
from soak.order import Observation, check_version_order
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls
from soak.workloads.registers import REGISTER_AREA_SIZE

REGION_SIZE = 5 << 20
# The largest offset of each target. Calls overlap often in the small file, and the large one keeps old objects.
TARGET_SIZES = {"small": 300_000, "large": REGION_SIZE, "block": REGION_SIZE}
MAX_LENGTHS = (100, 4096, 70_000, 1 << 20, MAX_CONTENT_SIZE)
MAX_LENGTH_WEIGHTS = (30, 35, 27, 7, 1)
# Longer than the 15 s after which the space of overwritten data returns.
MAX_SNAPSHOT_AGE = 30


@dataclass
class Target:
    name: str
    machine_index: int

    @property
    def key(self) -> str:
        return f"ranges/{self.name}-{self.machine_index}"

    @property
    def is_block(self) -> bool:
        return self.name == "block"

    @property
    def clients(self) -> tuple[str, ...]:
        return NBD_SERVERS if self.is_block else FILE_MOUNTS

    @property
    def base_offset(self) -> int:
        return REGISTER_AREA_SIZE + self.machine_index * REGION_SIZE if self.is_block else 0

    def choose_range(self, worker: Worker) -> tuple[int, int]:
        size = TARGET_SIZES[self.name]
        max_length = min(size, worker.random.choices(MAX_LENGTHS, MAX_LENGTH_WEIGHTS)[0])
        length = worker.random.choice([max_length, worker.random.randint(1, max_length)])
        return worker.random.randint(0, size - length), length


def summarize_data(data: bytes | memoryview) -> list[int]:
    return [len(data), zlib.crc32(data)]


def read_range(worker: Worker, target: Target, client: str, offset: int, length: int) -> None:
    with worker.record(client, target.key, "read", arguments=[offset, length]) as call:
        call.value = summarize_data(worker.get_device(call, target.key).read(target.base_offset + offset, length))


def send_change(worker: Worker, target: Target, call: Call) -> None:
    change, offset, length = call.arguments
    device = worker.get_device(call, target.key)
    if change == "data":
        device.write(target.base_offset + offset, encode_content(call.value, length))
    elif change == "zeros":
        device.write_zeros(target.base_offset + offset, length)
    else:
        assert isinstance(device, FileDevice)
        os.ftruncate(device.descriptor, offset + length)


def run_writer(target: Target, worker: Worker) -> None:
    version = 0
    while worker.pace_writes(0.01):
        version += 1
        offset, length = target.choose_range(worker)
        change = worker.random.choices(["data", "zeros", "truncate"], [90, 8, 0 if target.is_block else 2])[0]
        worker.write_until_acknowledged(worker.choose_client(target.clients), target.key, version,
                                        partial(send_change, worker, target), [change, offset, length])


def run_reader(target: Target, client: str, worker: Worker) -> None:
    while worker.sleep(0.1):
        if target.is_block or worker.random.random() < 0.8:
            read_range(worker, target, client, *target.choose_range(worker))
        else:
            with worker.record(client, target.key, "stat") as call:
                call.value = os.stat(worker.machine.get_path(client) / target.key).st_size


def export_file(machine: Machine, source: str) -> list[int]:
    with tempfile.TemporaryDirectory(dir=machine.directory) as directory:
        machine.run("export", source, Path(directory, "file"))
        return summarize_data(Path(directory, "file").read_bytes())


def run_exporter(target: Target, worker: Worker) -> None:
    while worker.sleep(3):
        with worker.record("export", target.key, "export", arguments=[0, REGION_SIZE]) as call:
            call.value = export_file(worker.machine, f"{FILE_VOLUME}:{target.key}")


def delete_snapshot(worker: Worker, name: str, *options: str) -> None:
    with worker.record(ADMINISTRATOR, name, "delete-snapshot"):
        worker.machine.run("snapshot", "delete", FILE_VOLUME, name, *options)


def run_snapshots(target: Target, worker: Worker) -> None:
    """The export of a snapshot is a read that takes effect during the call that created the snapshot."""
    while worker.sleep(1):
        name = f"snapshot-{worker.create_unique_value()}"
        with worker.record(ADMINISTRATOR, name, "create-snapshot") as creation:
            worker.machine.run("snapshot", "create", FILE_VOLUME, name)
        if not creation.error:
            worker.sleep(MAX_SNAPSHOT_AGE)
            arguments = [0, REGION_SIZE, creation.start, creation.end]
            with worker.record("export", target.key, "read-snapshot", arguments=arguments) as call:
                call.value = export_file(worker.machine, f"{FILE_VOLUME}@{name}:{target.key}")
        delete_snapshot(worker, name, *(["--purge"] if worker.random.random() < 0.8 else []))


def apply_change(content: bytearray, write: Call) -> None:
    """A fourth argument is the earlier version whose data the write restores."""
    change, offset, length, value = [*write.arguments, write.value][:4]
    end = min(offset + length, len(content)) if change == "zeros" else offset + length
    content.extend(bytes(max(end - len(content), 0)))
    if change == "truncate":
        del content[end:]
    elif offset < end:
        content[offset:end] = encode_content(value if change == "data" else 0, end - offset)


def matches_content(read: Call, content: bytearray) -> bool:
    if read.action == "stat":
        return bool(read.value == len(content))
    offset, length = read.arguments[:2]
    return bool(read.value == summarize_data(memoryview(content)[offset:offset + length]))


def check_versions(reads: list[Call], writes: list[Call], content: bytearray) -> list[Violation]:
    """`writes[N - 1]` spans all attempts of version N. `content` is version 0."""
    starts, ends = [write.start for write in writes], [write.end for write in writes]
    pending = sorted(((bisect.bisect_left(ends, read.start), bisect.bisect_left(starts, read.end), index)
                      for index, read in enumerate(reads)), reverse=True)
    observations: dict[int, Observation] = {}
    active: list[tuple[int, int, int]] = []
    violations = []
    for version in range(len(writes) + 1):
        if version > 0:
            apply_change(content, writes[version - 1])
        while pending and pending[-1][0] <= version:
            active.append(pending.pop())
        for lowest, highest, index in active:
            if matches_content(reads[index], content):
                observations.setdefault(index, Observation(reads[index], version, version)).limit = version
            elif version == highest and index not in observations:
                violations.append(Violation("atomicity or freshness", f"matches none of versions {lowest} to {highest}",
                                            [reads[index], *writes[max(lowest - 1, 0):highest][:3]]))
        active = [entry for entry in active if entry[1] > version]
    return violations + check_version_order(list(observations.values()))


def check_ranges(calls: list[Call], initial_content: bytearray) -> list[Violation]:
    reads, attempts = split_calls(calls)
    reads = [Call(read.machine, read.client, read.key, read.action, read.arguments[2], read.arguments[3],
                  read.value, read.arguments) if read.action == "read-snapshot" else read for read in reads]
    writes: dict[int, Call] = {}
    for attempt in sorted(attempts, key=lambda call: call.start):
        write = writes.setdefault(attempt.value, Call(attempt.machine, attempt.client, attempt.key, "write",
                                                      attempt.start, math.inf, attempt.value, attempt.arguments))
        write.end = attempt.latest_effect_time
    return check_versions(reads, list(writes.values()), initial_content)


class RangeWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        (machine.get_path(MOUNTS[0]) / "ranges").mkdir()
        for index in range(machine_count):
            for name in ("small", "large"):
                (machine.get_path(MOUNTS[0]) / Target(name, index).key).touch()

    def list_tasks(self, machine: Machine) -> list[Task]:
        tasks: list[Task] = [partial(run, Target("large", machine.index)) for run in (run_exporter, run_snapshots)]
        for target in (Target(name, machine.index) for name in TARGET_SIZES):
            tasks += [partial(run_writer, target), *(partial(run_reader, target, client) for client in target.clients)]
        return tasks

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for target in (Target(name, index) for name in TARGET_SIZES for index in range(machine_count)):
            for offset in range(0, REGION_SIZE, 1 << 20):
                read_range(worker, target, target.clients[0], offset, 1 << 20)

    def check(self, calls: list[Call]) -> list[Violation]:
        if not calls[0].key.startswith("ranges/"):
            return []
        return check_ranges(calls, bytearray(REGION_SIZE if "block" in calls[0].key else 0))
