"""Mounts and NBD servers at limits on address space and threads, and with deep queues."""

import contextlib
import fcntl
import mmap
import os
import re
import resource
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import wait_until
from harness.processes import ROWAN_BINARY, find_pid_file_owner

MIB = 1 << 20
CHUNK_BYTES = 256 << 10


@pytest.fixture
def files_cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    return cluster


def list_request_slot_sizes(pid):
    ranges = re.findall(r"^(\w+)-(\w+) .*rowan-requests", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE)
    return [int(end, 16) - int(start, 16) for start, end in ranges]


def read_repeatedly(path):
    with open(path, "rb", buffering=0) as file:
        return [os.pread(file.fileno(), 4 * MIB, 0) for _ in range(4)][-1]


@contextlib.contextmanager
def refuse_new_threads(pid, trace_path):
    command = ["strace", "-f", "-o", trace_path, "-e", "trace=clone,clone3", "-e", "inject=clone,clone3:error=EAGAIN",
               "-p", str(pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


def test_small_requests_need_little_address_space(files_cluster):
    request_count = 400
    mount = files_cluster.mount("files")
    pid = mount.get_pid()
    with ThreadPoolExecutor(request_count) as executor:
        files_cluster.pause_node("gateway-0")
        try:
            results = executor.map(os.path.exists, [mount.path / str(index) for index in range(request_count)])
            wait_until(lambda: len(sizes := list_request_slot_sizes(pid)) > request_count
                       or sum(sizes) > request_count * MIB, "each lookup has a slot")
            mapped_bytes = sum(list_request_slot_sizes(pid))
            mount.kill_server()
        finally:
            files_cluster.resume_node("gateway-0")
        assert not any(results)
    assert mapped_bytes < request_count * MIB // 2
    assert sum(list_request_slot_sizes(mount.get_pid())) < request_count * MIB // 2


def test_mount_replies_without_new_threads(files_cluster, tmp_path):
    content = os.urandom(4 * MIB)
    writer = files_cluster.mount("files")
    for index in range(16):
        (writer.path / str(index)).write_bytes(content)
    mount = files_cluster.mount("files")
    pid = mount.get_pid()
    # While a mount has a writable mapping, its reads are answered on workers.
    with open(mount.path / "data.mdb", "w+b") as file:
        file.truncate(1)
        with mmap.mmap(file.fileno(), 1) as mapping:
            mapping[0] = 1
            with ThreadPoolExecutor(16) as executor, refuse_new_threads(pid, tmp_path / "trace"):
                assert all(executor.map(lambda index: read_repeatedly(mount.path / str(index)) == content, range(16),
                                        timeout=60))
    assert "INJECTED" in (tmp_path / "trace").read_text(), "the mount has not tried to start a thread"
    assert mount.get_pid() == pid


def has_notification_thread(pid):
    """Such a thread has a descriptor table of its own, with the standard streams, the device and its clone."""
    try:
        return any(len(os.listdir(path)) <= 5 for path in Path(f"/proc/{pid}/task").glob("*/fd"))
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_mapping_is_refreshed_after_a_time_without_new_threads(files_cluster, tmp_path):
    writer, mount = files_cluster.mount("files"), files_cluster.mount("files")
    (writer.path / "file").write_bytes(b"0")
    pid, trace_path = mount.get_pid(), tmp_path / "trace"
    with open(writer.path / "file", "r+b", buffering=0) as output, open(mount.path / "file", "rb") as file, \
            mmap.mmap(file.fileno(), 1, mmap.MAP_PRIVATE) as mapping, ThreadPoolExecutor(1) as executor:
        assert mapping[:] == b"0"
        # The first refresh leaves an idle worker, which then needs a thread for the second.
        os.pwrite(output.fileno(), b"1", 0)
        wait_until(lambda: mapping[:] == b"1", "the mapping is refreshed")
        wait_until(lambda: not has_notification_thread(pid), "the thread of that refresh has ended")
        with refuse_new_threads(pid, trace_path):
            write = executor.submit(os.pwrite, output.fileno(), b"2", 0)
            wait_until(lambda: "INJECTED" in trace_path.read_text(), "a thread fails to start")
        write.result()
        wait_until(lambda: mapping[:] == b"2", "the mapping is refreshed again")
    assert mount.get_pid() == pid


def test_free_lock_passes_through_many_waiters(files_cluster):
    waiter_count = 500
    holder, mount = files_cluster.mount("files"), files_cluster.mount("files")
    opened = threading.Barrier(waiter_count + 1)

    def lock_and_close():
        with open(mount.path / "lock") as file:
            opened.wait()
            fcntl.flock(file, fcntl.LOCK_EX)

    with ThreadPoolExecutor(waiter_count) as executor:
        with open(holder.path / "lock", "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            waiters = [executor.submit(lock_and_close) for _ in range(waiter_count)]
            opened.wait()
        try:
            wait_until(lambda: all(waiter.done() for waiter in waiters), "each waiter has had the lock", 60)
        finally:
            mount.stop()
    assert [waiter.exception() for waiter in waiters] == [None] * waiter_count


def test_deep_queue_of_large_trims_succeeds(files_cluster):
    trim_count, trim_bytes, max_write_count = 512, 128 * MIB, 500
    files_cluster.run("volume", "create", "disk", "--block", trim_count * trim_bytes)
    handle, errors = nbd.NBD(), []

    def record_error(error):
        if error.value:
            errors.append(error.value)
        return 1

    def wait_for_depth(depth):
        while handle.aio_in_flight() > depth:
            handle.poll(100)

    handle.connect_uri(files_cluster.serve_nbd("disk").uri)
    payload = nbd.Buffer.from_bytearray(bytearray(b"x"))
    for offset in range(0, handle.get_size(), CHUNK_BYTES):
        handle.aio_pwrite(payload, offset, record_error)
        wait_for_depth(max_write_count)
    wait_for_depth(0)
    handle = nbd.NBD()
    handle.connect_uri(files_cluster.serve_nbd("disk", "--io-timeout", 5).uri)
    for offset in range(0, handle.get_size(), trim_bytes):
        handle.aio_trim(trim_bytes, offset, record_error)
    wait_for_depth(0)
    assert errors == []
    assert handle.pread(1, handle.get_size() - CHUNK_BYTES) == b"\0"


def test_crash_handler_ends_without_address_space(tmp_path):
    config_path = tmp_path / "config"
    os.mkfifo(config_path)
    with subprocess.Popen([ROWAN_BINARY, "--config", config_path, "status"], stderr=subprocess.DEVNULL) as process:
        try:
            with config_path.open("w"):  # The process now waits for its configuration.
                resource.prlimit(process.pid, resource.RLIMIT_CORE, (0, 0))
                resource.prlimit(process.pid, resource.RLIMIT_AS, (0, 0))
                process.send_signal(signal.SIGABRT)
                assert process.wait(20) == -signal.SIGABRT
        finally:
            process.kill()


WRITE_COUNT = 200
WRITE_BYTES = 256 << 10
# Five times the data of all writes.
HEADROOM_BYTES = 250 * MIB


def get_address_space_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()


def test_mount_survives_many_writes_under_an_address_space_limit(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files")
    pid = mount.get_pid()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(WRITE_COUNT) as executor:
        files = [stack.enter_context(open(mount.path / str(index), "wb", buffering=0)) for index in range(WRITE_COUNT)]
        for file in files:
            file.write(b"x")
        # Only the serving process has the limit, so its successor completes the writes.
        limit_bytes = HEADROOM_BYTES + get_address_space_bytes(pid)
        resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(pid, resource.RLIMIT_AS, (limit_bytes, limit_bytes))

        def has_ended_or_holds_all_writes():
            with contextlib.suppress(OSError):
                return find_pid_file_owner(mount.pid_file) != pid or len(list_request_slot_sizes(pid)) > WRITE_COUNT
            return True

        cluster.pause_node("gateway-0")
        try:
            writes = [executor.submit(os.write, file.fileno(), bytes(WRITE_BYTES)) for file in files]
            with contextlib.suppress(TimeoutError):
                wait_until(has_ended_or_holds_all_writes, timeout=20)
        finally:
            cluster.resume_node("gateway-0")
        for write in writes:
            write.result()
    # The crash is this test's result, and must not fail the teardown as well.
    log_path = mount.state_directory / "log"
    log_text = log_path.read_text(errors="replace")
    log_path.write_text("")
    assert mount.get_pid() == pid, log_text


LARGE_WRITES_SCRIPT = """import concurrent.futures, os, sys
files = [os.open(f"{sys.argv[1]}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(900)]
print(flush=True); input()
data = bytes(2 << 20)
list(concurrent.futures.ThreadPoolExecutor(len(files)).map(lambda file: os.write(file, data), files))"""


@pytest.mark.xfail(reason="spec-4: a mount aborts if it cannot map a request's slot", raises=AssertionError,
                   strict=False)
def test_mount_survives_large_writes_at_the_minimum_address_space_limit(files_cluster):
    if re.search(rb"__[at]san_init", ROWAN_BINARY.read_bytes()):
        pytest.skip("a sanitizer needs more address space than the limit")
    without_capability = ["setpriv", "--bounding-set=-sys_resource"] if os.geteuid() == 0 else []
    files_cluster.command_prefix = [*without_capability, "prlimit", f"--as={3 << 30}", "--core=0"]
    mount = files_cluster.mount("files")
    pid = mount.get_pid()
    with subprocess.Popen([sys.executable, "-c", LARGE_WRITES_SCRIPT, mount.path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0) as writer:
        try:
            writer.stdout.readline()
            files_cluster.pause_node("gateway-0")
            writer.stdin.write(b"\n")
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: find_pid_file_owner(mount.pid_file) != pid, "the server has ended", 10)
            has_survived = find_pid_file_owner(mount.pid_file) == pid
        finally:
            # Ends writes that hang, and deletes the log, whose crash would fail the teardown.
            files_cluster.remove_clients()
            writer.kill()
    assert has_survived


def test_mount_raises_its_soft_limits(files_cluster):
    files_cluster.command_prefix = ["prlimit", f"--fsize={HEADROOM_BYTES}:", f"--as={2 << 30}:"]
    pid = files_cluster.mount("files").get_pid()
    for limit in (resource.RLIMIT_FSIZE, resource.RLIMIT_AS):
        assert resource.prlimit(pid, limit)[0] == resource.getrlimit(limit)[1]


@pytest.mark.parametrize("limit_name, ulimit_option, required_size", [("fsize", "f", "128 GiB"), ("as", "v", "3 GiB")])
def test_mount_refuses_a_low_hard_limit(tmp_path, limit_name, ulimit_option, required_size):
    limit_bytes = 2 << 30
    without_capability = ["setpriv", "--bounding-set=-sys_resource"] if os.geteuid() == 0 else []
    result = subprocess.run([*without_capability, "prlimit", f"--{limit_name}={limit_bytes}", ROWAN_BINARY, "mount",
                             "files", tmp_path], capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert f"`ulimit -{ulimit_option}` of {limit_bytes} bytes: raise it to at least {required_size}" in result.stderr
