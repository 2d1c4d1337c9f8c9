"""A client with --state-directory does not wait for the file system of its user's home directory."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import Client
from harness.cluster import remove_volatile_floors


@pytest.fixture
def cluster(create_cluster, fuse):
    return create_cluster("--stores", 3, "--gateways", 1)


def make_home_prefix(home):
    """XDG_STATE_HOME also applies to root, unlike HOME."""
    return ["env", f"XDG_STATE_HOME={home}/.local/state"]


def read_with_timeout(path):
    reader = subprocess.Popen(["cat", path], stdout=subprocess.PIPE, text=True)
    try:
        return reader.communicate(timeout=30)[0]
    except subprocess.TimeoutExpired:
        reader.kill()
        return None


def abort_connection(path):
    subprocess.run(["timeout", "5", "umount", "--force", "--no-canonicalize", path], capture_output=True)


@pytest.mark.parametrize("is_symlink", [False, True])
def test_mount_with_the_home_directory_restarts(cluster, is_symlink):
    cluster.run("volume", "create", "homes")
    home = cluster.root / "client-0.mount/artist"
    if is_symlink:
        home = cluster.root / "home"
        home.symlink_to("client-0.mount/artist")
    cluster.command_prefix = make_home_prefix(home)
    client = cluster.mount("homes")
    (client.path / "scene").write_text("saved")
    os.kill(client.get_pid(), signal.SIGKILL)
    content = read_with_timeout(client.path / "scene")
    if content is None:
        abort_connection(client.path)
    assert content == "saved"


def test_mount_restarts_while_the_mount_with_the_home_directory_is_stopped(cluster):
    for name in ("homes", "shots"):
        cluster.run("volume", "create", name)
    homes = cluster.mount("homes")
    cluster.command_prefix = make_home_prefix(homes.path / "artist")
    shots = cluster.mount("shots")
    (shots.path / "scene").write_text("saved")
    pid = homes.get_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        os.kill(shots.get_pid(), signal.SIGKILL)
        assert read_with_timeout(shots.path / "scene") == "saved"
    finally:
        os.kill(pid, signal.SIGCONT)


def test_mount_of_all_volumes_with_the_home_directory_attaches_a_volume(cluster):
    cluster.run("volume", "create", "artist")
    (cluster.root / "scene").write_text("saved")
    cluster.run("import", cluster.root / "scene", "artist:scene")
    path = cluster.root / "homes"
    path.mkdir()
    # The fallback directory is used only if it is on another file system than the state directory.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        client = Client(path, Path(directory), cluster.config, ["mount", "--all", path], True,
                        make_home_prefix(path / "artist"))
        client.start()
        try:
            assert read_with_timeout(path / "artist/scene") == "saved"
        finally:
            abort_connection(path)
            client.stop(signal.SIGKILL)
            remove_volatile_floors(Path(directory))
