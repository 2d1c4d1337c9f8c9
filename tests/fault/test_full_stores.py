"""What a shortage of space may and may not make the background work do."""

import contextlib
import os
import time

import pytest

from harness import CommandError, wait_until
from workload import MIB, generate_data, get_status, wait_until_consistent, write_files


def test_overwrites_work_after_a_shrink_that_leaves_no_room_for_copies(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(5, "100M")
    write_files(directory, 1, 120 * MIB)
    cluster.run("node", "drain", "store-4", timeout=300)
    cluster.run("node", "remove", "store-4", "--yes")
    with (directory / "file-0").open("r+b", buffering=0) as file:
        for index in range(120):
            file.write(generate_data(index, MIB))
    assert (directory / "file-0").read_bytes() == b"".join(generate_data(index, MIB) for index in range(120))


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_shrink_keeps_the_layout_although_the_reports_miss_data(create_mounted_cluster, is_store_lost):
    """The last heartbeats before a drain lack the latest writes, and a lost store sends none."""
    cluster, directory = create_mounted_cluster(5, "100M")
    group_count = get_status(cluster)["placement_group_count"]
    write_files(directory, 1, 96 * MIB)
    if is_store_lost:
        cluster.kill_nodes("store-4")
        wait_until(lambda: any("store-4" in problem for problem in get_status(cluster)["problems"]), "store-4 is down")
    else:
        cluster.run("node", "drain", "store-4", timeout=300)
    cluster.run("node", "remove", "store-4", "--yes")
    wait_until_consistent(cluster)
    cluster.run("gc")
    report = cluster.run_json("fsck")
    assert report["stored_count"] > 3 * report["object_count"]
    assert get_status(cluster)["placement_group_count"] == group_count


@pytest.mark.parametrize(("store_count", "size_mib"), [(5, 96), (7, 225)])
def test_drain_is_refused_if_the_recoded_data_cannot_fit(create_mounted_cluster, store_count, size_mib):
    cluster, directory = create_mounted_cluster(store_count, "100M")
    write_files(directory, 1, size_mib * MIB)
    cluster.run("node", "drain", "store-0", timeout=300)
    with pytest.raises(CommandError, match="recode .* add a store first"):
        cluster.run("node", "drain", "store-1", "--no-wait")


def test_removal_of_a_dead_store_is_refused_if_the_recoded_data_cannot_fit(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(5, "100M")
    write_files(directory, 1, 96 * MIB)
    cluster.run("node", "drain", "store-0", timeout=300)
    cluster.kill_nodes("store-1")
    wait_until(lambda: any("store-1" in problem for problem in get_status(cluster)["problems"]), "store-1 is down")
    with pytest.raises(CommandError, match="recode .* add a store first"):
        cluster.run("node", "remove", "store-1", "--yes")
    cluster.run("node", "add", "store")
    cluster.run("node", "remove", "store-1", "--yes")


def test_replaced_disk_does_not_narrow_the_layout(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(5, "100M")
    write_files(directory, 1, 96 * MIB)
    cluster.run("node", "drain", "store-4", timeout=300)
    group_count = get_status(cluster)["placement_group_count"]
    cluster.kill_nodes("store-0")
    cluster.wipe_node("store-0")
    cluster.start_node("store-0")
    wait_until_consistent(cluster)
    cluster.run("gc")
    assert get_status(cluster)["placement_group_count"] == group_count


def test_full_stores_free_garbage_while_one_of_three_is_down(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    cluster.run("volume", "create", "scratch")
    scratch = cluster.mount("scratch", "--io-timeout", 10).path
    cluster.kill_nodes("store-0")
    files = write_files(directory, 60)
    with contextlib.suppress(OSError):
        write_files(scratch, 60)
    # The shard sees that the stores no longer grow.
    for _ in range(90):
        os.utime(directory / "file-0")
        time.sleep(0.1)
    full_bytes = get_status(cluster)["used_bytes"]
    for name in files:
        os.truncate(directory / name, 64 << 10)
    wait_until(lambda: get_status(cluster)["used_bytes"] < 0.96 * full_bytes, "garbage is freed", 60)


def test_status_does_not_say_that_all_writes_fail_while_overwrites_succeed(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "100M")
    with pytest.raises(OSError, match="No space"):
        write_files(directory, 200)
    cluster.kill_nodes("store-0")
    wait_until(lambda: "writes of new data fail" in cluster.run("status").stdout, "the stores are reported as full")
    assert "all writes fail" not in cluster.run("status").stdout
