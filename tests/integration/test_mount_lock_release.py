"""Every unlock and close ends its locks in the end, and a signal ends only the calls that it should."""

import errno
import fcntl
import os
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from lock_support import FileUser, can_lock, pause_mount
from mount_support import expect_errno, start_python

# The child locks through a descriptor that its parent keeps.
FORKED_LOCKER = """
import fcntl, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
if os.fork() == 0:
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    print(os.getpid(), flush=True)
    signal.pause()
os.wait()
print(flush=True)
input()
"""


@pytest.fixture
def create_volume_cluster(create_cluster, fuse):
    def create(*options):
        cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, *options)
        cluster.run("volume", "create", "shots")
        return cluster

    return create


def mount_twice(cluster, *options):
    """The first mount depends on gateway-0, and the second on gateway-1."""
    return [cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", *options),
            cluster.mount("shots", "--gateway", "gateway-1")]


def test_lock_of_process_that_is_killed_in_outage_ends(create_volume_cluster):
    cluster = create_volume_cluster()
    first, second = mount_twice(cluster)
    (second.path / "lock").touch()
    parent = start_python(FORKED_LOCKER, first.path / "lock")
    child_pid = int(parent.stdout.readline())
    cluster.kill_nodes("gateway-0")
    os.kill(child_pid, signal.SIGKILL)
    parent.stdout.readline()
    cluster.start_node("gateway-0")
    wait_until(lambda: can_lock(second.path / "lock", fcntl.lockf), "the lock has ended", timeout=30)
    parent.communicate("\n")


def test_close_survives_repeated_crashes(create_volume_cluster):
    cluster = create_volume_cluster()
    first, second = mount_twice(cluster)
    (second.path / "lock").touch()
    user = FileUser(first.path / "other")
    assert user.run_statement(f"file = open('{first.path}/lock'); fcntl.flock(file, fcntl.LOCK_EX)") == 0
    cluster.kill_nodes("gateway-0")
    assert user.run_statement("file.close()") == 0
    for _ in range(5):
        first.kill_server(signal.SIGUSR2)
    cluster.start_node("gateway-0")
    wait_until(lambda: can_lock(second.path / "lock", fcntl.flock), "the lock has ended", timeout=30)


@pytest.mark.parametrize("is_unlinked", [False, True], ids=["range", "unlinked"])
def test_unlock_of_lost_lock_ends_errors(create_volume_cluster, is_unlinked):
    cluster = create_volume_cluster("--set", "meta.session_timeout=10s")
    first, second = mount_twice(cluster)
    sentinel, user = FileUser(first.path / "sentinel"), FileUser(first.path / "data")
    assert sentinel.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)") == 0
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_EX, 20, 100)") == 0
    inode_count = os.statvfs(second.path).f_files
    with open(second.path / "data", "r+b") as other_file:
        if is_unlinked:
            (first.path / "data").unlink()
        with pause_mount(first):
            wait_until(lambda: can_lock(second.path / "sentinel", fcntl.flock), "the session has expired")
            fcntl.lockf(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            other_file.close()
            if is_unlinked:
                wait_until(lambda: os.statvfs(second.path).f_files < inode_count, "the inode is reclaimed")
    assert sentinel.run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)") == 0
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 10, 100)") == 0
    with expect_errno(errno.EIO):
        (first.path / "directory").mkdir()
    assert user.run_statement("fcntl.lockf(descriptor, fcntl.LOCK_UN, 10, 110)") == 0
    (first.path / "directory").mkdir()


def test_handled_signal_ends_lock_wait_in_outage_with_eintr(create_volume_cluster):
    cluster = create_volume_cluster()
    first, second = mount_twice(cluster)
    holder, waiter = FileUser(second.path / "lock"), FileUser(first.path / "lock")
    assert holder.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)") == 0
    assert waiter.run_statement("signal.signal(signal.SIGTERM, lambda *_: None)") == 0
    waiter.start_statement("check(library.flock(descriptor, fcntl.LOCK_EX))")
    waiter.wait_until_blocked()
    time.sleep(4)  # Beyond the age at which a signal ends a change.
    cluster.pause_node("gateway-0")
    time.sleep(0.5)  # Beyond the interval of its polls.
    waiter.process.terminate()
    assert waiter.read_errno() == errno.EINTR


def test_stop_does_not_end_waiting_read(create_volume_cluster):
    cluster = create_volume_cluster()
    reader = FileUser(mount_twice(cluster, "--no-leases")[0].path / "data")
    cluster.pause_node("gateway-0")
    reader.start_statement("check(library.read(descriptor, ctypes.create_string_buffer(1), 1))")
    reader.wait_until_blocked()
    reader.process.send_signal(signal.SIGSTOP)
    time.sleep(4)  # Beyond the age at which a signal ends a query.
    reader.process.send_signal(signal.SIGCONT)
    cluster.resume_node("gateway-0")
    assert reader.read_errno() == 0


def test_signal_that_dumps_core_ends_waiting_write(create_volume_cluster):
    cluster = create_volume_cluster()
    writer = FileUser(mount_twice(cluster)[0].path / "data")
    assert writer.run_statement("import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0))") == 0
    cluster.pause_node("gateway-0")
    writer.start_statement("os.write(descriptor, b'x')")
    writer.wait_until_blocked()
    writer.process.send_signal(signal.SIGXCPU)
    assert writer.process.wait(timeout=20) == -signal.SIGXCPU


def test_close_without_grant_ends_lock_once_grant_returns(create_volume_cluster):
    cluster = create_volume_cluster()
    config = cluster.run_json("access", "issue", "host", cluster.root / "host")["config"]
    cluster.run("access", "grant", "host", "--volume", "shots", "--write")
    first, second = cluster.mount("shots", config=config), cluster.mount("shots")
    user = FileUser(first.path / "lock")
    assert user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)") == 0
    cluster.run("access", "revoke", "host", "--volume", "shots")
    wait_until(lambda: user.run_statement("os.fchmod(descriptor, 0o644)") == errno.EACCES, "the grant has ended")
    user.run_statement("os.close(descriptor)")
    wait_until(lambda: "cannot release a lock" in (first.state_directory / "log").read_text(), "the unlock is refused")
    cluster.run("access", "grant", "host", "--volume", "shots", "--write")
    wait_until(lambda: can_lock(second.path / "lock", fcntl.flock), "the lock has ended", timeout=30)


def test_locks_are_reclaimed_although_that_outlasts_session_timeout(create_volume_cluster):
    cluster = create_volume_cluster("--set", "meta.session_timeout=10s")
    first, second = mount_twice(cluster)
    user = FileUser(first.path / "sentinel")
    assert user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)") == 0
    assert user.run_statement(f"for index in range(600): fcntl.flock(os.open(f'{first.path}/{{index}}', os.O_CREAT), "
                              "fcntl.LOCK_SH)") == 0
    os.kill(first.get_pid(), signal.SIGSTOP)
    wait_until(lambda: can_lock(second.path / "sentinel", fcntl.flock), "the session has expired")
    cluster.run("limit", "set", "admin", "--requests", 40)
    os.kill(first.get_pid(), signal.SIGCONT)
    assert user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)") == 0
    (first.path / "directory").mkdir()
    assert not any(can_lock(second.path / name, fcntl.flock) for name in ("0", "599"))


@pytest.mark.parametrize("fault", ["outage", "restart"])
def test_untaken_locks_survive_a_fault_during_their_reclaim(create_volume_cluster, fault):
    cluster = create_volume_cluster("--set", "meta.session_timeout=10s")
    first = cluster.mount("shots", "--io-timeout", 3)
    second = cluster.mount("shots")
    user = FileUser(first.path / "sentinel")
    assert user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_EX)") == 0
    assert user.run_statement(f"for index in range(200): fcntl.lockf(os.open(f'{first.path}/{{index}}', os.O_CREAT), "
                              "fcntl.LOCK_SH)") == 0
    os.kill(first.get_pid(), signal.SIGSTOP)
    wait_until(lambda: can_lock(second.path / "sentinel", fcntl.flock), "the session has expired")
    cluster.run("limit", "set", "admin", "--requests", 40)  # The reclaim then takes seconds.
    os.kill(first.get_pid(), signal.SIGCONT)
    log_path = first.state_directory / "log"
    with open(second.path / "199") as file:
        query = struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLK, query)[0] == fcntl.F_RDLCK, "a lock is reclaimed", 60)
    if fault == "restart":
        first.kill_server()
    else:
        gateway_names = cluster.list_nodes("gateway")
        for name in gateway_names:
            cluster.pause_node(name)
        time.sleep(4.5)
        for name in gateway_names:
            cluster.resume_node(name)
    cluster.run("limit", "set", "admin", "--requests", 100000)
    wait_until(lambda: "are lost" in log_path.read_text(), "the reclaim ends")
    assert user.run_statement("fcntl.flock(descriptor, fcntl.LOCK_UN)") == 0
    (first.path / "directory").mkdir()
    assert not any(can_lock(second.path / str(index), fcntl.lockf) for index in range(200))


def test_successor_returns_lease_of_saved_file(create_volume_cluster):
    first, second = mount_twice(create_volume_cluster(), "--write-back")
    user = FileUser(first.path / "log")
    assert user.run_statement("os.write(descriptor, b'record'); os.fsync(descriptor)") == 0
    first.kill_server()
    # These commits follow the return.
    for name in ("first", "second"):
        (first.path / name).mkdir()
    with pause_mount(first):
        (second.path / "log").rename(second.path / "log.1")
    assert (second.path / "log.1").read_bytes() == b"record"


def try_flock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def test_late_release_of_a_closed_file_keeps_the_flock_of_the_next(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2)
    cluster.run("volume", "create", "shots")
    local, remote = (cluster.mount("shots", "--gateway", f"gateway-{index}").path for index in range(2))

    def signal_nodes(role, signal_number):
        for index in range(3):
            os.kill(cluster.find_pid(f"{role}-{index}"), signal_number)

    def occupy_lock_queue(descriptor):
        if try_flock(descriptor):
            fcntl.flock(descriptor, fcntl.LOCK_UN)

    cpus = os.sched_getaffinity(0)
    for name in "abc":
        (remote / name).write_bytes(os.urandom(4 << 20))
        probe, bystander, closed = (os.open(root / name, os.O_RDONLY) for root in (remote, local, local))
        fcntl.flock(closed, fcntl.LOCK_EX)
        with ThreadPoolExecutor(2) as executor:
            try:
                # The owner of a flock is the address of the open file, which the next open on that CPU reuses.
                os.sched_setaffinity(0, {min(cpus)})
                signal_nodes("store", signal.SIGSTOP)
                os.posix_fadvise(closed, 0, 1 << 20, os.POSIX_FADV_WILLNEED)  # RELEASE waits for this read.
                time.sleep(0.1)
                os.close(closed)
                reopened = os.open(local / name, os.O_RDONLY)
                signal_nodes("meta", signal.SIGSTOP)
                executor.submit(occupy_lock_queue, bystander)
                time.sleep(0.05)
                locking = executor.submit(fcntl.flock, reopened, fcntl.LOCK_EX)
                time.sleep(0.05)
                signal_nodes("store", signal.SIGCONT)
                time.sleep(0.2)
            finally:
                for role in ("store", "meta"):
                    signal_nodes(role, signal.SIGCONT)
                os.sched_setaffinity(0, cpus)
        locking.result()
        time.sleep(0.5)  # For a wrong unlock to commit.
        assert not try_flock(probe)
        for descriptor in (probe, bystander, reopened):
            os.close(descriptor)


def try_description_lock(descriptor, offset):
    try:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, offset, 1, 0))
    except BlockingIOError:
        return False
    return True


def test_new_open_file_inherits_no_lock_of_a_closed_one_whose_release_is_late(create_volume_cluster):
    cluster = create_volume_cluster()
    local, remote = (mount.path for mount in mount_twice(cluster))
    affinity = os.sched_getaffinity(0)
    for name in ("first", "second", "third"):
        (remote / name).write_bytes(os.urandom(4 << 20))
        probe, old_descriptor = (os.open(root / name, os.O_RDWR) for root in (remote, local))
        assert try_description_lock(old_descriptor, 0)
        with ThreadPoolExecutor() as executor:
            try:
                # The owner of such a lock is the address of the open file, which the kernel reuses on the same CPU.
                os.sched_setaffinity(0, {max(affinity)})
                for store in cluster.list_nodes("store"):
                    cluster.pause_node(store)
                os.posix_fadvise(old_descriptor, 0, 1 << 20, os.POSIX_FADV_WILLNEED)  # It delays the RELEASE.
                time.sleep(0.1)
                os.close(old_descriptor)
                new_descriptor = os.open(local / name, os.O_RDWR)
                new_lock = executor.submit(try_description_lock, new_descriptor, 100)
                time.sleep(0.2)
            finally:
                os.sched_setaffinity(0, affinity)
                for store in cluster.list_nodes("store"):
                    cluster.resume_node(store)
        try:
            assert new_lock.result()
            wait_until(lambda: try_description_lock(probe, 0), "the closed file's lock has ended", timeout=20)
            assert not try_description_lock(probe, 100)
        finally:
            os.close(new_descriptor)
            os.close(probe)
