"""Calls that the kernel answers from its own size, pages or owner of a live file act on the current ones."""

import contextlib
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from exerciser_support import punch_hole
from harness import wait_until
from mount_support import MIB, acquire_leases, requires_root, run, start_python
from page_cache_support import (INTERFERENCE_SCRIPT, PAGE, USER_ID, act_as_user, append_bytes, create_unreadable_buffer,
                                is_waiting_for_mount, map_beyond_end, pause_nodes, read_with_sendfile,
                                write_with_repetition)
from system_call_support import IOCB_CMD_PWRITEV, create_asynchronous_call, repeat_in_process

ROUND_COUNT = 20
# Such a mount cannot watch its open files.
with_and_without_leases = pytest.mark.parametrize("options", [[], ["--no-leases"]], ids=["leases", "no-leases"])


@pytest.fixture
def options():
    return []


@pytest.fixture
def clients(shots_cluster, options):
    return [shots_cluster.mount("shots", "--gateway", f"gateway-{index}", *options) for index in range(2)]


@pytest.fixture
def paths(clients):
    """One file, on the local and on the remote host."""
    return [client.path / "file" for client in clients]


def assert_rounds_are_fresh(is_round_fresh):
    """A writer stops waiting for a mount that gets no CPU time for 0.5 s, so a few rounds may be stale."""
    results = [is_round_fresh(index) for index in range(ROUND_COUNT)]
    assert results.count(False) <= ROUND_COUNT // 5, results


@pytest.mark.old_kernel
def test_seek_to_end_is_current_beside_stat(paths):
    paths[1].write_bytes(b"x" * MIB)
    with open(paths[0], "wb", 0, opener=lambda path, _: os.open(path, os.O_WRONLY)) as local, \
            open(paths[1], "ab", 0) as remote, start_python(INTERFERENCE_SCRIPT, paths[0], "fstat"), \
            subprocess.Popen(["sh", "-c", 'while stat "$0"; do :; done', paths[0]], stdout=subprocess.DEVNULL,
                             stderr=subprocess.DEVNULL):
        try:
            for index in range(300):
                size = 1 + index * 997 % 20000
                remote.truncate(size)
                assert local.seek(0, os.SEEK_END) == size
        finally:
            paths[1].unlink()


def test_stat_has_another_hosts_growth_beside_a_local_truncation(paths):
    paths[0].touch()
    acknowledged_size = multiprocessing.RawValue("q", 0)

    def grow_file():
        size = acknowledged_size.value + 1
        os.truncate(paths[size % 2], size)
        acknowledged_size.value = size

    with repeat_in_process(grow_file) as process:
        while (min_size := acknowledged_size.value) < 1000 and process.is_alive():
            assert paths[0].stat().st_size >= min_size


def test_seek_to_end_is_current_after_a_takeover(clients):
    names = [f"file-{index}" for index in range(ROUND_COUNT)]
    with contextlib.ExitStack() as stack:
        for name in names:
            (clients[1].path / name).write_bytes(b"x" * 5000)
        files = [stack.enter_context(open(clients[0].path / name, "r+b", 0)) for name in names]
        clients[0].start()
        for name, file in zip(names, files):
            os.truncate(clients[1].path / name, 10)
            assert file.seek(0, os.SEEK_END) == 10


@with_and_without_leases
def test_seek_to_a_smaller_end_does_not_zero_a_page_in_a_pipe(paths):
    paths[1].write_bytes(b"x" * 3000)
    pipe_output, pipe_input = os.pipe()
    with open(paths[0], "rb", 0) as file, open(pipe_output, "rb", 0) as pipe, open(pipe_input, "wb"):
        assert os.splice(file.fileno(), pipe_input, PAGE) == 3000
        os.truncate(paths[1], 1000)
        assert file.seek(0, os.SEEK_END) == 1000
        assert pipe.read(PAGE) == b"x" * 3000


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_mapping_has_a_write_that_has_returned_on_another_host(paths):
    paths[1].write_bytes(bytes(PAGE))
    with open(paths[0], "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping, \
            open(paths[1], "r+b", 0) as remote:
        def is_round_fresh(index):
            assert mapping[1] == 0
            os.pwrite(remote.fileno(), bytes([index + 1]), 0)
            return mapping[0] == index + 1

        acquire_leases(paths[0].stat)
        assert_rounds_are_fresh(is_round_fresh)


@with_and_without_leases
def test_mapping_follows_another_host_beside_a_local_writer(paths):
    with open(paths[0], "w+b", 0) as file:
        file.write(b"old")
        with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == b"old"
            with open(paths[1], "r+b") as remote:
                remote.write(b"new")
            wait_until(lambda: mapping[:] == b"new", "the mapping shows the new content", 15)


@pytest.mark.old_kernel
def test_calls_at_the_end_have_an_append_that_has_returned_on_another_host(paths):
    read_buffers = create_asynchronous_call()
    with open(paths[0].with_name("copy"), "wb") as copy:
        readers = {"asynchronous": (0, lambda file: read_buffers(file.fileno(), [bytearray(PAGE)])),
                   "direct": (os.O_DIRECT, lambda file: read_buffers(file.fileno(), [mmap.mmap(-1, PAGE)])),
                   "copy": (0, lambda file: os.copy_file_range(file.fileno(), copy.fileno(), PAGE)),
                   "sendfile": (0, lambda file: len(read_with_sendfile(file)))}
        for name, (flags, read_file) in readers.items():
            def is_round_fresh(index):
                local, remote = (path.with_name(f"{name}-{index}") for path in paths)
                remote.touch()
                with open(os.open(local, os.O_RDONLY | flags), "rb", 0) as file:
                    append_bytes(remote, b"record")
                    return read_file(file) == 6

            assert_rounds_are_fresh(is_round_fresh)


@pytest.mark.parametrize(("mode", "options"), [("a+b", []), ("ab", []), ("ab", ["--write-back"]), ("wb", [])],
                         ids=["readable", "write-only", "write-back", "fcntl"])
def test_position_after_an_append_follows_another_host(paths, mode):
    with open(paths[0], mode, 0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        file.write(b"first line")

        def is_round_fresh(index):
            append_bytes(paths[1], b"remote")
            file.write(b"mine")
            return file.tell() == 10 * (index + 2)

        assert_rounds_are_fresh(is_round_fresh)


@pytest.mark.parametrize("mode", ["a+b", "ab"])
def test_position_after_the_first_append_follows_another_host(paths, mode):
    def is_round_fresh(index):
        local, remote = (path.with_name(f"{index}") for path in paths)
        with open(local, mode, 0) as file:
            append_bytes(remote, b"remote")
            file.write(b"mine")
            return file.tell() == 10

    assert_rounds_are_fresh(is_round_fresh)


def test_position_of_a_write_only_appender_follows_a_truncation(paths):
    with open(paths[0], "ab", 0) as file:
        def is_position_fresh():
            file.write(b"rotated line")
            os.truncate(paths[1], 0)
            file.write(b"mine")
            return file.tell() == 4

        # The search of /proc that lowers the kernel's size may outlast the truncation on a loaded host.
        assert_rounds_are_fresh(lambda _: is_position_fresh())


@requires_root
@pytest.mark.parametrize("options", [[], ["--write-back"]])
@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY, os.O_DIRECTORY], ids=["reader", "writer", "directory"])
def test_new_owner_can_change_the_mode_through_an_earlier_descriptor(paths, flags):
    def is_round_fresh(index):
        local, remote = (path.with_name(f"{index}") for path in paths)
        remote.mkdir() if flags == os.O_DIRECTORY else remote.touch()
        descriptor = os.open(local, flags)
        os.chown(remote, USER_ID, USER_ID)
        with contextlib.ExitStack() as stack, act_as_user(), contextlib.suppress(PermissionError):
            stack.callback(os.close, descriptor)
            os.fchmod(descriptor, 0o700)
            return True
        return False

    assert_rounds_are_fresh(is_round_fresh)


@with_and_without_leases
def test_stat_refreshes_a_mapping_whose_modification_time_was_restored(paths):
    with open(paths[0], "w+b", 0) as file:
        file.write(b"o")
        with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            status = paths[0].stat()
            assert mapping[:] == b"o"
            with open(paths[1], "r+b", 0) as remote:
                remote.write(b"n")
            os.utime(paths[1], ns=(status.st_atime_ns, status.st_mtime_ns))
            paths[0].stat()
            assert mapping[:] == b"n"


def test_mapping_follows_an_own_change_that_applies_after_its_caller_was_killed(shots_cluster, paths):
    followers = set(shots_cluster.list_nodes("meta")) - {shots_cluster.get_leader("shots")}
    with open(paths[0], "w+b", 0) as file:
        for _ in range(4):
            os.pwrite(file.fileno(), b"x" * PAGE, 0)
            with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                process = multiprocessing.Process(target=punch_hole, args=(file.fileno(), 0, PAGE))
                assert mapping[:1] == b"x"
                with pause_nodes(shots_cluster, followers):
                    process.start()
                    wait_until(lambda: is_waiting_for_mount(Path(f"/proc/{process.pid}")), "fallocate waits")
                    process.kill()
                    time.sleep(0.15)  # The mount cancels the request after 0.1 s. Its leases must outlast the pause.
                process.join()
                os.fstat(file.fileno())
                wait_until(lambda: mapping[:] == paths[1].read_bytes(), "the mapping has the file's content", 15)


@with_and_without_leases
@pytest.mark.parametrize("cause", ["lock", "append"])
def test_mapping_has_appended_data_after_a_call(paths, cause):
    with open(paths[0], "a+b", 0) as file, map_beyond_end(file, PAGE, mmap.MAP_PRIVATE) as mapping:
        file.write(b"x" * 10)
        assert mapping[0] == b"x"
        append_bytes(paths[1], b"y" * 100)
        fcntl.flock(file, fcntl.LOCK_EX) if cause == "lock" else file.write(b"z")
        assert mapping[:110] == b"x" * 10 + b"y" * 100


def test_revert_refreshes_many_mappings(shots_cluster, clients):
    names = [f"file-{index}" for index in range(300)]
    for name in names:
        (clients[1].path / name).write_bytes(b"old")
    shots_cluster.run("snapshot", "create", "shots", "old")
    with contextlib.ExitStack() as stack:
        mappings = []
        for name in names:
            file = stack.enter_context(open(clients[0].path / name, "r+b", 0))
            file.write(b"new")
            mappings.append(stack.enter_context(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)))
        assert all(mapping[:] == b"new" for mapping in mappings)
        shots_cluster.run("volume", "revert", "shots", "old", "--yes")
        assert all(mapping[:] == b"old" for mapping in reversed(mappings))


@pytest.mark.parametrize("options", [[], ["--no-leases"], ["--write-back"]])
@pytest.mark.parametrize("is_hidden", [False, True], ids=["visible", "hidden"])
def test_append_flag_follows_another_hosts_truncation(paths, is_hidden):
    append_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND) if is_hidden else (
        lambda descriptor, buffers: os.pwritev(descriptor, buffers, 0, os.RWF_APPEND))
    for size in (0, 5000):
        with open(paths[0], "wb", 0) as file:
            file.write(b"x" * 1000)
            os.truncate(paths[1], size)
            write_with_repetition(append_buffers, file, b"record")
        assert paths[1].read_bytes()[size:] == b"record"


def test_hidden_append_flag_overwrites_nothing_after_a_restart(clients, paths):
    with open(paths[0], "wb", 0) as file:
        file.write(b"first ")
        append_bytes(paths[1], b"second ")
        clients[0].kill_server()
        write_with_repetition(create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND), file, b"third")
    assert paths[1].read_bytes() == b"first second third"


def test_large_asynchronous_write_at_the_end_is_not_refused(paths):
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV)
    for _ in range(5):
        with open(paths[0], "wb", 0) as file:
            assert write_buffers(file.fileno(), [bytearray(4 * MIB + 1)]) == 4 * MIB + 1


@pytest.mark.parametrize("is_caller_hidden", [False, pytest.param(True, marks=requires_root)], ids=["root", "hidden"])
def test_failed_asynchronous_write_changes_no_size(shots_cluster, is_caller_hidden):
    remote = shots_cluster.mount("shots").path / "log"
    remote.touch()
    remote.chmod(0o666)
    if is_caller_hidden:
        shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    write_buffers, buffer = create_asynchronous_call(IOCB_CMD_PWRITEV), create_unreadable_buffer()
    with open(shots_cluster.mount("shots").path / "log", "ab", 0) as file, ThreadPoolExecutor(1) as executor:
        file.write(b"x" * 5000)
        remote.write_bytes(b"rotated")
        assert write_buffers(file.fileno(), [buffer]) == -errno.EFAULT
        assert remote.read_bytes() == b"rotated"
        appends = executor.submit(lambda: [append_bytes(remote, b"y") for _ in range(200)])
        while not appends.done():
            assert write_buffers(file.fileno(), [buffer]) == -errno.EFAULT
        appends.result()
        assert remote.read_bytes() == b"rotated" + b"y" * 200
        for size in (207, 5000, 3, 3):
            os.ftruncate(file.fileno(), size)
            assert remote.stat().st_size == size


@requires_root
def test_repeated_ftruncate_keeps_its_handle(shots_cluster, clients, paths):
    clients[0].path.chmod(0o777)
    script = f"""import os, sys
os.setuid({USER_ID})
descriptor = os.open("file", os.O_WRONLY | os.O_CREAT, 0o444, dir_fd=int(sys.argv[1]))
os.write(descriptor, b"scene")
print(flush=True)
sys.stdin.readline()
print(flush=True)
os.ftruncate(descriptor, 2)"""
    directory = os.open(clients[0].path, os.O_PATH)
    with subprocess.Popen(["python3", "-c", script, str(directory)], pass_fds=[directory], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as process:
        os.close(directory)
        process.stdout.readline()
        acquire_leases(paths[0].stat)
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            process.stdin.write(b"\n")
            process.stdout.readline()
            wait_until(lambda: is_waiting_for_mount(Path(f"/proc/{process.pid}")), "ftruncate waits")
            clients[0].kill_server()
    assert (process.returncode, paths[1].read_bytes()) == (0, b"sc")


def test_read_ahead_of_a_write_only_descriptor_does_not_block_the_mount(clients, paths):
    script = """import os, select, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
calls = {"advise": lambda: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED),
         "fstat": lambda: os.fstat(descriptor)}
while not select.select([sys.stdin], [], [], 0)[0]:
    calls[sys.argv[2]]()"""
    paths[1].write_bytes(b"x")
    processes = [start_python(script, paths[0], method) for method in ("advise", "fstat")]
    try:
        with open(paths[1], "ab", 0) as remote:
            for _ in range(1000):
                remote.write(b"x")
        for process in processes:
            process.communicate("", timeout=30)
    except subprocess.TimeoutExpired:
        run("umount", "--force", "--lazy", "--no-canonicalize", clients[0].path)
        raise


@with_and_without_leases
def test_append_after_another_hosts_truncation_returns_beside_page_faults(paths):
    script = """import mmap, os, select, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(mapping[0], flush=True)
while not select.select([sys.stdin], [], [], 0.001)[0]:
    mapping[0]"""
    with open(paths[0], "ab", 0) as file, ThreadPoolExecutor(1) as executor:
        file.write(b"x" * 3000)
        with start_python(script, paths[0]) as reader:
            reader.stdout.readline()
            os.truncate(paths[1], 100)
            executor.submit(file.write, b"record").result(timeout=15)
    assert paths[1].read_bytes() == b"x" * 100 + b"record"


def test_stat_shows_other_hosts_changes_while_a_truncation_waits(create_cluster, fuse):
    cluster = create_cluster("--sites", 1)
    cluster.run("volume", "create", "shots")
    local, remote = (cluster.mount("shots").path / "log" for _ in range(2))
    local.write_bytes(b"x" * 100)
    with ThreadPoolExecutor(1) as executor, open(remote, "ab", 0) as file:
        file.write(b"y")
        # The publish waits for the open file, and meanwhile defers the changes of other writers.
        publish = cluster.spawn("release", "publish", "shots", "--file-timeout", 60)

        def check_sizes_during_truncation():
            truncation = executor.submit(os.truncate, local, os.fstat(file.fileno()).st_size + 5000)
            sizes = []
            for _ in range(10):
                time.sleep(0.1)
                file.write(b"y")
                sizes.append((local.stat().st_size, os.fstat(file.fileno()).st_size))
            has_waited = not truncation.done()
            assert not has_waited or all(size == expected_size for size, expected_size in sizes), sizes
            return has_waited

        wait_until(check_sizes_during_truncation, "a truncation waits")
    publish.wait()


def test_allocation_shows_in_the_block_count_of_an_open_file(paths):
    """rsync allocates one byte too many, and truncates the file only if the block count shows that."""
    with open(paths[0], "wb", 0) as file:
        os.posix_fallocate(file.fileno(), 0, 100_002)
        assert os.fstat(file.fileno()).st_blocks * 512 >= 100_002
        file.truncate(0)
        assert os.fstat(file.fileno()).st_blocks == 0


def test_handled_signal_does_not_fail_a_page_fault_in_an_outage(shots_cluster, paths):
    script = f"""import mmap, os, signal, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
signal.signal({signal.SIGALRM:d}, lambda *_: None)
print(flush=True)
sys.stdin.readline()
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
os.write(os.memfd_create("target"), memoryview(mapping)[-10:])
signal.setitimer(signal.ITIMER_REAL, 0)"""
    paths[1].write_bytes(b"x" * MIB)
    with start_python(script, paths[0]) as process:
        process.stdout.readline()
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("gateway")):
            process.stdin.write("\n")
            # Each attempt of the kernel would be interrupted after 3 s.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(8)
    assert process.returncode == 0


@requires_root
def test_access_uses_the_current_mode_on_a_detached_mount(shots_cluster):
    remote_path = shots_cluster.mount("shots").path / "log"
    remote_path.touch()
    os.chown(remote_path, 1234, 1234)
    shots_cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    local = shots_cluster.mount("shots")
    root = os.open(local.path, os.O_PATH)
    has_started = multiprocessing.Event()

    def append_continuously():
        os.setuid(1234)
        descriptor = os.open("log", os.O_WRONLY | os.O_APPEND, dir_fd=root)
        while os.write(descriptor, b"x"):
            has_started.set()

    writer = multiprocessing.Process(target=append_continuously)
    writer.start()
    wrong_count = 0
    try:
        has_started.wait()
        run("umount", "--lazy", local.path)
        for index in range(40):
            remote_path.chmod(0o644 if index % 2 else 0o600)
            os.setresuid(4321, 4321, 0)
            try:
                wrong_count += os.access("log", os.R_OK, dir_fd=root) != index % 2
            finally:
                os.setresuid(0, 0, 0)
    finally:
        writer.kill()
        writer.join()
        os.close(root)
    assert wrong_count == 0
