"""The interface of a workload: its calls, and the check of their history."""

from abc import ABC, abstractmethod

from soak.history import Call, Violation
from soak.machine import Machine
from soak.worker import Task, Worker


class Workload(ABC):
    @abstractmethod
    def prepare(self, machine: Machine, machine_count: int) -> None:
        """Creates the files for all machines. It runs once, before any fault."""

    @abstractmethod
    def list_tasks(self, machine: Machine) -> list[Task]:
        """Returns the loops that run concurrently on `machine`, one thread each."""

    @abstractmethod
    def read_final_state(self, worker: Worker, machine_count: int) -> None:
        """Reads every key once, after all machines have stopped."""

    @abstractmethod
    def check(self, calls: list[Call]) -> list[Violation]:
        """Checks the calls of all machines on one key."""


def split_calls(calls: list[Call]) -> tuple[list[Call], list[Call]]:
    """Returns the successful reads, and all writes."""
    return [call for call in calls if not call.is_write and not call.error], [call for call in calls if call.is_write]
