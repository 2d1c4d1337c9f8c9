"""A release mount: `current`, immutable trees, the kernel's caches, retirement and pinned process trees."""

import contextlib
import errno
import itertools
import mmap
import os
import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until
from harness.network import count_tcp_bytes
from page_cache_support import count_ring_files

STABLE_CONTENT = random.Random(1).randbytes(3_000_000)
MADV_PAGEOUT = 21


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
        return subprocess.Popen(command, cwd=self.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                start_new_session=True)

    def count_received_bytes(self):
        return count_tcp_bytes("bytes_received", self.client.get_pid())

    def measure_stable_read(self):
        """Checks the unchanging file, and returns the bytes that the mount received meanwhile."""
        initial_count = self.count_received_bytes()
        assert (self.current / "textures/stable").read_bytes() == STABLE_CONTENT
        return self.count_received_bytes() - initial_count

    def remount(self, *options, signal_number=signal.SIGTERM):
        self.client.stop(signal_number)
        self.client.arguments = ["release", "mount", *options, "assets", self.root]
        self.client.start()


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


@pytest.mark.parametrize("victim", ["outer process", "inner process", "process group"])
def test_killed_exec_leaves_no_descendant_without_its_pin(channel, victim):
    orphan = "echo started; while :; do readlink current; sleep 0.05; done"
    process = channel.start_pinned(f"echo $PPID; setsid --fork sh -c '{orphan}'; exec cat")
    inner_pid = int(process.stdout.readline())
    assert process.stdout.readline() == "started\n"
    wait_until(lambda: os.getpgid(inner_pid) == inner_pid, "the inner process has left the process group")
    channel.publish("two")
    os.kill({"outer process": process.pid, "inner process": inner_pid, "process group": -process.pid}[victim],
            signal.SIGKILL)
    # The pipe ends only when every descendant has.
    assert all(line == "releases/1\n" for line in process.stdout)
    assert process.wait(60) != 0


def test_job_that_outlives_both_supervisors_cannot_reach_another_release(channel):
    orphan = "echo started; read line; env -i /bin/cat current/assets/textures/changing 2>&1"
    process = channel.start_pinned(f"echo $PPID; setsid --fork sh -c '{orphan}'; exec sleep 600")
    supervisors = [process.pid, int(process.stdout.readline())]
    assert process.stdout.readline() == "started\n"
    for signal_number, pid in itertools.product([signal.SIGSTOP, signal.SIGKILL], reversed(supervisors)):
        os.kill(pid, signal_number)
    process.wait(60)
    channel.publish("two")
    assert os.strerror(errno.ESTALE) in process.communicate("\n", 60)[0]
    assert (channel.current / "textures/changing").read_text() == "two"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_pin_survives_a_remount_beyond_the_retention_count(channel, signal_number):
    channel.cluster.run("release", "retain", "assets", 1)
    process = channel.start_pinned(f"echo started; read line; cat {channel.current}/textures/changing")
    assert process.stdout.readline() == "started\n"
    channel.publish("two")
    channel.remount(signal_number=signal_number)
    assert (channel.current / "textures/changing").read_text() == "two"
    assert process.communicate("\n", 60)[0] == "one"


def test_pinned_job_reads_cold_data_beyond_retention_while_gc_runs(channel):
    channel.cluster.run("release", "retain", "assets", 1)
    process = channel.start_pinned("echo started; read line; cmp current/assets/textures/stable $line")
    assert process.stdout.readline() == "started\n"
    (channel.source / "textures/stable").write_bytes(bytes(len(STABLE_CONTENT)))
    for text in ("two", "three", "four"):
        channel.publish(text)
        channel.cluster.run("gc")
    channel.wait_until_retired(3)
    channel.cluster.run("gc")
    # Wiped sites have to take the pinned release from the stores.
    sites = channel.cluster.list_nodes("site")
    channel.cluster.kill_nodes(*sites)
    for site in sites:
        channel.cluster.wipe_node(site)
    channel.cluster.start()
    expected_path = channel.cluster.root / "expected"
    expected_path.write_bytes(STABLE_CONTENT)
    process.communicate(f"{expected_path}\n", 120)
    assert process.returncode == 0


@pytest.mark.parametrize("cache_size", ["0", "64M"])
def test_mapped_and_open_files_keep_their_bytes_when_their_pages_are_reclaimed(channel, cache_size):
    channel.remount("--disk-cache-size", cache_size)
    channel.cluster.run("release", "retain", "assets", 1)
    path = channel.current / "textures/stable"
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == STABLE_CONTENT
        for number in (2, 3):
            new_content = random.Random(number).randbytes(len(STABLE_CONTENT))
            with open(channel.source / "textures/stable", "r+b") as source_file:
                source_file.write(new_content)
            channel.publish(str(number))
            assert path.read_bytes() == new_content
        channel.wait_until_retired(2)
        channel.cluster.run("gc")
        channel.client.start()  # Empties the process's own cache.
        initial_count = channel.count_received_bytes()
        for read_file in (lambda: mapping[:], lambda: os.pread(file.fileno(), len(mapping), 0)):
            mapping.madvise(MADV_PAGEOUT)
            mapping.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert read_file() == STABLE_CONTENT
        assert (channel.count_received_bytes() - initial_count > len(mapping)) == (cache_size == "0")
        assert path.read_bytes() == new_content


def test_disk_cache_serves_unchanged_files_after_a_release_and_a_remount(channel):
    small_count = len(STABLE_CONTENT) // 20
    assert channel.measure_stable_read() > len(STABLE_CONTENT)
    assert (channel.current / "textures/changing").read_text() == "one"
    channel.publish("two")
    assert channel.measure_stable_read() < small_count
    channel.remount()
    assert channel.measure_stable_read() < small_count
    assert (channel.current / "textures/changing").read_text() == "two"

    channel.client.stop()
    data_paths = list(channel.client.state_directory.glob("cache/*/data"))
    for path in data_paths:
        path.write_bytes(path.read_bytes()[::-1])
    channel.client.start()
    assert channel.measure_stable_read() > len(STABLE_CONTENT)

    channel.remount("--disk-cache-size", "1M")
    channel.measure_stable_read()
    channel.client.stop()
    assert 0 < sum(path.stat().st_size for path in channel.client.state_directory.glob("cache/*/*")) <= 2**20


@pytest.mark.parametrize("kills_supervisor", [True, False])
def test_mount_that_is_killed_during_an_invalidation_exits(channel, kills_supervisor):
    def is_invalidation_blocked():
        paths = Path(f"/proc/{channel.client.get_pid()}/task").glob("*/wchan")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return any(re.search("fuse_reverse_inval|rwsem", path.read_text()) for path in paths)

    if not Path("/proc/self/wchan").exists():
        pytest.skip("the kernel does not show where a thread waits")
    channel.remount("--io-timeout", 20)
    channel.measure_stable_read()
    wait_until(lambda: any(path.stat().st_size for path in channel.client.state_directory.glob("cache/*/index")),
               "the mount has written its disk cache")
    # Where the blocked thread survives SIGKILL, so does the ring, and the successor would wait for its file's lock.
    assert count_ring_files(channel.client.get_pid()) == 0
    with open(channel.current / "textures/changing"):
        channel.publish("two")
        channel.cluster.run("release", "retain", "assets", 1)
        # A listing makes the mount learn of the retirement.
        assert channel.list_releases() == ["1", "2"]
        for site in channel.cluster.list_nodes("site"):
            channel.cluster.pause_node(site)
        # This lookup holds the lock of the directory while it waits for a site.
        script = "while LC_ALL=C stat releases/9 2>&1 | grep -q Input/output; do :; done"
        lookup = subprocess.Popen(["sh", "-c", script], cwd=channel.root)
        wait_until(is_invalidation_blocked, "an invalidation waits for the lookup", 180)
        if kills_supervisor:
            channel.client.stop(signal.SIGKILL)
        else:
            channel.client.kill_server()
            for site in channel.cluster.list_nodes("site"):
                channel.cluster.resume_node(site)
        lookup.wait(60)


def test_blocked_lookup_does_not_block_others_in_its_directory(channel):
    channel.remount("--io-timeout", 0)
    for site in channel.cluster.list_nodes("site"):
        channel.cluster.pause_node(site)
    with subprocess.Popen(["stat", channel.root / "releases/9"]) as blocked_lookup:
        try:
            # These names need no site.
            for index in range(20):
                time.sleep(0.05)
                assert subprocess.Popen(["test", "-e", channel.root / f"releases/x{index}"]).wait(60) == 1
            assert blocked_lookup.poll() is None
        finally:
            channel.client.stop(signal.SIGKILL)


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


def test_publish_changes_the_modification_times_above_the_releases(channel):
    initial_times = {path: path.stat().st_mtime_ns for path in (channel.root, channel.root / "releases")}
    channel.list_releases()
    assert {path: path.stat().st_mtime_ns for path in initial_times} == initial_times
    channel.publish("two")
    wait_until(lambda: all(path.stat().st_mtime_ns > initial_times[path] for path in initial_times),
               "the publish has changed both mtimes")
