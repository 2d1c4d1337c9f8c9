"""Shared by the tests of a mount's takeover."""

import errno
import fcntl

import pytest

from harness import Client, wait_until
from lock_support import FileUser, can_lock, pause_mount
from mount_support import expect_errno, try_lock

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


def check_unlock_of_inherited_lost_ranges(client, other, take_over):
    """Locks two ranges before `take_over`, and loses them after it. Calls must fail until both are unlocked."""
    user = FileUser(client.path / "data")
    for offset in (100, 300):
        assert user.run_statement(f"fcntl.lockf(descriptor, fcntl.LOCK_EX, 20, {offset})") == 0
    take_over(client)
    # This call waits until the mount has learned the inherited ranges.
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 500)") == 0
    with pause_mount(client):
        wait_until(lambda: can_lock(other.path / "data", fcntl.lockf), "the session has expired")
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 100)") == 0
    with expect_errno(errno.EIO):
        (client.path / "directory").mkdir()
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 20, 300)") == 0
    (client.path / "directory").mkdir()
