"""Shared by the tests of a mount's takeover."""

import fcntl

import pytest

from harness import Client
from mount_support import try_lock

RESTARTS = pytest.mark.parametrize("restart", [Client.start, Client.kill_server], ids=["replaced", "killed"])

# Each step fails, or leaves a wrong file, if it applies twice or not at all.
CHANGING_SCRIPT = """
import os, select, sys
os.mkdir(sys.argv[1])
os.chdir(sys.argv[1])
log = os.open("log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
print("started", flush=True)
count = 0
# The pause bounds the size of the log.
while count < 2 or not select.select([0], [], [], int(sys.argv[2]) / 5e6)[0]:
    os.write(log, b"%d\\n" % count * int(sys.argv[2]))
    os.mkdir("directory")
    os.close(os.open("directory/a", os.O_CREAT | os.O_EXCL | os.O_WRONLY))
    os.link("directory/a", "directory/b")
    os.rename("directory/a", "c")
    for path in ("directory/b", "c"):
        os.unlink(path)
    os.rmdir("directory")
    count += 1
print(count)
"""


def is_locked(path):
    with open(path, "r+b") as file:
        return [not try_lock(lock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) for lock in (fcntl.flock, fcntl.lockf)]
