"""Runs `rowan bench record` in the background, and follows the history that it writes."""

import json
import signal
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from harness.cluster import Client, Cluster
from harness.processes import CommandError, wait_until

TIMEOUT_SECONDS = 180


@dataclass
class Call:
    """One line of a history. Its times are those of time.monotonic()."""

    kind: str
    client: Client
    start_time: float
    end_time: float
    is_successful: bool


class Recorder:
    """`options` are those of `rowan bench record`."""

    def __init__(self, cluster: Cluster, clients: Sequence[Client], *options: object) -> None:
        self.cluster = cluster
        # The order in which `rowan bench record` numbers its targets.
        self.clients = sorted(clients, key=lambda client: not client.is_mount)
        self.history_path = cluster.root / "history"
        self._arguments = ["--json", "bench", "record", self.history_path, *options,
                           *(f"--{'mount' if client.is_mount else 'socket'}={client.path}" for client in self.clients)]
        self._calls: list[Call] = []
        self._parsed_size = 0

    def start(self, *options: object) -> None:
        """Returns once every client has read and written. A later run continues the history of the earlier ones."""
        resume = ["--resume"] if self.history_path.exists() else []
        self._process = self.cluster.spawn(*self._arguments, *resume, "--duration=24h", *options)
        self.wait_for_progress()

    def stop(self) -> Any:
        """Ends the run with a read of everything through every client, and returns the report."""
        self._process.send_signal(signal.SIGTERM)
        output, errors = self._process.communicate(timeout=TIMEOUT_SECONDS)
        if self._process.returncode != 0:
            raise CommandError(f"`rowan bench record` exited with {self._process.returncode}: {errors.decode()}")
        return json.loads(output)

    def record_final_reads(self) -> Any:
        return self.cluster.run_json(*self._arguments[1:], "--resume", "--duration=0", "--threads=0")

    def find_violations(self) -> Any:
        result = self.cluster.run("--json", "bench", "check", self.history_path, check=False, timeout=TIMEOUT_SECONDS)
        if not result.stdout:
            raise CommandError(f"`rowan bench check` exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)["violations"]

    def list_calls(self, start_time: float = 0) -> list[Call]:
        """Returns the completed calls that began at or after `start_time`."""
        if self.history_path.exists():
            with self.history_path.open("rb") as history:
                history.seek(self._parsed_size)
                for line in history:
                    if not line.endswith(b"\n"):
                        break
                    self._parsed_size += len(line)
                    self._calls.append(self._parse_call(line.decode()))
        return [call for call in self._calls if call.start_time >= start_time]

    def wait_for_progress(self, clients: Sequence[Client] = ()) -> None:
        """Waits until each of `clients`, by default all, completes a read and a write that begin after this call."""
        start_time = time.monotonic()
        expected = {(client.path, kind) for client in clients or self.clients for kind in ("read", "write")}

        def has_progress() -> bool:
            if self._process.poll() is not None:
                raise CommandError(f"`rowan bench record` has ended: {self._process.communicate()[1].decode()}")
            return expected <= {(call.client.path, call.kind) for call in self.list_calls(start_time)
                                if call.is_successful}

        wait_until(has_progress, "every client has read and written", TIMEOUT_SECONDS)

    def _parse_call(self, line: str) -> Call:
        kind, thread_name, _, start_time, end_time, outcome = line.split(maxsplit=6)[:6]
        target_index = int(thread_name.removeprefix("target-").split(".")[0])
        return Call(kind, self.clients[target_index], int(start_time) / 1e9, int(end_time) / 1e9, outcome == "ok")
