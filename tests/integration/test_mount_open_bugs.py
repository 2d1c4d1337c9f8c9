"""Known faults of names, locks and signals in a live mount."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.processes import find_pid_file_owner
from mount_support import requires_root, start_python

# Writes once before a line of input, and once after it.
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"first")
os.fsync(descriptor)
print(flush=True)
input()
os.write(descriptor, b"second")
print(flush=True)
input()
"""


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    return cluster


def becomes_true(predicate):
    with contextlib.suppress(TimeoutError):
        return wait_until(predicate, timeout=6)
    return False


def unmount_with_buffered_write(cluster):
    """Returns the mount after its processes have exited, or 18 s have passed. The gateway stays down."""
    mount = cluster.mount("shots", "--write-back", "--io-timeout", 0)
    writer = start_python(WRITER, mount.path / "frame")
    writer.stdout.readline()
    cluster.kill_nodes("gateway-0")
    writer.stdin.write("\n")
    becomes_true(lambda: "pipe" in Path(f"/proc/{writer.pid}/wchan").read_text() and writer.stdout.readline())
    writer.send_signal(signal.SIGKILL)
    writer.wait()
    subprocess.run(["umount", "--no-canonicalize", mount.path], check=True)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, timeout=18)
    return mount


@requires_root
@pytest.mark.xfail(reason="mount-20: unsaved writes keep the processes after umount", raises=AssertionError,
                   strict=False)
def test_processes_exit_after_unmount_in_outage(cluster):
    assert find_pid_file_owner(unmount_with_buffered_write(cluster).pid_file) is None


@requires_root
def test_unmounted_server_saves_its_buffered_write_after_an_outage(cluster):
    mount = unmount_with_buffered_write(cluster)
    cluster.start_node("gateway-0")
    wait_until(lambda: find_pid_file_owner(mount.pid_file) is None, "the server has exited")
    assert (cluster.mount("shots").path / "frame").read_bytes().endswith(b"second")


@pytest.mark.parametrize("is_remote", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="KB43: an O_PATH descriptor of a file that another host has removed gives ESTALE", raises=AssertionError))])
def test_path_descriptor_outlives_removal(cluster, is_remote):
    path = cluster.mount("shots").path
    remover_path = cluster.mount("shots").path if is_remote else path
    (path / "scene").write_bytes(b"scene")
    descriptor = os.open(path / "scene", os.O_PATH)
    try:
        inode_count = os.statvfs(path).f_files
        (remover_path / "scene").unlink()
        wait_until(lambda: os.statvfs(path).f_files < inode_count, "the volume has reclaimed the inode")
        assert os.path.exists(f"/proc/self/fd/{descriptor}")
        assert (os.fstat(descriptor).st_nlink, os.fstat(descriptor).st_size) == (0, 5)
    finally:
        os.close(descriptor)
