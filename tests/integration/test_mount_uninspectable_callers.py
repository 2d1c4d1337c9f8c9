"""Files and directories for callers that the mount cannot inspect."""

import errno
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from directory_support import has_rename_gap, mount_without_ptrace
from harness import wait_until
from mount_support import requires_root


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    return cluster


def repeat_until_set(event, function):
    while not event.is_set():
        function()


def get_error_name(function, *arguments, **options):
    """Returns None if `function` succeeds."""
    try:
        function(*arguments, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@requires_root
@pytest.mark.xfail(reason="mount-8: a successor finds a removed FIFO only in its caller's /proc", raises=AssertionError)
def test_open_fifo_of_an_uninspectable_caller_outlives_its_inode_and_a_restart(cluster):
    mount = cluster.mount("shots")
    mount.command_prefix = ("setpriv", "--bounding-set", "-sys_ptrace")
    mount.start()
    os.mkfifo(mount.path / "pipe")
    with open(mount.path / "pipe", "r+b", buffering=0) as pipe:
        inode_count = os.statvfs(mount.path).f_files
        (mount.path / "pipe").unlink()
        wait_until(lambda: os.statvfs(mount.path).f_files < inode_count, "the volume has reclaimed the inode")
        mount.kill_server()
        assert get_error_name(os.fstat, pipe.fileno()) is None


@requires_root
@pytest.mark.parametrize("name", ["file", pytest.param("absent", marks=pytest.mark.xfail(
    reason="history-6: the mount does not see a rename that ends at its lookups",
    raises=AssertionError, strict=False))])
def test_uninspectable_caller_finds_moved_directory_beside_other_renames(cluster, name):
    other = cluster.mount("shots").path
    for path in ("left/file", "right", "review/shot/frames", "approved"):
        (other / path).mkdir(parents=True)
    is_finished = threading.Event()
    error_names = set()
    root = mount_without_ptrace(cluster)
    with ThreadPoolExecutor() as executor:
        rename_times = [time.monotonic()]

        def rename_unrelated_directory():
            for source, target in (("left", "right"), ("right", "left")):
                error_name = get_error_name(os.rename, root / source / name, root / target / name)
                assert error_name == (None if name == "file" else "ENOENT")
                rename_times.append(time.monotonic())

        rename_unrelated_directory()
        renamer = executor.submit(repeat_until_set, is_finished, rename_unrelated_directory)
        try:
            for source, target in [("review", "approved"), ("approved", "review")] * 10:
                (other / source / "shot").rename(other / target / "shot")
                error_names.add(get_error_name(os.stat, root / target / "shot/frames"))
        finally:
            is_finished.set()
    renamer.result()
    assert error_names == {None} or (error_names <= {None, "ESTALE"} and has_rename_gap(rename_times))
