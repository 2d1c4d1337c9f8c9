"""Meta servers whose own maps fill their disks."""

import contextlib
import errno
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from space_support import XATTR_BYTES, XATTR_NAME, create_file, create_files, fill_file_system
from workload import MIB, generate_data

TIMEOUT = 120


def verify_files(directory, indexes):
    for index in indexes:
        assert os.getxattr(directory / str(index), XATTR_NAME) == generate_data(index, XATTR_BYTES)


def limit_free_space(disk, free_bytes):
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + free_bytes}", disk], check=True)


def refill_disks(cluster, directory, file_count):
    """Creates files in the space that deletions are freeing, and checks that some is left."""
    remaining_indexes = list(range(-file_count, 0))

    def create_remaining_files():
        with contextlib.suppress(OSError):
            while remaining_indexes:
                create_file(directory, remaining_indexes[-1])
                remaining_indexes.pop()
        return not remaining_indexes

    wait_until(create_remaining_files, f"{file_count} new files exist", TIMEOUT)
    cluster.wait_until_healthy(TIMEOUT)


def test_deleting_half_of_the_files_frees_full_disks(create_limited_cluster):
    cluster, directory, _ = create_limited_cluster(300 * MIB)
    with pytest.raises(OSError) as error:
        for file_count in range(300 * MIB // XATTR_BYTES):
            create_file(directory, file_count)
    assert error.value.errno == errno.ENOSPC
    assert file_count * XATTR_BYTES > 100 * MIB
    for index in range(0, file_count, 2):
        (directory / str(index)).unlink()
    cluster.run("gc", check=False)
    refill_disks(cluster, directory, file_count // 4)
    verify_files(directory, range(1, file_count, 2))


def test_deletions_free_disks_that_have_no_headroom(create_limited_cluster):
    """An earlier release, or another program, may have filled them."""
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(2500))
    cluster.stop()
    for disk in disks.values():
        limit_free_space(disk, 8 * MIB)
    for name in cluster.list_nodes():
        cluster.start_node(name)
    for index in range(0, 2500, 2):
        (directory / str(index)).unlink()
    refill_disks(cluster, directory, 100)
    verify_files(directory, range(1, 2500, 2))


@pytest.mark.parametrize("needs_snapshot", [True, False])
def test_member_catches_up_on_a_disk_without_room_for_two_stores(create_limited_cluster, needs_snapshot):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(2500))
    cluster.stop_node("meta-2")
    # More than the leader retains of its log in memory.
    create_files(directory, range(2500, 3100))
    if needs_snapshot:
        # A restart drops the entries that a member keeps on disk for the others.
        for name in ("meta-0", "meta-1"):
            cluster.stop_node(name)
        for name in ("meta-0", "meta-1"):
            cluster.start_node(name)
    limit_free_space(disks["meta-2"], 140 * MIB)
    cluster.start_node("meta-2")
    cluster.wait_until_healthy(TIMEOUT)
    assert any("installed a snapshot" in line for line in cluster.read_logs()["meta-2"]) == needs_snapshot
    cluster.kill_nodes("meta-0")
    create_file(directory, "new")
    verify_files(directory, range(0, 3100, 10))


def test_meta_server_restarts_after_it_has_consumed_its_reserve(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(400 * MIB)
    disk = disks["meta-2"]
    create_files(directory, range(100))
    wait_until((disk / "data/raft/reserve-inodes").exists, "meta-2 has its reserve", TIMEOUT)
    fill_file_system(disk)
    # The other two servers have space, so writes continue.
    create_files(directory, range(100, 1100))

    def read_manifest_names():
        return [path.read_text() for path in sorted((disk / "data/raft").glob("*/store-*/CURRENT"))]

    def has_startup_reserve():
        with contextlib.suppress(FileNotFoundError):
            return (disk / "data/raft/reserve-startup").stat().st_size > 0

    def is_reported_full():
        return any("meta-2" in line and "its disk is" in line
                   for line in cluster.run("status", check=False).stdout.splitlines())

    for _ in range(2):
        cluster.stop_node("meta-2")
        fill_file_system(disk)
        previous_names = read_manifest_names()
        assert previous_names
        cluster.start_node("meta-2")
        wait_until(lambda: all(map(str.__ne__, read_manifest_names(), previous_names)), "all groups are open")
        wait_until(has_startup_reserve, "the startup reserve is back")

    # As if another program took the space of the reserves as soon as they are deleted.
    cluster.stop_node("meta-2")
    for path in (disk / "data/raft").glob("reserve*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    fill_file_system(disk)
    wait_until(lambda: not is_reported_full(), "the last report of meta-2 has expired", TIMEOUT)
    line_count = len(cluster.read_logs()["meta-2"])
    cluster.start_node("meta-2")
    wait_until(lambda: any("serves on" in line for line in cluster.read_logs()["meta-2"][line_count:]), "meta-2 serves")
    wait_until(is_reported_full, "meta-2 reports its full disk", TIMEOUT)
    (disk / "filler").unlink()
    cluster.wait_until_healthy(TIMEOUT)
    cluster.kill_nodes("meta-0")
    verify_files(directory, range(0, 1100, 50))


@pytest.mark.long_running
def test_deletions_free_the_smallest_meta_disk(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    limit_free_space(disks["meta-2"], 60 * MIB)
    create_files(directory, range(1400))
    for index in range(1400):
        (directory / str(index)).unlink()
    cluster.wait_until_healthy(15)
    assert any("installed a snapshot" in line for line in cluster.read_logs()["meta-2"])
    cluster.kill_nodes("meta-0")
    create_file(directory, 0)
    verify_files(directory, [0])


@pytest.mark.long_running
def test_purging_a_snapshot_frees_full_disks(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(400 * MIB)
    # Its volume's deleted snapshots have almost no records of their own.
    cluster.run("volume", "create", "other")
    cluster.run("snapshot", "create", "other", "sunday")
    cluster.run("import", cluster.config, "other:config")
    cluster.run("snapshot", "delete", "other", "sunday")
    create_files(directory, range(1000))
    cluster.run("snapshot", "create", "files", "monday")
    for index in range(1000):
        os.removexattr(directory / str(index), XATTR_NAME)
    cluster.stop()
    for disk in disks.values():
        # Leaves a little more than the headroom, which is a fifth of the disk.
        with (disk / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 85 * MIB)
    for name in cluster.list_nodes():
        cluster.start_node(name)
    cluster.run("snapshot", "delete", "files", "monday")
    file_count = 0

    def fill_until_refused():
        nonlocal file_count
        try:
            create_files(directory, range(file_count, file_count + 50))
        except OSError as error:
            return error.errno == errno.ENOSPC
        file_count += 50
        return False

    wait_until(fill_until_refused, "the disks are full", TIMEOUT)
    cluster.run("snapshot", "purge", "files", "monday")
    refill_disks(cluster, directory, 200)
    cluster.run("snapshot", "restore", "other", "sunday")


@pytest.mark.long_running
@pytest.mark.xfail(reason="disk5-2: records that move to a snapshot's history can exceed the free space",
                   raises=AssertionError, strict=False)  # The files may be freed before the space is limited.
def test_deleting_files_of_a_snapshot_frees_disks_that_have_no_headroom(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(1500))
    cluster.run("snapshot", "create", "files", "monday")
    for index in range(1500):
        (directory / str(index)).unlink()
    for disk in disks.values():
        limit_free_space(disk, 24 * MIB)
    cluster.run("snapshot", "delete", "files", "monday", "--purge")
    try:
        wait_until(lambda: shutil.disk_usage(disks["meta-0"]).free > 70 * MIB, "the space has returned", 40)
    except TimeoutError as error:
        raise AssertionError("the disks are still full") from error


def test_xattr_can_be_removed_from_full_disks(create_limited_cluster):
    _, directory, disks = create_limited_cluster(1024 * MIB)
    create_file(directory, 0)
    for disk in disks.values():
        limit_free_space(disk, 8 * MIB)

    def is_growth_refused():
        with contextlib.suppress(OSError):
            return os.setxattr(directory / "0", "user.probe", b"1")
        return True

    wait_until(is_growth_refused, "the disks count as full")
    os.removexattr(directory / "0", XATTR_NAME)
    assert XATTR_NAME not in os.listxattr(directory / "0")


def test_follower_without_room_for_two_maps_catches_up_after_the_loss_of_another_disk(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(2500))
    wiped_name, lagging_name = sorted(disks.keys() - {cluster.get_leader("files")})
    cluster.stop_node(lagging_name)
    # These entries exceed the leader's log, so the stopped server needs a snapshot.
    create_files(directory, range(2500, 3100))
    limit_free_space(disks[lagging_name], 140 * MIB)
    cluster.kill_nodes(wiped_name)
    shutil.rmtree(disks[wiped_name] / "data")
    (disks[wiped_name] / "data").mkdir()
    cluster.start_node(lagging_name)
    cluster.start_node(wiped_name)
    cluster.wait_until_healthy(TIMEOUT)
    create_file(directory, 3100)
    verify_files(directory, range(0, 3101, 100))
