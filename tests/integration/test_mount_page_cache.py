"""Calls that use the kernel's cached pages or size of a live file return only bytes that the file has had."""

import contextlib
import errno
import mmap
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, expect_errno, run, start_python
from page_cache_support import (INTERFERENCE_SCRIPT, PAGE, RWF_NOAPPEND, append_bytes, is_waiting_for_page, pause_nodes,
                                read_with_sendfile)

# Prints the number of copies that had a zero byte, and the number of distinct sizes that it saw.
COPIER_SCRIPT = """
import mmap, os, select, sys
path, method = sys.argv[1:]
output, (pipe_output, pipe_input) = os.memfd_create("copy"), os.pipe()

def copy_with_sendfile(file):
    os.lseek(output, 0, os.SEEK_SET)
    return os.pread(output, os.sendfile(output, file, 0, 1 << 20), 0)

def copy_with_splice(file):
    return os.read(pipe_output, os.splice(file, pipe_input, 1 << 16, 0))

def copy_with_mmap(file):
    with mmap.mmap(file, os.fstat(file).st_size, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        return mapping[:]

wrong_count, sizes = 0, set()
print("ready", flush=True)
while not select.select([sys.stdin], [], [], 0)[0]:
    file = os.open(path, os.O_RDONLY)
    data = globals()["copy_with_" + method](file)
    os.close(file)
    wrong_count += 0 in data
    sizes.add(len(data))
print(wrong_count, len(sizes))
"""

# Splices the end of standard input in a tight loop, until it sees "!". Exits with 1 if it sees a zero byte first.
TAIL_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int main() {
  int ends[2];
  char data[4096];
  pipe(ends);
  for (off_t offset = 0;; --offset) {
    const ssize_t size = splice(0, &offset, ends[1], NULL, sizeof data, 0);
    if (size <= 0 || read(ends[0], data, size) != size) return 2;
    if (memchr(data, 0, size)) return 1;
    if (data[size - 1] == '!') return 0;
  }
}
"""


def count_wrong_copies(path, method, write_function, copier_count=2):
    copiers = [start_python(COPIER_SCRIPT, path, method) for _ in range(copier_count)]
    for copier in copiers:
        assert copier.stdout.readline() == "ready\n"
    write_function()
    results = [[int(word) for word in copier.communicate("")[0].split()] for copier in copiers]
    assert all(size_count > 1 for _, size_count in results)
    return sum(wrong_count for wrong_count, _ in results)


@contextlib.contextmanager
def open_in_other_process(path):
    """Receives the descriptor through a socket, from an opener that stays alive."""
    script = "import os, socket, sys; peer = socket.socket(fileno=0); " \
             "socket.send_fds(peer, [b'x'], [os.open(sys.argv[1], os.O_RDONLY)]); peer.recv(1)"
    receiver, sender = socket.socketpair()
    with sender:
        opener = subprocess.Popen([sys.executable, "-c", script, path], stdin=sender)
    with opener, receiver, open(socket.recv_fds(receiver, 1, 1)[1][0]) as file:
        yield file


def rewrite_file(path, rewrite_count):
    for index in range(rewrite_count):
        path.write_bytes(b"x" * (1 + index * 997 % 20000))


@pytest.mark.parametrize("writer_index", [0, 1], ids=["same-host", "other-host"])
def test_copies_of_a_growing_file_have_no_zeros(mounts, writer_index):
    for method in ("sendfile", "splice", "mmap"):
        with open(mounts[writer_index] / method, "ab", 0) as log:
            log.write(b"first line\n")
            wrong_count = count_wrong_copies(mounts[0] / method, method,
                                             lambda: [log.write(b"line %d\n" % index) for index in range(600)])
        assert wrong_count == 0, method


@pytest.mark.parametrize("open_file", [open, open_in_other_process], ids=["inherited", "received"])
def test_preempted_splices_return_no_zeros(mounts, tmp_path, open_file):
    """Only a kernel with full preemption interrupts a splice where it matters (journal/page-cache.md)."""
    run("gcc", "-o", tmp_path / "tail", "-xc", "-", input=TAIL_SOURCE, text=True)
    command = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0))), tmp_path / "tail"]
    with open(mounts[1] / "log", "ab", 0) as log:
        log.write(b"first line\n")
        with open_file(mounts[0] / "log") as file:
            readers = [subprocess.Popen(command, stdin=file) for _ in range(3)]
            for line in [b"line\n"] * 150 + [b"!"]:
                log.write(line)
                os.fstat(file.fileno())
    assert [reader.wait() for reader in readers] == [0, 0, 0]


def test_growth_waits_for_a_preempted_process_that_has_received_the_descriptor(mounts):
    command = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0))), "sh", "-c", "echo; while :; do :; done"]
    (mounts[1] / "log").write_bytes(b"line\n")
    with open_in_other_process(mounts[0] / "log") as file, contextlib.ExitStack() as stack:
        def start_busy_process(input_file):
            process = stack.enter_context(subprocess.Popen(command, stdin=input_file, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            process.stdout.readline()
            return process

        def read_run_time():
            return int(Path(f"/proc/{receiver.pid}/schedstat").read_text().split()[0])

        start_busy_process(subprocess.DEVNULL)
        receiver = start_busy_process(file)
        os.setpriority(os.PRIO_PROCESS, receiver.pid, 19)
        for _ in range(5):
            with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
                assert mapping[:5] == b"line\n"
            initial_run_time = read_run_time()
            append_bytes(mounts[1] / "log", b"line\n")
            os.fstat(file.fileno())
            assert read_run_time() > initial_run_time


@pytest.mark.xfail(reason="slow-growth-search: a growth searches all of /proc", raises=AssertionError, strict=True)
def test_growth_of_a_spliced_file_inspects_no_unrelated_processes(shots_cluster):
    process_count = 200
    mount = shots_cluster.mount("shots")
    io_path = Path(f"/proc/{mount.get_pid()}/io")

    def count_read_calls():
        return int(io_path.read_text().partition("syscr:")[2].split()[0])

    with open(mount.path / "log", "a+b", 0) as log, contextlib.ExitStack() as stack:
        log.write(b"line\n")
        read_with_sendfile(log)
        for _ in range(process_count):
            stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE))
        initial_count = count_read_calls()
        log.write(b"line\n")
        assert count_read_calls() - initial_count < process_count


@pytest.mark.long_running
@pytest.mark.parametrize("copier_count, rewrite_count", [(2, 300), (6, 2000)])
def test_copies_of_a_file_that_another_host_rewrites_have_no_zeros(mounts, copier_count, rewrite_count):
    """With many copiers, a lookup can span the last close of the file and its next open."""
    (mounts[1] / "file").write_bytes(b"x")
    assert count_wrong_copies(mounts[0] / "file", "sendfile", lambda: rewrite_file(mounts[1] / "file", rewrite_count),
                              copier_count) == 0


@pytest.mark.long_running
@pytest.mark.parametrize("method", ["link", "chmod", "copy", "truncate", "fault"])
def test_copies_of_a_rewritten_file_have_no_zeros_beside_other_local_calls(mounts, method):
    (mounts[1] / "file").write_bytes(b"x")
    with start_python(INTERFERENCE_SCRIPT, mounts[0] / "file", method) as process:
        wrong_count = count_wrong_copies(mounts[0] / "file", "sendfile",
                                         lambda: rewrite_file(mounts[1] / "file", 2000), copier_count=4)
    assert (wrong_count, process.returncode) == (0, 0)


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_link_succeeds_after_a_removal_while_another_host_appends(mounts, removal):
    """The kernel discards the replies that show growth, so it can miss a name or count its removal twice."""
    local, remote = mounts[0], mounts[1]
    (remote / "file").write_bytes(b"x")
    with contextlib.ExitStack() as stack:
        for path, method in [(remote / "file", "append")] * 2 + [(local / "file", "fstat")] * 3:
            stack.enter_context(start_python(INTERFERENCE_SCRIPT, path, method))
        for index in range(400):
            directory = mounts[index % 2]
            os.link(directory / "file", directory / "alias")
            if removal == "rename":
                (local / "other").touch()
                os.rename(local / "other", local / "alias")
            os.unlink(local / "alias")
            os.link(local / "file", local / "second")
            os.unlink(local / "second")
    assert (local / "file").stat().st_nlink == 1


@pytest.mark.parametrize("is_closed", [False, True], ids=["open", "closed"])
def test_smaller_size_does_not_zero_a_page_in_a_pipe(mounts, is_closed):
    (mounts[1] / "file").write_bytes(b"x" * 3000)
    pipe_output, pipe_input = os.pipe()
    with open(mounts[0] / "file", "rb", 0) as file, open(pipe_output, "rb", 0) as pipe, open(pipe_input, "wb"):
        assert os.splice(file.fileno(), pipe_input, PAGE) == 3000
        if is_closed:
            file.close()
        (mounts[1] / "file").write_bytes(b"y" * 100)
        assert [(mounts[0] / "file").stat().st_size for _ in range(2)] == [100, 100]
        assert pipe.read(PAGE) == b"x" * 3000


def test_copies_of_a_file_that_this_host_truncates_have_no_zeros(mounts):
    with open(mounts[0] / "file", "wb", 0) as file:
        def truncate_and_write():
            for index in range(300):
                file.truncate(0)
                os.pwrite(file.fileno(), b"x" * (1 + index * 997 % 20000), 0)

        assert count_wrong_copies(mounts[0] / "file", "sendfile", truncate_and_write) == 0


def test_extension_does_not_expose_the_padding_of_a_cached_page(mounts):
    extensions = {"write": lambda descriptor: os.pwrite(descriptor, b"z", 2 * PAGE),
                  "allocate": lambda descriptor: os.posix_fallocate(descriptor, 2 * PAGE, 1),
                  "copy": lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 0, 2 * PAGE),
                  "truncate": lambda descriptor: os.ftruncate(descriptor, 2 * PAGE + 1)}
    for name, extend_file in extensions.items():
        (mounts[0] / name).write_bytes(b"x" * 100)
        with open(mounts[0] / name, "r+b", 0) as file:
            assert read_with_sendfile(file) == b"x" * 100
            append_bytes(mounts[1] / name, b"y" * (2 * PAGE - 100))
            extend_file(file.fileno())
            assert read_with_sendfile(file).count(b"y") == 2 * PAGE - 100, name


def test_calls_end_no_earlier_than_a_previous_read(mounts):
    (mounts[1] / "log").write_bytes(b"old")
    with open(mounts[0] / "log", "rb", 0) as file, open(mounts[0] / "copy", "wb", 0) as copy:
        append_bytes(mounts[1] / "log", b"new")
        assert file.read(100) == b"oldnew"
        assert os.copy_file_range(file.fileno(), copy.fileno(), 100, 3) == 3
        assert read_with_sendfile(file) == b"oldnew"


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_copy_at_the_end_follows_an_append_by_another_host(mounts, mode):
    (mounts[0] / "log").write_bytes(b"a" * 100)
    with open(mounts[1] / "log", mode) as source, open(mounts[1] / "copy", "wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), MIB) == 100
        with open(mounts[0] / "log", "ab") as log:
            log.write(b"b" * 50)
        wait_until(lambda: os.copy_file_range(source.fileno(), target.fileno(), MIB) == 50, "the copy continues", 20)
    assert (mounts[0] / "copy").read_bytes() == b"a" * 100 + b"b" * 50


def test_sendfile_follows_a_truncation_by_another_host(mounts):
    for old_size in (200, 10 * PAGE):
        (mounts[1] / "file").write_bytes(b"x" * old_size)
        with open(mounts[0] / "file", "rb", 0) as file:
            os.truncate(mounts[1] / "file", 100)
            assert read_with_sendfile(file) == b"x" * 100


def test_append_flag_of_one_call_overwrites_nothing(mounts):
    with open(mounts[0] / "log", "wb", 0) as first, open(mounts[1] / "log", "r+b", 0) as second:
        for index in range(6):
            os.pwritev((first, second)[index % 2].fileno(), [b"%d" % index], 0, os.RWF_APPEND)
    assert (mounts[0] / "log").read_bytes() == b"012345"


def test_append_flag_follows_a_copy_whose_caller_was_killed(shots_cluster):
    """After its commit, the copy waits for a drop of its source's pages, and that for a page read."""
    mount = shots_cluster.mount("shots", "--gateway", "gateway-0")
    local, remote = mount.path, shots_cluster.mount("shots", "--gateway", "gateway-1").path
    (remote / "source").write_bytes(b"c" * 8 * MIB)
    with open(local / "source", "rb") as source, open(local / "target", "wb", 0) as target, \
            mmap.mmap(source.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        reader = multiprocessing.Process(target=lambda: mapping[4 * MIB])
        copier = multiprocessing.Process(target=os.copy_file_range, args=(source.fileno(), target.fileno(), PAGE, 0, 0))
        with pause_nodes(shots_cluster, shots_cluster.list_nodes("store")):
            reader.start()
            wait_until(lambda: is_waiting_for_page(reader.pid), "the page fault waits")
            os.utime(remote / "source")
            wait_until(lambda: is_waiting_for_page(mount.get_pid()), "the drop waits")
            copier.start()
            wait_until(lambda: (remote / "target").stat().st_size == PAGE, "the copy has committed")
            copier.kill()
            copier.join()
        reader.join()
        assert copier.exitcode == -signal.SIGKILL
        os.pwritev(target.fileno(), [b"record"], 0, os.RWF_APPEND)
    assert (remote / "target").read_bytes() == b"c" * PAGE + b"record"


def test_call_can_turn_off_the_append_flag_of_its_file(mounts):
    with open(mounts[0] / "log", "ab", 0) as file:
        file.write(b"old-tail")
        try:
            os.pwritev(file.fileno(), [b"new"], 0, RWF_NOAPPEND)
            expected_content = b"new-tail"
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP  # Before Linux 6.9.
            expected_content = b"old-tail"
    assert (mounts[1] / "log").read_bytes() == expected_content


def test_allocation_beyond_the_quota_fails(shots_cluster):
    shots_cluster.run("volume", "create", "small", "--quota", "4M")
    with open(shots_cluster.mount("small").path / "file", "wb", 0) as file:
        file.write(b"x" * MIB)
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 0, 5 * MIB)
        os.posix_fallocate(file.fileno(), 0, 4 * MIB)
        assert os.fstat(file.fileno()).st_size == 4 * MIB


def test_end_of_a_rotated_log_is_its_current_size(mounts):
    (mounts[1] / "log").write_bytes(b"x" * 1000)
    with open(mounts[0] / "log", "rb", 0) as file, open(mounts[0] / "copy", "wb", 0) as copy:
        (mounts[1] / "log").write_bytes(b"y" * 10)
        # The mount learns of the truncation, but the kernel does not.
        assert os.copy_file_range(file.fileno(), copy.fileno(), 1) == 1
        append_bytes(mounts[1] / "log", b"y" * 10)
        assert file.seek(0, os.SEEK_END) == 20
