"""The reply to this host's change does not undo the kernel's update for a later change of another host."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from mount_support import requires_root
from page_cache_support import LIBC, PAGE, USER_ID, act_as_user, create_unreadable_buffer, map_beyond_end
from system_call_support import IOCB_CMD_PWRITEV, create_asynchronous_call

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, STATX_SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


@pytest.fixture
def clients(shots_cluster):
    """The local host, the remote host, and one that delays replies."""
    clients = [shots_cluster.mount("shots", "--gateway", f"gateway-{index}") for index in range(3)]
    (clients[0].path / "file").write_bytes(b"a" * 3000)
    return clients


@contextlib.contextmanager
def delay_reply(client, change):
    """Runs `change` beside the body. Its reply waits for `client`, which is stopped while it watches the file."""
    with open(client.path / "file", "rb"), ThreadPoolExecutor(1) as executor:
        os.kill(client.get_pid(), signal.SIGSTOP)
        try:
            result = executor.submit(change)
            yield
            result.result()
        finally:
            os.kill(client.get_pid(), signal.SIGCONT)


def read_cached_size(file):
    """The size that the kernel uses without a request."""
    status = ctypes.create_string_buffer(256)
    assert LIBC.statx(file.fileno(), b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status) == 0
    return ctypes.c_uint64.from_buffer(status, STATX_SIZE_OFFSET).value


def append_during_truncation(clients, local):
    with open(clients[1].path / "file", "ab", 0) as remote, delay_reply(clients[2], lambda: local.truncate(100)):
        wait_until(lambda: os.fstat(remote.fileno()).st_size == 100, "the truncation has committed")
        remote.write(b"b" * 1000)


def test_sendfile_has_an_append_that_overtakes_a_truncation(clients):
    with open(clients[0].path / "file", "r+b", 0) as local, open(os.devnull, "wb") as sink:
        append_during_truncation(clients, local)
        wait_until(lambda: os.sendfile(sink.fileno(), local.fileno(), 0, PAGE) == 1100, "sendfile has the append")


def test_mapping_has_an_append_that_overtakes_a_truncation_after_a_lock(clients):
    with open(clients[0].path / "file", "r+b", 0) as local, map_beyond_end(local, PAGE, mmap.MAP_PRIVATE) as mapping:
        assert mapping[200] == b"a"
        append_during_truncation(clients, local)
        fcntl.flock(local, fcntl.LOCK_EX)
        assert read_cached_size(local) == 1100
        assert mapping[:] == (b"a" * 100 + b"b" * 1000).ljust(PAGE, b"\0")


def can_user_change_mode(file):
    with act_as_user(), contextlib.suppress(PermissionError):
        os.fchmod(file.fileno(), 0o600)
        return True
    return False


@requires_root
@pytest.mark.parametrize("change", [lambda descriptor: os.fchmod(descriptor, 0o640),
                                    lambda descriptor: os.ftruncate(descriptor, 100),
                                    lambda descriptor: os.posix_fallocate(descriptor, 0, 9000)],
                         ids=["fchmod", "ftruncate", "fallocate"])
def test_new_owner_can_change_the_mode_after_overtaking_a_change(clients, change):
    with open(clients[0].path / "file", "r+b", 0) as local, open(clients[1].path / "file", "ab", 0) as remote:
        old_change_time = os.fstat(remote.fileno()).st_ctime_ns
        with delay_reply(clients[2], lambda: change(local.fileno())):
            wait_until(lambda: os.fstat(remote.fileno()).st_ctime_ns != old_change_time, "the change has committed")
            os.fchown(remote.fileno(), USER_ID, USER_ID)
        wait_until(lambda: can_user_change_mode(local), "the new owner can change the mode")


@requires_root
def test_repeated_failed_write_does_not_undo_a_truncation(shots_cluster):
    remote_root = shots_cluster.mount("shots").path
    shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    local_root = shots_cluster.mount("shots").path
    write_buffers, buffer = create_asynchronous_call(IOCB_CMD_PWRITEV), create_unreadable_buffer()
    for name in map(str, range(10)):
        with open(local_root / name, "ab", 0) as file:
            file.write(b"x" * 5000)
            (remote_root / name).write_bytes(b"rotated")
            for _ in range(20):
                assert write_buffers(file.fileno(), [buffer]) == -errno.EFAULT
        assert (remote_root / name).read_bytes() == b"rotated"


@requires_root
@pytest.mark.long_running
def test_repeated_failed_write_does_not_undo_a_truncation_that_no_probe_reaches(shots_cluster):
    remote_path = shots_cluster.mount("shots").path / "file"
    # This mount can open the file neither by a handle nor through the caller's descriptor.
    shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace,-dac_read_search"]
    local_path = shots_cluster.mount("shots").path / "file"
    write_buffers, buffer = create_asynchronous_call(IOCB_CMD_PWRITEV), create_unreadable_buffer()
    with open(local_path, "ab", 0) as local, open(remote_path, "r+b", 0) as remote:
        local.write(b"x" * 5000)
        local_path.unlink()
        remote.truncate(7)
        # The refusals must not end with a timeout, such as one of 30 s.
        deadline = time.monotonic() + 33
        while time.monotonic() < deadline:
            assert write_buffers(local.fileno(), [buffer]) == -errno.EFAULT
        assert remote.read() == b"x" * 7


@pytest.mark.parametrize("extend_file", [lambda descriptor: os.write(descriptor, b"b" * 1000),
                                         lambda descriptor: os.copy_file_range(descriptor, descriptor, 1000, 0, 3000)],
                         ids=["write", "copy"])
def test_kernel_has_a_truncation_that_overtakes_an_extension(clients, extend_file):
    with open(clients[0].path / "file", "r+b", 0) as local, open(clients[1].path / "file", "ab", 0) as remote:
        local.seek(3000)
        with delay_reply(clients[2], lambda: extend_file(local.fileno())):
            wait_until(lambda: os.fstat(remote.fileno()).st_size == 4000, "the extension has committed")
            remote.truncate(100)
        wait_until(lambda: read_cached_size(local) == 100, "the kernel has the size of the truncation", 10)
