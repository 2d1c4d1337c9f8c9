"""Checks a recorded history: each workload's own conditions, and those on errors and refusals that all share."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from soak.history import (ADMINISTRATOR, FINAL_MACHINE, WRITE_LEASE_DURATION, Call, Violation, Window, group_by_key,
                          read_calls, read_windows)
from soak.machine import NO_FAILOVER_MOUNT, SHORT_TIMEOUT_MOUNT, WRITE_BACK_MOUNTS
from soak.recording import WORKER_FAILURE
from soak.workloads import WORKLOADS
from soak.workloads.takeovers import CLIENT_PREFIX

# How long an isolated client may answer reads under its leases.
LEASE_DURATION = 0.64
MAX_PRINTED_VIOLATION_COUNT = 3
PROCESS_COUNT = 4


@dataclass
class Report:
    workload: str
    call_count: int
    error_counts: Counter[str]
    violations: list[Violation]

    def __str__(self) -> str:
        lines = [f"{self.workload}: {self.call_count} calls, {len(self.violations)} violations, "
                 f"errors: {dict(self.error_counts.most_common(6))}"]
        for promise, count in Counter(violation.promise for violation in self.violations).items():
            examples = [violation for violation in self.violations if violation.promise == promise]
            lines += [f"  VIOLATION (1 of {count}) {example}" for example in examples[:MAX_PRINTED_VIOLATION_COUNT]]
        return "\n".join(lines)


def is_error_expected(call: Call, windows: list[Window]) -> bool:
    if call.client == ADMINISTRATOR or call.client.startswith(CLIENT_PREFIX):
        return call.machine != FINAL_MACHINE
    if call.error == "EIO" and (call.client in (NO_FAILOVER_MOUNT, SHORT_TIMEOUT_MOUNT) or call.may_have_lost_lease):
        return True
    kinds = ("outage", "crash") if call.error == "EIO" else ("outage",)
    return any(window.kind in kinds and window.machine == call.machine and call.client in window.clients
               and window.start <= call.end and min(call.start, call.open_time or call.start) <= window.end
               for window in windows)


def find_unexpected_errors(calls: list[Call], windows: list[Window]) -> list[Violation]:
    """No fault shorter than --io-timeout may reach an application as an error, unless it kills that client."""
    return [Violation("availability", call.error, [call]) for call in calls
            if call.error and not is_error_expected(call, windows)]


def find_missing_refusals(calls: list[Call], windows: list[Window]) -> list[Violation]:
    """Finds the calls that succeeded entirely within a window in which their client had to refuse them."""
    violations = []
    # Closing a file whose changes are already saved needs no server.
    successes = [call for call in calls if not call.error and call.action != "close"]
    for window in (window for window in windows if window.kind in ("isolation", "fence")):
        for call in successes:
            if (window.start < call.start and (call.save_time or call.end) < window.end
                    and call.machine == window.machine and call.client in window.clients):
                lease_duration = WRITE_LEASE_DURATION if call.client in WRITE_BACK_MOUNTS else LEASE_DURATION
                if call.is_write or (call.action == "claim" and call.value):
                    promise = "fencing" if window.kind == "fence" else "minority refusal"
                    violations.append(Violation(promise, f"a change succeeded during {window}", [call]))
                elif window.kind == "isolation" and call.start > window.start + lease_duration:
                    violations.append(Violation("minority refusal", f"a read succeeded during {window}", [call]))
    return violations


def find_missing_coverage(calls: list[Call]) -> list[Violation]:
    """A history without successful calls, or without final reads, would satisfy every other check."""
    machines = {call.machine for call in calls if not call.error}
    if FINAL_MACHINE in machines and len(machines) > 1:
        return []
    return [Violation("coverage", f"only the machines {sorted(machines)} have successful calls", [])]


def check_calls(name: str, calls: list[Call], windows: list[Window]) -> list[Violation]:
    violations = find_missing_coverage(calls) + find_unexpected_errors(calls, windows)
    violations += find_missing_refusals(calls, windows)
    for key_calls in group_by_key(call for call in calls if call.client != WORKER_FAILURE):
        violations += WORKLOADS[name].check(key_calls)
    return violations


def check_workload(history_directory: Path, name: str) -> Report:
    calls = read_calls(history_directory, name)
    error_counts = Counter(f"{call.client.rstrip('-0123456789')} {call.error[-60:]}" for call in calls if call.error)
    return Report(name, len(calls), error_counts, check_calls(name, calls, read_windows(history_directory)))


def check_history(history_directory: Path) -> bool:
    """Prints a report for each workload, and returns whether none has a violation."""
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        reports = list(executor.map(partial(check_workload, history_directory), WORKLOADS))
    violation_count = sum(len(report.violations) for report in reports)
    print(*reports, f"History: {sum(report.call_count for report in reports)} calls, {violation_count} violations",
          sep="\n", flush=True)
    return violation_count == 0
