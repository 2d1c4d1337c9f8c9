"""Meta servers whose own maps fill their disks."""

import contextlib
import errno
import os
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from test_space_reclamation import fill_file_system
from workload import MIB, generate_data

TIMEOUT = 120
XATTR_NAME = "user.note"
XATTR_BYTES = 60_000


@pytest.fixture
def create_limited_cluster(request, tmp_path, create_cluster):
    """A function that returns a cluster, the path of a mount, and a tmpfs for each meta server."""
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")

    def create(disk_bytes):
        cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=1")
        cluster.stop()
        disks = {name: tmp_path / name for name in cluster.list_nodes("meta")}
        for name, disk in disks.items():
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_bytes}", "tmpfs", disk], check=True)
            request.addfinalizer(lambda disk=disk: subprocess.run(["umount", "--lazy", disk], check=True))
            data_directory = cluster.get_node_directory(name) / "data"
            shutil.move(data_directory, disk)
            data_directory.symlink_to(disk / "data")
        cluster.start()
        cluster.run("volume", "create", "files")
        return cluster, cluster.mount("files").path, disks

    return create


def create_file(directory, index):
    (directory / str(index)).touch()
    os.setxattr(directory / str(index), XATTR_NAME, generate_data(index, XATTR_BYTES))


def create_files(directory, indexes):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: create_file(directory, index), indexes))


def verify_files(directory, indexes):
    for index in indexes:
        assert os.getxattr(directory / str(index), XATTR_NAME) == generate_data(index, XATTR_BYTES)


def limit_free_space(disk, free_bytes):
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + free_bytes}", disk], check=True)


def refill_disks(cluster, directory, file_count, timeout=TIMEOUT):
    """Creates files in the space that deletions are freeing, and checks that some is left."""
    remaining_indexes = list(range(-file_count, 0))

    def create_remaining_files():
        with contextlib.suppress(OSError):
            while remaining_indexes:
                create_file(directory, remaining_indexes[-1])
                remaining_indexes.pop()
        return not remaining_indexes

    wait_until(create_remaining_files, f"{file_count} new files exist", timeout)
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


def test_snapshot_arrives_on_a_disk_without_room_for_two_stores(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(2500))
    cluster.stop_node("meta-2")
    # More than the leader retains of its log.
    create_files(directory, range(2500, 3100))
    limit_free_space(disks["meta-2"], 140 * MIB)
    cluster.start_node("meta-2")
    cluster.wait_until_healthy(TIMEOUT)
    assert any("installed a snapshot" in line for line in cluster.read_logs()["meta-2"])
    cluster.kill_nodes("meta-0")
    create_file(directory, "new")
    verify_files(directory, range(0, 3100, 10))


@pytest.mark.parametrize("restart_count, timeout", [(1, TIMEOUT), pytest.param(2, 15, marks=pytest.mark.xfail(
    reason="disk5-3: the startup reserve serves only one restart", raises=(AssertionError, TimeoutError),
    strict=False))])
def test_meta_server_restarts_after_it_has_consumed_its_reserve(create_limited_cluster, restart_count, timeout):
    cluster, directory, disks = create_limited_cluster(400 * MIB)
    disk = disks["meta-2"]
    create_files(directory, range(100))
    wait_until((disk / "data/raft/reserve-inodes").exists, "meta-2 has its reserve", timeout)
    fill_file_system(disk)
    # The other two servers have space, so writes continue.
    create_files(directory, range(100, 1100))

    def is_reported_full():
        return any("meta-2" in line and "its disk is" in line
                   for line in cluster.run("status", check=False).stdout.splitlines())

    def has_failed_to_start():
        return any("cannot start" in line for line in cluster.read_logs()["meta-2"])

    def start_node():
        with contextlib.suppress(TimeoutError):  # The process can exit before start_node sees it.
            cluster.start_node("meta-2")

    for _ in range(restart_count):
        cluster.stop_node("meta-2")
        fill_file_system(disk)
        wait_until(lambda: not is_reported_full(), "the last report of meta-2 has expired", timeout)
        threading.Thread(target=start_node, daemon=True).start()
        wait_until(lambda: is_reported_full() or has_failed_to_start(), "meta-2 reports or exits", timeout)
        assert not has_failed_to_start()
    (disk / "filler").unlink()
    cluster.wait_until_healthy(timeout)
    cluster.kill_nodes("meta-0")
    verify_files(directory, range(0, 1100, 50))


@pytest.mark.long_running
@pytest.mark.xfail(reason="disk5-5: the meta server with the least space stays full", raises=AssertionError,
                   strict=False)  # A snapshot transfer frees the disk, if the leader happens to drop its log.
def test_deletions_free_the_smallest_meta_disk(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    limit_free_space(disks["meta-2"], 60 * MIB)
    create_files(directory, range(1400))
    for index in range(1400):
        (directory / str(index)).unlink()
    try:
        cluster.wait_until_healthy(15)
    except TimeoutError as error:
        raise AssertionError("meta-2 has not recovered") from error


@pytest.mark.long_running
@pytest.mark.xfail(reason="disk5-2: a deleted snapshot keeps its records on full meta disks", raises=AssertionError,
                   strict=False)  # The space that compaction frees elsewhere varies.
def test_deleting_a_snapshot_frees_full_disks(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(1024 * MIB)
    create_files(directory, range(1500))
    cluster.run("snapshot", "create", "files", "monday")
    for index in range(1500):
        (directory / str(index)).unlink()
    for disk in disks.values():
        limit_free_space(disk, 24 * MIB)
    cluster.run("snapshot", "delete", "files", "monday")
    try:
        refill_disks(cluster, directory, 500, timeout=15)
    except TimeoutError as error:
        raise AssertionError("the disks are still full") from error
