"""What one thread of a workload uses to make and record its calls."""

import contextlib
import errno
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from harness import CommandError
from soak.devices import Device, FileDevice, NbdDevice
from soak.history import WRITE_LEASE_DURATION, Call, HistoryWriter
from soak.machine import NBD_SERVERS, WRITE_BACK_MOUNTS, Machine

ERROR_DELAY = 0.1
# Longer than the 2 s without a change after which a lease is granted.
MAX_IDLE_PERIOD = 3.0
MAX_BUSY_PERIOD = 2.0
MAX_BUFFERED_PERIOD = 0.1
# Other hosts wait at least this long for a write that was buffered at the last moment of its lease.
WRITE_LEASE_MARGIN = 1.0


class Worker:
    def __init__(self, machine: Machine, history: HistoryWriter, index: int, seed: str, stop: threading.Event) -> None:
        self.machine = machine
        self.random = random.Random(seed)
        self._history = history
        self._stop = stop
        self._last_value = (machine.index + 1) * 10 ** 12 + index * 10 ** 9
        self._busy_until = 0.0
        self._client = ""
        self._devices: dict[tuple[str, str], Device] = {}
        # The file that the current call changes through a write-back mount.
        self._buffered_file: FileDevice | None = None
        # By client and key, the start of the last write that was saved.
        self._contact_times: dict[tuple[str, str], float] = {}

    def is_running(self) -> bool:
        return not self._stop.is_set()

    def sleep(self, max_seconds: float) -> bool:
        """Waits a random time up to `max_seconds`, and returns whether the workload continues."""
        return not self._stop.wait(self.random.uniform(0, max_seconds))

    def pace_writes(self, max_seconds: float) -> bool:
        """As `sleep`, but with idle periods, so that leases are granted and the next write must revoke them."""
        if time.monotonic() < self._busy_until:
            return self.sleep(max_seconds)
        self.sleep(MAX_IDLE_PERIOD)
        self._busy_until = time.monotonic() + self.random.uniform(0, MAX_BUSY_PERIOD) * self.random.randrange(2)
        return self.is_running()

    def choose_client(self, names: Sequence[str]) -> str:
        """Mostly repeats the last choice, so that a writer rarely moves to a client that a fault has stalled."""
        if self._client not in names or self.random.random() < 0.05:
            self._client = self.random.choice(names)
        return self._client

    def create_unique_value(self) -> int:
        self._last_value += 1
        return self._last_value

    def append_call(self, call: Call) -> None:
        self._history.append(call)

    @contextlib.contextmanager
    def record(self, client: str, key: str, action: str, value: Any = None, arguments: Any = None) -> Iterator[Call]:
        """Records the block as one call. An I/O or command error ends the block, and is stored in the call."""
        call = Call(self.machine.index, client, key, action, round(time.monotonic() - 1e-6, 6), 0, value, arguments)
        self._buffered_file = None
        try:
            yield call
            self._save_buffered_write(call)
        except OSError as error:
            call.error = errno.errorcode.get(error.errno or 0, str(error))
        except (CommandError, subprocess.TimeoutExpired) as error:
            call.error = str(error)
        call.end = call.end or round(time.monotonic() + 1e-6, 6)
        if self._buffered_file:
            call.may_have_lost_lease = call.end > self._get_lease_deadline(call)
        self._history.append(call)
        if call.error:
            self.close_devices()
            time.sleep(ERROR_DELAY)

    def write_until_acknowledged(self, client: str, key: str, value: Any, write: Callable[[Call], object],
                                 arguments: Any = None) -> bool:
        """Repeats an idempotent change through one client. A failed attempt must not apply after the last one."""
        while True:
            with self.record(client, key, "write", value, arguments) as call:
                write(call)
            if not call.error or not self.is_running():
                return not call.error

    def get_device(self, call: Call, path: str, flags: int = os.O_RDWR) -> Device:
        """Returns `path` in the mount `call.client`, or its NBD export. Mostly it is open from an earlier call."""
        if self.random.random() < 0.02:
            self.close_devices()
        is_write_back = call.client in WRITE_BACK_MOUNTS
        if is_write_back and not call.is_write:
            # A write-back error lasts until the last writable descriptor is closed.
            flags = os.O_RDONLY
        if (call.client, path) not in self._devices:
            root = self.machine.get_path(call.client)
            is_nbd = call.client in NBD_SERVERS
            self._devices[call.client, path] = NbdDevice(root) if is_nbd else FileDevice(root / path, flags)
        device = self._devices[call.client, path]
        call.open_time = round(device.open_time, 3)
        if is_write_back and call.is_write and isinstance(device, FileDevice):
            self._buffered_file = device
        return device

    def close_devices(self) -> None:
        while self._devices:
            # The devices may belong to other clients than the current call. Workloads that depend on close record it.
            with contextlib.suppress(OSError):
                self._devices.popitem()[1].close()

    def _get_lease_deadline(self, write: Call) -> float:
        """Returns the earliest time at which other hosts may proceed without `write`."""
        return max(self._contact_times.get((write.client, write.key), 0) + WRITE_LEASE_DURATION,
                   write.start + WRITE_LEASE_MARGIN)

    def _save_buffered_write(self, call: Call) -> None:
        """A write that is saved within its lease must be visible from its return, and any other from that of fsync."""
        if not self._buffered_file:
            return
        return_time = time.monotonic()
        self.sleep(MAX_BUFFERED_PERIOD)
        os.fsync(self._buffered_file.descriptor)
        if (save_time := time.monotonic()) < self._get_lease_deadline(call):
            call.end, call.save_time = return_time, save_time
        self._contact_times[call.client, call.key] = call.start


Task = Callable[[Worker], None]
