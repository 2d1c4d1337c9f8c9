"""File handles, which an NFS server gives to its clients."""

import ctypes
import errno
import os
import sys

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
