"""Background work neither lowers redundancy nor fills the stores, and every change of the placement can end."""

import os
import random
import time

import pytest

from harness import CommandError, wait_until
from space_support import fill_store_disk
from workload import (MIB, TIMEOUT, clear_caches, destroy_nodes, generate_data, get_status, wait_until_consistent,
                      write_files)

# A slice is merged in the second regular pass of compaction after its last change.
MERGE_DELAY_SECONDS = 23


def write_in_small_calls(path, content):
    with open(path, "wb", buffering=0) as file:
        for offset in range(0, len(content), 4096):
            file.write(content[offset:offset + 4096])


def test_compaction_keeps_three_copies_while_a_store_is_down(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "200M")
    content = generate_data("frame", MIB)
    write_in_small_calls(directory / "frame", content)
    wait_until_consistent(cluster)
    cluster.stop_node("store-0")
    # The second run finds the file unchanged, and merges it if it may.
    for _ in range(2):
        cluster.run("gc", check=False)
    destroy_nodes(cluster, "store-1", "store-2")
    cluster.start_node("store-0")
    clear_caches(cluster)
    cluster.run("export", "files:frame", cluster.root / "frame", "--io-timeout", 20)
    assert (cluster.root / "frame").read_bytes() == content


def test_defragmentation_does_not_duplicate_shared_data(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "200M")
    content = generate_data("frame", 2 * MIB)
    write_in_small_calls(directory / "frame", content)
    for index in range(10):
        with open(directory / "frame", "rb") as source, open(directory / f"copy-{index}", "wb") as target:
            while os.copy_file_range(source.fileno(), target.fileno(), len(content)):
                pass
    time.sleep(MERGE_DELAY_SECONDS)
    cluster.run("gc")
    assert get_status(cluster)["used_bytes"] < 2 * 3 * len(content)
    assert (directory / "copy-9").read_bytes() == content


def test_repair_that_does_not_fit_leaves_room_for_writes_and_ends_with_new_stores(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(4, "100M", "--set", "meta.store_replacement_timeout=3")
    write_files(directory, 85)
    cluster.kill_nodes("store-0")
    wait_until(lambda: cluster.run("status").stdout.count("more than 95% full") >= 2, "repair fills the stores")
    cluster.run("node", "add", "store", "store-4", "store-5", "store-6")
    cluster.run("node", "remove", "store-0")
    wait_until(lambda: cluster.try_json("fsck").get("under_replicated_object_count") == 0, "repair ends")
    write_files(directory, 10, seed="new")


def test_drain_is_refused_until_the_other_stores_have_room(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(4, "100M")
    write_files(directory, 88)
    wait_until(lambda: get_status(cluster)["used_bytes"] >= 3 * 88 * MIB, "the stores report the data")
    with pytest.raises(CommandError, match="add a store first"):
        cluster.run("node", "drain", "store-0", "--no-wait")


def test_store_with_a_full_disk_is_replaced(create_mounted_cluster, move_store_to_tmpfs):
    cluster, directory = create_mounted_cluster(3, "200M", prepare=move_store_to_tmpfs)
    fill_store_disk(cluster)
    write_files(directory, 80)
    cluster.run("node", "add", "store")
    wait_until(lambda: get_status(cluster)["changing_placement_group_count"] > 0, "balancing has begun")
    # Balancing reaches groups in which the full store stays, and lacks objects.
    time.sleep(5)
    cluster.run("node", "drain", "store-0", timeout=60)
    wait_until_consistent(cluster)


def test_overwrites_continue_beside_a_full_disk(create_mounted_cluster, move_store_to_tmpfs):
    cluster, directory = create_mounted_cluster(5, "75M", prepare=move_store_to_tmpfs)
    size, call_size = 80 * MIB, 64 << 10
    write_files(directory, 1, size)
    fill_store_disk(cluster)
    generator = random.Random(1)
    with open(directory / "file-0", "r+b", buffering=0) as file:
        for _ in range(size // call_size * 3 // 2):
            os.pwrite(file.fileno(), generator.randbytes(call_size), generator.randrange(size - call_size) & ~4095)


def test_cluster_that_has_shrunk_repairs_a_dead_store(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(5, "200M", "--set", "meta.store_replacement_timeout=3")
    write_files(directory, 4)
    cluster.run("node", "drain", "store-4", timeout=TIMEOUT)
    cluster.run("node", "remove", "store-4")
    write_files(directory, 2, seed="new")
    wait_until(lambda: (report := cluster.try_json("fsck"))["stored_count"] == 3 * report["object_count"],
               "all objects are copies")
    cluster.kill_nodes("store-0")
    wait_until_consistent(cluster)


def test_last_copies_are_duplicated_while_two_stores_are_down(create_cluster):
    cluster = create_cluster("--gateways", 1, "--set", "meta.store_replacement_timeout=3")
    cluster.run("volume", "create", "files", "--redundancy", "copies")
    write_files(cluster.mount("files").path, 100)
    wait_until_consistent(cluster)
    cluster.kill_nodes("store-0", "store-1")

    def count_stored_bytes():
        return sum(node["used_bytes"] for node in get_status(cluster)["nodes"] if node["name"] >= "store-2")

    # A group that had both stores has only two members until one of them returns.
    wait_until(lambda: count_stored_bytes() > 260 * MIB, "the remaining stores have restored the copies", 40)


def test_fsck_fails_if_a_volume_with_lost_objects_moves(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "200M")
    stores = cluster.list_nodes("store")
    write_files(directory, 2)
    destroy_nodes(cluster, *stores)
    for name in stores:
        cluster.start_node(name)
    wait_until(lambda: cluster.try_json("fsck").get("lost_object_count"), "the objects are lost")
    source = cluster.run_json("volume", "list")[0]["shard"]
    fsck = cluster.spawn("fsck")
    # The confirmation of lost objects takes 2 s.
    time.sleep(0.7)
    cluster.run("volume", "move", "files", "shard-2" if source != "shard-2" else "shard-3")
    assert fsck.wait(TIMEOUT) == 1


def test_fsck_follows_a_volume_that_moves(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    cluster.run("import", cluster.config, "files:settings")
    for index in range(16):
        move = cluster.spawn("volume", "move", "files", f"shard-{2 + index % 2}")
        while move.poll() is None:
            assert cluster.run_json("fsck")["object_count"] == 1
        assert move.returncode == 0


def test_release_does_not_keep_the_garbage_that_preceded_it(create_mounted_cluster):
    cluster, directory = create_mounted_cluster(3, "200M")
    cluster.run("node", "add", "site")
    for name in write_files(directory, 20):
        os.truncate(directory / name, 64 << 10)
    cluster.run("release", "publish", "files")
    wait_until(lambda: 0 < get_status(cluster)["used_bytes"] < 3 * 10 * MIB, "the garbage is gone", 30)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_snapshot_does_not_keep_a_removed_file(create_mounted_cluster, is_truncated):
    cluster, directory = create_mounted_cluster(3, "200M")
    write_files(directory, 1, 40 * MIB)
    wait_until(lambda: get_status(cluster)["used_bytes"] >= 3 * 40 * MIB, "the stores report the file")
    os.truncate(directory / "file-0", 0) if is_truncated else (directory / "file-0").unlink()
    cluster.run("snapshot", "create", "files", "empty")
    cluster.clients[0].stop()
    cluster.run("gc")
    wait_until(lambda: get_status(cluster)["used_bytes"] < 20 * MIB, "the space has returned", 30)
    cluster.run("fsck")
