"""A deleted snapshot can be restored for a day, however short the cluster is of space."""

import os
import shutil
import time

import pytest

from space_support import XATTR_NAME, create_files
from workload import MIB, find_wrong_files, write_files

# Longer than two regular passes of compaction, or than any other periodic reaction to a shortage.
SHORTAGE_SECONDS = 25


def find_deleted_snapshot_notice(cluster):
    descriptions = [finding["description"] for finding in cluster.run_json("status")["findings"]]
    return next((description for description in descriptions if "rowan snapshot purge" in description), "")


@pytest.mark.long_running
def test_full_stores_keep_a_deleted_snapshot_until_it_is_purged(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    files = write_files(directory, 55)
    cluster.run("snapshot", "create", "files", "monday")
    for name in files:
        os.truncate(directory / name, 0)
    cluster.run("snapshot", "delete", "files", "monday")
    assert not find_deleted_snapshot_notice(cluster)
    with pytest.raises(OSError, match="No space"):
        write_files(directory, 55, seed="new")
    time.sleep(SHORTAGE_SECONDS)
    assert "(files@monday)" in find_deleted_snapshot_notice(cluster)

    cluster.run("snapshot", "restore", "files", "monday")
    snapshot = cluster.mount("files@monday")
    assert not find_wrong_files(snapshot.path, files)
    snapshot.stop()
    cluster.run("snapshot", "delete", "files", "monday")
    cluster.run("snapshot", "purge", "files", "monday")
    write_files(directory, 55, seed="new")


@pytest.mark.long_running
def test_full_meta_disks_keep_a_deleted_snapshot(create_limited_cluster):
    cluster, directory, disks = create_limited_cluster(600 * MIB)
    create_files(directory, range(80))
    cluster.run("snapshot", "create", "files", "monday")
    for index in range(80):
        os.removexattr(directory / str(index), XATTR_NAME)
    cluster.run("snapshot", "delete", "files", "monday")
    for disk in disks.values():
        # Leaves a tenth of the disk free. The headroom is a fifth.
        usage = shutil.disk_usage(disk)
        with (disk / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, usage.free - usage.total // 10)
    time.sleep(SHORTAGE_SECONDS)
    assert "(files@monday)" in find_deleted_snapshot_notice(cluster)
    cluster.run("snapshot", "restore", "files", "monday")
    assert [entry["name"] for entry in cluster.run_json("snapshot", "list", "files")] == ["monday"]
