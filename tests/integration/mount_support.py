"""System calls and process helpers that the tests of mounts share."""

import concurrent.futures
import contextlib
import ctypes
import errno
import os
import subprocess
import sys
import time

import pytest

from harness import ROWAN_BINARY, wait_until

MIB = 1 << 20
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
# Above the time for which an inode must be unchanged before it is leased.
QUIET_SECONDS = 2.5
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def skip_under_thread_sanitizer(reason):
    if b"__tsan_init" in ROWAN_BINARY.read_bytes():
        pytest.skip(f"under ThreadSanitizer, {reason}")


def run(*command, timeout=600, **options):
    return subprocess.run([str(word) for word in command], check=True, timeout=timeout, **options)


def run_as_user(script, directory, groups="--clear-groups"):
    command = ["setpriv", "--reuid=1000", "--regid=1000", groups, "sh", "-c", script]
    return subprocess.run(command, cwd=directory, capture_output=True, timeout=60).returncode == 0


def run_concurrently(*functions):
    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        return [future.result() for future in [executor.submit(function) for function in functions]]


def start_python(script, *arguments):
    command = [sys.executable, "-c", script, *map(str, arguments)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


READERS_SCRIPT = """import concurrent.futures, os, sys
def read_mebibyte(path, offset):
    assert len(os.pread(os.open(path, os.O_RDONLY), 1 << 20, int(offset))) == 1 << 20
list(concurrent.futures.ThreadPoolExecutor(len(sys.argv)).map(read_mebibyte, sys.argv[1::2], sys.argv[2::2]))"""


@contextlib.contextmanager
def start_readers(paths_and_offsets):
    """Yields a process that reads 1 MiB at each (path, offset) concurrently.

    It is killed but not awaited, because a read that the mount has not answered delays its exit.
    """
    process = start_python(READERS_SCRIPT, *(value for pair in paths_and_offsets for value in pair))
    try:
        yield process
    finally:
        process.kill()


def succeeds_within(process, timeout):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout) == 0
    return False


@contextlib.contextmanager
def expect_errno(number):
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == number


def write_until_error(path, expected_errno=errno.EDQUOT, user_id=-1):
    """Returns the number of bytes that `write` has accepted, all of which must be saved."""
    byte_count = 0
    with open(path, "wb", buffering=0) as file:
        os.fchown(file.fileno(), user_id, -1)
        with expect_errno(expected_errno):
            while byte_count < 1024 * MIB:
                byte_count += file.write(bytes(MIB // 16))
    assert path.stat().st_size == byte_count
    return byte_count


def rename_with_flags(source, target, flags):
    if ctypes.CDLL(None, use_errno=True).renameat2(-100, bytes(source), -100, bytes(target), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


def try_lock(lock_function, *arguments):
    try:
        lock_function(*arguments)
    except BlockingIOError:
        return False
    return True


def acquire_leases(read_function):
    """Repeats the reads of `read_function` until a mount would answer them from its cache."""
    read_function()
    time.sleep(QUIET_SECONDS)
    for _ in range(3):
        read_function()
        time.sleep(0.05)


def wait_for_causes(cluster, expected_causes, volume="assets"):
    def get_causes():
        return {entry["path"]: entry["cause"] for entry in cluster.run_json("volume", "unfinished", volume)}

    wait_until(lambda: get_causes() == expected_causes, f"the unfinished files are {expected_causes}")
