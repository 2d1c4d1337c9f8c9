"""An asynchronous read into a shared mapping is saved or refused while another host changes the mapped file."""

import ctypes
import errno
import mmap
import multiprocessing
import os
import struct
import subprocess
import threading
import time

import pytest

from mount_support import requires_root
from page_cache_support import MS_SYNC, PAGE, map_new_file, pause_nodes
from system_call_support import IO_GETEVENTS, IO_SETUP, IO_SUBMIT, LIBC, repeat_in_process

PAGE_COUNT = 150
IOCB_FLAG_RESFD = 1
MAX_READ_SECONDS = 6

pytestmark = pytest.mark.usefixtures("deadlock_watchdog")


def read_pages(root, fifo_path, wait_method, flags, results):
    """Reads "source" into a mapping of "target", and stores each page's result in `results`."""
    source, target = os.open(root / "source", os.O_RDONLY | flags), os.open(root / "target", os.O_RDWR)
    mapping = mmap.mmap(target, PAGE_COUNT * PAGE)
    start_address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    event_descriptor, fifo = os.eventfd(0), os.open(fifo_path, os.O_RDWR)

    def forward_events():
        while True:
            os.write(fifo, os.read(event_descriptor, 8))

    if wait_method == "fifo":
        threading.Thread(target=forward_events, daemon=True).start()
    deadline = time.monotonic() + MAX_READ_SECONDS
    for index in range(PAGE_COUNT):
        address = start_address + index * PAGE
        request = ctypes.create_string_buffer(
            struct.pack("20xIQQQ8xII", source, address, PAGE, index * PAGE, IOCB_FLAG_RESFD, event_descriptor), 64)
        assert LIBC.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
        if wait_method != "getevents":
            os.read(fifo if wait_method == "fifo" else event_descriptor, 8)
        assert LIBC.syscall(IO_GETEVENTS, context, one, one, event, None) == 1
        assert LIBC.msync(ctypes.c_void_p(address), ctypes.c_size_t(PAGE), MS_SYNC) == 0
        results[index] = event[2]
        if time.monotonic() > deadline:
            break


def run_reader(reader, root):
    """Aborts the mount at `root` if it has deadlocked."""
    reader.start()
    reader.join(120)
    if reader.is_alive():
        subprocess.run(["umount", "--no-canonicalize", "--force", "--lazy", root], timeout=60)
        reader.kill()
        reader.join(60)
    assert reader.exitcode == 0


@requires_root
def test_asynchronous_read_without_o_direct_does_not_deadlock_beside_mmap(mounts, tmp_path):
    for name in ("source", "target"):
        (mounts[1] / name).write_bytes(os.urandom(PAGE_COUNT * PAGE))
    os.mkfifo(tmp_path / "fifo")
    results = multiprocessing.RawArray("l", PAGE_COUNT)
    reader = multiprocessing.Process(target=read_pages, args=(mounts[0], tmp_path / "fifo", "getevents", 0, results))
    with open(mounts[0] / "target", "rb") as target, \
            repeat_in_process(lambda: mmap.mmap(target.fileno(), PAGE, mmap.MAP_PRIVATE).close()):
        run_reader(reader, mounts[0])


@requires_root
@pytest.mark.parametrize("wait_method, flags", [("getevents", os.O_DIRECT), ("eventfd", os.O_DIRECT),
                                                ("fifo", os.O_DIRECT), ("fifo", 0)])
def test_asynchronous_read_into_a_mapping_is_saved_or_refused(shots_cluster, tmp_path, wait_method, flags):
    local_root, remote_root = (shots_cluster.mount("shots").path for _ in range(2))
    expected = os.urandom(PAGE_COUNT * PAGE)
    (remote_root / "source").write_bytes(expected)
    (remote_root / "target").write_bytes(bytes(len(expected) + PAGE))
    os.mkfifo(tmp_path / "fifo")
    results = multiprocessing.RawArray("l", PAGE_COUNT)
    reader = multiprocessing.Process(target=read_pages,
                                     args=(local_root, tmp_path / "fifo", wait_method, flags, results))
    with open(remote_root / "target", "r+b", 0) as remote, \
            repeat_in_process(lambda: (os.pwrite(remote.fileno(), b"x", len(expected)), time.sleep(0.02))):
        run_reader(reader, local_root)
    actual = (remote_root / "target").read_bytes()
    pages = [slice(index * PAGE, (index + 1) * PAGE) for index, result in enumerate(results) if result == PAGE]
    assert pages
    assert [page.start for page in pages if actual[page] != expected[page]] == []


@requires_root
@pytest.mark.parametrize("source_index", [0, pytest.param(1, marks=pytest.mark.xfail(
    reason="mount-1: an asynchronous read from another mount fills pages that the mapping has lost",
    raises=AssertionError, strict=False))], ids=["same-mount", "other-mount"])
def test_asynchronous_read_into_a_mapping_is_saved_or_refused_beside_another_mmap(shots_cluster, mounts, source_index):
    expected = os.urandom(16 * PAGE)
    (mounts[1 - source_index] / "source").write_bytes(expected)
    with map_new_file(mounts[0] / "target", len(expected)) as (target, mapping, address), \
            open(os.open(mounts[source_index] / "source", os.O_RDONLY | os.O_DIRECT), "rb", 0) as source:
        context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
        assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
        request = ctypes.create_string_buffer(struct.pack("20xIQQ24x", source.fileno(), address, len(expected)), 64)
        mapping[:] = bytes(len(mapping))
        mapping.flush()
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            assert LIBC.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
            mmap.mmap(target.fileno(), 0, mmap.MAP_PRIVATE).close()
        assert LIBC.syscall(IO_GETEVENTS, context, one, one, event, None) == 1
        mapping.flush()
    assert event[2] in (len(expected), -errno.EINTR)
    assert event[2] != len(expected) or (mounts[1] / "target").read_bytes() == expected


@requires_root
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_polled_read_into_a_private_buffer_is_not_delayed_by_a_mapping(mounts, flags):
    (mounts[0] / "source").write_bytes(b"s" * PAGE)
    buffer, durations = ctypes.create_string_buffer(PAGE), []
    with map_new_file(mounts[0] / "index", PAGE) as (_, mapping, _), \
            open(os.open(mounts[0] / "source", os.O_RDONLY | flags), "rb", 0) as source:
        mapping[0] = 1
        context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
        assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
        request = ctypes.create_string_buffer(
            struct.pack("20xIQQ24x", source.fileno(), ctypes.addressof(buffer), PAGE), 64)
        for _ in range(10):
            start_time = time.monotonic()
            assert LIBC.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
            while LIBC.syscall(IO_GETEVENTS, context, one, one, event, (ctypes.c_long * 2)()) != 1:
                pass
            durations.append(time.monotonic() - start_time)
    assert event[2] == PAGE
    assert min(durations) < 0.25, "each read has waited for its submitter to sleep"
