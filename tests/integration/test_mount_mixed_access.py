"""A mapping stays consistent with the copies, writes and reads of its own host."""

import contextlib
import ctypes
import itertools
import mmap
import os
import shutil
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB
from page_cache_support import (LIBC, MS_SYNC, PAGE, append_bytes, count_resident_pages, map_beyond_end, pause_nodes,
                                store_and_flush, submit_waiting_call)
from system_call_support import repeat_in_process

COUNTER = struct.Struct(">Q")


def test_copy_keeps_mapped_stores_to_other_bytes_of_its_page(mounts):
    (mounts[0] / "source").write_bytes(b"s" * 32)
    (mounts[0] / "target").write_bytes(bytes(PAGE))
    with open(mounts[0] / "source", "rb") as source, open(mounts[0] / "target", "r+b") as target, \
            mmap.mmap(target.fileno(), 0) as mapping:
        def copy_source():
            assert os.copy_file_range(source.fileno(), target.fileno(), 32, 0, 2048) == 32
            time.sleep(0.002)

        mapping[0] = 1
        with repeat_in_process(copy_source):
            for offset in range(300):
                mapping[offset] = 1
                time.sleep(offset % 5 / 1000)
                mapping.flush()
    assert (mounts[1] / "target").read_bytes() == (b"\1" * 300).ljust(2048, b"\0") + b"s" * 32 + bytes(PAGE - 2080)


def test_copy_into_a_mapped_page_has_another_hosts_write(shots_cluster):
    local_root, remote_root = shots_cluster.mount("shots", "--no-leases").path, shots_cluster.mount("shots").path
    for name in ("source", "target"):
        (remote_root / name).write_bytes(bytes(PAGE))
    with open(local_root / "source", "rb") as source, open(remote_root / "source", "r+b") as writer, \
            open(local_root / "target", "r+b") as target, mmap.mmap(target.fileno(), 0) as mapping:
        for value in range(1, 11):
            expected = COUNTER.pack(value)
            assert mapping[0] == 0
            os.pwrite(writer.fileno(), expected, 0)
            assert os.copy_file_range(source.fileno(), target.fileno(), len(expected), 0, 100) == len(expected)
            assert (remote_root / "target").read_bytes()[100:100 + len(expected)] == expected


def test_copy_into_a_mapped_page_ends_after_another_host_has_shortened_its_source(shots_cluster):
    local_path, remote_path = (shots_cluster.mount("shots", "--no-leases").path / "file" for _ in range(2))
    remote_path.write_bytes(bytes(3 * PAGE))
    with open(local_path, "r+b") as local, mmap.mmap(local.fileno(), PAGE) as mapping, \
            open(remote_path, "r+b") as remote:
        for length in range(60, 0, -1):
            expected = bytes([length]) * length
            mapping[0] = length
            os.pwrite(remote.fileno(), expected, 2 * PAGE)
            remote.truncate(2 * PAGE + length)
            assert os.copy_file_range(local.fileno(), local.fileno(), 64, 2 * PAGE, 100) == length
            assert os.pread(remote.fileno(), length, 100) == expected


@pytest.mark.parametrize("write_offset", [0, 2 * PAGE, PAGE + 2000])
def test_read_into_a_mapping_succeeds_after_another_threads_write(mounts, write_offset):
    expected = os.urandom(100)
    (mounts[0] / "source").write_bytes(expected)
    (mounts[0] / "target").write_bytes(bytes(3 * PAGE))
    with open(mounts[0] / "source", "rb") as source, open(mounts[0] / "target", "r+b") as target, \
            mmap.mmap(target.fileno(), 0) as mapping, ThreadPoolExecutor(1) as writer:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping, PAGE)))

        def read_into_mapping():  # os.preadv would repeat the call after EINTR.
            return LIBC.pread(source.fileno(), address, ctypes.c_size_t(len(expected)), ctypes.c_long(0))

        wait_until(lambda: read_into_mapping() == len(expected), "a read follows the drops of open and mmap")
        for _ in range(5):
            writer.submit(os.pwrite, target.fileno(), b"w" * 8, write_offset).result()
            assert read_into_mapping() == len(expected)
        mapping.flush()
    assert (mounts[1] / "target").read_bytes()[PAGE:PAGE + len(expected)] == expected


def test_read_into_a_mapping_is_saved_beside_a_write_to_its_page(shots_cluster, mounts):
    expected = os.urandom(100)
    for name in map(str, range(3)):
        (mounts[1] / f"source-{name}").write_bytes(bytes(2 * MIB) + expected + bytes(2 * MIB))
        (mounts[0] / name).write_bytes(bytes(PAGE))
        with open(mounts[0] / f"source-{name}", "rb") as source, open(mounts[0] / name, "r+b") as target, \
                mmap.mmap(target.fileno(), 0) as mapping, ThreadPoolExecutor(1) as reader, \
                ThreadPoolExecutor(1) as writer:
            def read_into_mapping():
                with memoryview(mapping) as view, view[:100] as buffer:
                    return os.preadv(source.fileno(), [buffer], 2 * MIB)

            mapping[0] = 0
            with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
                read = submit_waiting_call(reader, read_into_mapping)
                write = submit_waiting_call(writer, os.pwrite, target.fileno(), b"w" * 8, 2000)
                time.sleep(0.05)  # The write saves the page before it drops it.
            assert (read.result(), write.result()) == (100, 8)
            mapping.flush()
        assert (mounts[1] / name).read_bytes()[:100] == expected


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_mapping_is_not_older_than_an_earlier_read(mounts, mode):
    (mounts[1] / "file").write_bytes(COUNTER.pack(0))
    values = itertools.count(1)
    with open(mounts[0] / "file", mode) as local, mmap.mmap(local.fileno(), 0, prot=mmap.PROT_READ) as mapping, \
            open(mounts[1] / "file", "r+b") as remote, \
            repeat_in_process(lambda: os.pwrite(remote.fileno(), COUNTER.pack(next(values)), 0)):
        while (content := os.pread(local.fileno(), COUNTER.size, 0)) < COUNTER.pack(200):
            assert mapping[:] >= content


def test_mapping_of_a_changing_file_is_not_stale_while_its_gateway_is_paused(shots_cluster):
    local_path, remote_path = (shots_cluster.mount("shots", "--gateway", f"gateway-{index}").path / "file"
                               for index in range(2))
    remote_path.write_bytes(COUNTER.pack(0))
    values = itertools.count(1)
    with open(local_path, "rb") as local, mmap.mmap(local.fileno(), 0, prot=mmap.PROT_READ) as mapping, \
            open(remote_path, "r+b") as remote:
        def is_round_stale():
            content = COUNTER.pack(next(values))
            os.pwrite(remote.fileno(), content, 0)
            is_stale = mapping[:] != content
            time.sleep(0.02)
            return is_stale

        for _ in range(10):
            is_round_stale()
        with pause_nodes(shots_cluster, ["gateway-0"]):
            # A writer stops waiting for a host that is starved.
            assert sum(is_round_stale() for _ in range(60)) <= 4


def test_running_programs_outlast_an_outage_after_another_hosts_changes(shots_cluster):
    local_root, remote_root = shots_cluster.mount("shots", "--io-timeout", 2).path, shots_cluster.mount("shots").path
    changes = {"chmod": lambda path: path.chmod(0o700), "touch": os.utime,
               "link": lambda path: os.link(path, path.with_suffix(".link"))}
    with contextlib.ExitStack() as stack:
        processes = {}
        for name in ["append", *changes]:
            shutil.copy("/bin/cat", remote_root / name)
            processes[name] = stack.enter_context(subprocess.Popen(
                ["cat"], executable=local_root / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))

        def list_responding_programs():
            for process in processes.values():
                process.stdin.write(b"x")
            return [name for name, process in processes.items() if process.stdout.read(1) == b"x"]

        assert list_responding_programs() == list(processes)
        append_bytes(remote_root / "append", b"x")
        time.sleep(6)  # A change of the data guards the file for 5 s.
        for name, change in changes.items():
            change(remote_root / name)
            (local_root / name).stat()  # It drops the older pages, even if the refresh is late.
        (local_root / "append").stat()
        assert list_responding_programs() == list(processes)
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            time.sleep(2)  # The watches end.
            assert list_responding_programs() == list(processes)


def test_running_program_outlasts_an_outage_directly_after_another_hosts_append(shots_cluster):
    local_root, remote_root = shots_cluster.mount("shots", "--io-timeout", 2).path, shots_cluster.mount("shots").path
    shutil.copy("/bin/cat", remote_root / "cat")
    with subprocess.Popen(["cat"], executable=local_root / "cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          bufsize=0) as process:
        def echo_byte():
            process.stdin.write(b"x")
            return process.stdout.read(1)

        echo_byte()
        append_bytes(remote_root / "cat", b"x")
        (local_root / "cat").stat()
        echo_byte()
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            time.sleep(2)  # The watch ends.
            assert echo_byte() == b"x"


@pytest.mark.xfail(reason="mount5-5: an outage within 5 s of a change of the data drops a mapping's pages",
                   raises=AssertionError, strict=False)
def test_mapping_keeps_its_pages_in_an_outage_directly_after_another_hosts_append(shots_cluster, mounts):
    (mounts[1] / "file").write_bytes(bytes(PAGE))
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        append_bytes(mounts[1] / "file", b"x")
        os.fstat(file.fileno())
        mapping[0]
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            time.sleep(2)  # The watch ends.
            assert count_resident_pages(mapping) == 1


@pytest.mark.parametrize("is_writer_dirty", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="sig6-1: the refreshes of two dirty mappings wait for each other", raises=AssertionError, strict=False))])
def test_another_hosts_write_reaches_a_dirty_mapping_before_it_returns(shots_cluster, is_writer_dirty):
    roots = [shots_cluster.mount("shots", "--gateway", "gateway-0").path for _ in range(2)]
    durations, stale_durations = [], []
    for name in map(str, range(12 if is_writer_dirty else 60)):
        (roots[1] / name).write_bytes(bytes(16 * PAGE))
        with contextlib.ExitStack() as stack:
            local, remote = (os.open(root / name, os.O_RDWR) for root in roots)
            stack.callback(os.close, local)
            stack.callback(os.close, remote)
            mapping = stack.enter_context(mmap.mmap(local, 16 * PAGE))
            if is_writer_dirty:
                stack.enter_context(mmap.mmap(remote, 16 * PAGE))[PAGE] = 1
            mapping[0] = mapping[8 * PAGE] + 1
            time.sleep(0.1)  # Both hosts get their watches.
            start_time = time.monotonic()
            os.pwrite(remote, b"\1", 8 * PAGE)
            durations.append(time.monotonic() - start_time)
            if mapping[8 * PAGE] != 1:
                stale_durations.append(durations[-1])
    # A writer stops waiting for a mount that gets no CPU time for 0.5 s.
    assert len(stale_durations) <= 2 and all(duration >= 0.5 for duration in stale_durations), stale_durations
    assert min(durations) < 0.5, "each write has waited for the timeout of a refresh"


def test_buffered_appends_to_a_file_that_has_been_mapped_send_no_notifications(shots_cluster):
    mount = shots_cluster.mount("shots", "--write-back")
    append_count = 1000

    def count_write_calls():
        return int(Path(f"/proc/{mount.get_pid()}/io").read_text().partition("syscw:")[2].split()[0])

    def count_write_calls_of_appends(name, is_mapped):
        with open(mount.path / name, "w+b", 0) as file:
            file.write(b"a" * 5000)
            if is_mapped:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    assert mapping[4999] == ord("a")
            start_count = count_write_calls()
            for _ in range(append_count):
                file.write(b"a" * 333)
            return count_write_calls() - start_count

    # Raising the kernel's size takes two notifications, each a write to /dev/fuse.
    counts = [count_write_calls_of_appends(str(is_mapped), is_mapped) for is_mapped in (False, True)]
    assert counts[1] < counts[0] + append_count, counts


def is_store_to_unseen_append_saved(roots, name, run_store):
    (roots[1] / name).write_bytes(b"a" * 100)
    with open(roots[0] / name, "r+b", 0) as local, map_beyond_end(local, PAGE) as mapping:
        append_bytes(roots[1] / name, b"b" * 1000)
        run_store(mapping)
    return (roots[1] / name).read_bytes()[500:505] == b"store"


def test_store_to_an_append_that_a_polling_mount_has_not_seen_is_saved(shots_cluster):
    roots = [shots_cluster.mount("shots", "--no-leases").path for _ in range(2)]
    assert all(is_store_to_unseen_append_saved(roots, str(index), store_and_flush) for index in range(12))


def test_polling_mount_saves_every_store_to_an_append(shots_cluster):
    local_path, remote_path = (shots_cluster.mount("shots", "--no-leases").path / "file" for _ in range(2))
    remote_path.write_bytes(b"a" * 100)
    with open(local_path, "r+b", 0) as local, map_beyond_end(local, PAGE) as mapping:
        append_bytes(remote_path, b"b" * 1000)
        assert mapping[500] == b"b"
        store_and_flush(mapping)
    assert remote_path.read_bytes()[500:505] == b"store"


def test_store_to_an_append_is_saved_if_a_refresh_begins_during_its_page_read(shots_cluster):
    def run_slow_store(mapping):
        with ThreadPoolExecutor(1) as executor, pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            executor.submit(ctypes.memmove, ctypes.byref(mapping, 500), b"store", 5)
            time.sleep(0.6)  # One poll.
        assert LIBC.msync(mapping, ctypes.c_size_t(PAGE), MS_SYNC) == 0

    roots = [shots_cluster.mount("shots", "--no-leases", "--gateway", f"gateway-{index}").path for index in range(2)]
    assert all(is_store_to_unseen_append_saved(roots, str(index), run_slow_store) for index in range(4))


@pytest.mark.parametrize("appender_index, options", [(0, []), (1, []), (1, ["--no-leases"])],
                         ids=["same-host", "other-host", "polling"])
def test_stores_to_appends_that_the_mapping_has_shown_are_saved(shots_cluster, appender_index, options):
    paths = [shots_cluster.mount("shots", *options).path / "file" for _ in range(2)]
    record_bytes, record_count = 16, 16
    paths[1].write_bytes(b"s" * record_bytes)
    with open(paths[0], "r+b", 0) as local, map_beyond_end(local, PAGE) as mapping, \
            open(paths[appender_index], "ab", 0) as appender, ThreadPoolExecutor(1) as executor:
        appends = executor.submit(lambda: [appender.write(b"a" * record_bytes) for _ in range(record_count)])
        deadline = time.monotonic() + 120
        for offset in range(record_bytes, (record_count + 1) * record_bytes, record_bytes):
            # Unlike a subscript, `memchr` releases the interpreter's lock during a page fault.
            while LIBC.memchr(ctypes.byref(mapping, offset), ord("a"), ctypes.c_size_t(1)) == 0:
                assert time.monotonic() < deadline, f"the mapping lacks offset {offset}: {appends}"
            ctypes.memset(ctypes.byref(mapping, offset), ord("s"), record_bytes)
        appends.result()
        assert LIBC.msync(mapping, ctypes.c_size_t(PAGE), MS_SYNC) == 0
    assert paths[1].read_bytes() == b"s" * (record_count + 1) * record_bytes
