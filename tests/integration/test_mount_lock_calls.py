"""A lock exists exactly from the call that has succeeded until the `close` or unlock that has returned."""

import errno
import fcntl
import os

import pytest

from harness import wait_until
from lock_support import FileUser, can_lock
from mount_support import try_lock


@pytest.mark.parametrize("lock_name", ["flock", "lockf"])
def test_lock_call_that_fails_leaves_no_lock(shots_cluster, lock_name):
    cluster = shots_cluster
    first = cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 2)
    second = cluster.mount("shots", "--gateway", "gateway-1")
    user = FileUser(first.path / "lock")
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)") == 0
    # The request waits in the gateway's socket, and commits after the call has failed.
    cluster.pause_node("gateway-0")
    try:
        assert user.run_statement(f"fcntl.{lock_name}(descriptor, fcntl.LOCK_EX)") == errno.EIO
    finally:
        cluster.resume_node("gateway-0")
    wait_until(lambda: user.run_statement("os.fchmod(descriptor, 0o600)") == 0, "the call's outcome is final")
    with open(second.path / "lock", "r+") as file:
        arguments = (1, 1) if lock_name == "lockf" else ()
        wait_until(lambda: try_lock(getattr(fcntl, lock_name), file, fcntl.LOCK_EX | fcntl.LOCK_NB, *arguments),
                   "the failed call's lock has ended", timeout=20)
        assert not try_lock(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
    user.process.communicate()


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_flock_is_free_on_another_host_once_close_has_returned(shots_cluster, options):
    first, second = (shots_cluster.mount("shots", *options) for _ in range(2))
    (first.path / "cache.h5").touch()
    with open(second.path / "cache.h5") as other_file:
        for _ in range(200):
            with open(first.path / "cache.h5") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
            assert try_lock(fcntl.flock, other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.flock(other_file, fcntl.LOCK_UN)


def test_flock_outlasts_the_close_of_a_duplicate_descriptor(mounts):
    with open(mounts[0] / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        os.close(os.dup(file.fileno()))
        for _ in range(2):  # The first attempt waits for a RELEASE.
            assert not can_lock(mounts[1] / "lock", fcntl.flock)
        os.close(os.dup(file.fileno()))
        fcntl.flock(file, fcntl.LOCK_UN)
        assert can_lock(mounts[1] / "lock", fcntl.flock)
