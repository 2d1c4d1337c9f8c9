"""Mappings and page states for the tests of the kernel's page cache."""

import contextlib
import ctypes
import errno
import mmap
import os
import subprocess
import threading
from pathlib import Path

from harness import wait_until
from mount_support import MIB

PAGE = mmap.PAGESIZE
RWF_NOAPPEND = 0x20

# Repeats one call on the file. None writes a zero byte.
INTERFERENCE_SCRIPT = """
import ctypes, mmap, os, select, sys
path, method = sys.argv[1:]
flags = {"copy": os.O_RDWR, "append": os.O_WRONLY | os.O_APPEND}.get(method, 0)
file, output = os.open(path, flags), os.memfd_create("output")
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(path + ".source", "w+b", 0) as source_file:
    source_file.write(b"y")
    source = os.dup(source_file.fileno())

def call_link():
    os.link(path, path + ".link")
    os.unlink(path + ".link")

def call_copy():
    os.copy_file_range(source, file, 1, 0, 0)

def call_chmod():
    os.fchmod(file, 0o644)

def call_fstat():
    os.fstat(file)

def call_append():
    os.write(file, b"y")

def call_truncate():
    os.truncate(path, 0)

def call_fault():
    # A fault without read-ahead. Within a call, a page after the end gives EFAULT instead of SIGBUS.
    address = ctypes.c_void_p(libc.mmap(None, 1 << 15, mmap.PROT_READ, mmap.MAP_PRIVATE, file, ctypes.c_long(0)))
    libc.madvise(address, 1 << 15, mmap.MADV_RANDOM)
    libc.pwrite(output, address, 1 << 15, ctypes.c_long(0))
    libc.munmap(address, 1 << 15)

while not select.select([sys.stdin], [], [], 0.001)[0]:
    globals()["call_" + method]()
"""

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
USER_ID = 1234


def read_with_sendfile(file):
    with open(os.memfd_create("copy"), "rb", 0) as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), file.fileno(), 0, MIB), 0)


def append_bytes(path, data):
    with open(path, "ab") as file:
        file.write(data)


def count_resident_pages(mapping):
    states = (ctypes.c_ubyte * -(-len(mapping) // PAGE))()
    address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
    assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), states) == 0
    return sum(state & 1 for state in states)


@contextlib.contextmanager
def map_beyond_end(file, length, flags=mmap.MAP_SHARED):
    """Unlike Python's mmap, this neither checks the size nor duplicates the descriptor."""
    address = ctypes.c_void_p(LIBC.mmap(None, ctypes.c_size_t(length), mmap.PROT_READ | mmap.PROT_WRITE,
                                        flags, file.fileno(), ctypes.c_long(0)))
    try:
        yield (ctypes.c_char * length).from_address(address.value)
    finally:
        LIBC.munmap(address, ctypes.c_size_t(length))


@contextlib.contextmanager
def act_as_user():
    os.seteuid(USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)


@contextlib.contextmanager
def pause_nodes(cluster, names):
    for name in names:
        cluster.pause_node(name)
    try:
        yield
    finally:
        for name in names:
            cluster.resume_node(name)


def write_with_repetition(write_buffers, file, data):
    while (result := write_buffers(file.fileno(), [bytearray(data)])) != len(data):
        assert result == -errno.EINTR


def create_unreadable_buffer():
    buffer = mmap.mmap(-1, PAGE)
    assert LIBC.mprotect(ctypes.byref(ctypes.c_char.from_buffer(buffer)), ctypes.c_size_t(PAGE), 0) == 0
    return buffer


def is_waiting_for_mount(task_directory):
    return any(name in (task_directory / "wchan").read_text() for name in ("request_wait_answer", "fuse"))


def count_ring_files(pid):
    """Returns the number of files that are registered with the io_uring instances of the process."""
    total_count = 0
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            total_count += sum(int(line.split()[1]) for line in path.read_text().splitlines()
                               if line.startswith("UserFiles:"))
    return total_count


def list_wait_channels(pid):
    """Returns the kernel function in which each remaining thread of the process sleeps."""
    command = ["ps", "-L", "-o", "stat=,wchan:40=", "-p", str(pid)]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return [line for line in lines if not line.startswith("Z")]


def is_waiting_for_page(pid):
    return any(name in line for line in list_wait_channels(pid) for name in ("folio", "request_wait_answer"))


def submit_waiting_call(executor, function, *arguments):
    """Returns the call's future once it waits for its mount."""
    task_directory = Path(f"/proc/self/task/{executor.submit(threading.get_native_id).result()}")
    result = executor.submit(function, *arguments)
    wait_until(lambda: is_waiting_for_mount(task_directory), "the call waits")
    return result
