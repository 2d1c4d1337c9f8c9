"""A series of `rowan nbd --exclusive` servers take one block volume over, each while the previous one is writing."""

import contextlib
import shutil
import threading

from soak.content import decode_content, encode_content
from soak.devices import NbdDevice
from soak.history import Call, Violation
from soak.machine import Machine
from soak.order import find_unwritten_values
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

CLIENT_PREFIX = "exclusive-"
FINAL_CLIENT = f"{CLIENT_PREFIX}0"
BLOCK_SIZE = 20_000


def get_volume(machine_index: int) -> str:
    return f"soak-exclusive-{machine_index}"


def write_block(worker: Worker, client: str, value: int) -> bool:
    with worker.record(client, get_volume(worker.machine.index), "write", value) as call:
        with contextlib.closing(NbdDevice(worker.machine.get_path(client))) as device:
            device.write(0, encode_content(value, BLOCK_SIZE))
    return not call.error


def read_block(worker: Worker, client: str, volume: str) -> None:
    with worker.record(client, volume, "read") as call:
        with contextlib.closing(NbdDevice(worker.machine.get_path(client))) as device:
            call.value = decode_content(device.read(0, BLOCK_SIZE), BLOCK_SIZE)


def write_until_stopped(worker: Worker, client: str, stop: threading.Event) -> None:
    while not stop.wait(0.001):
        write_block(worker, client, worker.create_unique_value())


def remove_server(machine: Machine, name: str) -> None:
    client = machine.clients.pop(name)
    client.stop()
    shutil.rmtree(client.state_directory, ignore_errors=True)


def run_takeovers(worker: Worker) -> None:
    """`arguments` of a takeover is the previous server."""
    volume = get_volume(worker.machine.index)
    previous_client = ""
    server_count = 0
    while worker.sleep(4):
        server_count += 1
        client = f"{CLIENT_PREFIX}{server_count}"
        value = worker.create_unique_value()
        stop = threading.Event()
        previous_writer = threading.Thread(target=write_until_stopped, args=(worker, previous_client, stop))
        if previous_client:
            previous_writer.start()
        with worker.record(client, volume, "take-over", arguments=previous_client) as takeover:
            worker.machine.start_nbd_server(client, volume, "--exclusive")
        if not takeover.error and write_block(worker, client, value):
            worker.sleep(0.5)
            read_block(worker, client, volume)
        stop.set()
        if previous_client:
            previous_writer.join()
            remove_server(worker.machine, previous_client)
        previous_client = client
    if previous_client:
        remove_server(worker.machine, previous_client)


class TakeoverWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for index in range(machine_count):
            machine.run("volume", "create", get_volume(index), "--block", "1M")

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [run_takeovers]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        for index in range(machine_count):
            worker.machine.start_nbd_server(FINAL_CLIENT, get_volume(index))
            read_block(worker, FINAL_CLIENT, get_volume(index))
            remove_server(worker.machine, FINAL_CLIENT)

    def check(self, calls: list[Call]) -> list[Violation]:
        takeovers = {call.arguments: call for call in calls if call.action == "take-over" and not call.error}
        reads, writes = split_calls([call for call in calls if call.action != "take-over"])
        acknowledged = [write for write in writes if not write.error]
        violations = [Violation("exclusive NBD", "a write succeeded after a takeover", [takeovers[write.client], write])
                      for write in acknowledged
                      if write.client in takeovers and write.start > takeovers[write.client].end]
        first_writes = {write.client: write for write in reversed(acknowledged)}
        violations += [Violation("exclusive NBD", "the new server's data changed", [first_writes[read.client], read])
                       for read in reads if read.value != first_writes.get(read.client, read).value]
        return violations + find_unwritten_values(reads, writes)
