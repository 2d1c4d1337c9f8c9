"""Calls that a kernel before Linux 6.13 splits into several FUSE requests are still atomic and fresh."""

import ctypes
import errno
import itertools
import mmap
import os
import re
import threading
from functools import partial

import pytest

from harness import wait_until
from mount_support import MIB, acquire_leases, requires_root, run_concurrently
from system_call_support import (IOCB_CMD_PWRITEV, LIBC, create_asynchronous_call, create_uring_read, is_uniform,
                                 mount_with_page_limit, write_up_to_size_limit)
from transaction_support import begin_transaction, commit_transaction

WRITE_COUNT = 30
RECORD_COUNT = 6
# The offset within a page, the length and the count of a call's buffers.
SHAPES = {"unaligned": (100, MIB, 1), "segments": (0, 100, 300), "equal parts": (0, 64, 1024)}


def allocate_buffers(shape, value=0):
    offset, length, count = SHAPES[shape]
    memory = memoryview(mmap.mmap(-1, offset + length * count))[offset:]
    memory[:] = bytes([value]) * len(memory)
    return memory, [memory[index * length:(index + 1) * length] for index in range(count)]


def read_at_position(descriptor, buffers):
    os.lseek(descriptor, 0, os.SEEK_SET)
    return os.readv(descriptor, buffers)


def race_reads_with_writes(mounts, shape, read_functions):
    """Returns the lengths that each function has read, while the other host overwrote the file in the same shape."""
    memory, buffers = allocate_buffers(shape)
    (mounts[1] / shape).write_bytes(memory)
    lengths = [set() for _ in read_functions]
    has_written = threading.Event()

    def write_versions():
        try:
            with open(mounts[1] / shape, "r+b", 0) as file:
                for value in range(1, WRITE_COUNT):
                    assert os.pwritev(file.fileno(), allocate_buffers(shape, value)[1], 0) == len(memory)
        finally:
            has_written.set()

    def read_versions():
        last_value = 0
        with open(mounts[0] / shape, "rb", 0) as file:
            while not has_written.is_set():
                for read_function, read_lengths in zip(read_functions, lengths):
                    read_lengths.add(length := read_function(file.fileno(), buffers))
                    assert length > 0 and is_uniform(memory[:length]) and memory[0] >= last_value, shape
                    last_value = memory[0]
        assert last_value > 0

    run_concurrently(write_versions, read_versions)
    return lengths


def check_racing_calls_are_atomic(mounts):
    read_functions = [lambda descriptor, buffers: os.preadv(descriptor, buffers, 0), read_at_position,
                      create_asynchronous_call()]
    for shape, (_, length, count) in SHAPES.items():
        # Only an asynchronous read may be short.
        assert race_reads_with_writes(mounts, shape, read_functions)[:2] == [{length * count}] * 2, shape


def check_first_change_of_a_leased_file_shortens_no_read(mounts):
    memory, buffers = allocate_buffers("equal parts")
    names = [f"leased-{index}" for index in range(16)]
    for name in names:
        (mounts[1] / name).write_bytes(memory)
    acquire_leases(lambda: [(mounts[0] / name).read_bytes() for name in names])
    for name in names:
        with open(mounts[0] / name, "rb", 0) as file, open(mounts[1] / name, "r+b", 0) as other_file:
            def read_until_changed():
                memory[0] = 0
                while memory[0] == 0:
                    assert os.preadv(file.fileno(), buffers, 0) == len(memory) and is_uniform(memory)

            run_concurrently(read_until_changed, lambda: other_file.write(b"x" * len(memory)))


def check_next_call_is_fresh(mounts):
    """A call that looks like the second part of the previous one must see a write between the two."""
    read_asynchronously = create_asynchronous_call()
    memory = allocate_buffers("unaligned")[0]
    head, tail = memory[:-100], memory[-100:]
    (mounts[1] / "file").write_bytes(memory)
    with open(mounts[0] / "file", "rb", 0) as file, open(mounts[1] / "file", "r+b", 0) as other_file:
        acquire_leases(lambda: os.pread(file.fileno(), 1, 0))
        for value, read_head in enumerate([read_at_position, read_at_position, read_asynchronously], 1):
            assert read_head(file.fileno(), [head]) == len(head)
            os.pwrite(other_file.fileno(), bytes([value]) * MIB, 0)
            file.seek(len(head))
            assert LIBC.read(file.fileno(), ctypes.byref(ctypes.c_char.from_buffer(tail)), 100) == 100, \
                errno.errorcode[ctypes.get_errno()]
            assert tail == bytes([value]) * 100


def check_appends_do_not_interleave(mounts):
    def append_records(mount, first_value, shape):
        with open(mount / f"{shape}.log", "ab", 0) as log:
            for value in range(first_value, first_value + 8):
                os.writev(log.fileno(), allocate_buffers(shape, value)[1])

    for shape, (_, length, count) in SHAPES.items():
        run_concurrently(lambda: append_records(mounts[0], 1, shape), lambda: append_records(mounts[1], 9, shape))
        with open(mounts[0] / f"{shape}.log", "rb") as log:
            records = list(itertools.takewhile(len, (log.read(length * count) for _ in itertools.count())))
        assert all(map(is_uniform, records)) and sorted(record[0] for record in records) == list(range(1, 17)), shape


# One test, because a cluster starts slowly in an emulated machine.
@pytest.mark.old_kernel
def test_split_calls_are_atomic_and_fresh(mounts):
    check_racing_calls_are_atomic(mounts)
    check_next_call_is_fresh(mounts)
    check_appends_do_not_interleave(mounts)


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_hidden_append_flag_overwrites_nothing(shots_cluster, options):
    paths = [shots_cluster.mount("shots", *options).path / "log" for _ in range(2)]
    append_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND)
    with open(paths[0], "wb", 0) as first, open(paths[1], "r+b", 0) as second:
        for index, file in enumerate([first, second] * 3):
            buffers = [bytearray(b"%d" % index)]
            if (result := append_buffers(file.fileno(), buffers)) == -errno.EINTR:
                result = append_buffers(file.fileno(), buffers)
            assert result == 1
    assert paths[0].read_bytes() == b"012345"


@pytest.mark.parametrize("is_hidden", [False, True])
def test_append_flag_overwrites_nothing_while_stat_raises_the_size(mounts, is_hidden):
    (mounts[0] / "log").touch()
    finished_indexes = []

    def append_records(index):
        append_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND) if is_hidden else (
            lambda descriptor, buffers: os.pwritev(descriptor, buffers, 0, os.RWF_APPEND))
        try:
            with open(mounts[index] / "log", "r+b", 0) as file:
                for _ in range(200):
                    while (result := append_buffers(file.fileno(), [bytearray([index])])) != 1:
                        assert result == -errno.EINTR
        finally:
            finished_indexes.append(index)

    def poll_size(mount):
        while len(finished_indexes) < 2:
            (mount / "log").stat()

    run_concurrently(*(partial(append_records, index) for index in range(2)),
                     *(partial(poll_size, mount) for mount in mounts))
    assert sorted((mounts[0] / "log").read_bytes()) == [0] * 200 + [1] * 200


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_hidden_call_overwrites_the_data_of_its_own_host(shots_cluster, options):
    client = shots_cluster.mount("shots", *options)
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV)
    with open(client.path / "image", "wb", 0) as file:
        for size in range(1, 7):
            assert write_buffers(file.fileno(), [bytearray([size] * size)]) == size
            if size == 3:
                client.start()
    assert (client.path / "image").read_bytes() == bytes([6] * 6)


@pytest.mark.parametrize("error_number", [errno.EDQUOT, errno.EFAULT])
def test_failed_asynchronous_write_truncates_nothing(shots_cluster, error_number):
    buffer = mmap.mmap(-1, 100_000)
    if error_number == errno.EFAULT:
        assert LIBC.mprotect(ctypes.byref(ctypes.c_char.from_buffer(buffer)), ctypes.c_size_t(len(buffer)), 0) == 0
    shots_cluster.run("volume", "create", "logs", "--quota", "64K")
    paths = [shots_cluster.mount("logs").path / "log" for _ in range(2)]
    with open(paths[0], "ab", 0) as file:
        paths[1].write_bytes(b"record")
        assert create_asynchronous_call(IOCB_CMD_PWRITEV)(file.fileno(), [buffer]) == -error_number
        assert paths[1].read_bytes() == b"record"
        with pytest.raises(OSError, match="quota"):
            file.write(bytes(100_000))
        file.truncate(0)
        assert paths[1].read_bytes() == b""


@requires_root
@pytest.mark.parametrize("page_count", [32, 256])
def test_calls_are_atomic_and_fresh_with_smaller_requests(shots_cluster, page_count):
    """Linux 4.18 has 32 pages."""
    with mount_with_page_limit(shots_cluster, page_count) as mounts:
        test_split_calls_are_atomic_and_fresh(mounts)
        check_first_change_of_a_leased_file_shortens_no_read(mounts)


@requires_root
def test_io_uring_reads_are_not_torn(shots_cluster):
    with mount_with_page_limit(shots_cluster, 256) as mounts:
        for shape in SHAPES:
            race_reads_with_writes(mounts, shape, [create_uring_read()])


@requires_root
@pytest.mark.old_kernel
@pytest.mark.xfail(reason="uring-eof: Linux 6.1 and 6.12 request the rest of a read that is short at the end of a file",
                   raises=AssertionError, strict=False)
def test_io_uring_read_past_the_end_is_not_torn_by_a_longer_overwrite(shots_cluster):
    mounts = [shots_cluster.mount("shots").path for _ in range(2)]
    (mounts[1] / "file").write_bytes(b"")
    has_written = threading.Event()

    def write_versions():
        try:
            with open(mounts[1] / "file", "r+b", 0) as file:
                for value in range(1, WRITE_COUNT):
                    os.pwrite(file.fileno(), bytes([value]) * 100 * value, 0)
        finally:
            has_written.set()

    def read_versions():
        memory, read_buffers = memoryview(mmap.mmap(-1, 32768)), create_uring_read()
        with open(mounts[0] / "file", "rb", 0) as file:
            while not has_written.is_set():
                length = read_buffers(file.fileno(), [memory])
                assert length == -errno.EINTR or (length >= 0 and len(set(memory[:length])) <= 1)

    run_concurrently(write_versions, read_versions)


@requires_root
def test_asynchronous_reads_are_not_torn_by_a_large_commit(shots_cluster):
    """The merge of such a commit takes several entries, and the first gives the file its new version."""
    writer = shots_cluster.mount("shots", "--write-back").path / "chair"
    writer.mkdir()
    (writer / "texture").write_bytes(bytes(MIB))
    has_committed = threading.Event()

    def read_versions():
        (memory, buffers), read_buffers = allocate_buffers("unaligned"), create_asynchronous_call()
        with open(mounts[0] / "chair/texture", "rb", 0) as file:
            while not has_committed.is_set():
                assert is_uniform(memory[:read_buffers(file.fileno(), buffers)])

    def raise_floor():
        while not has_committed.is_set():
            (mounts[0] / "log").write_bytes(b"")

    def commit_view():
        try:
            commit_transaction(view)
        finally:
            has_committed.set()

    def create_tiles(first_index):
        for index in range(first_index, 3000, 8):
            os.mknod(view / f"tile-{index}")

    view = begin_transaction(writer)
    (view / "texture").write_bytes(b"x" * MIB)
    run_concurrently(*(partial(create_tiles, index) for index in range(8)))
    with mount_with_page_limit(shots_cluster, 256) as mounts:
        run_concurrently(*[read_versions] * 4, raise_floor, commit_view)


def race_appends(mounts, append_record, record_bytes):
    """Appends page-aligned records of "a" while the other mount appends "b". Returns the length of each run of "a"."""
    record = mmap.mmap(-1, record_bytes)
    record[:] = b"a" * record_bytes
    has_started, has_finished = threading.Event(), threading.Event()
    separator_lengths = []

    def append_separators():
        with open(mounts[1] / "log", "ab", 0) as log:
            while not has_finished.is_set():
                separator_lengths.append(log.write(b"b"))
                has_started.set()

    def append_records():
        try:
            wait_until(has_started.is_set, "the other mount appends")
            for _ in range(RECORD_COUNT):
                assert append_record(record) == record_bytes
        finally:
            has_finished.set()

    run_concurrently(append_separators, append_records)
    content = (mounts[1] / "log").read_bytes()
    assert (content.count(b"a"), content.count(b"b")) == (RECORD_COUNT * record_bytes, sum(separator_lengths))
    return [len(run) for run in re.findall(b"a+", content)]


def check_appends_are_atomic(mounts, append_record):
    assert [length for length in race_appends(mounts, append_record, 2 * MIB) if length % (2 * MIB)] == []


@requires_root
@pytest.mark.parametrize("first_call", ["oversized", "sendfile", "io_submit", "shortened"])
def test_write_is_atomic_after_a_call_that_is_not_joined(shots_cluster, first_call):
    """The quota has room for the first part of the last write, but not for its second."""
    shots_cluster.run("volume", "create", "logs", "--quota", "7680K")
    with mount_with_page_limit(shots_cluster, 256, "logs") as mounts, open(mounts[0] / "log", "wb", 0) as log:
        if first_call == "oversized":
            assert log.write(mmap.mmap(-1, 6 * MIB)) == 6 * MIB
        elif first_call == "io_submit":
            assert create_asynchronous_call(IOCB_CMD_PWRITEV)(log.fileno(), [mmap.mmap(-1, 6 * MIB)]) == 6 * MIB
            log.seek(6 * MIB)
        elif first_call == "shortened":
            assert log.write(mmap.mmap(-1, 5 * MIB)) == 5 * MIB
            write_up_to_size_limit(log, MIB)
        else:
            with open(shots_cluster.root / "source", "w+b") as source:
                source.truncate(6 * MIB)
                assert os.sendfile(log.fileno(), source.fileno(), 0, 6 * MIB) == 6 * MIB
        with pytest.raises(OSError, match="quota"):
            log.write(mmap.mmap(-1, 2 * MIB))
        assert (mounts[1] / "log").stat().st_size == 6 * MIB


@requires_root
@pytest.mark.parametrize("mode, flags", [("ab", 0), ("wb", os.RWF_APPEND)], ids=["O_APPEND", "RWF_APPEND"])
def test_appends_with_an_explicit_offset_are_atomic(shots_cluster, mode, flags):
    with mount_with_page_limit(shots_cluster, 256) as mounts, open(mounts[0] / "log", mode, 0) as log:
        check_appends_are_atomic(mounts, lambda record: os.pwritev(log.fileno(), [record], 0, flags))


def test_oversized_call_with_the_append_flag_overwrites_nothing(mounts):
    with open(mounts[0] / "log", "wb", 0) as log:
        race_appends(mounts, lambda record: os.pwritev(log.fileno(), [record], 0, os.RWF_APPEND), 10 * MIB)


def test_call_with_the_append_flag_overwrites_nothing_during_takeovers(shots_cluster):
    clients = [shots_cluster.mount("shots") for _ in range(2)]

    def append_during_takeover(record):
        lengths = []
        run_concurrently(clients[0].start, lambda: lengths.append(os.pwritev(log.fileno(), [record], 0, os.RWF_APPEND)))
        return lengths[0]

    with open(clients[0].path / "log", "wb", 0) as log:
        race_appends([client.path for client in clients], append_during_takeover, 32 * MIB)
