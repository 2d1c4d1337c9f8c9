"""A reader keeps the release that it uses, whatever happens to another release or to its own retention."""

import os
import random
import signal
import time

import pytest

from harness import wait_until
from mount_support import MIB, requires_root, run
from release_support import SmallChannel

CONTENT = random.Random(1).randbytes(MIB)


@pytest.fixture
def channel(create_cluster, fuse):
    return SmallChannel(create_cluster)


def test_overlapping_reads_of_held_release_survive_retirement_of_another(channel):
    (channel.source / "texture").write_bytes(CONTENT * 96)
    channel.publish("one")
    channel.cluster.run("release", "hold", "assets", 1)
    channel.publish("two")
    channel.publish("three")
    root = channel.mount().path
    (root / "releases/2/assets/texture").stat()
    channel.cluster.run("limit", "set", "--host", os.uname().nodename, "--bytes", "4M")
    with open(root / "releases/1/assets/texture", "rb") as file:
        assert file.read(MIB) == CONTENT
        channel.cluster.run("release", "retain", "assets", 1)
        remaining_count = 95
        while remaining_count > 8 and 2 in channel.list_releases():
            assert file.read(MIB) == CONTENT
            remaining_count -= 1
        channel.wait_until_retired(2)
        assert file.read(8 * MIB) == CONTENT * 8


@pytest.mark.long_running
def test_host_that_was_silent_reads_held_release_and_drops_retired_one(channel):
    (channel.source / "texture").write_bytes(CONTENT)
    os.setxattr(channel.source / "texture", "user.take", b"1")
    channel.publish("one")
    channel.cluster.run("release", "hold", "assets", 1)
    channel.publish("two")
    client = channel.mount()
    (client.path / "current/assets/texture").stat()
    os.kill(client.get_pid(), signal.SIGSTOP)
    try:
        channel.publish("three")
        channel.cluster.run("release", "retain", "assets", 1)
        channel.wait_until_retired(2)
        log_path = channel.cluster.get_node_directory("site-0") / "log"
        wait_until(lambda: "dropping release 2" in log_path.read_text(), "the site has dropped release 2")
    finally:
        os.kill(client.get_pid(), signal.SIGCONT)
    path = client.path / "releases/1/assets/texture"
    assert (path.read_bytes(), os.getxattr(path, "user.take")) == (CONTENT, b"1")
    wait_until(lambda: sorted(os.listdir(client.path / "releases")) == ["1", "3"], "the mount has dropped release 2")


def retire_idle_neighbor(channel, root):
    """Makes releases 1 and 2 retiring. Release 2 is idle, and retires after the mount has examined both."""
    channel.publish("two")
    assert (root / "current/assets/version").read_text() == "two"
    channel.publish("three")
    channel.cluster.run("release", "retain", "assets", 1)


def test_working_directory_keeps_its_path_in_retiring_release(channel, monkeypatch):
    channel.publish("one")
    root = channel.mount().path
    with monkeypatch.context() as patch:
        patch.chdir(root / "current")
        retire_idle_neighbor(channel, root)
        while "2" in os.listdir(root / "releases") or 2 in channel.list_releases():
            for _ in range(100):
                assert os.getcwd() == str(root / "releases/1")
                time.sleep(0.005)
    channel.wait_until_retired(1)


@requires_root
def test_working_directory_keeps_its_path_below_bind_mount_of_releases(channel, monkeypatch, tmp_path):
    channel.publish("one")
    root = channel.mount().path
    target = tmp_path / "versions"
    target.mkdir()
    run("mount", "--bind", root / "releases", target)
    try:
        with monkeypatch.context() as patch:
            patch.chdir(target / "1")
            retire_idle_neighbor(channel, root)
            while "2" in os.listdir(root / "releases") or 2 in channel.list_releases():
                for _ in range(100):
                    assert os.getcwd() == str(target / "1")
                    time.sleep(0.005)
        channel.wait_until_retired(1)
    finally:
        run("umount", "--lazy", target)


@requires_root
def test_mount_below_retiring_release_stays_attached(channel, tmp_path):
    channel.publish("one")
    root = channel.mount().path
    path = root / "releases/1/assets/version"
    (tmp_path / "override").write_text("override")
    run("mount", "--bind", tmp_path / "override", path)
    with open(path.parent / "version"):
        retire_idle_neighbor(channel, root)
        channel.wait_until_retired(2)
        assert path.read_text() == "override"
    run("umount", path)
    channel.wait_until_retired(1)


def test_block_volume_is_readable_also_after_restart(channel, tmp_path):
    cluster = channel.cluster
    cluster.run("volume", "create", "disk", "--block", "1M")
    for content in (CONTENT, CONTENT[::-1]):
        (tmp_path / "image").write_bytes(content)
        cluster.run("import", tmp_path / "image", "disk")
        cluster.run("release", "publish", "assets", "assets", "disk")
    client = channel.mount()
    assert {entry.name: entry.is_file() for entry in os.scandir(client.path / "current")} == {
        "assets": False, "disk": True}
    assert (client.path / "current/disk").read_bytes() == CONTENT[::-1]
    with open(client.path / "releases/1/disk", "rb") as file:
        client.kill_server()
        assert file.read() == CONTENT


@requires_root
def test_host_counts_for_a_retiring_release_that_only_its_overlay_keeps(channel):
    (channel.source / "texture").write_bytes(CONTENT)
    channel.publish("one")
    root = channel.mount().path
    empty, merged = channel.cluster.root / "empty", channel.cluster.root / "merged"
    for directory in (empty, merged):
        directory.mkdir()

    def count_hosts():
        return [entry["host_count"] for entry in channel.cluster.run_json("release", "list", "assets")]

    run("mount", "-t", "overlay", "-o", f"lowerdir={empty}:{root}/current/assets", "overlay", merged)
    try:
        wait_until(lambda: count_hosts() == [1], "the mount has reported the release", 30)
        channel.publish("two")
        wait_until(lambda: count_hosts()[0] == 0, "the mount has searched its processes", 30)
        channel.cluster.run("release", "retain", "assets", 1)
        wait_until(lambda: count_hosts()[0] == 1, "the host counts", 30)
        assert (merged / "texture").read_bytes() == CONTENT
    finally:
        run("umount", merged)
