"""Releases roll out while publishers, leaders and sites fail.

ROWAN_ROLL_SECONDS sets how long one release takes to reach 40 sites; a long run uses 180.
"""

import contextlib
import errno
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import CommandError, run_rowan, wait_until
from harness.network import Network, count_tcp_bytes, supports_namespaces
from release_support import repeat_in_threads

ROLL_SECONDS = int(os.environ.get("ROWAN_ROLL_SECONDS", 5))
VOLUMES = ("props", "sets")
FILE_BYTES = 32 * 1024
# With a staging rate of this many bytes, a release takes one second per file of a volume.
BYTES_PER_FILE_INDEX = len(VOLUMES) * FILE_BYTES
THROTTLE = ("--set", f"site.staging_rate={BYTES_PER_FILE_INDEX}")
SHORT_STRAGGLER_TIMEOUT = ("--set", "meta.straggler_timeout=1s")


class Show:
    """The channel "show". Every byte of a release says which release, volume and file it belongs to."""

    def __init__(self, cluster, file_count=2):
        self.cluster = cluster
        self.names = [f"{volume}/{index}" for volume in VOLUMES for index in range(file_count)]
        self.roots = {}
        for volume in VOLUMES:
            cluster.run("volume", "create", volume)
            self.roots[volume] = cluster.mount(volume).path
        self.published_number = 0

    @staticmethod
    def make_content(number, name):
        return f"{number:<16}{name:<16}".encode() * (FILE_BYTES // 32)

    def write_next_release(self):
        for name in self.names:
            volume, file_name = name.split("/")
            (self.roots[volume] / file_name).write_bytes(self.make_content(self.published_number + 1, name))

    def publish(self):
        self.write_next_release()
        output = self.cluster.run("release", "publish", "show", *VOLUMES, timeout=120 + 4 * ROLL_SECONDS).stdout
        assert f"release {self.published_number + 1} " in output
        self.published_number += 1

    def mount(self, *options):
        return self.cluster.mount_release("show", "--disk-cache-size", 0, *options)

    def check_release(self, directory, number, names=None):
        for name in names or self.names:
            with open(directory / name, "rb") as file:
                assert file.read() == self.make_content(number, name)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # The next read goes to a site too.

    def read_current_release(self, client, names=None):
        """Checks that `current` is fresh and its release intact, and returns its number."""
        floor = self.published_number
        target = os.readlink(client.path / "current")
        number = int(os.path.basename(target))
        assert number >= floor
        self.check_release(client.path / target, number, names)
        return number

    def list_sites(self, number):
        releases = self.cluster.try_json("release", "status", "show")
        return [site for release in releases if release["release"] == number for site in release["sites"]]

    def hold_site(self, name, is_held=True):
        """Restarts the site with a staging rate at which it stays on its releases, or with its usual one."""
        path = self.cluster.get_node_directory(name) / "node.toml"
        saved_path = path.with_name("usual.toml")
        self.cluster.stop_node(name)
        if is_held:
            saved_path.write_text(path.read_text())
            path.write_text(saved_path.read_text().replace(f"rate = {BYTES_PER_FILE_INDEX}", "rate = 1"))
            assert path.read_text() != saved_path.read_text()
        else:
            saved_path.replace(path)
        self.cluster.start_node(name)


class Reader:
    """A host that must never go back to an older release."""

    def __init__(self, show, site):
        self.show, self.site = show, site
        self.client = show.mount("--site", site)
        self.numbers = [0]

    def read_release(self):
        self.numbers.append(self.show.read_current_release(self.client, random.sample(self.show.names, 4)))
        assert self.numbers[-1] >= self.numbers[-2]

    def restart(self, site):
        self.client.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.client.arguments[self.client.arguments.index(self.site)] = self.site = site
        self.client.start()


def test_readers_fail_over_and_restart_during_a_throttled_roll_across_40_sites(create_cluster, fuse):
    cluster = create_cluster("--sites", 40, "--gateways", 1, *THROTTLE, *SHORT_STRAGGLER_TIMEOUT)
    show = Show(cluster, ROLL_SECONDS)
    show.publish()
    sites = cluster.list_nodes("site")
    wait_until(lambda: sum(site["staged"] for site in show.list_sites(1)) == len(sites), "all sites are staged",
               120 + 2 * ROLL_SECONDS)
    # site-3 is a source of other sites.
    held_sites = ["site-3", "site-20", "site-39"]
    for site in held_sites:
        show.hold_site(site)
    readers = [Reader(show, site) for site in (*held_sites, "site-0", "site-12")]
    fault_counts = {"pause": 0, "kill": 0}

    def read_or_restart(reader):
        reader.read_release()
        if random.random() < 0.03:
            reader.restart(random.choice(random.choice([sites, held_sites])))

    def disturb_site():
        site = random.choice(readers).site
        fault = min(fault_counts, key=fault_counts.get)
        fault_counts[fault] += 1
        (cluster.pause_node if fault == "pause" else cluster.kill_nodes)(site)
        time.sleep(random.uniform(0.2, 2))
        (cluster.resume_node if fault == "pause" else cluster.start_node)(site)

    with repeat_in_threads(disturb_site, *(lambda reader=reader: read_or_restart(reader) for reader in readers)):
        wait_until(lambda: all(len(reader.numbers) > 1 for reader in readers), "every host has read release 1")
        show.publish()
        show.publish()
    assert all({1, 3} <= set(reader.numbers) for reader in readers) and all(fault_counts.values())
    assert not any(site["staged"] for site in show.list_sites(3) if site["name"] in held_sites)
    print(f"{sum(len(reader.numbers) for reader in readers)} checked resolutions; faults: {fault_counts}")


def test_new_host_is_redirected_or_refused_by_a_stale_site_until_it_catches_up(create_cluster, fuse):
    show = Show(create_cluster(*THROTTLE, *SHORT_STRAGGLER_TIMEOUT))
    show.publish()
    show.hold_site("site-2")
    show.publish()
    assert show.read_current_release(show.mount("--site", "site-2")) == 2
    no_failover_client = show.mount("--site", "site-2", "--no-failover", "--io-timeout", 1)
    with pytest.raises(OSError) as raised:
        os.readlink(no_failover_client.path / "current")
    assert raised.value.errno == errno.EIO

    show.hold_site("site-2", is_held=False)
    assert show.read_current_release(show.mount("--site", "site-2", "--no-failover")) == 2
    show.cluster.kill_nodes("site-2")
    show.cluster.wipe_node("site-2")
    show.cluster.start_node("site-2")
    assert show.read_current_release(show.mount("--site", "site-2", "--no-failover")) == 2


@pytest.fixture
def network():
    if not supports_namespaces():
        pytest.skip("creating a network namespace needs CAP_SYS_ADMIN")
    network = Network(2)
    yield network
    network.destroy()


def test_site_that_is_cut_off_resolves_nothing(network, create_cluster, fuse):
    cluster = create_cluster(is_started=False)
    topology = '[settings]\ncache_size = "128M"\n'
    names = ["meta-0", "meta-1", "meta-2", "store-0", "store-1", "store-2", "gateway-0", "site-0", "site-1", "site-2"]
    for index, name in enumerate(names):
        host_index = int(name == "site-2")
        topology += (f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\nfailure_domain = "{name}"\n'
                     f'address = "{network.get_address(host_index)}:{7100 + index}"\n')
        cluster.node_command_prefixes[name] = network.hosts[host_index].command_prefix
    (cluster.root / "topology.toml").write_text(topology)
    run_rowan("cluster", "init", cluster.root / "topology.toml", cluster.directory)
    cluster.command_prefix = network.hosts[0].command_prefix
    for name in names:
        cluster.start_node(name)
    cluster.wait_until_healthy()
    show = Show(cluster)
    show.publish()

    def mount_beside_site(*options):
        cluster.command_prefix = network.hosts[1].command_prefix
        try:
            return show.mount("--site", "site-2", *options)
        finally:
            cluster.command_prefix = network.hosts[0].command_prefix

    client = mount_beside_site("--io-timeout", 3)

    def resolves_current():
        return os.path.lexists(client.path / "current")

    wait_until(resolves_current, "the site serves")
    assert show.read_current_release(client) == 1
    network.partition([1])
    show.publish()
    assert not resolves_current()
    show.check_release(client.path / "releases/1", 1)
    with pytest.raises(CommandError):
        mount_beside_site()
    network.heal()
    assert show.read_current_release(mount_beside_site("--no-failover")) == 2


@pytest.mark.parametrize("victim", ["publisher", "catalog leader", "source site"])
def test_publish_completes_whoever_dies_at_each_step(create_cluster, fuse, victim):
    cluster = create_cluster("--sites", 5, *THROTTLE)
    show = Show(cluster)
    show.publish()
    readers = [Reader(show, site) for site in ("site-0", "site-2")]

    def count_requests():
        return sum("requested: publish" in line for lines in cluster.read_logs().values() for line in lines)

    with repeat_in_threads(*(reader.read_release for reader in readers)):
        for number, step in enumerate(["cut", "staging", "activation"], start=2):
            show.write_next_release()
            victim_node = "site-0" if victim == "source site" else cluster.get_leader()
            request_count = count_requests()
            with open(show.roots["sets"] / "unfinished", "w") as unfinished_file:
                publisher = cluster.spawn("release", "publish", "show", "--file-timeout", 120)
                wait_until(lambda: count_requests() > request_count, "the publish has begun")
                if step == "activation":
                    cluster.pause_node("site-4")
                if step != "cut":
                    unfinished_file.close()
                    field = "staged_bytes" if step == "staging" else "staged"
                    wait_until(lambda: any(site[field] or site["staged"] for site in show.list_sites(number)), step)
                if victim == "publisher":
                    publisher.kill()
                else:
                    cluster.kill_nodes(victim_node)
            assert publisher.wait(180) == 0 or victim == "publisher", publisher.stderr.read()
            if victim != "publisher":
                show.published_number = number
            wait_until(lambda: all(reader.numbers[-1] == number for reader in readers), f"hosts read {number}", 120)
            show.published_number = number
            cluster.resume_node("site-4")
            cluster.start()


def test_racing_publishers_get_distinct_releases_in_rapid_succession(cluster, fuse):
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets").path
    cluster.run("release", "publish", "assets")
    cluster.run("release", "retain", "assets", 64)
    hosts = [cluster.mount_release("assets", "--site", site).path for site in cluster.list_nodes("site")]

    def publish_marker(index):
        (root / f"marker-{index}").mkdir()
        number = cluster.run_json("release", "publish", "assets")["release"]
        for host in hosts:
            assert int(os.path.basename(os.readlink(host / "current"))) >= number
            assert (host / f"current/assets/marker-{index}").exists()
        return number

    with ThreadPoolExecutor(3) as executor:
        numbers = list(executor.map(publish_marker, range(18)))
    assert sorted(numbers) == list(range(2, 20))
    listings = [set(os.listdir(hosts[0] / f"releases/{number}/assets")) for number in range(1, 20)]
    assert all(older <= newer for older, newer in zip(listings, listings[1:]))


def test_site_is_removed_under_warm_hosts(cluster, fuse):
    show = Show(cluster)
    show.publish()
    readers = [Reader(show, "site-0") for _ in range(2)]
    with open(readers[0].client.path / "current/props/0", "rb") as file:
        with repeat_in_threads(*(reader.read_release for reader in readers)):
            wait_until(lambda: all(len(reader.numbers) > 2 for reader in readers), "the hosts are warm")
            cluster.run("node", "remove", "site-0", "--yes")
            show.publish()
            if cluster.find_pid("site-0"):
                cluster.kill_nodes("site-0")
            show.publish()
        assert file.read() == show.make_content(1, "props/0")
    assert [site["name"] for site in show.list_sites(3)] == ["site-1", "site-2"]


def test_floor_outlives_a_killed_mount_and_refuses_a_restored_cluster(cluster, fuse):
    cluster.run("volume", "create", "assets")
    cluster.run("release", "publish", "assets")
    backup_directory = cluster.root / "backup"
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, backup_directory], check=True)
    cluster.start()
    cluster.run("release", "publish", "assets")
    client = cluster.mount_release("assets", "--io-timeout", 5)
    wait_until(lambda: os.path.lexists(client.path / "current"), "the host resolves")
    assert os.readlink(client.path / "current") == "releases/2"
    client.stop(signal.SIGKILL)
    cluster.stop()
    shutil.rmtree(cluster.directory)
    backup_directory.rename(cluster.directory)
    cluster.start()
    assert os.readlink(cluster.mount_release("assets").path / "current") == "releases/1"
    client.start()
    with pytest.raises(OSError) as raised:
        os.readlink(client.path / "current")
    assert raised.value.errno == errno.EIO


def test_site_that_is_smaller_than_a_release_serves_all_of_it(create_cluster, fuse):
    cluster = create_cluster("--set", "site.capacity=64M")
    cluster.run("volume", "create", "assets")
    source = cluster.mount("assets").path
    contents = [random.randbytes(80 * 2**20) for _ in range(2)]
    for content in contents:
        (source / "large").write_bytes(content)
        cluster.run("release", "publish", "assets")
    root = cluster.mount_release("assets", "--site", "site-2", "--no-failover").path
    for number, content in enumerate(contents, start=1):
        is_equal = (root / f"releases/{number}/assets/large").read_bytes() == content
        assert is_equal, number
    wait_until(lambda: "site-2 reads payload that did not fit" in cluster.run("release", "status", "assets").stdout)


def test_publish_ends_at_the_staging_timeout_and_sites_copy_the_rest_later(create_cluster, fuse):
    cluster = create_cluster(*THROTTLE, "--set", "site.staging_timeout=1s")
    show = Show(cluster, file_count=20)
    show.publish()

    def count_copying_sites():
        return cluster.run("release", "status", "show").stdout.count("is still copying payload")

    wait_until(count_copying_sites, "a site reports its backlog")
    assert show.read_current_release(show.mount("--site", "site-0", "--no-failover")) == 1
    wait_until(lambda: count_copying_sites() == 0, "all sites have copied their backlogs")
    client = show.mount("--site", "site-2", "--no-failover", "--no-gateway-reads")
    cluster.kill_nodes(*cluster.list_nodes("store"))
    assert show.read_current_release(client) == 1


def test_rollback_and_hold_keep_numbers_increasing(cluster, fuse):
    show = Show(cluster)
    show.publish()
    cluster.run("release", "hold", "show", 1)
    cluster.run("release", "retain", "show", 1)
    show.publish()
    client = show.mount()
    assert show.read_current_release(client) == 2
    assert cluster.run_json("release", "rollback", "show", 1)["release"] == 3
    assert os.readlink(client.path / "current") == "releases/3"
    show.check_release(client.path / "current", 1)
    wait_until(lambda: [entry["release"] for entry in cluster.run_json("release", "list")] == [1, 3], "2 is retired")


def test_publish_waits_for_an_unfinished_file_and_then_names_it(create_cluster, fuse):
    cluster = create_cluster("--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "assets")
    writer = cluster.mount("assets")

    def get_publish_error():
        return cluster.run("release", "publish", "assets", "--file-timeout", 0.5, check=False).stderr

    with open(writer.path / "wood.tx", "wb", buffering=0) as file:
        file.write(b"first half")
        publisher = cluster.spawn("release", "publish", "assets", "--file-timeout", 120)
        time.sleep(1)
        file.write(b", second half")
    assert publisher.wait(120) == 0
    host = cluster.mount_release("assets").path
    assert (host / "current/assets/wood.tx").read_bytes() == b"first half, second half"

    with contextlib.suppress(OSError), open(writer.path / "stone.tx", "wb", buffering=0) as file:
        file.write(b"first half")
        first_error = get_publish_error()
        writer.stop(signal.SIGKILL)
    assert f'host "{socket.gethostname()}" is still writing "/stone.tx"' in first_error
    wait_until(lambda: "lost its session" in get_publish_error(), "the writer's session has expired", 120)
    assert "rowan volume unfinished" in get_publish_error()

    cluster.run("snapshot", "create", "assets", "as-is")
    cluster.run("release", "publish", "assets", "assets@as-is", "--allow-unfinished")
    assert (host / "current/assets/stone.tx").read_bytes() == b"first half"
    (cluster.mount("assets").path / "stone.tx").write_bytes(b"whole")
    cluster.run("release", "publish", "assets")
    assert (host / "current/assets/stone.tx").read_bytes() == b"whole"


@pytest.mark.parametrize("is_unmounted", [True, False], ids=["umount", "sigterm"])
def test_file_that_is_closed_just_before_its_mount_ends_is_finished(cluster, fuse, is_unmounted):
    cluster.run("volume", "create", "assets")
    for index in range(10):
        writer = cluster.mount("assets")
        pid = writer.get_pid()
        (writer.path / f"{index}.tx").write_bytes(b"whole")
        if is_unmounted:
            subprocess.run(["fusermount3", "-u", writer.path], check=True)
        else:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: cluster.run_json("volume", "show", "assets")["session_count"] == 0, "the session has ended")
    cluster.run("release", "publish", "assets", "--file-timeout", 0.5)


def test_open_through_current_continues_if_its_release_retires_meanwhile(create_cluster, fuse):
    cluster = create_cluster("--set", "meta.straggler_timeout=100ms")
    show = Show(cluster, file_count=1)
    show.publish()
    cluster.run("release", "retain", "show", 1)
    host = show.mount("--site", "site-0", "--no-failover").path
    name = show.names[0]
    for _ in range(3):
        show.publish()
        first_number = show.published_number
        # Under the lease that these calls obtain, the next walk resolves `current` and then waits for the site.
        for _ in range(30):
            assert os.readlink(host / "current") == f"releases/{first_number}"
            time.sleep(0.05)
        with ThreadPoolExecutor() as executor:
            cluster.pause_node("site-0")
            try:
                content = executor.submit((host / "current" / name).read_bytes)
                show.publish()
                show.publish()
                time.sleep(1)
            finally:
                cluster.resume_node("site-0")
        assert content.result() in [show.make_content(first_number + index, name) for index in range(3)]


def test_cancel_ends_publishes_that_stage_or_wait_for_a_file(create_cluster, fuse):
    cluster = create_cluster(*THROTTLE)
    show = Show(cluster)
    show.publish()
    client = show.mount()
    large_path = show.roots["props"] / "large"
    large_path.write_bytes(random.randbytes(1000 * BYTES_PER_FILE_INDEX // 4))
    staging_publisher = cluster.spawn("release", "publish", "show")
    wait_until(lambda: any(site["total_bytes"] for site in show.list_sites(2)), "staging has begun")
    with open(large_path, "wb"):
        waiting_publisher = cluster.spawn("release", "publish", "show", "--file-timeout", 3600)
        wait_until(lambda: cluster.run("release", "cancel", "show", check=False) and waiting_publisher.poll())
    for publisher in (staging_publisher, waiting_publisher):
        assert publisher.wait(60) != 0 and b"cancelled the publish" in publisher.stderr.read()
    assert "no unfinished publish" in cluster.run("release", "cancel", "show", check=False).stderr
    assert show.read_current_release(client) == 1
    show.published_number = 2
    show.publish()
    assert show.read_current_release(client) == 3
    assert sorted(os.listdir(client.path / "releases")) == ["1", "3"]


def test_stores_send_only_the_live_blocks_of_an_overwritten_volume(cluster, fuse):
    block_count, block_bytes = 2048, 4096
    cluster.run("volume", "create", "assets")
    expected_content = bytearray(block_count * block_bytes)
    with open(cluster.mount("assets").path / "image", "wb", buffering=0) as file:
        generator = random.Random(1)
        for index in range(300):
            length = generator.randrange(1, 64) * block_bytes
            offset = generator.randrange(block_count - 64) * block_bytes
            expected_content[offset:offset + length] = data = struct.pack("<Q", index) * (length // 8)
            os.pwrite(file.fileno(), data, offset)
        file.truncate(len(expected_content))
    site_pids = [cluster.get_pid(site) for site in cluster.list_nodes("site")]
    cluster.run("release", "publish", "assets")
    # Each of the three sites receives the content once.
    assert count_tcp_bytes("bytes_received", *site_pids) < 3 * 1.25 * len(expected_content)
    host = cluster.mount_release("assets", "--site", "site-2").path
    assert (host / "current/assets/image").read_bytes() == expected_content
