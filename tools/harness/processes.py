"""Running commands, stopping processes and waiting for conditions."""

import errno
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

ROWAN_BINARY = Path(os.environ.get("ROWAN_BINARY", Path(__file__).resolve().parents[2] / "build/release/rowan"))

T = TypeVar("T")


class CommandError(Exception):
    """A `rowan` command exited with a non-zero status."""


def run_rowan(*arguments: object, config: Path | None = None, check: bool = True, timeout: float = 120,
              command_prefix: Sequence[str] = ()) -> subprocess.CompletedProcess[str]:
    """Runs `rowan ARGUMENTS` with ROWAN_CONFIG set to `config`, or unset, and captures its output."""
    environment = {name: value for name, value in os.environ.items() if name != "ROWAN_CONFIG"}
    if config is not None:
        environment["ROWAN_CONFIG"] = str(config)
    words = [str(argument) for argument in arguments]
    result = subprocess.run([*command_prefix, ROWAN_BINARY, *words], env=environment, stdin=subprocess.DEVNULL,
                            capture_output=True, text=True, errors="surrogateescape", timeout=timeout,
                            start_new_session=True)
    if check and result.returncode != 0:
        raise CommandError(f"`rowan {' '.join(words)}` exited with {result.returncode}: {result.stderr.strip()}")
    return result


def wait_until(predicate: Callable[[], T], description: str = "the condition holds", timeout: float = 60) -> T:
    """Returns the first true result of `predicate`, or raises TimeoutError after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout} s while waiting until {description}")
        time.sleep(0.05)
    return result


def is_true_within(predicate: Callable[[], object], timeout: float) -> bool:
    """As `wait_until`, but returns False after `timeout` seconds, so that a caller can assert either result."""
    try:
        return bool(wait_until(predicate, timeout=timeout))
    except TimeoutError:
        return False


def stop_process(pid: int, signal_number: int = signal.SIGKILL, grace_period: float = 10) -> None:
    """Sends the signal, and SIGKILL after `grace_period` seconds. Returns once every thread has exited."""
    try:
        descriptor = os.pidfd_open(pid)
    except OSError as error:
        # Some kernels report EINVAL for a process that is being reaped.
        if error.errno in (errno.ESRCH, errno.EINVAL):
            return
        raise
    try:
        for number in (signal_number, signal.SIGKILL):
            signal.pidfd_send_signal(descriptor, number)
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
            if select.select([descriptor], [], [], grace_period)[0]:
                return
        raise TimeoutError(f"process {pid} is still running {grace_period} s after SIGKILL")
    except ProcessLookupError:
        return
    finally:
        os.close(descriptor)


def find_pid_file_owner(pid_file: Path) -> int | None:
    """Returns the process that holds the pid file's lock, so never a zombie or a reused process id."""
    try:
        with pid_file.open("r+") as file:
            try:
                os.lockf(file.fileno(), os.F_TEST, 0)
            except (BlockingIOError, PermissionError):
                return int(file.read() or 0) or None
    except FileNotFoundError:
        pass
    return None


def find_rowan_processes(directory: Path, binary: Path = ROWAN_BINARY) -> list[int]:
    """Returns the processes of `binary` that have a path below `directory` as an argument."""
    programs = {os.fsencode(binary), os.fsencode(binary.resolve())}
    prefix = os.fsencode(directory) + b"/"
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            program, *arguments = Path("/proc", pid, "cmdline").read_bytes().split(b"\0")
        except OSError:
            continue
        if program in programs and any(argument.startswith(prefix) for argument in arguments):
            pids.append(int(pid))
    return pids
