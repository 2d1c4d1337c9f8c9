"""Every mount of every machine increments a counter under a lock, so no two may write the same number."""

import contextlib
import fcntl
import struct
import time
from functools import partial

from soak.content import decode_content, encode_content
from soak.devices import FileDevice
from soak.history import Call, Violation
from soak.machine import MOUNTS, NO_LEASES_MOUNT, WRITE_BACK_FILE_MOUNTS, Machine
from soak.order import Observation, check_version_order, find_unwritten_values
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

CONTENDED_KEYS = ("flock", "range-lock")
# Their clients lock in bursts, so that a write-back mount often grants the locks itself, and must hand them back.
DELEGATED_KEYS = ("delegated-flock", "delegated-range-lock")
KEYS = (*CONTENDED_KEYS, *DELEGATED_KEYS)
COUNTER_SIZE = 5000


def set_lock(key: str, file: FileDevice, is_locked: bool) -> None:
    if key.endswith("flock"):
        fcntl.flock(file.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)
    else:
        lock_type = fcntl.F_WRLCK if is_locked else fcntl.F_UNLCK
        fcntl.fcntl(file.descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, 0, 0, COUNTER_SIZE, 0))


def run_incrementer(key: str, client: str, worker: Worker) -> None:
    """`arguments` is a period in which the lock was held, if the write succeeded."""
    while worker.pace_writes(0.02) if key in DELEGATED_KEYS else worker.sleep(0.3):
        with worker.record(client, key, "write") as call:
            with contextlib.closing(FileDevice(worker.machine.get_path(client) / key)) as file:
                set_lock(key, file, True)
                lock_time = time.monotonic()
                call.value = decode_content(file.read(0, COUNTER_SIZE), COUNTER_SIZE) + 1
                worker.sleep(2 if worker.random.random() < 0.02 else 0.02)
                call.arguments = [lock_time, time.monotonic()]
                file.write(0, encode_content(call.value, COUNTER_SIZE))
                if worker.random.randrange(2):
                    set_lock(key, file, False)


def find_overlapping_holders(increments: list[Call]) -> list[Violation]:
    ordered = sorted(increments, key=lambda call: (call.machine, call.arguments))
    return [Violation("locks", "two clients held the lock at once", [first, second])
            for first, second in zip(ordered, ordered[1:])
            if first.machine == second.machine and second.arguments[0] < first.arguments[1]]


class LockWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for key in KEYS:
            (machine.get_path(MOUNTS[0]) / key).write_bytes(encode_content(0, COUNTER_SIZE))

    def list_tasks(self, machine: Machine) -> list[Task]:
        clients = (*MOUNTS, MOUNTS[0], NO_LEASES_MOUNT, *WRITE_BACK_FILE_MOUNTS)
        burst_clients = (MOUNTS[1], *WRITE_BACK_FILE_MOUNTS, WRITE_BACK_FILE_MOUNTS[0])
        return [*(partial(run_incrementer, key, client) for key in CONTENDED_KEYS for client in clients),
                *(partial(run_incrementer, key, client) for key in DELEGATED_KEYS for client in burst_clients)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for key in KEYS:
            with worker.record(MOUNTS[0], key, "read") as call:
                call.value = decode_content((worker.machine.get_path(MOUNTS[0]) / key).read_bytes(), COUNTER_SIZE)

    def check(self, calls: list[Call]) -> list[Violation]:
        reads, writes = split_calls(calls)
        increments = sorted((write for write in writes if not write.error), key=lambda call: int(call.value))
        violations = [Violation("locks", f"two clients wrote the value {first.value}", [first, second])
                      for first, second in zip(increments, increments[1:]) if first.value == second.value]
        written_values = {0} | {write.value for write in writes}
        violations += [Violation("atomicity", f"nobody wrote the value {call.value - 1}", [call])
                       for call in increments if call.value - 1 not in written_values]
        observations = [*(Observation(call, call.value, call.value - 1) for call in increments),
                        *(Observation(call, call.value, call.value) for call in reads)]
        return (violations + find_overlapping_holders(increments) + find_unwritten_values(reads, writes)
                + check_version_order(observations))
