"""Shared by the tests of file locks."""

import contextlib
import fcntl
import os
import signal
from pathlib import Path

from harness import wait_until
from mount_support import start_python, try_lock

# Runs each line of its input. It prints the errno, or 0.
INTERPRETER = """
import ctypes, fcntl, os, signal, sys
library = ctypes.CDLL(None, use_errno=True)
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
def check(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
for line in sys.stdin:
    try:
        exec(line)
        print(0, flush=True)
    except OSError as error:
        print(error.errno, flush=True)
"""


class FileUser:
    """A process with one open file. The test's own descriptors would be closed by each of its children."""

    def __init__(self, path):
        self.process = start_python(INTERPRETER, path)
        assert self.run_statement("pass") == 0

    def start_statement(self, statement):
        self.process.stdin.write(statement + "\n")

    def read_errno(self):
        return int(self.process.stdout.readline())

    def run_statement(self, statement):
        self.start_statement(statement)
        return self.read_errno()

    def wait_until_blocked(self):
        wait_until(lambda: "request" in Path(f"/proc/{self.process.pid}/wchan").read_text(), "the call waits")


@contextlib.contextmanager
def pause_mount(mount):
    process_id = mount.get_pid()
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def can_lock(path, lock_function, operation=fcntl.LOCK_EX):
    with open(path, "r+") as file:
        return try_lock(lock_function, file, operation | fcntl.LOCK_NB)
