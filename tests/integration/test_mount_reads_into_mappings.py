"""A synchronous read into a shared mapping succeeds and is saved, whatever drops the mapping's pages meanwhile."""

import ctypes
import fcntl
import mmap
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, requires_root
from page_cache_support import LIBC, MS_SYNC, PAGE, map_new_file, pause_nodes, read_to_address, submit_waiting_call
from system_call_support import repeat_in_process

pytestmark = [requires_root, pytest.mark.usefixtures("deadlock_watchdog")]


def test_read_from_another_mount_into_a_mapping_is_saved(shots_cluster, mounts):
    expected = os.urandom(16 * PAGE)
    source_mount = shots_cluster.mount("shots")
    (source_mount.path / "source").write_bytes(expected)
    with map_new_file(mounts[0] / "target", len(expected)) as (target, mapping, address), \
            open(source_mount.path / "source", "rb", 0) as source, ThreadPoolExecutor(1) as executor:
        mapping[:] = bytes(len(mapping))
        os.kill(source_mount.get_pid(), signal.SIGSTOP)
        try:
            read = submit_waiting_call(executor, read_to_address, source.fileno(), address, len(expected), 0)
            fcntl.flock(target, fcntl.LOCK_SH)
        finally:
            os.kill(source_mount.get_pid(), signal.SIGCONT)
        assert read.result() == len(expected)
        mapping.flush()
    assert (mounts[1] / "target").read_bytes() == expected


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_vectored_read_into_a_mapping_is_saved_beside_another_mmap(shots_cluster, mounts, flags):
    """The read starts at the file position, also fills a private buffer, and ends before its last buffer does."""
    content = os.urandom(MIB)
    (mounts[1] / "source").write_bytes(content)
    with map_new_file(mounts[0] / "target", 4 * PAGE) as (target, mapping, _), ThreadPoolExecutor(1) as executor, \
            open(os.open(mounts[0] / "source", os.O_RDONLY | flags), "rb", 0) as source:
        private_buffer = bytearray(100)

        def read_buffers():
            with memoryview(mapping) as view, view[7:1007] as first, view[PAGE + 9:] as last:
                return os.readv(source.fileno(), [first, private_buffer, last])

        mapping[:] = bytes(len(mapping))
        source.seek(MIB - 6000)
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            read = submit_waiting_call(executor, read_buffers)
            mmap.mmap(target.fileno(), 0, mmap.MAP_PRIVATE).close()
        assert read.result() == 6000
        mapping.flush()
    assert private_buffer == content[-5000:-4900]
    expected = (bytes(7) + content[-6000:-5000]).ljust(PAGE + 9, b"\0") + content[-4900:]
    assert (mounts[1] / "target").read_bytes() == expected.ljust(4 * PAGE, b"\0")


def test_reads_into_a_mapping_are_saved_beside_frequent_writes_to_their_page(shots_cluster):
    local_root, remote_root = shots_cluster.mount("shots", "--write-back").path, shots_cluster.mount("shots").path
    expected, record_bytes = os.urandom(1600), 8
    (remote_root / "source").write_bytes(expected)
    with map_new_file(local_root / "target", PAGE) as (target, _, address), \
            open(local_root / "source", "rb", 0) as source, \
            repeat_in_process(lambda: (os.pwrite(target.fileno(), b"w", PAGE - 1), time.sleep(0.002))):
        for offset in range(0, len(expected), record_bytes):
            assert read_to_address(source.fileno(), address + offset, record_bytes, offset) == record_bytes
            assert LIBC.msync(ctypes.c_void_p(address), ctypes.c_size_t(PAGE), MS_SYNC) == 0
    assert (remote_root / "target").read_bytes()[:len(expected)] == expected


def test_direct_read_from_a_snapshot_into_a_mapping_is_saved(shots_cluster, mounts):
    """The kernel sends such a read as asynchronous requests."""
    expected = os.urandom(16 * PAGE)
    (mounts[1] / "source").write_bytes(expected)
    shots_cluster.run("snapshot", "create", "shots", "monday")
    with map_new_file(mounts[0] / "target", len(expected)) as (target, mapping, address), \
            open(os.open(mounts[0] / ".snapshots/monday/source", os.O_RDONLY | os.O_DIRECT), "rb", 0) as source, \
            ThreadPoolExecutor(1) as executor:
        mapping[:] = bytes(len(mapping))
        thread_id = executor.submit(threading.get_native_id).result()
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            read = executor.submit(read_to_address, source.fileno(), address, len(expected), 0)
            wait_until(lambda: "fuse_direct_IO" in Path(f"/proc/self/task/{thread_id}/stack").read_text(),
                       "the read waits")
            mmap.mmap(target.fileno(), 0, mmap.MAP_PRIVATE).close()
        assert read.result() == len(expected)
        mapping.flush()
    assert (mounts[1] / "target").read_bytes() == expected
