"""Release mounts with --share-cache in network namespaces, behind a site with a slow link."""

import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ROWAN_BINARY, wait_until

MOUNT_COUNT = 5
# The hosts of the mounts come first, and those of the other servers last.
SITE_HOST = MOUNT_COUNT
FILE_SIZES = {**{f"{index}.tx": (1 << 20) + index for index in range(8)},
              **{f"{index}.py": 1000 * index for index in range(40)}}


class Farm:
    def __init__(self, cluster):
        self.cluster = cluster
        cluster.run("volume", "create", "assets")
        self.source = cluster.mount("assets").path
        self.publish()
        cluster.run("access", "issue", "farm", cluster.root / "farm")
        cluster.run("access", "grant", "farm", "--channel", "assets")
        self.config = cluster.root / "farm/client.toml"
        self.run_on(SITE_HOST, *"tc qdisc add dev eth0 root tbf rate 100mbit burst 64k latency 200ms".split())

    def run_on(self, host_index, *command):
        return subprocess.run([*self.cluster.network.hosts[host_index].command_prefix, *command], check=True,
                              stdout=subprocess.PIPE, text=True).stdout

    def publish(self):
        self.contents = {name: random.randbytes(size) for name, size in FILE_SIZES.items()}
        for name, content in self.contents.items():
            (self.source / name).write_bytes(content)
        self.cluster.run("release", "publish", "assets")

    def mount(self, host_index):
        cluster = self.cluster
        original_prefix = cluster.command_prefix
        cluster.command_prefix = cluster.network.hosts[host_index].command_prefix
        mount = cluster.mount_release("assets", "--share-cache", "--no-gateway-reads", config=self.config)
        cluster.command_prefix = original_prefix
        return mount

    def check_files(self, mount_point):
        for name, content in self.contents.items():
            assert (mount_point / "current/assets" / name).read_bytes() == content, name

    def count_sent_bytes(self, host_index):
        table = Path(f"/proc/{self.cluster.network.hosts[host_index].pid}/net/dev").read_text()
        return int(table.partition("eth0:")[2].split()[8])

    def count_site_copies(self, mounts):
        """Returns how many times the site sends a new release that all of `mounts` read."""
        self.publish()
        initial_bytes = self.count_sent_bytes(SITE_HOST)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.check_files, [mount.path for mount in mounts]))
        return (self.count_sent_bytes(SITE_HOST) - initial_bytes) / sum(FILE_SIZES.values())

    def wait_until_shared(self, mounts):
        """Hosts join in the background, and share once they have found the site slow."""
        wait_until(lambda: self.count_site_copies(mounts) < 1.5, "the site sends a release once")


@pytest.fixture
def farm(create_networked_cluster):
    host_indexes = {f"{role}-{index}": SITE_HOST + 1 + index for role in ("meta", "store") for index in range(3)}
    host_indexes |= {"site-0": SITE_HOST, "gateway-0": SITE_HOST + 3}
    return Farm(create_networked_cluster(host_indexes, SITE_HOST + 4))


def test_hosts_share_through_failures_and_replaced_processes(farm):
    mounts = [farm.mount(index) for index in range(MOUNT_COUNT)]
    farm.wait_until_shared(mounts)

    mounts[0].kill_server()
    mounts[1].start()
    farm.wait_until_shared(mounts)

    mounts[0].stop(signal.SIGKILL)
    os.kill(mounts[1].get_pid(), signal.SIGSTOP)
    farm.cluster.network.partition([2])
    farm.wait_until_shared(mounts[3:])


def test_hosts_of_one_namespace_do_not_share(farm):
    mounts = [farm.mount(0) for _ in range(2)]
    assert min(farm.count_site_copies(mounts) for _ in range(2)) >= 2
    assert not farm.run_on(0, "ss", "--no-header", "--tcp", "dst", farm.cluster.network.get_address(0))


def test_share_address_is_checked_and_passes_the_mount_helper(farm):
    cluster = farm.cluster
    helper, mount_point = cluster.root / "mount.rowan", cluster.root / "mount"
    mount_point.mkdir()
    used_address = "{}:{}".format(*cluster.get_address("gateway-0"))
    command = ("release", "mount", "assets", mount_point, "--state-directory", cluster.root / "state")
    assert "needs --share-cache" in cluster.run(*command, "--share-address", used_address, check=False).stderr
    for address in ("7900", "0.0.0.0:7900", "127.0.0.1:0", "127.0.0.1:70000", used_address):
        result = cluster.run(*command, "--share-cache", "--share-address", address, check=False)
        assert result.returncode != 0 and address in result.stderr and not mount_point.is_mount()

    helper.symlink_to(ROWAN_BINARY)
    address = f"{cluster.network.get_address(0)}:7555"
    options = f"release,share_cache,share_address={address},config={farm.config},state_directory={cluster.root}/state"
    farm.run_on(0, helper, "assets", mount_point, "-o", options)
    try:
        farm.check_files(mount_point)
        assert address in farm.run_on(0, "ss", "--listening", "--tcp", "--numeric")
    finally:
        subprocess.run(["fusermount3", "-u", mount_point], check=True)
