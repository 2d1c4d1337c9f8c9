"""A client refuses a cluster that has been restored from a backup which lacks something that the client has seen."""

import errno
import os
import shutil
import signal
import subprocess

import nbd
import pytest

from harness import CommandError, run_rowan, wait_until
from recovery_support import back_up_cluster, restore_cluster


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--stores", 3, "--gateways", 1)


def refuses_restored_cluster(client):
    try:
        client.start()
    except CommandError as error:
        if "floor" in str(error) or "restored from a backup" in str(error):
            return True
        raise
    return False


def back_up_running_cluster(cluster):
    """Takes a crash-consistent copy for `restore_cluster`."""
    for name in cluster.list_nodes():
        cluster.pause_node(name)
    try:
        # cp fails if a node renames a file before the signal has stopped it.
        command = ["cp", "-aT", "--sparse=always", cluster.directory / "nodes", cluster.root / "backup"]
        wait_until(lambda: subprocess.run(command).returncode == 0, "the nodes are copied")
    finally:
        for name in cluster.list_nodes():
            cluster.resume_node(name)


def kill_nbd_server_after_a_write(cluster):
    """Returns the server, whose last write the backup lacks."""
    cluster.run("volume", "create", "disk", "--block", "1M")
    server = cluster.serve_nbd("disk", "--io-timeout", 5)
    connection = nbd.NBD()
    connection.connect_uri(server.uri)
    connection.pwrite(b"old", 0)
    back_up_running_cluster(cluster)
    connection.pwrite(b"new", 0)
    server.stop(signal.SIGKILL)
    return server


def test_killed_nbd_server_refuses_a_backup_of_its_last_second(cluster):
    server = kill_nbd_server_after_a_write(cluster)
    restore_cluster(cluster)
    assert refuses_restored_cluster(server)
    for path in server.state_directory.glob("volume-disk*"):
        path.unlink()
    assert not refuses_restored_cluster(server)


def test_server_certificate_of_an_unknown_name_is_refused(cluster):
    back_up_cluster(cluster)
    cluster.run("node", "add", "gateway")
    configs = {}
    for name in ("gateway-0", "gateway-1"):
        shutil.copytree(cluster.get_node_directory(name) / "tls", cluster.root / name / "tls")
        configs[name] = shutil.copy(cluster.config, cluster.root / name)
    restore_cluster(cluster)
    run_rowan("volume", "list", config=configs["gateway-0"])
    result = run_rowan("volume", "list", config=configs["gateway-1"], check=False)
    assert result.returncode != 0 and "is not a node of this cluster" in result.stderr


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


def test_release_mount_refuses_restored_cluster_that_has_retired_its_floor(cluster, tmp_path):
    def publish_version(text):
        (tmp_path / "version").write_text(text)
        cluster.run("import", "--ignore-times", tmp_path / "version", "assets:version")
        cluster.run("release", "publish", "assets")

    def list_release_numbers():
        return [entry["release"] for entry in cluster.run_json("release", "list", "assets")]

    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "assets")
    # The backup precedes the channel: a new catalog leader retires no release of an existing channel for 60 s.
    back_up_cluster(cluster)
    publish_version("lost")
    client = cluster.mount_release("assets")
    (client.path / "current/assets/version").read_text()
    client.stop()
    restore_cluster(cluster)
    publish_version("one")
    later_client = cluster.mount_release("assets")
    assert os.readlink(later_client.path / "current") == "releases/1"
    later_client.stop()
    cluster.run("release", "retain", "assets", 1)
    publish_version("two")
    wait_until(lambda: 1 not in list_release_numbers(), "release 1 is retired", 120)
    assert refuses_restored_cluster(client)

    # Without a restore, neither a retirement nor an election causes a refusal.
    cluster.stop()
    cluster.start()
    publish_version("three")
    later_client.start()
    assert (later_client.path / "current/assets/version").read_text() == "three"


@pytest.mark.long_running
def test_client_refuses_a_restored_cluster_after_many_changes_of_leader(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=2")
    cluster.run("volume", "create", "disk", "--block", "1M")
    back_up_cluster(cluster)
    server = cluster.serve_nbd("disk", "--io-timeout", 5)
    server.stop()
    restore_cluster(cluster)
    # A move changes the volume's leader much faster than an election, and the next change adds a gap.
    for index in range(258):
        cluster.run("volume", "move", "disk", f"shard-{2 + index % 2}")
        cluster.run("snapshot", "create", "disk", f"s{index}")
    assert refuses_restored_cluster(server)
