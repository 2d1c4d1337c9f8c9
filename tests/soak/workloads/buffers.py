"""A write-back mount buffers records in a new file. Before it closes the file, another mount reads it, and may append.

Each file is one key, whose calls are sequential. Its holder's records have the values 1, 2, 3 and so on.
"""

import contextlib
import os
import time
from functools import partial

from soak.content import decode_records, encode_content
from soak.devices import FileDevice
from soak.history import FINAL_MACHINE, WRITE_LEASE_DURATION, Call, Violation
from soak.machine import MOUNTS, NO_LEASES_MOUNT, WRITE_BACK_FILE_MOUNTS, Machine
from soak.worker import Task, Worker
from soak.workloads.base import Workload

DIRECTORY = "buffers"
OTHER_MOUNTS = (*MOUNTS, NO_LEASES_MOUNT)
RECORD_SIZES = (100, 5000, 200_000, 1_100_000)
RECORD_SIZE_WEIGHTS = (8, 8, 4, 1)
MAX_RECORD_COUNT = 8
APPENDED_VALUE = 1000
WRITERS_PER_MOUNT = 6
# One file of this many remains for the final reads.
RETENTION_INTERVAL = 20


def get_record_size(key: str) -> int:
    return int(key.rsplit("-", 1)[1])


def read_file(worker: Worker, client: str, key: str, lease_deadline: float | None = None) -> None:
    with worker.record(client, key, "read", arguments=lease_deadline) as call:
        call.value = decode_records((worker.machine.get_path(client) / key).read_bytes(), get_record_size(key))


def append_record(worker: Worker, client: str, key: str) -> None:
    with worker.record(client, key, "write", APPENDED_VALUE):
        with contextlib.closing(FileDevice(worker.machine.get_path(client) / key, os.O_WRONLY | os.O_APPEND)) as file:
            file.write(0, encode_content(APPENDED_VALUE, get_record_size(key)))


def share_file(worker: Worker, holder: str, key: str) -> None:
    record_size = get_record_size(key)
    with worker.record(holder, key, "create") as call:
        file = FileDevice(worker.machine.get_path(holder) / key, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    if call.error:
        return
    lease_deadline = call.start + WRITE_LEASE_DURATION
    for index in range(worker.random.randint(1, MAX_RECORD_COUNT)):
        with worker.record(holder, key, "write" if worker.random.random() < 0.1 else "buffer", index + 1) as call:
            call.open_time = file.open_time
            file.write(index * record_size, encode_content(call.value, record_size))
            if call.is_write:
                os.fsync(file.descriptor)
        if call.error:
            break
        worker.sleep(0.05)
    worker.sleep(0.8)
    if worker.random.randrange(2):
        read_file(worker, worker.random.choice([*OTHER_MOUNTS, *WRITE_BACK_FILE_MOUNTS]), key, lease_deadline)
    has_conflict = False
    if worker.random.randrange(2):
        append_record(worker, worker.random.choice(OTHER_MOUNTS), key)
        has_conflict = time.monotonic() > lease_deadline
    with worker.record(holder, key, "close") as call:
        call.open_time, call.may_have_lost_lease = file.open_time, has_conflict
        file.close()
    read_file(worker, worker.random.choice(OTHER_MOUNTS), key)


def run_writer(holder: str, worker: Worker) -> None:
    file_count = 0
    while worker.sleep(0.1):
        record_size = worker.random.choices(RECORD_SIZES, RECORD_SIZE_WEIGHTS)[0]
        key = f"{DIRECTORY}/{worker.create_unique_value()}-{record_size}"
        share_file(worker, holder, key)
        if file_count % RETENTION_INTERVAL:
            with worker.record(holder, key, "unlink"):
                (worker.machine.get_path(holder) / key).unlink(missing_ok=True)
        file_count += 1


def check_read(read: Call, earlier_calls: list[Call], has_holder_error: bool) -> Violation | None:
    """`arguments` of a read before the close is the time from which the holder may have lost its lease."""
    appends = [call for call in earlier_calls if call.value == APPENDED_VALUE]
    writes = [call for call in earlier_calls if call.action in ("buffer", "write") and call not in appends]
    has_appended_record = read.value[-1:] == [APPENDED_VALUE]
    count = len(read.value) - has_appended_record
    calls = [*earlier_calls, read]
    if read.value[:count] != [write.value for write in writes[:count]] or (has_appended_record and not appends):
        return Violation("atomicity", "the file is not as it was between two of its calls", calls)
    if not has_appended_record and any(not append.error for append in appends):
        return Violation("durability", "another mount's acknowledged record is missing", calls)
    is_closed = any(call.action == "close" and not call.error for call in earlier_calls)
    missing_writes = [write for write in writes[count:] if not write.error]
    if any(is_closed or write.is_write for write in missing_writes):
        return Violation("durability", "a record is missing after a successful fsync or close", calls)
    # Only the holder reads unsaved records, and its close reports their loss.
    saved_reads = [call for call in earlier_calls if call.action == "read" and not call.error
                   and not (has_holder_error and call.client == earlier_calls[0].client)]
    if any(call.value != read.value[:len(call.value)] for call in saved_reads):
        return Violation("durability" if read.machine == FINAL_MACHINE else "monotonicity",
                         "a record that was read earlier is missing", calls)
    if missing_writes and not has_holder_error and read.end < read.arguments:
        return Violation("freshness", "a buffered record is missing while its holder has the write lease", calls)
    return None


class BufferWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        (machine.get_path(MOUNTS[0]) / DIRECTORY).mkdir()

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [partial(run_writer, holder) for holder in WRITE_BACK_FILE_MOUNTS * WRITERS_PER_MOUNT]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for name in os.listdir(worker.machine.get_path(MOUNTS[0]) / DIRECTORY):
            read_file(worker, MOUNTS[0], f"{DIRECTORY}/{name}")

    def check(self, calls: list[Call]) -> list[Violation]:
        calls = sorted(calls, key=lambda call: call.start)
        # A killed holder loses its buffer at once. The availability check decides whether its error was allowed.
        has_holder_error = any(call.action == "close" and call.error for call in calls)
        return [violation for index, call in enumerate(calls) if call.action == "read" and not call.error
                and (violation := check_read(call, calls[:index], has_holder_error))]
