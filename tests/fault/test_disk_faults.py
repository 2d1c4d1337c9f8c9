"""Destroyed, rolled-back and corrupt disks."""

import errno

import pytest

from harness import wait_until
from workload import (TIMEOUT, WAIT_FOREVER, clear_caches, copy_disk, count_log_lines, destroy_nodes, find_wrong_files,
                      flip_bits, start_workload, wait_until_consistent, wait_until_replaced, write_files)


@pytest.mark.parametrize("meta_count", [3, 5])
def test_destroying_a_meta_minority_and_two_stores_in_turn(create_cluster, meta_count):
    cluster = create_cluster("--meta", meta_count, "--set", "meta.store_replacement_timeout=4s")
    workload = start_workload(cluster)
    leader = cluster.get_leader("files")
    followers = [name for name in cluster.list_nodes("meta") if name != leader]
    destroy_nodes(cluster, leader, *followers[:meta_count // 2 - 1], "store-0")
    workload.wait_for_progress()
    wait_until_replaced(cluster, "store-0")
    destroy_nodes(cluster, "store-1")
    workload.verify()


def test_wiping_every_meta_server_and_store_in_turn(create_cluster):
    cluster = create_cluster("--stores", 3)
    workload = start_workload(cluster)
    for index in range(3):
        names = [f"meta-{index}", f"store-{index}"]
        destroy_nodes(cluster, *names)
        workload.wait_for_progress()
        for name in names:
            cluster.start_node(name)
        wait_until_consistent(cluster)
        cluster.wait_until_healthy(TIMEOUT)
    workload.verify()


@pytest.mark.parametrize("is_wiped", [False, True], ids=["rolled_back", "wiped"])
def test_meta_server_that_lost_writes_does_not_answer_with_a_lagging_one(cluster, is_wiped):
    workload = start_workload(cluster)
    reader = cluster.mount("files", "--io-timeout", 8)
    cluster.kill_nodes("meta-0")
    roll_back = copy_disk(cluster, "meta-0")
    cluster.start_node("meta-0")
    cluster.wait_until_healthy(TIMEOUT)
    cluster.kill_nodes("meta-1")
    # Only meta-0 and meta-2 have this write.
    (workload.mount.path / "late").write_text("saved")
    workload.wait_for_progress()

    cluster.kill_nodes("meta-0", "meta-2")
    cluster.wipe_node("meta-0") if is_wiped else roll_back()
    cluster.start_node("meta-0")
    cluster.start_node("meta-1")
    with pytest.raises(OSError) as error:
        (reader.path / "late").read_text()
    assert error.value.errno == errno.EIO

    cluster.start_node("meta-2")
    cluster.wait_until_healthy(TIMEOUT)
    workload.verify()
    assert (workload.mount.path / "late").read_text() == "saved"


def test_two_good_meta_servers_recover_without_the_third(cluster):
    workload = start_workload(cluster)
    cluster.kill_nodes("meta-0", "meta-1", "meta-2")
    cluster.wipe_node("meta-2")
    cluster.start_node("meta-0")
    cluster.start_node("meta-1")
    workload.verify()


def test_rolled_back_store_catches_up(create_cluster):
    cluster = create_cluster("--stores", 3)
    workload = start_workload(cluster)
    cluster.kill_nodes("store-0")
    roll_back = copy_disk(cluster, "store-0")
    cluster.start_node("store-0")
    workload.files = write_files(workload.mount.path, 12, seed="after the backup")
    cluster.kill_nodes("store-0")
    roll_back()
    cluster.start_node("store-0")
    wait_until_consistent(cluster)
    destroy_nodes(cluster, "store-1")
    workload.verify()


def test_corrupt_objects_are_never_returned_and_are_repaired(create_cluster):
    cluster = create_cluster("--stores", 3, "--set", "store.scrub_interval=2s")
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files", *WAIT_FOREVER)
    files = write_files(mount.path, 12)
    wait_until_consistent(cluster)
    # After the last round, every intact copy is one that a repair has made.
    for name in cluster.list_nodes("store"):
        flip_bits(cluster.get_node_directory(name) / "data/objects/segments", "*", 500)
        mount.stop()
        clear_caches(cluster)
        mount.start()
        assert find_wrong_files(mount.path, files) == []
        wait_until_consistent(cluster)
        assert count_log_lines(cluster, "checksum mismatch", name)


def test_corrupt_store_indexes_are_rebuilt(create_cluster):
    cluster = create_cluster("--stores", 3)
    workload = start_workload(cluster)
    for name in cluster.list_nodes("store"):
        cluster.kill_nodes(name)
        flip_bits(cluster.get_node_directory(name) / "data/objects/index", "*", 8)
        cluster.start_node(name)
        wait_until(lambda: count_log_lines(cluster, "rebuilding the index", name), "the damage is detected", TIMEOUT)
        wait_until_consistent(cluster)
    workload.verify()


@pytest.mark.parametrize("pattern", ["**/log-*", "**/*.sst", "**/MANIFEST-*"], ids=["log", "table", "manifest"])
def test_corrupt_meta_servers_recover_from_their_peers(cluster, pattern):
    workload = start_workload(cluster)
    for name in cluster.list_nodes("meta"):
        directory = cluster.get_node_directory(name) / "data"
        wait_until(lambda: any(directory.glob(pattern)), f"{name} has written {pattern}", TIMEOUT)
        cluster.kill_nodes(name)
        flip_bits(directory, pattern, 8)
        cluster.start_node(name)
        cluster.wait_until_healthy(TIMEOUT)
        workload.wait_for_progress()
    assert count_log_lines(cluster, "corrupt", "meta")
    workload.verify()
