"""What a release mount fetches ahead, and how much it may waste. Stopped sites show what a host already has."""

import errno
import os
import random
import sys
import time

import pytest

from harness import run_rowan, wait_until
from harness.network import count_tcp_bytes
from mount_support import expect_errno

KIB, MIB = 1 << 10, 1 << 20


class Show:
    def __init__(self, cluster):
        self.cluster = cluster
        cluster.run("volume", "create", "assets")
        self.source = cluster.mount("assets").path
        self.contents = {}

    def write(self, name, size):
        self.contents[name] = random.randbytes(size)
        path = self.source / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_suffix(".new").write_bytes(self.contents[name])
        path.with_suffix(".new").rename(path)

    def publish_and_mount(self, *options):
        self.cluster.run("release", "publish", "assets")
        return self.mount(*options)

    def mount(self, *options):
        return self.cluster.mount_release("assets", "--io-timeout", 3, *options)

    def check(self, host, *names):
        return all((host.path / "current/assets" / name).read_bytes() == self.contents[name] for name in names)

    def check_without_sites(self, directory, *names):
        self.cluster.kill_nodes(*self.cluster.list_nodes("site"))
        return all((directory / name).read_bytes() == self.contents[name] for name in names)


def count_received_bytes(host):
    return count_tcp_bytes("bytes_received", host.get_pid())


def wait_for_bytes(host, byte_count):
    """Also waits for the transfer to end, because the count includes the protocol's overhead."""
    def has_finished():
        first_count = count_received_bytes(host)
        time.sleep(1)
        return first_count >= byte_count and count_received_bytes(host) - first_count < 2000

    wait_until(has_finished, f"the host has received {byte_count} bytes")


@pytest.fixture
def show(create_cluster, fuse):
    return Show(create_cluster("--sites", 1))


def test_second_miss_brings_small_siblings_and_nearby_tiles(show):
    for index in range(30):
        show.write(f"lib/python/package/{index}.py", 9000)
    small_names = list(show.contents)
    show.write("wood.tx", 3 * MIB + 5)
    content = show.contents["wood.tx"]
    host = show.publish_and_mount()
    with (host.path / "current/assets/wood.tx").open("rb", buffering=0) as texture:
        def check_range(offset, length):
            return os.pread(texture.fileno(), length, offset) == content[offset:offset + length]

        assert show.check(host, small_names[7]) and check_range(MIB + 1, 100)
        wait_for_bytes(host, 0)
        assert count_received_bytes(host) < 100 * KIB
        assert show.check(host, small_names[20]) and check_range(MIB + 200 * KIB, 100)
        wait_for_bytes(host, 30 * 9000 + 256 * KIB)
        assert count_received_bytes(host) < 600 * KIB
        assert show.check_without_sites(host.path / "releases/1/assets", *small_names)
        os.posix_fadvise(texture.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        assert check_range(MIB, 256 * KIB)


def test_successful_guesses_earn_the_siblings_of_large_files(show):
    for index in range(40):
        show.write(f"props/{index}/base.tx", 2 * MIB)
    prop_names = list(show.contents)
    skin_names = [f"skin/{1001 + index}.tx" for index in range(5)]
    for name in skin_names:
        show.write(name, 300 * KIB)
    host = show.publish_and_mount()
    for name in prop_names:
        with (host.path / "current/assets" / name).open("rb", buffering=0) as texture:
            for offset in random.sample(range(0, 2 * MIB, 16 * KIB), 128):
                assert os.pread(texture.fileno(), 16 * KIB, offset) == show.contents[name][offset:offset + 16 * KIB]
    assert show.check(host, *skin_names[:3])
    wait_for_bytes(host, sum(map(len, show.contents.values())))
    assert show.check_without_sites(host.path / "releases/1/assets", *skin_names)


def test_xattrs_come_with_the_listing_and_follow_their_release(show):
    for index in range(20):
        show.write(f"frames/{index}.exr", 10)
        os.setxattr(show.source / f"frames/{index}.exr", "user.DOSATTRIB", b"%d" % (index % 2))
    large_value = random.randbytes(20 * KIB)
    os.setxattr(show.source / "frames/0.exr", "user.thumbnail", large_value)
    host = show.publish_and_mount()
    os.setxattr(show.source / "frames/1.exr", "user.DOSATTRIB", b"changed")
    show.cluster.run("release", "publish", "assets")
    directories = [host.path / f"releases/{number}/assets/frames" for number in (1, 2)]

    def read_xattrs(path):
        with expect_errno(errno.ENODATA):
            os.getxattr(path, "user.absent")
        return {name: os.getxattr(path, name) for name in os.listxattr(path)}

    assert [len(os.listdir(directory)) for directory in directories] == [20, 20]
    # The listing omits large xattrs, which are cached once they have been read.
    first_xattrs = read_xattrs(directories[0] / "0.exr")
    show.cluster.kill_nodes("site-0")
    assert first_xattrs == {"user.DOSATTRIB": b"0", "user.thumbnail": large_value}
    assert read_xattrs(directories[0] / "0.exr") == first_xattrs
    for index in range(1, 20):
        assert read_xattrs(directories[0] / f"{index}.exr") == {"user.DOSATTRIB": b"%d" % (index % 2)}
    assert read_xattrs(directories[1] / "1.exr") == {"user.DOSATTRIB": b"changed"}


def test_no_prefetch_fetches_only_what_is_read(show):
    for index in range(40):
        show.write(f"{index}.py", 100_000)
    host = show.publish_and_mount("--no-prefetch")
    assert show.check(host, "7.py", "8.py", "9.py")
    assert count_received_bytes(host) < 400_000


def test_new_host_gets_what_a_similar_host_has_read(show):
    shots = {shot: [f"{shot}/{kind}/data" for kind in ("scene", "model", "texture")] for shot in ("a", "b")}
    for name in [*shots["a"], *shots["b"]]:
        show.write(name, MIB)
    assert show.check(show.publish_and_mount(), *shots["a"])
    assert show.check(show.mount(), *shots["b"])

    def start_advised_host():
        host = show.mount()
        assert show.check(host, shots["a"][0])
        wait_for_bytes(host, MIB)
        return count_received_bytes(host) > 3 * MIB and host

    # The first host reports its reads in the background.
    host = wait_until(start_advised_host, "the site advises a new host")
    assert count_received_bytes(host) < 4 * MIB
    assert show.check_without_sites(host.path / "releases/1/assets", *shots["a"])


def test_new_host_replays_the_pages_of_its_job_after_a_release_and_a_restart(show):
    offsets = range(0, 16 * MIB, MIB + 12 * KIB)
    script = "import os, sys; file = os.open(sys.argv[1], 0); [os.pread(file, 9000, int(x)) for x in sys.argv[2:]]"

    def run_task(host, job, *command):
        show.cluster.run("release", "exec", host.path, "--job", job, "--", *command)

    for name in ("set/wood.tx", "set/stone.tx"):
        show.write(name, 16 * MIB)
    host = show.publish_and_mount()
    for job, name in (("shot 1", "wood.tx"), ("shot 2", "stone.tx")):
        run_task(host, job, sys.executable, "-c", script, host.path / "current/assets/set" / name, *offsets)

    def start_replaying_host(job="shot 1"):
        host = show.mount()
        run_task(host, job, "true")
        wait_for_bytes(host, 0)
        return count_received_bytes(host) > len(offsets) * 9000 and host

    # The first host reports its reads in the background.
    wait_until(start_replaying_host, "the site has the job's trace")
    (show.source / "set").rename(show.source / "old")
    show.write("set/wood.tx", 16 * MIB)
    show.cluster.run("release", "publish", "assets")
    show.cluster.stop_node("site-0")
    show.cluster.start()
    assert not start_replaying_host("shot 3")
    host = start_replaying_host()
    assert host and count_received_bytes(host) < len(offsets) * 20 * KIB
    with (host.path / "current/assets/set/wood.tx").open("rb", buffering=0) as texture:
        show.cluster.kill_nodes("site-0")
        for offset in offsets:
            assert os.pread(texture.fileno(), 9000, offset) == show.contents["set/wood.tx"][offset:offset + 9000]


def test_host_fetches_new_versions_before_activation_and_shows_none(create_cluster, fuse):
    show = Show(create_cluster("--sites", 2, "--set", "meta.straggler_timeout=10m"))
    cluster = show.cluster
    show.write("used/wood.tx", 2 * MIB)
    host = show.publish_and_mount("--site", "site-0", "--no-failover")
    assert show.check(host, "used/wood.tx")
    old_content = show.contents["used/wood.tx"]

    cluster.stop_node("site-1")
    config = cluster.get_node_directory("site-1") / "node.toml"
    config.write_text(config.read_text().replace("[settings]", "[settings]\nsite.staging_rate = 1000"))
    cluster.start_node("site-1")
    cluster.wait_until_healthy()
    show.write("used/wood.tx", 2 * MIB)
    show.write("unused/stone.tx", 40 * MIB)
    publish = cluster.spawn("release", "publish", "assets")
    wait_for_bytes(host, 4 * MIB)
    assert publish.poll() is None
    assert (host.path / "current/assets/used/wood.tx").read_bytes() == old_content
    assert os.listdir(host.path / "releases") == ["1"] and not (host.path / "releases/2").exists()

    cluster.stop_node("site-1")
    config.write_text(config.read_text().replace("site.staging_rate = 1000", ""))
    cluster.start_node("site-1")
    assert publish.wait() == 0
    assert show.check(host, "used/wood.tx")
    assert count_received_bytes(host) < 5 * MIB


def test_useless_guesses_stop_at_the_credit(show):
    file_bytes, stride = 4096 * MIB, 8 * MIB
    with (show.source / "volume.vdb").open("wb") as file:
        file.truncate(file_bytes)
    host = show.publish_and_mount("--disk-cache-size", 0)
    offsets = random.sample(range(0, file_bytes, stride), file_bytes // stride)
    with (host.path / "current/assets/volume.vdb").open("rb") as file:
        for offset in offsets:
            # Each pair of misses suggests the rest of its block.
            assert os.pread(file.fileno(), 4096, offset + 64 * KIB) == bytes(4096)
            assert os.pread(file.fileno(), 4096, offset + 192 * KIB) == bytes(4096)
    assert 5 * MIB < count_received_bytes(host) < 17 * MIB


def test_warm_brings_a_tree_to_the_host(show):
    for name, size in {"set/a/small": 10, "set/a/empty": 0, "set/b/c/large": 20 * MIB + 1, "single": 5000}.items():
        show.write(name, size)
    (show.source / "set/outside").symlink_to("/dev/zero")
    os.mkfifo(show.source / "set/fifo")
    host = show.publish_and_mount()
    root = host.path / "current/assets"
    report = show.cluster.run_json("release", "warm", root / "set", root / "single")
    assert report == {"files": 4, "bytes": sum(map(len, show.contents.values()))}
    result = run_rowan("release", "warm", root / "missing", check=False)
    assert result.returncode == 1 and "missing" in result.stderr
    assert show.check_without_sites(host.path / "releases/1/assets", *show.contents)
