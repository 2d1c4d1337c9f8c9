"""Which deleted snapshots full stores and full meta disks purge."""

import contextlib
import os
import shutil
import time

import pytest

from harness import CommandError, wait_until
from space_support import XATTR_NAME, create_files
from workload import MIB, generate_data, wait_until_replaced, write_files


def test_full_stores_purge_only_the_deleted_snapshots_that_hold_data(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    write_files(directory, 5)
    # Only "saturday" has its version of the file, and "monday" has the version of "sunday".
    for seed, names in enumerate([["sunday", "monday"], ["saturday"]], start=2):
        for name in names:
            cluster.run("snapshot", "create", "files", name)
        write_files(directory, 1, seed=seed)
    cluster.run("snapshot", "create", "files", "tuesday")
    with (directory / "file-1").open("ab") as file:
        file.write(b"appended")
    for name in ("monday", "tuesday", "saturday"):
        cluster.run("snapshot", "delete", "files", name)
    (directory / "filler").mkdir()
    with pytest.raises(OSError, match="No space"):
        write_files(directory / "filler", 200)
    for name in ("monday", "tuesday"):
        cluster.run("snapshot", "restore", "files", name)
    with pytest.raises(CommandError, match="saturday"):
        cluster.run("snapshot", "restore", "files", "saturday")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_deleted_snapshot_is_purged_for_another_shard_while_a_store_is_down(create_mounted_cluster,
                                                                            is_replaced):
    cluster, directory = create_mounted_cluster(4 if is_replaced else 3, "100M",
                                                "--set", "meta.store_replacement_timeout=3s")
    cluster.run("volume", "create", "scratch")
    cluster.kill_nodes("store-0")
    if is_replaced:
        wait_until_replaced(cluster, "store-0")
    files = write_files(directory, 60)
    cluster.run("snapshot", "create", "files", "monday")
    for name in files:
        (directory / name).unlink()
    cluster.run("snapshot", "delete", "files", "monday")
    scratch = cluster.mount("scratch", "--io-timeout", 10).path

    def fill_scratch():
        with contextlib.suppress(OSError):
            for index in range(50):
                path = scratch / f"frame-{index}"
                if not path.exists() or path.stat().st_size < MIB:
                    path.write_bytes(generate_data(index, MIB))
            return True

    wait_until(fill_scratch, "the writes succeed", 90)


def test_full_stores_keep_a_deleted_snapshot_whose_data_a_copy_shares(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    (directory / "original").write_bytes(generate_data(1, 20 * MIB))
    cluster.run("snapshot", "create", "files", "monday")
    with (directory / "original").open("r+b") as source, (directory / "copy").open("wb") as target:
        while os.copy_file_range(source.fileno(), target.fileno(), 20 * MIB):
            pass
        source.truncate(0)
    cluster.run("snapshot", "delete", "files", "monday")
    (directory / "filler").mkdir()
    with pytest.raises(OSError, match="No space"):
        write_files(directory / "filler", 200)
    assert cluster.run("snapshot", "restore", "files", "monday", check=False).returncode == 0


def test_full_stores_purge_a_deleted_snapshot_that_has_both_a_file_and_its_copy(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    (directory / "original").write_bytes(generate_data(1, 20 * MIB))
    with (directory / "original").open("r+b") as source, (directory / "copy").open("wb") as target:
        while os.copy_file_range(source.fileno(), target.fileno(), 20 * MIB):
            pass
        cluster.run("snapshot", "create", "files", "monday")
        source.truncate(0)
        target.truncate(0)
    cluster.run("snapshot", "delete", "files", "monday")
    (directory / "filler").mkdir()
    with pytest.raises(OSError, match="No space"):
        write_files(directory / "filler", 200)
    with pytest.raises(CommandError, match="monday"):
        cluster.run("snapshot", "restore", "files", "monday")


def test_full_stores_keep_deleted_snapshots_whose_data_a_kept_snapshot_has(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    (directory / "log").write_bytes(generate_data(1, 1000))
    cluster.run("snapshot", "create", "files", "monday")
    with (directory / "log").open("ab") as file:
        file.write(generate_data(2, 1000))
    cluster.run("snapshot", "create", "files", "tuesday")
    os.truncate(directory / "log", 500)
    cluster.run("snapshot", "create", "files", "wednesday")
    os.truncate(directory / "log", 0)
    for name in ("monday", "wednesday"):
        cluster.run("snapshot", "delete", "files", name)
    (directory / "filler").mkdir()
    with pytest.raises(OSError, match="No space"):
        write_files(directory / "filler", 200)
    assert list_deleted_snapshots(cluster) == {"monday", "wednesday"}


def list_deleted_snapshots(cluster):
    return {entry["name"] for entry in cluster.run_json("snapshot", "list", "files", "--deleted")}


def create_deleted_snapshots(cluster, directory):
    """Deletes "sunday", which has two records of its own, and then "monday", which has 4.8 MB."""
    (directory / "scene").write_text("first")
    cluster.run("snapshot", "create", "files", "sunday")
    (directory / "scene").write_text("second")
    create_files(directory, range(80))
    cluster.run("snapshot", "create", "files", "monday")
    for index in range(80):
        os.removexattr(directory / str(index), XATTR_NAME)
    for name in ("sunday", "monday"):
        cluster.run("snapshot", "delete", "files", name)


def consume_headroom(disk):
    """Leaves a tenth of the disk free. The headroom is a fifth."""
    usage = shutil.disk_usage(disk)
    with (disk / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.free - usage.total // 10)


@pytest.mark.long_running
def test_one_full_meta_disk_and_one_stopped_server_purge_no_snapshot(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(600 * MIB)
    create_deleted_snapshots(cluster, directory)
    full_name, stopped_name = sorted(set(disks) - {cluster.get_leader("files")})
    consume_headroom(disks[full_name])
    cluster.stop_node(stopped_name)
    time.sleep(25)  # A server counts as silent after 5 s, and a shortage causes a purge after 15 s.
    assert list_deleted_snapshots(cluster) == {"sunday", "monday"}


@pytest.mark.long_running
def test_full_meta_disks_keep_a_deleted_snapshot_that_has_few_records(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(600 * MIB)
    create_deleted_snapshots(cluster, directory)
    for disk in disks.values():
        consume_headroom(disk)
    wait_until(lambda: "monday" not in list_deleted_snapshots(cluster), "monday is purged", 120)
    assert list_deleted_snapshots(cluster) == {"sunday"}


@pytest.mark.xfail(reason="meta10-2: bytes that two deleted snapshots share count twice", raises=AssertionError)
def test_full_stores_keep_deleted_snapshots_of_a_growing_file_that_was_copied(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    names = ["monday", "tuesday"]
    for seed, name in enumerate(names):
        with (directory / "log").open("ab") as file:
            file.write(generate_data(seed, 1000))
        cluster.run("snapshot", "create", "files", name)
    with (directory / "log").open("r+b") as source, (directory / "copy").open("wb") as target:
        os.copy_file_range(source.fileno(), target.fileno(), 2000)
        source.truncate(0)
    for name in names:
        cluster.run("snapshot", "delete", "files", name)
    with pytest.raises(OSError, match="No space"):
        write_files(directory, 200)
    assert list_deleted_snapshots(cluster) == set(names)
