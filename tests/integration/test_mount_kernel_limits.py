"""Wrong results that remain because the kernel sends the mount no request, or omits a fact from it."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from mount_support import MIB, requires_root, run, run_concurrently
from page_cache_support import append_bytes
from system_call_support import (IOCB_CMD_PWRITEV, build_page_limit_script, create_asynchronous_call, is_uniform,
                                 mount_with_page_limit, write_up_to_size_limit)


@pytest.mark.xfail(reason="KB12: a mapping stays stale while its mount is stopped", raises=AssertionError)
def test_mapping_of_a_stopped_mount_is_not_stale(shots_cluster):
    local, remote = shots_cluster.mount("shots"), shots_cluster.mount("shots")
    (remote.path / "file").write_bytes(b"old")
    with open(local.path / "file", "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        mapping[0]
        address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
        state = ctypes.c_ubyte()
        os.kill(local.get_pid(), signal.SIGSTOP)
        try:
            with open(remote.path / "file", "r+b") as other_file:
                other_file.write(b"new")
            # A load from a page that is not cached would wait for the mount.
            ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(state))
            content = mapping[:] if state.value & 1 else b"new"
        finally:
            os.kill(local.get_pid(), signal.SIGCONT)
            del address
    assert content == b"new"


@pytest.mark.xfail(reason="KB23: no request announces that a write-only descriptor will append",
                   raises=AssertionError, strict=False)
def test_position_of_the_first_append_after_fcntl_follows_another_host(mounts):
    with open(mounts[0] / "log", "wb", 0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        append_bytes(mounts[1] / "log", b"remote")
        file.write(b"mine")
        assert file.tell() == 10


@requires_root
@pytest.mark.xfail(reason="KB17: before Linux 6.13, a large asynchronous write is several commits",
                   raises=AssertionError, strict=False)
def test_hidden_write_is_atomic_with_small_requests(shots_cluster):
    reader_path = shots_cluster.mount("shots").path / "file"
    reader_path.write_bytes(bytes(MIB))
    script = build_page_limit_script(shots_cluster, 32, "echo ready; read line")
    with subprocess.Popen(["unshare", "--mount", "--propagation=private", "sh", "-ec", script], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as namespace:
        namespace.stdout.readline()
        shots_cluster.command_prefix = ["nsenter", "--mount", f"--target={namespace.pid}"]
        writer_path = Path(f"/proc/{namespace.pid}/root{shots_cluster.mount('shots').path}/file")
        write_buffers = create_asynchronous_call(IOCB_CMD_PWRITEV)
        with open(writer_path, "r+b", 0) as writer, open(reader_path, "rb", 0) as reader:
            _, uniformities = run_concurrently(
                lambda: [write_buffers(writer.fileno(), [bytearray([value]) * MIB]) for value in range(10)],
                lambda: [is_uniform(os.pread(reader.fileno(), MIB, 0)) for _ in range(100)])
    assert all(uniformities)


@requires_root
@pytest.mark.parametrize("length", [3 * MIB, pytest.param(2 * MIB, marks=pytest.mark.xfail(
    reason="client2-6: without /proc/TID/io, a call looks like the previous one with its arguments",
    raises=AssertionError, strict=False))])
def test_write_is_atomic_without_a_count_of_calls(shots_cluster, length):
    """The quota has room only for the first part of the last write. The previous call has a length of 2 MiB."""
    shots_cluster.run("volume", "create", "logs", "--quota", "7680K")
    with mount_with_page_limit(shots_cluster, 256, "logs") as mounts, open(mounts[0] / "log", "wb", 0) as log:
        for path in (f"/proc/{os.getpid()}/io", f"/proc/{os.getpid()}/task/{threading.get_native_id()}/io"):
            run(*shots_cluster.command_prefix, "mount", "--bind", os.devnull, path)
        log.write(mmap.mmap(-1, 5 * MIB))
        write_up_to_size_limit(log, MIB)
        with contextlib.suppress(OSError):
            log.write(mmap.mmap(-1, length))
        assert (mounts[1] / "log").stat().st_size == 6 * MIB
