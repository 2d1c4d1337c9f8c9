"""Each mount changes and then removes one new file after another. The final read lists the volume's audit trail.

The value of a change is the action and the path of its record, which no other change has.
"""

import os
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from soak.history import ADMINISTRATOR, Call, Violation
from soak.machine import FILE_MOUNTS, FILE_VOLUME, MOUNTS, Machine
from soak.order import Observation, check_version_order
from soak.worker import Task, Worker
from soak.workloads.base import Workload, split_calls

DIRECTORY = "audits"


def change_mode(path: Path) -> None:
    """A write-back mount may buffer the change, and its record, until `fsync`."""
    with path.open("r+b", buffering=0) as file:
        os.fchmod(file.fileno(), 0o640)
        os.fsync(file.fileno())


def change_new_file(worker: Worker, client: str) -> None:
    """Stops at the first error, after which the file's state is unknown."""
    name = f"{DIRECTORY}/{worker.create_unique_value()}"
    path = worker.machine.get_path(client) / name
    new_path = path.with_suffix(".renamed")
    with worker.record(client, DIRECTORY, "write") as call:
        path.touch(0o600, exist_ok=False)
    changes: list[tuple[str, Callable[[], object]]] = [
        (f"chmod /{name}", partial(change_mode, path)),
        (f"truncate /{name}", partial(os.truncate, path, 100)),
        (f"rename /{name}", partial(path.rename, new_path)),
        (f"remove /{name}.renamed", new_path.unlink)]
    for value, change in changes:
        if call.error:
            return
        with worker.record(client, DIRECTORY, "write", value) as call:
            change()


def run_writer(client: str, worker: Worker) -> None:
    while worker.sleep(0.2):
        change_new_file(worker, client)


def check_trail(trail: Call, changes: list[Call]) -> list[Violation]:
    record_counts = Counter(trail.value)
    indexes = {value: index for index, value in enumerate(trail.value)}
    violations, observations = [], []
    for change in changes:
        record_count = record_counts.pop(change.value, 0)
        if record_count > 1 or (record_count == 0 and not change.error):
            violations.append(Violation("exactly once", f"the change has {record_count} audit records", [change]))
        elif not change.error:
            observations.append(Observation(change, indexes[change.value], indexes[change.value]))
    violations += [Violation("exactly once", f"no call has the audit record {value!r}", []) for value in record_counts]
    return violations + check_version_order(observations)


class AuditWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        (machine.get_path(MOUNTS[0]) / DIRECTORY).mkdir()

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [partial(run_writer, client) for client in FILE_MOUNTS]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        with worker.record(ADMINISTRATOR, DIRECTORY, "list") as call:
            records = worker.machine.run_json("volume", "audit", FILE_VOLUME, "--path", DIRECTORY)["records"]
            call.value = [f"{record['action']} {record['path']}" for record in records]

    def check(self, calls: list[Call]) -> list[Violation]:
        trails, writes = split_calls(calls)
        changes = [write for write in writes if write.value]
        return [violation for trail in trails for violation in check_trail(trail, changes)]
