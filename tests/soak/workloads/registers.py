"""Every client of every machine overwrites and reads the same unaligned ranges, which must be linearizable.

Values are unique, so Gibbons and Korach's zone condition decides linearizability without a search.
"""

import bisect
import math
from dataclasses import dataclass
from functools import partial

from soak.content import decode_content, encode_content
from soak.history import FINAL_MACHINE, Call, Violation, list_machines
from soak.machine import FILE_MOUNTS, MOUNTS, NBD_SERVERS, Machine
from soak.order import find_unwritten_values, name_order_promise
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

# Offset and length, by name. Each is a file of its own, and a range of the block volume.
REGISTERS = {"small": (4000, 200), "medium": (250_001, 70_000), "large": ((1 << 20) - 77, 1 << 20)}
REGISTER_WEIGHTS = (12, 6, 1)
REGISTER_AREA_SIZE = 4 << 20


def get_key(client: str, register: str) -> str:
    return f"{'block' if client in NBD_SERVERS else 'file'}-{register}"


def choose_register(worker: Worker) -> str:
    return worker.random.choices(list(REGISTERS), REGISTER_WEIGHTS)[0]


def read_register(worker: Worker, client: str, register: str) -> None:
    offset, length = REGISTERS[register]
    with worker.record(client, get_key(client, register), "read") as call:
        call.value = decode_content(worker.get_device(call, f"registers/{register}").read(offset, length), length)


def run_reader(client: str, worker: Worker) -> None:
    while worker.sleep(0.05):
        read_register(worker, client, choose_register(worker))


def run_writer(client: str, worker: Worker) -> None:
    while worker.pace_writes(0.05):
        register = choose_register(worker)
        offset, length = REGISTERS[register]
        with worker.record(client, get_key(client, register), "write", worker.create_unique_value()) as call:
            worker.get_device(call, f"registers/{register}").write(offset, encode_content(call.value, length))


@dataclass(slots=True)
class Zone:
    """The write of one value and its reads. If `first_end < last_start`, it was current throughout that interval."""

    first_end: float
    first_call: Call
    last_start: float
    last_call: Call

    def add_read(self, read: Call) -> None:
        if read.end < self.first_end:
            self.first_end, self.first_call = read.end, read
        if read.start > self.last_start:
            self.last_start, self.last_call = read.start, read


def build_write_zones(writes: list[Call], machine: int) -> dict[int, Zone]:
    """Another machine's write may apply at any time. A failed one may at any time after its start."""
    return {write.value: Zone(write.latest_effect_time, write, write.start, write) if write.machine == machine
            else Zone(math.inf, write, -math.inf, write) for write in writes}


def find_replayed_writes(reads: list[Call], writes: list[Call]) -> list[Violation]:
    """A failed write must not be visible after a later write of its client was acknowledged."""
    next_writes: dict[tuple[int, str], Call] = {}
    successors: dict[int, Call] = {}
    for write in sorted(writes, key=lambda call: call.start, reverse=True):
        if not write.error:
            next_writes[write.machine, write.client] = write
        elif (write.machine, write.client) in next_writes:
            successors[write.value] = next_writes[write.machine, write.client]
    return [Violation("exactly once", "a failed write is visible after its client's next write", [successor, read])
            for read in reads if (successor := successors.get(read.value))
            and read.machine in (successor.machine, FINAL_MACHINE) and read.start > successor.end]


def check_zones(reads: list[Call], writes: list[Call], machine: int) -> list[Violation]:
    zones = build_write_zones(writes, machine)
    initial_write = Call(machine, "", "", "write", -math.inf, -math.inf, 0)
    zones[0] = Zone(-math.inf, initial_write, -math.inf, initial_write)
    read_values = set()
    for read in reads:
        if read.machine in (machine, FINAL_MACHINE) and read.value in zones:
            zones[read.value].add_read(read)
            read_values.add(read.value)
    applied = [zone for value, zone in zones.items() if value in read_values or not zone.first_call.error]
    forward = sorted((zone for zone in applied if zone.first_end < zone.last_start), key=lambda zone: zone.first_end)
    conflicts = [(older, newer) for older, newer in zip(forward, forward[1:]) if newer.first_end < older.last_start]
    for zone in applied:
        index = bisect.bisect_left(forward, zone.last_start, key=lambda other: other.first_end) - 1
        if index >= 0 and zone.last_start <= zone.first_end < forward[index].last_start:
            conflicts.append((forward[index], zone))
    return [Violation(name_order_promise(newer.first_call, older.last_call),
                      f"value {older.last_call.value} was current both before and after value {newer.last_call.value}",
                      [older.first_call, newer.first_call, newer.last_call, older.last_call])
            for older, newer in conflicts]


class RegisterWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        directory = machine.get_path(MOUNTS[0]) / "registers"
        directory.mkdir()
        for register in REGISTERS:
            with (directory / register).open("wb") as file:
                file.truncate(REGISTER_AREA_SIZE)

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [partial(run, client) for client in (*FILE_MOUNTS, *NBD_SERVERS) for run in (run_reader, run_writer)]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for register in REGISTERS:
            read_register(worker, MOUNTS[0], register)
            read_register(worker, NBD_SERVERS[0], register)

    def check(self, calls: list[Call]) -> list[Violation]:
        reads, writes = split_calls(calls)
        violations = find_unwritten_values(reads, writes) + find_replayed_writes(reads, writes)
        for machine in list_machines(calls):
            violations += check_zones(reads, writes, machine)
        return violations
