"""Names stay usable although the kernel keeps entries and inodes that no longer match the volume."""

import errno
import os
import signal
import stat
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from directory_support import has_rename_gap, mount_without_ptrace
from harness import wait_until
from mount_support import acquire_leases, requires_root, run


@pytest.fixture
def shots_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2)
    cluster.run("volume", "create", "shots")
    return cluster


@pytest.mark.parametrize("is_replaced", [False, True], ids=["rmdir", "rename"])
def test_reverted_directory_has_its_files(shots_cluster, is_replaced):
    mount = shots_cluster.mount("shots")
    shot = mount.path / "shot"
    shot.mkdir()
    (shot / "scene").write_text("content")
    inode = shot.stat().st_ino
    shots_cluster.run("snapshot", "create", "shots", "before")
    for restarts_server in (False, True):
        descriptor = os.open(shot, os.O_PATH)
        (shot / "scene").unlink()
        if is_replaced:
            (mount.path / "new").mkdir()
            (mount.path / "new").rename(shot)
        else:
            shot.rmdir()
        if restarts_server:
            mount.kill_server()
        shots_cluster.run("volume", "revert", "shots", "before", "--yes")
        assert (os.listdir(shot), shot.stat().st_ino) == (["scene"], inode)
        assert (shot / "scene").read_text() == "content"
        os.close(descriptor)


def has_received_rmdir(mount):
    """Searches the slots of RequestSlots."""
    slot_bytes, opcode_offset, rmdir_opcode = (4 << 20) + (64 << 10), 12, struct.pack("I", 11)
    [path] = (path for path in Path(f"/proc/{mount.find_supervisor_pid()}/fd").iterdir()
              if "rowan-requests" in os.readlink(path))
    with open(path, "rb") as file:
        return any(os.pread(file.fileno(), 4, offset + opcode_offset) == rmdir_opcode
                   for offset in range(0, path.stat().st_size, slot_bytes))


@requires_root
def test_reverted_directory_has_its_files_after_a_restart_during_its_removal(shots_cluster):
    mount = shots_cluster.mount("shots")
    shot = mount.path / "shot"
    shot.mkdir()
    (shot / "scene").touch()
    shots_cluster.run("snapshot", "create", "shots", "before")
    descriptor = os.open(shot, os.O_PATH)
    try:
        (shot / "scene").unlink()
        # Another host's paused mount has a lease on the directory, for which the removal waits.
        other_mount = shots_cluster.mount("shots")
        acquire_leases(lambda: os.listdir(other_mount.path))
        os.kill(other_process_id := other_mount.get_pid(), signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            try:
                removal = executor.submit(shot.rmdir)
                wait_until(lambda: removal.done() or has_received_rmdir(mount), "the mount has the request")
                os.statvfs(mount.path)  # Requests are dispatched in order.
                mount.kill_server()
            finally:
                os.kill(other_process_id, signal.SIGCONT)
            removal.result(60)
        shots_cluster.run("volume", "revert", "shots", "before", "--yes")
        assert os.listdir(shot) == ["scene"]
    finally:
        os.close(descriptor)


def read_below_moved_directory_beside_other_renames(first, second):
    """Returns the number of ESTALE errors, and the times before and after each unrelated rename."""
    for path in ("left", "right", "review/shot/frames", "approved"):
        (first / path).mkdir(parents=True)
    (first / "left/file").touch()
    (first / "review/shot/frames/1").write_text("content")
    is_finished = threading.Event()
    error_count, rename_times = 0, [time.monotonic()]

    def rename_unrelated_file():
        while not is_finished.is_set():
            for source, target in (("left", "right"), ("right", "left")):
                (first / source / "file").rename(first / target / "file")
                rename_times.append(time.monotonic())

    renamer = threading.Thread(target=rename_unrelated_file)
    renamer.start()
    try:
        for source, target in [("review", "approved"), ("approved", "review")] * 25:
            (second / source / "shot").rename(second / target / "shot")
            try:
                assert (first / target / "shot/frames/1").read_text() == "content"
            except OSError as error:
                assert error.errno == errno.ESTALE
                error_count += 1
    finally:
        is_finished.set()
        renamer.join()
    return error_count, rename_times


@requires_root
def test_paths_below_moved_directory_work_beside_other_renames(mounts):
    error_count, _ = read_below_moved_directory_beside_other_renames(*mounts)
    assert error_count == 0


@requires_root
def test_paths_below_moved_directory_work_without_the_stack_of_their_caller(shots_cluster):
    client = shots_cluster.mount("shots")
    client.command_prefix = ("setpriv", "--bounding-set", "-sys_ptrace")
    client.start()
    other_path = shots_cluster.mount("shots").path
    (client.path / "first/second").mkdir(parents=True)
    start_time = time.monotonic()
    (client.path / "first/second").rename(client.path / "second")  # Such a mount must have seen a recent rename.
    error_count, rename_times = read_below_moved_directory_beside_other_renames(client.path, other_path)
    assert error_count == 0 or has_rename_gap([start_time, *rename_times])


@requires_root
def test_directory_is_found_below_its_former_child(mounts):
    first, second = mounts
    (first / "outer/inner").mkdir(parents=True)
    (first / "outer/scene").touch()
    descriptor = os.open(first / "outer/inner", os.O_RDONLY)
    (second / "outer/inner").rename(second / "inner")
    (second / "outer").rename(second / "inner/outer")
    assert stat.S_ISREG(os.stat("outer/scene", dir_fd=descriptor).st_mode)
    path = first / "inner/outer"
    assert run("pwd", "-P", cwd=path, capture_output=True, text=True).stdout == f"{path}\n"
    os.close(descriptor)


@requires_root
def test_uninspectable_caller_finds_directory_below_its_former_child(shots_cluster):
    other = shots_cluster.mount("shots").path
    (other / "outer/inner").mkdir(parents=True)
    (other / "outer/scene").touch()
    root = mount_without_ptrace(shots_cluster)
    descriptor = os.open(root / "outer/inner", os.O_RDONLY)
    try:
        (other / "outer/inner").rename(other / "inner")
        (other / "outer").rename(other / "inner/outer")
        assert stat.S_ISREG(os.stat("outer/scene", dir_fd=descriptor).st_mode)
        assert os.listdir(root / "inner/outer") == ["scene"]
    finally:
        os.close(descriptor)


def test_open_fifo_outlives_its_inode(shots_cluster, mounts):
    os.mkfifo(mounts[0] / "pipe")
    descriptor = os.open(mounts[0] / "pipe", os.O_RDWR)
    inode_count = os.statvfs(mounts[1]).f_files
    (mounts[0] / "pipe").unlink()
    wait_until(lambda: os.statvfs(mounts[1]).f_files < inode_count, "the volume has reclaimed the inode")
    status = os.fstat(descriptor)
    assert (stat.S_ISFIFO(status.st_mode), status.st_nlink) == (True, 0)
    os.close(descriptor)


@requires_root
def test_first_access_to_volume_list_by_other_user_succeeds(shots_cluster, mounts):
    (mounts[0] / "scene").write_text("content")
    path = shots_cluster.mount("--all").path
    result = subprocess.run(["cat", path / "shots/scene"], user=1000, group=1000, capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("content", "")


def test_volume_list_shows_current_acl_of_root(shots_cluster, mounts):
    root = shots_cluster.mount("--all").path / "shots"
    for user_id in range(1000, 1005):
        run("setfacl", "-m", f"u:{user_id}:r", mounts[0])
        assert os.getxattr(root, "system.posix_acl_access") == os.getxattr(mounts[0], "system.posix_acl_access")
