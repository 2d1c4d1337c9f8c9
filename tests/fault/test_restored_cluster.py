"""A client refuses a cluster that has been restored from a backup which lacks something that the client has seen."""

import errno
import os
import shutil
import signal
import subprocess

import nbd
import pytest

from harness import CommandError, wait_until


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--stores", 3, "--gateways", 1)


def back_up_cluster(cluster):
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory / "nodes", cluster.root / "backup"], check=True)
    cluster.start()


def restore_cluster(cluster):
    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes")
    (cluster.root / "backup").rename(cluster.directory / "nodes")
    cluster.start()


def test_killed_nbd_server_keeps_its_floor(cluster):
    cluster.run("volume", "create", "disk", "--block", "1M")
    server = cluster.serve_nbd("disk", "--io-timeout", 3)
    back_up_cluster(cluster)
    state_file = server.state_directory / "volume-disk"
    initial_state = state_file.read_bytes()
    connection = nbd.NBD()
    connection.connect_uri(server.uri)

    def write_and_compare_state():
        try:
            connection.pwrite(b"n" * 512, 0)
        except nbd.Error:
            return False
        return state_file.read_bytes() != initial_state

    wait_until(write_and_compare_state, "the floor has been saved", 20)
    server.stop(signal.SIGKILL)
    restore_cluster(cluster)
    with pytest.raises(CommandError, match="floor|restored from a backup"):
        server.start()


def test_floor_outlasts_a_lazy_unmount(cluster):
    cluster.run("volume", "create", "shots")
    back_up_cluster(cluster)
    mount = cluster.mount("shots", "--io-timeout", 3)
    (mount.path / "scene").write_text("new")
    root_descriptor = os.open(mount.path, os.O_PATH)
    try:
        restore_cluster(cluster)
        subprocess.run(["fusermount3", "-uz", mount.path], check=True)
        with pytest.raises(CommandError, match="floor|restored from a backup"):
            mount.start()
    finally:
        os.close(root_descriptor)


def test_restored_cluster_stays_refused_after_more_commits(cluster):
    cluster.run("volume", "create", "shots")
    survivor = cluster.mount("shots", "--io-timeout", 2).path
    (survivor / "texture").write_text("old")
    back_up_cluster(cluster)
    wait_until(lambda: os.path.exists(survivor / "texture"), "the mount has reconnected")
    (survivor / "texture").write_text("new")
    log_descriptor = os.open(survivor / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    assert (survivor / "texture").read_text() == "new"
    restore_cluster(cluster)

    other = cluster.mount("shots").path
    for _ in range(30):
        (other / "frame").write_text("pixels")
    # The gateway then has leased answers, which the shard does not compare with a floor.
    for _ in range(200):
        assert (other / "texture").read_text() == "old"
    for call in ((survivor / "texture").read_text, lambda: os.write(log_descriptor, b"line")):
        with pytest.raises(OSError) as error:
            call()
        assert error.value.errno == errno.EIO
    assert (other / "frame").read_text() == "pixels"
    cluster.clients[0].stop(signal.SIGKILL)
    with pytest.raises(OSError):
        os.close(log_descriptor)
