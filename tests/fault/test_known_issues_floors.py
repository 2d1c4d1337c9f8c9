"""Expected failures: a client accepts a restored cluster that lacks something that the client has seen."""

import signal
import subprocess

import nbd
import pytest

from harness import CommandError, wait_until
from test_restored_cluster import back_up_cluster, restore_cluster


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


@pytest.mark.xfail(reason="connector-3: the floor is saved at most once per second", raises=AssertionError,
                   strict=False)
def test_killed_nbd_server_refuses_a_backup_of_its_last_second(cluster):
    cluster.run("volume", "create", "disk", "--block", "1M")
    server = cluster.serve_nbd("disk", "--io-timeout", 10)
    connection = nbd.NBD()
    connection.connect_uri(server.uri)
    state_file = server.state_directory / "volume-disk"
    initial_state = state_file.read_bytes()
    connection.pwrite(b"old", 0)
    wait_until(lambda: state_file.read_bytes() != initial_state, "the floor has been saved")
    # The backup, the write and the signal must precede the next save, which is a race.
    back_up_running_cluster(cluster)
    connection.pwrite(b"new", 0)
    server.stop(signal.SIGKILL)
    restore_cluster(cluster)
    assert refuses_restored_cluster(server)


@pytest.mark.xfail(reason="release-floor-after-restore: a retired release has no creation time to compare",
                   raises=AssertionError)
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
    cluster.run("release", "retain", "assets", 1)
    publish_version("two")
    wait_until(lambda: 1 not in list_release_numbers(), "release 1 is retired", 120)
    assert refuses_restored_cluster(client)
