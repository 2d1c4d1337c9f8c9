"""The parts of a large asynchronous append, which the kernel sends all at once."""

import ctypes
import errno
import mmap
import os

import pytest

from mount_support import MIB
from system_call_support import IOCB_CMD_PWRITEV, append_asynchronously, create_asynchronous_call


@pytest.mark.parametrize("size", [4096, 128 << 10], ids=["truncation", "extension"])
def test_large_asynchronous_append_follows_another_hosts_size(mounts, size):
    path, remote_path = (root / "log" for root in mounts)
    path.write_bytes(b"o" * 65536)
    content = os.urandom(13 * MIB)
    with open(os.open(path, os.O_WRONLY | os.O_DIRECT), "wb", 0) as file:
        os.truncate(remote_path, size)
        expected_content = remote_path.read_bytes() + content
        append_asynchronously(file.fileno(), content)
    assert remote_path.stat().st_size == len(expected_content)
    assert remote_path.read_bytes() == expected_content


def test_synchronous_write_after_the_range_of_a_refused_append_succeeds(mounts):
    path, remote_path = (root / "log" for root in mounts)
    path.write_bytes(bytes(MIB))
    buffer = mmap.mmap(-1, MIB)
    buffer.write(b"n" * MIB)
    write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV, os.RWF_APPEND)
    with open(os.open(path, os.O_WRONLY | os.O_DIRECT), "wb", 0) as file:
        os.truncate(remote_path, 2 * MIB)
        assert write_buffers(file.fileno(), [buffer]) == -errno.EINTR
        # Unlike os.pwrite, this does not repeat the call after EINTR.
        assert ctypes.CDLL(None).pwrite(file.fileno(), ctypes.byref(ctypes.c_char.from_buffer(buffer)),
                                        ctypes.c_size_t(MIB), ctypes.c_long(2 * MIB)) == MIB
    assert remote_path.read_bytes() == bytes(2 * MIB) + b"n" * MIB
