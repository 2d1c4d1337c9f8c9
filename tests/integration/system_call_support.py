"""Issues and delays the system calls that Python does not offer."""

import contextlib
import ctypes
import errno
import itertools
import mmap
import multiprocessing
import os
import platform
import resource
import struct
import subprocess
from pathlib import Path

from mount_support import MIB

LIBC = ctypes.CDLL(None, use_errno=True)
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)
IOCB_CMD_PREADV, IOCB_CMD_PWRITEV = 7, 8
IO_URING_SETUP, IO_URING_ENTER = 425, 426
IORING_OFF_SQES, IORING_OP_READV, IORING_ENTER_GETEVENTS = 0x10000000, 1, 1
PAGE_LIMIT_PATH = "/proc/sys/fs/fuse/max_pages_limit"


def is_uniform(data):
    return bytes(data).count(data[0]) == len(data)


def pack_vectors(buffers):
    return ctypes.create_string_buffer(b"".join(
        struct.pack("PN", ctypes.addressof(ctypes.c_char.from_buffer(buffer)), len(buffer)) for buffer in buffers))


def create_asynchronous_call(command=IOCB_CMD_PREADV, flags=0):
    """Returns a function that reads or writes through io_submit, whose buffers and flags /proc does not show."""
    context, one = ctypes.c_ulong(), ctypes.c_long(1)
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0

    def submit_call(descriptor, buffers):
        vectors = pack_vectors(buffers)
        request = ctypes.create_string_buffer(
            struct.pack("12xIH2xIQQ", flags, command, descriptor, ctypes.addressof(vectors), len(buffers)), 64)
        event = (ctypes.c_int64 * 4)()
        assert LIBC.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
        assert LIBC.syscall(IO_GETEVENTS, context, one, one, event, None) == 1
        return event[2]

    return submit_call


def create_uring_read():
    """As create_asynchronous_call, through io_uring, which repeats the rest of a short read within the same call."""
    parameters, one = (ctypes.c_uint32 * 30)(), ctypes.c_long(1)
    ring = LIBC.syscall(IO_URING_SETUP, 1, parameters)
    assert ring >= 0
    ring_file = open(ring, "rb", 0)
    submission_tail, completion_head, completions = parameters[11], parameters[20], parameters[25]
    # The index array follows the completions, and its one element is 0 already.
    rings, entry = mmap.mmap(ring, mmap.PAGESIZE), mmap.mmap(ring, 64, offset=IORING_OFF_SQES)
    submission_numbers = itertools.count()

    def submit_read(descriptor, buffers):
        vectors, number = pack_vectors(buffers), next(submission_numbers)
        entry[:] = struct.pack("B3xiQQI36x", IORING_OP_READV, descriptor, 0, ctypes.addressof(vectors), len(buffers))
        struct.pack_into("I", rings, submission_tail, number + 1)
        assert LIBC.syscall(IO_URING_ENTER, ring_file.fileno(), 1, 0, 0, None, 0) == 1
        while LIBC.syscall(IO_URING_ENTER, ring, 0, one, IORING_ENTER_GETEVENTS, None, 0) != 0:
            assert ctypes.get_errno() == errno.EINTR
        struct.pack_into("I", rings, completion_head, number + 1)
        return struct.unpack_from("8xi", rings, completions + 16 * (number % parameters[1]))[0]

    return submit_read


def build_page_limit_script(cluster, page_count, command):
    """For a new mount namespace. A file stands in for the sysctl, which all tests on this machine share."""
    (limit_path := cluster.root / "limit").write_text(str(page_count))
    # The namespace drops its copies of other tests' mounts, which would keep their processes alive.
    return f"""umount --all --lazy --no-canonicalize --types fuse.rowan,fuseblk.rowan || true
        [ ! -e {PAGE_LIMIT_PATH} ] || mount --bind -o ro {limit_path} {PAGE_LIMIT_PATH}
        {command}"""


@contextlib.contextmanager
def mount_with_page_limit(cluster, page_count, volume="shots"):
    """Yields the paths of two mounts whose requests hold `page_count` pages."""
    script = build_page_limit_script(cluster, page_count, "echo ready; read line")
    with subprocess.Popen(["unshare", "--mount", "--propagation=private", "sh", "-ec", script], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as namespace:
        assert namespace.stdout.readline() == b"ready\n"
        cluster.command_prefix = ["nsenter", "--mount", f"--target={namespace.pid}"]
        clients = [cluster.mount(volume) for _ in range(2)]
        assert "joins their parts" in (clients[0].state_directory / "log").read_text()
        yield [Path(f"/proc/{namespace.pid}/root{client.path}") for client in clients]


def write_up_to_size_limit(file, length):
    """The mount does not join a call that RLIMIT_FSIZE shortens, and does not see which request is its last."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (file.tell() + length, limits[1]))
    try:
        assert file.write(mmap.mmap(-1, length + MIB)) == length
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@contextlib.contextmanager
def repeat_in_process(function):
    """Calls `function` in a loop of a child process, which must not fail."""
    def run_loop():
        while not is_stopped.is_set():
            function()

    is_stopped = multiprocessing.Event()
    process = multiprocessing.Process(target=run_loop)
    process.start()
    try:
        yield process
    finally:
        is_stopped.set()
        process.join()
    assert process.exitcode == 0


def append_asynchronously(descriptor, content):
    """Repeats the call after EINTR, which a write at an outdated size gets."""
    buffer = mmap.mmap(-1, len(content))
    buffer.write(content)
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND)
    results = [write_buffers(descriptor, [buffer])]
    if results == [-errno.EINTR]:
        results.append(write_buffers(descriptor, [buffer]))
    assert results[-1] == len(content)
