"""Only files that match --mappable-files allow MAP_SHARED, and those belong to one writing host at a time."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import mmap
import multiprocessing
import os
import signal
import sqlite3
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from exerciser_support import punch_hole
from format_archives import start_archived_cluster
from harness import wait_until
from mapping_support import (NUMPY_READER_SCRIPT, NUMPY_SUM_LINE, NUMPY_WRITER_SCRIPT, SQLITE_SCRIPT, check_lmdb,
                             check_sqlite, check_wal_database, create_wal_database, run_python)
from mount_support import MIB, expect_errno, requires_root, run, run_concurrently, start_python
from page_cache_support import (LIBC, PAGE, append_bytes, count_resident_pages, map_beyond_end, pause_nodes,
                                submit_waiting_call)
from system_call_support import IO_GETEVENTS, IO_SETUP, IO_SUBMIT, repeat_in_process
from takeover_support import RESTARTS
from transaction_support import begin_transaction, commit_transaction

NAME = "index-shm"


@contextlib.contextmanager
def map_file(path, mode="r+b"):
    """Yields the file and its shared mapping."""
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if "+" in mode else 0)
    with open(path, mode, 0) as file, mmap.mmap(file.fileno(), 0, prot=protection) as mapping:
        yield file, mapping


def is_mappable(file):
    try:
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()
    except OSError as error:
        assert error.errno == errno.ENODEV
        return False
    return True


def is_path_mappable(path):
    with open(path, "rb") as file:
        return is_mappable(file)


def try_append(path, data):
    """For a host without the file's pattern."""
    try:
        append_bytes(path, data)
    except OSError as error:
        assert error.errno == errno.EBUSY
        return False
    return True


def test_other_files_refuse_shared_mappings(mounts):
    (mounts[0] / "file").write_bytes(b"content")
    for mode in ("rb", "r+b"):
        with open(mounts[0] / "file", mode) as file:
            assert not is_mappable(file)
            assert mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)[:] == b"content"


def test_read_only_mount_maps_any_file_and_blocks_no_writer(shots_cluster):
    writer, reader = shots_cluster.mount("shots"), shots_cluster.mount("shots", "--read-only")
    for name in ("file", NAME):
        (writer.path / name).write_bytes(b"old")
        with map_file(reader.path / name, "rb") as (_, mapping), open(writer.path / name, "r+b", 0) as file:
            assert mapping[:] == b"old"
            file.write(b"new")
            wait_until(lambda: mapping[:] == b"new", "the mapping shows the write")


def test_connection_that_allows_shared_mappings_is_not_taken_over_for_writing(shots_cluster):
    (shots_cluster.mount("shots").path / "file").write_bytes(b"content")
    mount = shots_cluster.mount("shots", "--read-only")
    result = shots_cluster.run("mount", "shots", mount.path, "--state-directory", mount.state_directory, check=False)
    assert result.returncode == 1 and "allows shared mappings" in result.stderr and "unmount" in result.stderr
    assert is_path_mappable(mount.path / "file")


def test_patterns_replace_the_default(shots_cluster, tmp_path):
    root = shots_cluster.mount("shots", "--mappable-files", "*.npy, cache-[0-9],").path
    expected = {"a.npy": True, ".npy": True, "cache-1": True, "cache-a": False, "a.NPY": False, NAME: False}
    for name in expected:
        (root / name).write_bytes(b"x")
    assert {name: is_path_mappable(root / name) for name in expected} == expected
    for options, message in ((["shots/*.npy"], '"shots/*.npy" contains a slash'),
                             (["*", "--read-only"], "needs a writable mount")):
        result = shots_cluster.run("mount", "shots", tmp_path, "--state-directory", shots_cluster.root / "state",
                                   "--mappable-files", *options, check=False)
        assert result.returncode == 1 and message in result.stderr


@requires_root
def test_files_become_mappable_with_the_confirmation_of_the_upgrade(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.run("volume", "create", "databases")
        mount = cluster.mount("databases")
        (mount.path / NAME).write_bytes(b"x")
        assert not is_path_mappable(mount.path / NAME)
        assert "until `rowan cluster upgrade`" in (mount.state_directory / "log").read_text()
        wait_until(lambda: cluster.run("cluster", "upgrade", check=False).returncode == 0, "the upgrade succeeds")
        wait_until(lambda: is_path_mappable(mount.path / NAME), "the mount has learned of the upgrade", 120)


def test_first_open_decides_for_all_names(mounts):
    plain, matching = mounts[0] / "plain", mounts[0] / NAME
    plain.write_bytes(b"x")
    os.link(plain, matching)
    for first, second in ((plain, matching), (matching, plain), (plain, matching)):
        with open(first, "rb") as first_file, open(second, "r+b") as second_file:
            assert is_mappable(first_file) == is_mappable(second_file) == (first == matching)


@pytest.mark.old_kernel
def test_databases_work_for_several_processes_of_one_host(mounts):
    check_sqlite(*mounts)
    for uses_writable_map in (False, True):
        check_lmdb(*mounts, uses_writable_map)


def test_databases_work_with_write_back(shots_cluster):
    roots = [shots_cluster.mount("shots", "--write-back").path for _ in range(2)]
    check_sqlite(*roots)
    check_lmdb(*roots, uses_writable_map=False)


@pytest.mark.old_kernel
def test_numpy_maps_one_array_on_several_hosts(shots_cluster):
    paths = [shots_cluster.mount("shots", "--mappable-files", "*.npy").path / "points.npy" for _ in range(2)]
    run_python(NUMPY_WRITER_SCRIPT, paths[0])
    with start_python(NUMPY_READER_SCRIPT, paths[1]) as first:
        assert first.stdout.readline() == NUMPY_SUM_LINE
        assert run_python(NUMPY_READER_SCRIPT, paths[0]) == NUMPY_SUM_LINE


def test_sqlite_fails_on_a_second_host_until_the_first_has_closed(mounts):
    create_wal_database(mounts[0] / "database")
    with contextlib.closing(sqlite3.connect(mounts[0] / "database", isolation_level=None)) as first:
        first.execute("INSERT INTO frames VALUES (0, 'first')")
        for statement in ("INSERT INTO frames VALUES (1, 'second')", "SELECT count(*) FROM frames"):
            result = subprocess.run(["sqlite3", mounts[1] / "database", statement], capture_output=True, timeout=120)
            assert result.returncode > 0 and result.stdout == b"", result
        first.execute("INSERT INTO frames VALUES (1, 'first')")
    run("sqlite3", mounts[1] / "database", "INSERT INTO frames VALUES (2, 'second')")
    check_wal_database(mounts[1] / "database", 3)


def test_sqlite_loses_no_transaction_of_racing_hosts(mounts):
    create_wal_database(mounts[0] / "database")
    run_concurrently(*[lambda root=root: run_python(SQLITE_SCRIPT, root / "database", 30, "contended")
                       for root in mounts * 2])
    check_wal_database(mounts[1] / "database", 120)


def test_readers_share_a_file_and_a_writer_has_it_alone(mounts):
    local, remote = (root / NAME for root in mounts)
    local.write_bytes(b"old")
    with map_file(remote, "rb") as (_, remote_mapping), map_file(local, "rb") as (_, local_mapping):
        assert remote_mapping[:] == local_mapping[:] == b"old"
        with expect_errno(errno.EBUSY):
            open(local, "wb")
    with map_file(local) as (_, mapping):
        with expect_errno(errno.EBUSY):
            open(remote, "r+b")
        with open(remote, "rb", 0) as reader:
            assert not is_mappable(reader)
            mapping[:] = b"new"
            mapping.flush()
            assert reader.read() == b"new"


def test_hosts_that_take_turns_see_each_others_stores(mounts):
    (mounts[0] / NAME).write_bytes(bytes(4 * PAGE))
    for count in range(10):
        with map_file(mounts[count % 2] / NAME) as (_, mapping):
            assert mapping[0] == count
            mapping[0] += 1


def test_open_for_writing_keeps_the_pages_of_a_reader(mounts):
    (mounts[1] / NAME).write_bytes(b"x" * 16 * PAGE)
    with open(mounts[0] / NAME, "rb") as reader, mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"x" * 16 * PAGE
        with map_file(mounts[0] / NAME):
            assert count_resident_pages(mapping) == 16


@requires_root
@pytest.mark.parametrize("can_probe", [True, False], ids=["root", "unprivileged"])
def test_open_that_has_waited_has_the_last_size(shots_cluster, can_probe):
    remote = shots_cluster.mount("shots").path / NAME
    if not can_probe:
        shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace,-dac_read_search"]
    local = shots_cluster.mount("shots").path / NAME
    with ThreadPoolExecutor(1) as executor:
        for size in (100, 9000):
            with open(remote, "wb", 0) as file:
                file.write(b"x" * 5000)
                opening = submit_waiting_call(executor, os.open, local, os.O_WRONLY | os.O_APPEND)
                time.sleep(0.2)  # The path walk ends.
                file.truncate(size)
            # Python's `open` would call fstat, which also gives the kernel the size.
            os.write(opening.result(), b"record")
            os.close(opening.result())
            assert remote.read_bytes()[size:] == b"record"


def test_servers_refuse_the_changes_of_a_host_without_the_pattern(shots_cluster, tmp_path):
    local, remote = shots_cluster.mount("shots").path, shots_cluster.mount("shots", "--mappable-files", "").path
    for path in (local / NAME, local / "source", tmp_path / "source"):
        path.write_bytes(path.name.encode())
    shots_cluster.run("snapshot", "create", "shots", "monday")
    with map_file(local / NAME, "rb") as (_, mapping), open(remote / NAME, "r+b", 0) as file, \
            open(remote / "source", "rb") as source:
        for change in (lambda: file.write(b"x"), lambda: file.truncate(1), lambda: os.truncate(remote / NAME, 100),
                       lambda: punch_hole(file.fileno(), 0, 1),
                       lambda: os.copy_file_range(source.fileno(), file.fileno(), 1)):
            with expect_errno(errno.EBUSY):
                change()
        result = shots_cluster.run("volume", "revert", "shots", "monday", "--yes", check=False)
        assert result.returncode == 1 and f'has the mappable file "/{NAME}"' in result.stderr
        os.chmod(remote / NAME, 0o600)
        (remote / "source").rename(remote / NAME)
        assert mapping[:] == file.read() == NAME.encode()
        assert (local / NAME).read_bytes() == b"source"


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write-through", "write-back"])
def test_reader_does_not_fail_a_writer_without_the_pattern(shots_cluster, options):
    local = shots_cluster.mount("shots").path / NAME
    with open(shots_cluster.mount("shots", "--mappable-files", "", *options).path / NAME, "wb", 0) as writer:
        writer.write(b"first ")
        with open(local, "rb", 0) as reader:
            writer.write(b"second")
            assert reader.read() == b"first second"
    with map_file(local, "rb") as (_, mapping):
        assert mapping[:] == b"first second"


def test_transaction_commits_only_with_all_its_stores_and_beside_no_mapping(mounts):
    local, remote = (root / "asset" for root in mounts)
    local.mkdir()
    (local / NAME).write_bytes(b"old")
    view = begin_transaction(local)
    with map_file(remote / NAME, "rb") as (_, remote_mapping):
        with map_file(mounts[1] / view.name / NAME) as (_, mapping):
            assert "open for writing" in commit_transaction(view, check=False).stderr
            mapping[:] = b"new"
        create_wal_database(view / "frames.db")
        run("sqlite3", view / "frames.db", "INSERT INTO frames VALUES (0, 'first')")
        assert "locked outside" in commit_transaction(view, check=False).stderr
        assert remote_mapping[:] == b"old"
    wait_until(lambda: commit_transaction(view, check=False).returncode == 0, "the cache lock has ended")
    assert (remote / NAME).read_bytes() == b"new"
    check_wal_database(remote / "frames.db", 1)


def run_local_calls(file, path):
    """With a direct handle, most of them would drop the pages."""
    descriptor = file.fileno()
    for flags in (mmap.MAP_SHARED, mmap.MAP_PRIVATE):
        mmap.mmap(descriptor, 0, flags).close()
    open(path, "rb").close()
    fcntl.flock(file, fcntl.LOCK_EX)
    fcntl.flock(file, fcntl.LOCK_UN)
    os.pwrite(descriptor, b"w", 2 * PAGE - 2)
    os.ftruncate(descriptor, 2 * PAGE)
    os.ftruncate(descriptor, 3 * PAGE + 1)
    append_bytes(path, b"a")
    os.posix_fallocate(descriptor, 0, 4 * PAGE)
    assert os.copy_file_range(descriptor, descriptor, 1, 2 * PAGE - 2, 2 * PAGE - 1) == 1
    os.fchmod(descriptor, 0o640)
    os.utime(descriptor, (1, 1))
    os.link(path, path.with_name("link"))
    os.lseek(descriptor, 0, os.SEEK_DATA)
    os.fsync(descriptor)
    assert path.stat().st_size == 4 * PAGE


@pytest.mark.old_kernel
def test_read_into_a_mapping_is_saved_beside_other_calls(shots_cluster):
    local, remote = (shots_cluster.mount("shots") for _ in range(2))
    expected = os.urandom(PAGE + 100)
    (local.path / "source").write_bytes(expected)
    (local.path / NAME).write_bytes(bytes(2 * PAGE - 1))
    with map_file(local.path / NAME) as (file, mapping), open(remote.path / "source", "rb", 0) as source, \
            ThreadPoolExecutor(1) as executor:
        mapping[0] = mapping[PAGE] = 1
        os.chmod(remote.path / NAME, 0o600)
        # The read waits with its buffer pinned.
        os.kill(remote.get_pid(), signal.SIGSTOP)
        try:
            read = submit_waiting_call(executor, os.preadv, source.fileno(), [mapping], 0)
            run_local_calls(file, local.path / NAME)
        finally:
            os.kill(remote.get_pid(), signal.SIGCONT)
        assert read.result() == len(expected)
    content = (remote.path / NAME).read_bytes()
    assert content[:2 * PAGE] == expected.ljust(2 * PAGE - 2, b"\0") + b"ww"


def read_asynchronously_into_mapping(root, flags):
    source = os.open(root / "source", os.O_RDONLY | flags)
    context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    with map_file(root / NAME) as (_, mapping):
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        request = ctypes.create_string_buffer(struct.pack("20xIQQ24x", source, address, PAGE), 64)
        for _ in range(300):
            assert LIBC.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
            assert LIBC.syscall(IO_GETEVENTS, context, one, one, event, None) == 1 and event[2] == PAGE


@requires_root
@pytest.mark.usefixtures("deadlock_watchdog")
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["plain", "direct"])
def test_asynchronous_read_into_a_mapping_does_not_block_the_mount(mounts, flags):
    """A shrinking truncation keeps the buffer's page locked while it writes that page."""
    for name in ("source", NAME):
        (mounts[0] / name).write_bytes(b"x" * PAGE)
    with open(mounts[0] / NAME, "r+b", 0) as file, \
            repeat_in_process(lambda: (file.truncate(3 * PAGE), file.truncate(2 * PAGE))):
        reader = multiprocessing.Process(target=read_asynchronously_into_mapping, args=(mounts[0], flags))
        reader.start()
        reader.join()
    assert reader.exitcode == 0


def test_copy_keeps_stores_to_other_bytes_of_its_page(mounts):
    (mounts[0] / "source").write_bytes(b"s" * 32)
    (mounts[0] / NAME).write_bytes(bytes(PAGE))
    with open(mounts[0] / "source", "rb") as source, map_file(mounts[0] / NAME) as (target, mapping):
        def copy_source():
            assert os.copy_file_range(source.fileno(), target.fileno(), 32, 0, 2048) == 32
            time.sleep(0.002)

        copy_source()
        with repeat_in_process(copy_source):
            for offset in range(300):
                mapping[offset] = 1
                time.sleep(offset % 5 / 1000)
                mapping.flush()
    assert (mounts[1] / NAME).read_bytes() == (b"\1" * 300).ljust(2048, b"\0") + b"s" * 32 + bytes(PAGE - 2080)


def test_copy_into_a_mappable_file_has_another_hosts_change_of_its_source(shots_cluster):
    local, remote = shots_cluster.mount("shots", "--no-leases").path, shots_cluster.mount("shots").path
    (remote / "source").write_bytes(bytes(PAGE))
    with open(local / "source", "rb") as source, open(remote / "source", "r+b") as writer, \
            open(local / NAME, "w+b") as target:
        for length in range(60, 0, -1):
            expected = bytes([length]) * length
            os.pwrite(writer.fileno(), expected, 0)
            writer.truncate(length)
            assert os.copy_file_range(source.fileno(), target.fileno(), 64, 0, 100) == length
            assert os.pread(target.fileno(), length, 100) == expected


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write-through", "write-back"])
def test_stores_to_appends_are_saved_beside_lookups(shots_cluster, options):
    """The lookup of a changing file may have an old size, with which the kernel would discard the stores."""
    path, remote_path = (shots_cluster.mount("shots", *options).path / NAME for _ in range(2))
    record_bytes, record_count = 16, 200
    with open(path, "a+b", 0) as file, map_beyond_end(file, PAGE) as mapping:
        for offset in range(0, record_count * record_bytes, record_bytes):
            file.write(b"a" * record_bytes)
            mapping[offset:offset + record_bytes] = b"s" * record_bytes
            os.close(os.open(path, os.O_PATH))
    assert remote_path.read_bytes() == b"s" * record_count * record_bytes


def test_large_appends_of_several_processes_stay_whole(mounts):
    script = """import sys
with open(sys.argv[1], "ab", 0) as file:
    for _ in range(20):
        file.write(sys.argv[2].encode() * 70001)"""
    run_concurrently(*[lambda letter=letter: run_python(script, mounts[0] / NAME, letter) for letter in "abc"])
    content = (mounts[1] / NAME).read_bytes()
    records = sorted(content[offset:offset + 70001] for offset in range(0, len(content), 70001))
    assert records == [letter * 70001 for letter in (b"a", b"b", b"c") for _ in range(20)]


@pytest.mark.usefixtures("deadlock_watchdog")
def test_appends_go_on_beside_another_hosts_chmod(shots_cluster):
    """The kernel keeps the partial page of an append locked during its WRITE."""
    local, remote = (shots_cluster.mount("shots").path / NAME for _ in range(2))
    with open(local, "ab", 0) as file, repeat_in_process(lambda: file.write(b"x" * 5000)):
        for mode in (0o600, 0o640) * 10:
            os.chmod(remote, mode)
            status = local.stat()
            assert status.st_mode & 0o777 == mode
            wait_until(lambda: remote.stat().st_size > status.st_size, "the appends go on")


@pytest.mark.old_kernel
@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["write-through", "write-back"])
def test_modification_time_outlasts_only_earlier_stores(shots_cluster, options):
    mounts = [shots_cluster.mount("shots", *options).path for _ in range(2)]
    (mounts[0] / NAME).write_bytes(bytes(2 * PAGE))
    with map_file(mounts[0] / NAME) as (file, mapping):
        mapping[0] = 1
        os.utime(file.fileno(), (1000, 1000))
        mapping.flush()
        assert (mounts[1] / NAME).stat().st_mtime == 1000
        mapping[PAGE] = 1
        mapping.flush()
        assert (mounts[1] / NAME).stat().st_mtime > 1000


def test_exclusive_creations_succeed_beside_crashes(shots_cluster):
    client = shots_cluster.mount("shots")
    indexes = itertools.count()

    def create_file(directory):
        os.close(os.open(directory / f"{next(indexes)}-shm", os.O_RDWR | os.O_CREAT | os.O_EXCL))

    with contextlib.ExitStack() as creators:
        for directory in (client.path / str(index) for index in range(8)):
            directory.mkdir()
            creators.enter_context(repeat_in_process(functools.partial(create_file, directory)))
        for _ in range(3):
            time.sleep(1)
            client.kill_server()


def test_dirty_pages_are_no_hole(mounts):
    with open(mounts[0] / NAME, "w+b", 0) as file:
        file.truncate(16 * PAGE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[8 * PAGE] = 1
            assert os.fstat(file.fileno()).st_blocks > 0
            data_offset = os.lseek(file.fileno(), 0, os.SEEK_DATA)
            assert data_offset <= 8 * PAGE < os.lseek(file.fileno(), 8 * PAGE, os.SEEK_HOLE)


def test_close_reports_lost_stores_after_another_descriptor_has(shots_cluster):
    shots_cluster.run("volume", "create", "small", "--quota", "1M")
    path = shots_cluster.mount("small").path / NAME
    file = open(path, "w+b", 0)
    file.truncate(2 * MIB)
    with map_beyond_end(file, 2 * MIB) as mapping:
        ctypes.memset(mapping, 1, 2 * MIB)
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_RDONLY))
    with expect_errno(errno.EDQUOT):
        file.close()


@RESTARTS
def test_dirty_pages_and_the_lock_outlast_a_restart(shots_cluster, restart):
    client, remote = shots_cluster.mount("shots"), shots_cluster.mount("shots", "--mappable-files", "").path / NAME
    (client.path / NAME).write_bytes(bytes(2 * PAGE))
    # In another process, because the start of a command would flush the files of this one.
    script = """import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[0:1] = b"a"
print(flush=True)
input()
mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)[1:2] = b"b"
mapping[2:3] = b"c"
"""
    writer = start_python(script, client.path / NAME)
    assert writer.stdout.readline()
    restart(client)
    assert not try_append(remote, b"x")
    writer.communicate("\n", timeout=60)
    assert writer.returncode == 0
    wait_until(lambda: try_append(remote, b"x"), "the lock has ended")
    assert remote.read_bytes() == b"abc".ljust(2 * PAGE, b"\0") + b"x"


def test_host_with_an_expired_session_goes_on_only_if_nobody_has_changed_its_file(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    local = cluster.mount("shots", "--gateway", "gateway-0", "--no-failover").path
    remote = cluster.mount("shots", "--gateway", "gateway-1", "--mappable-files", "").path
    for name in ("kept-shm", "lost-shm"):
        (local / name).write_bytes(b"o" * PAGE)
    lost_file = open(local / "lost-shm", "r+b", 0)
    with map_file(local / "kept-shm") as (_, kept_mapping), mmap.mmap(lost_file.fileno(), 0) as lost_mapping:
        kept_mapping[:] = lost_mapping[:] = b"s" * PAGE
        with pause_nodes(cluster, ["gateway-0"]):
            wait_until(lambda: try_append(remote / "lost-shm", b" remote"), "the session has expired", 120)
        wait_until(lambda: count_resident_pages(lost_mapping) == 0, "the host has dropped the pages", 120)
        for call in (lambda: os.pread(lost_file.fileno(), 3, 0), lambda: lost_file.write(b"x"),
                     lambda: fcntl.flock(lost_file, fcntl.LOCK_EX), lambda: open(local / "lost-shm", "rb")):
            with expect_errno(errno.EIO):
                call()
        lost_mapping.close()
        with expect_errno(errno.EIO):
            lost_file.close()
        assert (local / "lost-shm").read_bytes() == b"o" * PAGE + b" remote"
        assert not try_append(remote / "kept-shm", b"x")
        kept_mapping.flush()
        assert (remote / "kept-shm").read_bytes() == b"s" * PAGE


@pytest.mark.xfail(reason="host-2: a write-back fails while the reader has the file open", raises=AssertionError,
                   strict=False)
def test_host_with_an_expired_session_keeps_its_stores_beside_a_reader(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    local, remote = (cluster.mount("shots", "--gateway", f"gateway-{index}", "--no-failover").path / NAME
                     for index in range(2))
    local.write_bytes(b"o" * PAGE)
    errors = []
    try:
        with map_file(local) as (_, mapping), contextlib.ExitStack() as stack:
            mapping[:] = b"s" * PAGE
            with pause_nodes(cluster, ["gateway-0"]):
                wait_until(lambda: is_path_mappable(remote), "the session has expired", 120)
                stack.enter_context(open(remote, "rb"))
            mapping.flush()
    except TimeoutError:
        raise
    except OSError as error:
        errors.append(error.strerror)
    assert (errors, remote.read_bytes()[:1]) == ([], b"s")


def test_host_with_an_expired_session_does_not_read_stores_that_were_refused(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    local, remote = (cluster.mount("shots", "--gateway", f"gateway-{index}", "--no-failover").path / NAME
                     for index in range(2))
    local.write_bytes(b"o" * PAGE)
    errors = []
    with contextlib.suppress(OSError), map_file(local) as (file, mapping):  # The close fails too.
        mapping[:] = b"s" * PAGE
        with contextlib.ExitStack() as stack:
            with pause_nodes(cluster, ["gateway-0"]):
                wait_until(lambda: is_path_mappable(remote), "the session has expired", 120)
                stack.enter_context(open(remote, "rb"))
            with pytest.raises(OSError):
                mapping.flush()
        wait_until(lambda: count_resident_pages(mapping) == 0, "the host has dropped the pages", 30)
        for call in (lambda: os.pread(file.fileno(), 1, 0), mapping.flush):
            with pytest.raises(OSError) as error:
                call()
            errors.append(error.value.errno)
    assert errors == [errno.EIO] * 2
    assert remote.read_bytes() == b"o" * PAGE


@requires_root
def test_modification_time_is_set_below_a_stopped_mount(shots_cluster):
    outer = shots_cluster.mount("shots")
    shots_cluster.run("volume", "create", "inner")
    inner_path = outer.path / "inner"
    inner_path.mkdir()
    shots_cluster.run("mount", "inner", inner_path, "--state-directory", shots_cluster.root / "inner")
    outer_pid = outer.get_pid()
    try:
        with open(inner_path / NAME, "wb", 0) as file, ThreadPoolExecutor(1) as executor:
            os.kill(outer_pid, signal.SIGSTOP)
            try:
                for seconds in (1000, 2000):
                    executor.submit(os.utime, file.fileno(), (seconds, seconds)).result(timeout=60)
            finally:
                os.kill(outer_pid, signal.SIGCONT)
            assert os.fstat(file.fileno()).st_mtime == 2000
    finally:
        run("umount", "--lazy", inner_path)


@requires_root
@pytest.mark.xfail(reason="check7-2: appends make the kernel discard the new mode", raises=AssertionError, strict=False)
@pytest.mark.usefixtures("deadlock_watchdog")
def test_open_beside_appends_has_the_access_that_another_host_has_granted(shots_cluster):
    local, remote = (shots_cluster.mount("shots").path for _ in range(2))
    local.chmod(0o755)
    with open(local / NAME, "ab", 0) as file, repeat_in_process(lambda: file.write(b"x" * 500)):
        for mode in (0o600, 0o644) * 10:
            os.chmod(remote / NAME, mode)
            result = subprocess.run(["head", "-c1", NAME], cwd=local, user=1000, group=1000, extra_groups=[],
                                    capture_output=True)
            assert (result.returncode == 0) == (mode == 0o644), result


@RESTARTS
def test_restart_just_after_a_locked_file_was_reopened_keeps_its_cache_lock(cluster, fuse, restart):
    cluster.run("volume", "create", "shots")
    client, other = cluster.mount("shots"), cluster.mount("shots", "--mappable-files", "*.npy")
    path = client.path / NAME
    path.write_bytes(bytes(PAGE))

    def take_shared_locks(end_time):
        with open(path, "rb") as file:
            while time.monotonic() < end_time:
                fcntl.flock(file, fcntl.LOCK_SH)
                fcntl.flock(file, fcntl.LOCK_UN)

    for _ in range(3):
        with ThreadPoolExecutor(8) as executor:
            readers = [executor.submit(take_shared_locks, time.monotonic() + 0.3) for _ in range(8)]
            while not all(reader.done() for reader in readers):
                with open(path, "r+b", 0) as file:
                    file.write(b"0")
        time.sleep(0.05)
        with map_file(path):
            restart(client)
            open(path, "rb").close()
            time.sleep(0.2)  # For the RELEASE of that descriptor.
            with expect_errno(errno.EBUSY), open(other.path / NAME, "r+b", 0) as file:
                file.write(b"other")
