"""Every mount of every machine appends unique records to the same files, whose final content orders all of them."""

import os
from collections import Counter
from functools import partial

from soak.content import decode_records, encode_content
from soak.history import Call, Violation
from soak.machine import FILE_MOUNTS, MOUNTS, NO_FAILOVER_MOUNT, Machine
from soak.order import Observation, check_version_order
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

KEY = "appends"
# Its writers never rest, so that a fault finds their writes in flight.
BUSY_KEY = "busy-appends"
RECORD_SIZE = 100
MAX_READ_RECORD_COUNT = 16
# A call that fails sooner than this has reached neither --io-timeout nor the session timeout, which are 60 s.
MIN_TIMEOUT_DURATION = 50


def run_writer(key: str, client: str, worker: Worker) -> None:
    while worker.sleep(0.01) if key == BUSY_KEY else worker.pace_writes(0.03):
        with worker.record(client, key, "write", worker.create_unique_value()) as call:
            # With O_APPEND, Linux ignores the offset of pwrite.
            worker.get_device(call, key, os.O_WRONLY | os.O_APPEND).write(0, encode_content(call.value, RECORD_SIZE))


def run_reader(client: str, worker: Worker) -> None:
    """Follows the end of the file. `arguments` is the index of the first record read."""
    record_index = 0
    while worker.sleep(0.06):
        with worker.record(client, KEY, "read", arguments=record_index) as call:
            data = worker.get_device(call, KEY).read(record_index * RECORD_SIZE, MAX_READ_RECORD_COUNT * RECORD_SIZE)
            call.value = decode_records(data, RECORD_SIZE)
            record_index += len(call.value)


def is_fenced_write(write: Call) -> bool:
    return write.client == NO_FAILOVER_MOUNT and write.error == "EIO" and write.end - write.start < MIN_TIMEOUT_DURATION


def check_writes(writes: list[Call], log: list[int]) -> list[Violation]:
    counts = Counter(log)
    indexes = {value: index for index, value in enumerate(log)}
    violations = [Violation("atomicity", f"record {indexes[value]} has the value {value}, which nobody wrote", [])
                  for value in counts.keys() - {write.value for write in writes}]
    previous_writes: dict[tuple[int, str], Call] = {}
    for write in sorted(writes, key=lambda call: call.start):
        if counts[write.value] > 1:
            violations.append(Violation("exactly once", f"appended {counts[write.value]} times", [write]))
        if write.value not in indexes:
            if not write.error:
                violations.append(Violation("durability", "an acknowledged record is missing", [write]))
            continue
        if is_fenced_write(write):
            violations.append(Violation("fencing", "a write that a fence failed is visible", [write]))
        previous = previous_writes.get((write.machine, write.client))
        if previous is not None and indexes[previous.value] > indexes[write.value]:
            violations.append(Violation("exactly once", "applied after its client's next write", [previous, write]))
        previous_writes[write.machine, write.client] = write
    return violations


class AppendWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for key in (KEY, BUSY_KEY):
            (machine.get_path(MOUNTS[0]) / key).touch()

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [*(partial(run_reader, client) for client in FILE_MOUNTS),
                *(partial(run_writer, key, client) for key in (KEY, BUSY_KEY) for client in FILE_MOUNTS)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for key in (KEY, BUSY_KEY):
            with worker.record(MOUNTS[0], key, "read-all") as call:
                call.value = decode_records((worker.machine.get_path(MOUNTS[0]) / key).read_bytes(), RECORD_SIZE)

    def check(self, calls: list[Call]) -> list[Violation]:
        """A version is a number of records."""
        reads, writes = split_calls(calls)
        log: list[int] | None = next((read.value for read in reads if read.action == "read-all"), None)
        if log is None:
            return [Violation("coverage", f"{calls[0].key} has no final read, which the other checks need", [])]
        indexes = {value: index for index, value in enumerate(log)}
        violations = check_writes(writes, log)
        observations = [Observation(write, 0 if write.error else indexes[write.value] + 1, indexes[write.value])
                        for write in writes if write.value in indexes]
        for read in (read for read in reads if read.action == "read"):
            end_index = read.arguments + len(read.value)
            if read.value != log[read.arguments:end_index]:
                violations.append(Violation("durability", "the final file has other records there", [read]))
            is_end_of_file = len(read.value) < MAX_READ_RECORD_COUNT
            observations.append(Observation(read, end_index, end_index if is_end_of_file else len(log)))
        return violations + check_version_order(observations)
