"""A thread waits for a POSIX lock through a descriptor that another thread closes."""

import contextlib
import errno
from pathlib import Path

import pytest

from harness import wait_until
from lock_support import FileUser

KEEPS_LOCK = pytest.mark.xfail(reason="lock7-1: the kernel does not report that it has undone the grant",
                               raises=AssertionError)
TRY_LOCK_STATEMENT = "fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)"


def start_lock_wait(cluster, has_duplicate, waiter_mount=None):
    """Returns the holder, and a process of another host whose second thread waits for the lock."""
    holder = FileUser(cluster.mount("shots").path / "lock")
    waiter = FileUser((waiter_mount or cluster.mount("shots")).path / "lock")
    holder.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_EX)")
    if has_duplicate:
        waiter.run_statement("duplicate = os.dup(descriptor)")
    waiter.run_statement("import concurrent.futures; executor = concurrent.futures.ThreadPoolExecutor(); "
                         "call = executor.submit(fcntl.lockf, descriptor, fcntl.LOCK_EX)")
    threads = Path(f"/proc/{waiter.process.pid}/task")
    wait_until(lambda: any("request" in path.read_text() for path in threads.glob("*/wchan")), "the call waits")
    return holder, waiter


@pytest.mark.parametrize("has_duplicate, is_replaced",
                         [(False, False), (True, False), pytest.param(True, True, marks=KEEPS_LOCK)])
def test_waiter_whose_descriptor_is_closed_keeps_no_lock(shots_cluster, has_duplicate, is_replaced):
    holder, waiter = start_lock_wait(shots_cluster, has_duplicate)
    waiter.run_statement("os.dup2(os.open(sys.argv[1], os.O_RDWR), descriptor)" if is_replaced
                         else "os.close(descriptor); os.open(sys.argv[1], os.O_RDWR)" if has_duplicate
                         else "os.close(descriptor)")
    holder.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN)")
    assert waiter.run_statement("call.result()") == errno.EBADF
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: holder.run_statement(TRY_LOCK_STATEMENT) == 0, "the lock is free", 3 if is_replaced else 30)
    assert holder.run_statement(TRY_LOCK_STATEMENT) == 0


def test_waiter_gets_its_lock_after_the_close_of_a_duplicate(shots_cluster):
    holder, waiter = start_lock_wait(shots_cluster, has_duplicate=True)
    waiter.run_statement("os.close(duplicate)")
    holder.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN)")
    assert waiter.run_statement("call.result()") == 0
    assert holder.run_statement(TRY_LOCK_STATEMENT) == errno.EAGAIN


@pytest.mark.parametrize("closed_name, expected_errno, probe_errno",
                         [("descriptor", errno.EBADF, 0), ("duplicate", 0, errno.EAGAIN)])
def test_waiter_has_the_lock_only_if_it_succeeds_after_a_takeover(shots_cluster, closed_name, expected_errno,
                                                                  probe_errno):
    mount = shots_cluster.mount("shots")
    holder, waiter = start_lock_wait(shots_cluster, has_duplicate=True, waiter_mount=mount)
    waiter.run_statement(f"os.close({closed_name})")
    mount.start()
    # The successor has repeated the waiter's request before it gets this one.
    assert FileUser(mount.path / "lock").run_statement(TRY_LOCK_STATEMENT) == errno.EAGAIN
    holder.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN)")
    assert waiter.run_statement("call.result()") == expected_errno
    assert holder.run_statement(TRY_LOCK_STATEMENT) == probe_errno
