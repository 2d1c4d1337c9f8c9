"""Recorded calls and time windows, stored as JSON lines in one file for each workload and machine.

Times are seconds of one machine's monotonic clock, so they order only the calls of that machine.
"""

import gzip
import json
import math
import threading
from collections.abc import Iterable
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

# The `machine` of the final reads, which follow every call of every machine.
FINAL_MACHINE = -1
FINAL_TIME = 1e12
# The `client` of administrative commands, which report an outage as an error instead of waiting.
ADMINISTRATOR = "administrator"
# How long a write-back mount uses a write lease after it last reached the leader. Other hosts wait 1 s longer.
WRITE_LEASE_DURATION = 4.0


@dataclass(slots=True)
class Call:
    """One operation on `key`. With an `error`, a change may or may not have been applied."""

    machine: int
    client: str
    key: str
    action: str
    start: float
    end: float
    # What was written, or what a read returned.
    value: Any = None
    arguments: Any = None
    error: str = ""
    # When the descriptor that the call uses was opened, if that was before `start`.
    open_time: float | None = None
    # When a buffered write was saved, if that was after `end`.
    save_time: float | None = None
    # Whether another host may have changed the file after this client's write lease had expired.
    may_have_lost_lease: bool = False

    @property
    def is_write(self) -> bool:
        return self.action == "write"

    @property
    def latest_effect_time(self) -> float:
        return math.inf if self.error else self.end


@dataclass(slots=True)
class Window:
    """While it lasts, `clients` may fail ("outage"), lose buffers ("crash"), or must refuse ("isolation", "fence")."""

    machine: int
    kind: str
    clients: list[str]
    start: float
    end: float


@dataclass
class Violation:
    promise: str
    description: str
    calls: list[Call]

    def __str__(self) -> str:
        return "\n    ".join([f"{self.promise}: {self.description}", *(str(call)[:400] for call in self.calls)])


class HistoryWriter:
    """Appends records to NAME.MACHINE.jsonl. Threads may share one."""

    def __init__(self, directory: Path, name: str, machine: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._file = (directory / f"{name}.{'final' if machine == FINAL_MACHINE else machine}.jsonl").open("a")
        self._lock = threading.Lock()

    def append(self, record: Call | Window) -> None:
        line = json.dumps([getattr(record, field.name) for field in fields(record)], separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
            self._file.flush()


def read_records(directory: Path, name: str) -> Iterable[list[Any]]:
    """Yields the fields of each record in the files NAME.*.jsonl and NAME.*.jsonl.gz at any depth of `directory`."""
    for path in sorted(directory.rglob(f"{name}.*.jsonl*")):
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            yield from map(json.loads, file)


def read_calls(directory: Path, name: str) -> list[Call]:
    calls = [Call(*values) for values in read_records(directory, name)]
    for call in calls:
        if call.machine == FINAL_MACHINE:
            call.start += FINAL_TIME
            call.end += FINAL_TIME
    return calls


def read_windows(directory: Path) -> list[Window]:
    return [Window(*values) for values in read_records(directory, "windows")]


def group_by_key(calls: Iterable[Call]) -> list[list[Call]]:
    groups: dict[str, list[Call]] = {}
    for call in calls:
        groups.setdefault(call.key, []).append(call)
    return list(groups.values())


def list_machines(calls: Iterable[Call]) -> list[int]:
    return sorted({call.machine for call in calls} - {FINAL_MACHINE})
