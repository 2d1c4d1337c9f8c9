"""A release mount: `current`, immutable trees, the kernel's caches, retirement and pinned process trees."""

import errno
import itertools
import mmap
import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ROWAN_BINARY, wait_until

STABLE_CONTENT = random.Random(1).randbytes(3_000_000)


class Channel:
    """The channel "assets", with one volume of that name, after its first release."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.run("volume", "create", "assets")
        self.source = cluster.mount("assets").path
        (self.source / "textures").mkdir()
        (self.source / "textures/stable").write_bytes(STABLE_CONTENT)
        (self.source / "link").symlink_to("textures/stable")
        self.publish("one")
        self.client = cluster.mount_release("assets")
        self.root = self.client.path
        self.current = self.root / "current/assets"

    def publish(self, text):
        (self.source / "textures/changing").write_text(text)
        self.cluster.run("release", "publish", "assets")

    def list_releases(self):
        return sorted(os.listdir(self.root / "releases"))

    def wait_until_retired(self, number):
        wait_until(lambda: str(number) not in self.list_releases(), f"release {number} is retired", 180)

    def start_pinned(self, script, *options):
        command = [ROWAN_BINARY, "release", "exec", self.root, *options, "--", "sh", "-c", script]
        return subprocess.Popen(command, cwd=self.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@pytest.fixture
def channel(cluster, fuse):
    return Channel(cluster)


def test_current_follows_each_publish_and_old_releases_stay(channel):
    subprocess.run(["diff", "-r", "--no-dereference", channel.source, channel.current], check=True)
    assert sorted(os.listdir(channel.root)) == ["current", "releases"]
    assert os.listdir(channel.root / "current") == ["assets"]
    assert channel.list_releases() == ["1"]
    assert not any((channel.root / path).exists() for path in ("releases/2", "releases/01", "current/assets/new"))
    (channel.source / "new").touch()
    channel.publish("two")
    assert os.readlink(channel.root / "current") == "releases/2"
    assert channel.list_releases() == ["1", "2"]
    assert (channel.current / "new").exists() and not (channel.root / "releases/1/assets/new").exists()
    assert (channel.current / "textures/changing").read_text() == "two"
    assert (channel.root / "releases/1/assets/textures/changing").read_text() == "one"
    with pytest.raises(OSError) as raised:
        (channel.current / "new").write_text("")
    assert raised.value.errno == errno.EROFS


def test_warm_access_sends_no_request(channel):
    script = "cd releases/1/assets && cat link >/dev/null && ls -R && stat -c %s */* && ! test -e textures/absent"
    options = {"cwd": channel.root, "user": 1000 if os.geteuid() == 0 else None}
    for _ in range(2):
        subprocess.run(["sh", "-c", script], check=True, **options)
    os.kill(channel.client.get_pid(), signal.SIGSTOP)
    process = subprocess.Popen(["sh", "-c", script], **options)
    try:
        assert process.wait(60) == 0
    finally:
        os.kill(channel.client.get_pid(), signal.SIGCONT)


def test_unchanged_file_keeps_its_inode_and_outlives_its_first_release(channel):
    names = ("textures/stable", "textures/changing", "textures")
    old_inodes = [(channel.current / name).stat().st_ino for name in names]
    channel.publish("two")
    assert [(channel.current / name).stat().st_ino in old_inodes for name in names] == [True, False, False]
    with open(channel.current / "textures/stable", "rb") as file:
        channel.cluster.run("release", "retain", "assets", 1)
        channel.wait_until_retired(1)
        assert not (channel.root / "releases/1").exists()
        assert file.read() == STABLE_CONTENT


def test_mapping_keeps_its_release_until_it_is_closed(channel):
    with open(channel.current / "textures/changing", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    channel.publish("two")
    channel.publish("three")
    channel.cluster.run("release", "retain", "assets", 1)
    channel.wait_until_retired(2)
    assert channel.list_releases() == ["1", "3"]
    assert mapping[:] == b"one"
    mapping.close()
    channel.wait_until_retired(1)


def test_exec_pins_a_detached_descendant_beyond_the_retention_count(channel):
    orphan = "echo started; read line <&3; cat current/assets/textures/changing"
    process = channel.start_pinned(f"exec 3<&0; env -i setsid --fork sh -c '{orphan}'; exit 5")
    assert process.stdout.readline() == "started\n"
    channel.publish("two")
    channel.publish("three")
    channel.cluster.run("release", "retain", "assets", 1)
    channel.wait_until_retired(2)
    assert (channel.current / "textures/changing").read_text() == "three"
    assert (process.communicate("\n", 60)[0], process.returncode) == ("one", 5)
    channel.wait_until_retired(1)


def test_exec_selects_a_release_forwards_signals_and_reports_errors(channel):
    channel.publish("two")
    process = channel.start_pinned("readlink current; exec cat", "--release", "1")
    assert process.stdout.readline() == "releases/1\n"
    process.terminate()
    assert process.wait(60) == 128 + signal.SIGTERM
    for arguments, message in (([channel.root, "--release", 9, "--", "true"], "releases/9"),
                               ([channel.source, "--", "true"], "is not a release mount"),
                               ([channel.root, "--", "absent-program"], "absent-program")):
        result = channel.cluster.run("release", "exec", *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr


def test_directory_larger_than_the_cached_page_is_complete(channel):
    names = [f"tile-{index:05}" for index in range(5000)]
    (channel.source / "tiles").mkdir()
    # The kernel serializes the creations in one directory, so several mounts share them.
    mounts = [channel.cluster.mount("assets").path for _ in range(16)]
    with ThreadPoolExecutor(len(mounts)) as executor:
        list(executor.map(os.mknod, (mount / "tiles" / name for mount, name in zip(itertools.cycle(mounts), names))))
    channel.publish("two")
    assert all((channel.current / "tiles" / name).exists() for name in names[::100])
    assert not (channel.current / "tiles/absent").exists()
    assert sorted(os.listdir(channel.current / "tiles")) == names
