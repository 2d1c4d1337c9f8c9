"""File handles, which an NFS server gives to its clients."""

import ctypes
import errno
import os
import shutil
import signal
import sys

import pytest

from harness import wait_until
from mount_support import expect_errno, requires_root

pytestmark = requires_root

AT_FDCWD, MAX_HANDLE_BYTES = -100, 128
LIBC = ctypes.CDLL(None, use_errno=True)


def get_handle(path):
    handle = ctypes.create_string_buffer(MAX_HANDLE_BYTES.to_bytes(4, sys.byteorder), MAX_HANDLE_BYTES + 8)
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle.raw


def use_handle(root, handle, function):
    """Returns the result of `function` for a descriptor of `handle`."""
    root_descriptor = os.open(root, os.O_RDONLY)
    descriptor = LIBC.open_by_handle_at(root_descriptor, handle, os.O_RDONLY)
    error_number = ctypes.get_errno()
    os.close(root_descriptor)
    if descriptor < 0:
        raise OSError(error_number, "open_by_handle_at")
    try:
        return function(descriptor)
    finally:
        os.close(descriptor)


def read_file(descriptor):
    return os.read(descriptor, 100)


def read_path(descriptor):
    return os.readlink(f"/proc/self/fd/{descriptor}")


def test_handle_opens_its_file_in_another_mount_until_that_is_removed(mounts):
    first, second = mounts
    (first / "show/shot").mkdir(parents=True)
    for name in ("frame", "removed"):
        (first / "show/shot" / name).write_text(name)
    directory, file, removed = (get_handle(first / "show/shot" / name) for name in ("", "frame", "removed"))
    (first / "show").rename(first / "renamed")
    (first / "renamed/shot/removed").unlink()
    assert use_handle(second, file, read_file) == b"frame"
    assert use_handle(second, directory, read_path) == str(second / "renamed/shot")
    assert get_handle(second / "renamed/shot/frame") == file
    with expect_errno(errno.ESTALE):
        use_handle(second, removed, read_file)


def test_handle_of_a_removed_file_is_stale_although_the_kernel_has_its_inode(mounts):
    local, remote = mounts
    (remote / "frame").write_text("frame")
    root = os.open(local, os.O_RDONLY)
    pin = os.open(local / "frame", os.O_PATH)  # Keeps the inode in the kernel, without a request.
    try:
        handle = get_handle(local / "frame")
        (remote / "frame").unlink()
        assert LIBC.open_by_handle_at(root, handle, os.O_RDONLY) < 0 and ctypes.get_errno() == errno.ESTALE
    finally:
        os.close(pin)
        os.close(root)


def test_handle_of_another_source_or_a_snapshot_is_stale(shots_cluster):
    shots_cluster.run("volume", "create", "assets")
    shots, assets, all_volumes = (shots_cluster.mount(source).path for source in ("shots", "assets", "--all"))
    for root in (shots, assets):
        (root / "shot").mkdir()
        (root / "shot/frame").write_text(root.name)
    assert (shots / "shot/frame").stat().st_ino == (assets / "shot/frame").stat().st_ino
    shots_cluster.run("snapshot", "create", "shots", "monday")
    subdirectory, other_shots = (shots_cluster.mount(source).path for source in ("shots:/shot", "shots"))
    for root, path in ((assets, shots / "shot/frame"), (subdirectory, shots / "shot"),
                       (other_shots, shots / ".snapshots/monday/shot"), (shots, all_volumes / "assets/shot/frame")):
        with expect_errno(errno.ESTALE):
            use_handle(root, get_handle(path), read_path)
        assert os.listdir(root)


def test_handle_of_a_release_lasts_while_any_release_has_its_content(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    live = cluster.mount("assets").path
    (live / "show/textures").mkdir(parents=True)
    for name in ("unchanged", "changed"):
        (live / "show/textures" / name).write_text(f"first {name}")
    cluster.run("release", "publish", "assets")
    cluster.run("release", "publish", "other", "assets")
    first, second = (cluster.mount_release("assets") for _ in range(2))
    textures = "releases/1/assets/show/textures"
    directory, unchanged, changed = (get_handle(first.path / textures / name) for name in ("", "unchanged", "changed"))
    virtual_handles = {name: get_handle(first.path / name) for name in ("releases", "releases/1")}
    (live / "show/textures/changed").write_text("second")
    cluster.run("release", "publish", "assets")

    newest = get_handle(first.path / "current/assets/show/textures/changed")
    assert use_handle(second.path, newest, read_file) == b"second"
    assert use_handle(second.path, changed, read_file) == b"first changed"
    assert use_handle(second.path, directory, read_path) == str(second.path / textures)
    assert use_handle(second.path, changed, os.fstat).st_ino == (first.path / textures / "changed").stat().st_ino
    first.stop()
    first.start()
    for name, handle in virtual_handles.items():
        assert use_handle(first.path, handle, read_path) == str(first.path / name)
    for root in (live, cluster.mount_release("other").path):
        with expect_errno(errno.ESTALE):
            use_handle(root, unchanged, read_file)

    def read_after_retirement(descriptor):
        """The handle was resolved in release 2, and no directory of that is in use."""
        first.kill_server()
        cluster.run("release", "publish", "assets")
        cluster.run("release", "retain", "assets", 1)
        wait_until(lambda: len(cluster.run_json("release", "list", "assets")) == 1, "two releases are retired")
        return read_file(descriptor)

    assert use_handle(first.path, unchanged, read_after_retirement) == b"first unchanged"
    third = cluster.mount_release("assets").path
    for handle in (changed, directory):
        with expect_errno(errno.ESTALE):
            use_handle(third, handle, read_path)


def test_handle_names_its_file_or_none_after_a_revert_and_in_snapshots_and_clones(shots_cluster):
    live = shots_cluster.mount("shots").path
    (live / "show/shot").mkdir(parents=True)
    (live / "show/shot/frame").write_text("monday")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (live / "later").write_text("later")
    shots_cluster.run("snapshot", "create", "shots", "tuesday")
    frame, later = get_handle(live / "show/shot/frame"), get_handle(live / "later")
    first, second = (shots_cluster.mount("shots@monday:/show").path for _ in range(2))
    old_shot, old_frame = get_handle(first / "shot"), get_handle(first / "shot/frame")
    assert use_handle(second, old_frame, read_file) == b"monday"
    assert use_handle(second, old_shot, read_path) == str(second / "shot")

    shots_cluster.run("volume", "revert", "shots", "monday", "--yes")
    shots_cluster.run("volume", "clone", "shots@tuesday", "clone")
    (live / "newest").write_text("newest")
    reverted, clone, tuesday = (shots_cluster.mount(name).path for name in ("shots", "clone", "shots@tuesday:/show"))
    assert use_handle(reverted, frame, read_file) == b"monday"
    for root, handle in ((reverted, later), (clone, frame), (tuesday, old_shot), (second, frame)):
        with expect_errno(errno.ESTALE):
            use_handle(root, handle, read_path)


def test_outage_does_not_make_a_handle_stale(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "shots")
    writer = cluster.mount("shots").path
    (writer / "frame").touch()
    handle = get_handle(writer / "frame")
    root_descriptor = os.open(cluster.mount("shots", "--io-timeout", 5).path, os.O_RDONLY)
    cluster.kill_nodes("gateway-0")
    assert LIBC.open_by_handle_at(root_descriptor, handle, os.O_RDONLY) < 0 and ctypes.get_errno() == errno.ENOMEM
    os.close(root_descriptor)


@pytest.mark.xfail(reason="dead-mount-handle: the kernel turns ENOTCONN into ESTALE", raises=AssertionError)
def test_killed_mount_does_not_make_a_handle_stale(shots_cluster):
    writer, exporter = shots_cluster.mount("shots").path, shots_cluster.mount("shots")
    (writer / "frame").touch()
    handle = get_handle(writer / "frame")
    root_descriptor = os.open(exporter.path, os.O_RDONLY)
    exporter.stop(signal.SIGKILL)
    result, error_number = LIBC.open_by_handle_at(root_descriptor, handle, os.O_RDONLY), ctypes.get_errno()
    os.close(root_descriptor)
    assert result < 0 and error_number != errno.ESTALE


@pytest.mark.parametrize("is_release", [True, False])
def test_handle_of_a_file_that_a_backup_lacks_is_stale_in_the_restored_cluster(create_cluster, fuse, is_release):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    nodes, backup = cluster.directory / "nodes", cluster.root / "backup"

    def create_directory(name):
        """Returns a mount that has it, and its handle."""
        cluster.start()
        root = path = cluster.mount("assets").path
        (root / name).mkdir()
        if is_release:
            cluster.run("release", "publish", "assets")
            root = cluster.mount_release("assets").path
            path = root / "releases/1/assets"
        return root, get_handle(path / name)

    cluster.stop()
    shutil.copytree(nodes, backup)
    _, lost_handle = create_directory("lost")
    cluster.remove_clients()
    cluster.stop()
    shutil.rmtree(nodes)
    backup.rename(nodes)
    root, new_handle = create_directory("new")
    assert new_handle != lost_handle
    with expect_errno(errno.ESTALE):
        use_handle(root, lost_handle, read_path)


@pytest.mark.xfail(reason="export-12: a directory that was in use at its removal keeps another generation",
                   raises=AssertionError)
def test_revert_restores_the_handle_of_a_directory_that_was_in_use_at_its_removal(shots_cluster):
    root = shots_cluster.mount("shots").path
    (root / "shot").mkdir()
    (root / "shot/scene").write_text("scene")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    handle = get_handle(root / "shot")
    with open(root / "shot/scene"):
        shutil.rmtree(root / "shot")
        shots_cluster.run("volume", "revert", "shots", "monday", "--yes")
        os.listdir(root / "shot")
    assert get_handle(root / "shot") == handle
