"""Every mount of every machine races to create the names 1, 2, 3 and so on, and to rename one file.

Each name has exactly one winner. A version is a number of names, which lookups and listings observe.
"""

import contextlib
import os
from collections.abc import Iterator
from functools import partial

from soak.history import Call, Violation
from soak.machine import FILE_MOUNTS, MOUNTS, Machine
from soak.order import Observation, check_version_order
from soak.worker import Task, Worker
from soak.workloads.base import Workload

# In CREATIONS, name N is created by an exclusive call. In RENAMES, the only file is renamed to "N.SUFFIX".
CREATIONS = "creations"
RENAMES = "renames"
NO_LIMIT = 1 << 62


@contextlib.contextmanager
def open_directory(worker: Worker, call: Call) -> Iterator[int]:
    """Opening it first distinguishes an absent name from an absent mount."""
    descriptor = os.open(worker.machine.get_path(call.client) / call.key, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def create_name(number: int, directory: int) -> bool:
    """Returns whether this call was the first for `number`."""
    name = str(number)
    try:
        if number % 4 == 0:
            os.mkdir(name, dir_fd=directory)
        elif number % 4 == 1:
            os.symlink("0", name, dir_fd=directory)
        elif number % 4 == 2:
            os.link("0", name, src_dir_fd=directory, dst_dir_fd=directory)
        else:
            os.close(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory))
    except FileExistsError:
        return False
    return True


def run_creator(client: str, worker: Worker) -> None:
    """Moves to the next number at once after a loss, so that it soon competes for the newest name."""
    number = 1
    while worker.is_running():
        with worker.record(client, CREATIONS, "claim", None, number) as call, open_directory(worker, call) as directory:
            call.value = create_name(number, directory)
            number += 1
        if call.value:
            worker.pace_writes(0.5)


def get_rename_count(name: str) -> int:
    return int(name.split(".")[0])


def run_renamer(client: str, worker: Worker) -> None:
    """Claims the file as a job queue would. A listing that is concurrent with a rename may show no name, or two."""
    while worker.pace_writes(0.1):
        names = []
        with worker.record(client, RENAMES, "find") as call:
            names = call.value = sorted(os.listdir(worker.machine.get_path(client) / RENAMES), key=get_rename_count)
        if not names:
            continue
        number = get_rename_count(names[-1]) + 1
        # Competitors choose the same target for every other number.
        target = f"{number}.{worker.create_unique_value() if number % 2 else 0}"
        worker.sleep(0.1)
        with worker.record(client, RENAMES, "claim", False, number) as call, open_directory(worker, call) as directory:
            with contextlib.suppress(FileNotFoundError):
                os.rename(names[-1], target, src_dir_fd=directory, dst_dir_fd=directory)
                call.value = True


def list_names(worker: Worker, client: str) -> None:
    """Records how many names follow 0 without a gap, and the highest. A listing may skip concurrent creations."""
    with worker.record(client, CREATIONS, "list") as call:
        numbers = sorted(map(int, os.listdir(worker.machine.get_path(client) / CREATIONS)))
        gap_index = next((index for index, number in enumerate(numbers) if index != number), len(numbers))
        call.value = [gap_index - 1, max(numbers, default=0)]


def run_reader(client: str, worker: Worker) -> None:
    number = 1
    while worker.sleep(0.06):
        if worker.random.random() < 0.01:
            list_names(worker, client)
        with worker.record(client, CREATIONS, "lookup", False, number) as call:
            with open_directory(worker, call) as directory, contextlib.suppress(FileNotFoundError):
                os.lstat(str(number), dir_fd=directory)
                call.value = True
                number += 1


def observe_call(call: Call) -> Observation:
    if call.action == "find":
        numbers = [get_rename_count(name) for name in call.value]
        return Observation(call, max(numbers, default=0), min(numbers, default=NO_LIMIT))
    if call.action == "list":
        return Observation(call, call.value[1], call.value[0])
    if call.action == "claim" and call.value:
        return Observation(call, call.arguments, call.arguments - 1)
    if call.action == "claim" or call.value:
        return Observation(call, call.arguments, NO_LIMIT)
    return Observation(call, 0, call.arguments - 1)


def check_winners(claims: list[Call]) -> list[Violation]:
    claims_by_number: dict[int, list[Call]] = {}
    for claim in claims:
        claims_by_number.setdefault(claim.arguments, []).append(claim)
    violations = []
    for number, competitors in claims_by_number.items():
        winners = [claim for claim in competitors if claim.value]
        if len(winners) > 1:
            violations.append(Violation("exclusive names", f"name {number} has {len(winners)} winners", winners))
        elif not winners and not any(claim.error for claim in competitors):
            violations.append(Violation("exactly once", f"every claim of name {number} lost", competitors))
    return violations


class NameWorkload(Workload):
    def prepare(self, machine: Machine, machine_count: int) -> None:
        for key in (CREATIONS, RENAMES):
            (machine.get_path(MOUNTS[0]) / key).mkdir()
            (machine.get_path(MOUNTS[0]) / key / "0").touch()

    def list_tasks(self, machine: Machine) -> list[Task]:
        return [partial(run, client) for run in (run_creator, run_renamer, run_reader) for client in FILE_MOUNTS]

    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        list_names(worker, MOUNTS[0])
        with worker.record(MOUNTS[0], RENAMES, "list") as call:
            numbers = list(map(get_rename_count, os.listdir(worker.machine.get_path(MOUNTS[0]) / RENAMES)))
            call.value = numbers * 2 if len(numbers) == 1 else [-1, 0]

    def check(self, calls: list[Call]) -> list[Violation]:
        return (check_winners([call for call in calls if call.action == "claim"])
                + check_version_order([observe_call(call) for call in calls if not call.error]))
