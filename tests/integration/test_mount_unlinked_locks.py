"""The lock on a removed file, which the volume reclaims while the holder's session is expired."""

import errno
import fcntl
import os
import signal

import pytest

from harness import wait_until
from lock_support import FileUser, can_lock
from mount_support import expect_errno


@pytest.mark.parametrize(("options", "is_taken"), [([], False), (["--write-back"], False), ([], True)],
                         ids=["default", "write-back", "taken"])
def test_lock_on_unlinked_file_is_lost_only_if_another_host_takes_it(create_cluster, fuse, options, is_taken):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    first, second = cluster.mount("shots", *options), cluster.mount("shots")
    sentinel, user = FileUser(first.path / "sentinel"), FileUser(first.path / "data")
    for holder in (sentinel, user):
        holder.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)")
    assert not can_lock(second.path / "sentinel", fcntl.flock)
    inode_count = os.statvfs(second.path).f_files
    process_id = first.get_pid()
    try:
        with open(second.path / "data", "rb") as other_file:
            (first.path / "data").unlink()
            os.kill(process_id, signal.SIGSTOP)
            wait_until(lambda: can_lock(second.path / "sentinel", fcntl.flock), "the session has expired")
            if is_taken:
                fcntl.flock(other_file, fcntl.LOCK_EX)
        wait_until(lambda: os.statvfs(second.path).f_files < inode_count, "the volume has reclaimed the inode")
    finally:
        os.kill(process_id, signal.SIGCONT)
    sentinel.run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)")
    if is_taken:
        with expect_errno(errno.EIO):
            (first.path / "while-lost").mkdir()
    else:
        (first.path / "while-locked").mkdir()
    user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)")
    (first.path / "after-unlock").mkdir()
