"""One writer overwrites or replaces a file, takes snapshots, and reverts the volume to them.

Mounts of all volumes read the file, and its copies below `.snapshots`. A revert is a write of the snapshot's value, so
the check is that of `ranges`. Each machine has its own volume.
"""

import contextlib
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

from soak.content import encode_content
from soak.devices import FileDevice
from soak.history import ADMINISTRATOR, Call, Violation
from soak.machine import ALL_VOLUMES_MOUNTS, Machine
from soak.worker import Task, Worker
from soak.workloads.base import Workload
from soak.workloads.counters import replace_content
from soak.workloads.ranges import check_ranges, summarize_data

FILE_SIZE = 300_000
MAX_SNAPSHOT_COUNT = 6


def get_reverted_volume(machine_index: int) -> str:
    return f"soak-reverts-{machine_index}"


def get_key(machine_index: int) -> str:
    return f"{get_reverted_volume(machine_index)}/file"


def get_file_path(machine: Machine, client: str, key: str) -> Path:
    return machine.get_mount_point(client) / key


def summarize_file(path: Path) -> list[int]:
    with contextlib.closing(FileDevice(path, os.O_RDONLY)) as file:
        return summarize_data(file.read(0, FILE_SIZE))


def read_file(worker: Worker, client: str, machine_index: int) -> None:
    with worker.record(client, get_key(machine_index), "read", arguments=[0, FILE_SIZE]) as call:
        call.value = summarize_file(get_file_path(worker.machine, client, call.key))


class Writer:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._volume = get_reverted_volume(worker.machine.index)
        self._key = get_key(worker.machine.index)
        self._version = 0
        # The version that first wrote the present content.
        self._value = 0
        # The successful calls that have created the existing snapshots.
        self._snapshots: list[Call] = []

    def run(self) -> None:
        while self._worker.pace_writes(0.2):
            self._worker.random.choice([self._write_file, self._write_file, self._create_snapshot,
                                        *([self._revert_volume, self._read_snapshot] if self._snapshots else [])])()

    def _write_version(self, client: str, value: int, write: Callable[[Call], object]) -> None:
        self._version += 1
        self._value = value
        self._worker.write_until_acknowledged(client, self._key, self._version, write, ["data", 0, FILE_SIZE, value])
        read_file(self._worker, self._worker.random.choice(ALL_VOLUMES_MOUNTS), self._worker.machine.index)

    def _write_file(self) -> None:
        def write(call: Call) -> None:
            path = get_file_path(self._worker.machine, call.client, call.key)
            data = encode_content(call.value, FILE_SIZE)
            if call.value % 2:
                replace_content(path, data, FILE_SIZE)
            else:
                with contextlib.closing(FileDevice(path)) as file:
                    file.write(0, data)

        self._write_version(self._worker.choose_client(ALL_VOLUMES_MOUNTS), self._version + 1, write)

    def _revert_volume(self) -> None:
        """The snapshot is then purged, so that a failed attempt cannot take effect after a later write."""
        snapshot = self._snapshots.pop(self._worker.random.randrange(len(self._snapshots)))
        self._write_version(ADMINISTRATOR, snapshot.value,
                            lambda _: self._worker.machine.run("volume", "revert", self._volume, snapshot.key, "--yes"))
        self._purge_unused_snapshots()

    def _create_snapshot(self) -> None:
        name = f"snapshot-{self._worker.create_unique_value()}"
        with self._worker.record(ADMINISTRATOR, name, "create-snapshot", self._value) as creation:
            self._worker.machine.run("snapshot", "create", self._volume, name)
            self._snapshots = [*self._snapshots, creation][-MAX_SNAPSHOT_COUNT:]

    def _read_snapshot(self) -> None:
        snapshot = self._worker.random.choice(self._snapshots)
        client = self._worker.random.choice(ALL_VOLUMES_MOUNTS)
        path = get_file_path(self._worker.machine, client, self._key)
        arguments = [0, FILE_SIZE, snapshot.start, snapshot.end]
        with self._worker.record(client, self._key, "read-snapshot", arguments=arguments) as call:
            call.value = summarize_file(path.parent / ".snapshots" / snapshot.key / path.name)

    def _purge_unused_snapshots(self) -> None:
        machine = self._worker.machine
        with self._worker.record(ADMINISTRATOR, "snapshots", "delete-snapshot"):
            names = {snapshot["name"] for snapshot in machine.run_json("snapshot", "list", self._volume)}
            for name in names - {snapshot.key for snapshot in self._snapshots}:
                machine.run("snapshot", "delete", self._volume, name, "--purge")


def run_reader(client: str, worker: Worker) -> None:
    """Its idle periods let the mount detach the volume."""
    while worker.pace_writes(0.05):
        read_file(worker, client, worker.machine.index)


class RevertWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for index in range(machine_count):
            machine.run("volume", "create", get_reverted_volume(index))
            get_file_path(machine, ALL_VOLUMES_MOUNTS[0], get_key(index)).write_bytes(bytes(FILE_SIZE))

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [lambda worker: Writer(worker).run(), *(partial(run_reader, client) for client in ALL_VOLUMES_MOUNTS)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for index in range(machine_count):
            read_file(worker, ALL_VOLUMES_MOUNTS[0], index)

    def check(self, calls: list[Call]) -> list[Violation]:
        return [] if calls[0].key.startswith("snapshot") else check_ranges(calls, bytearray(FILE_SIZE))
