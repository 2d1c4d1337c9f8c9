"""Unmounting, and mounting a path again while its previous mount is still in use."""

import fcntl
import os
import signal
import subprocess

import pytest

from harness import stop_process, wait_until
from mount_support import requires_root, run, try_lock


def test_stopping_a_lazily_unmounted_process_leaves_its_successor_mounted(shots_cluster):
    old_client = shots_cluster.mount("shots")
    path = old_client.path / "frame"
    path.write_text("content")
    descriptor = os.open(old_client.path, os.O_PATH)
    try:
        run("fusermount3", "-uz", old_client.path)
        shots_cluster.run(*old_client.arguments, "--state-directory", shots_cluster.root / "successor")
        stop_process(old_client.get_pid(), signal.SIGTERM)
        assert path.read_text() == "content"
    finally:
        os.close(descriptor)


def test_path_is_mounted_again_while_a_job_holds_the_old_mount(shots_cluster):
    client = shots_cluster.mount("shots")
    with open(client.path / "frame", "wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        run("fusermount3", "-uz", client.path)
        client.start()
        file.write(b"old mount")
        with open(client.path / "frame", "rb") as new_file:
            assert os.fstat(new_file.fileno()).st_dev != os.fstat(file.fileno()).st_dev
            assert new_file.read() == b"old mount"
            assert not try_lock(fcntl.flock, new_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert list(client.state_directory.glob("detached-*"))
    wait_until(lambda: not list(client.state_directory.glob("detached-*")), "the old mount has ended")
    client.start()
    assert (client.path / "frame").read_bytes() == b"old mount"


@requires_root
def test_release_is_mounted_again_while_a_bind_mount_holds_the_old_mount(cluster, fuse):
    cluster.run("volume", "create", "assets")
    cluster.run("release", "publish", "assets")
    client = cluster.mount_release("assets")
    bind_path = cluster.root / "container"
    bind_path.mkdir()
    run("mount", "--bind", client.path, bind_path)
    try:
        run("umount", client.path)
        client.start()
        cluster.run("release", "publish", "assets")
        assert [os.readlink(path / "current") for path in (client.path, bind_path)] == ["releases/2"] * 2
    finally:
        run("umount", "--lazy", bind_path)


@requires_root
def test_umount_needs_no_cluster(shots_cluster):
    client = shots_cluster.mount("shots", "--io-timeout", 0, "--no-leases")
    for gateway in shots_cluster.list_nodes("gateway"):
        shots_cluster.pause_node(gateway)
    with pytest.raises(subprocess.TimeoutExpired):
        run("stat", client.path, timeout=3)
    run("umount", client.path, timeout=60)
    assert not client.path.is_mount()
