"""Faults of the stores of erasure-coded objects. The default cluster has 4+2 fragments and a spare store."""

import errno
import itertools
import os

import pytest

from harness import wait_until
from workload import (MIB, TIMEOUT, WAIT_FOREVER, clear_caches, copy_disk, count_log_lines, destroy_nodes,
                      find_wrong_files, flip_bits, generate_data, get_status, start_workload, wait_until_consistent,
                      wait_until_replaced, write_files)


@pytest.fixture
def mount(cluster):
    cluster.run("volume", "create", "files")
    return cluster.mount("files", *WAIT_FOREVER)


def verify_without_caches(cluster, mount, files):
    mount.stop()
    clear_caches(cluster)
    mount.start()
    assert find_wrong_files(mount.path, files) == []


def start_nodes(cluster, *names):
    for name in names:
        cluster.start_node(name)


def test_large_writes_take_half_the_space_of_copies(cluster, mount):
    cluster.run("volume", "create", "copied", "--redundancy", "copies")
    assert {entry["name"]: entry["redundancy"] for entry in cluster.run_json("volume", "list")} == {
        "files": "auto", "copied": "copies"}
    for directory, expected_overhead in [(mount.path, 1.5), (cluster.mount("copied").path, 1.5 + 3)]:
        write_files(directory, 16)
        wait_until_consistent(cluster)
        assert get_status(cluster)["used_bytes"] / (16 * MIB) == pytest.approx(expected_overhead, abs=0.05)


def test_destroying_a_store_at_each_acknowledgement(cluster, mount):
    files = {}
    stores = cluster.list_nodes("store")
    for lagging_name, destroyed_name in zip(stores, stores[1:] + stores[:1]):
        # The paused store never writes its fragment, so only the write quorum has the data.
        cluster.pause_node(lagging_name)
        files[destroyed_name] = generate_data(destroyed_name, MIB)
        with open(mount.path / destroyed_name, "wb", buffering=0) as file:
            assert file.write(files[destroyed_name]) == MIB
            cluster.kill_nodes(lagging_name, destroyed_name)
        cluster.wipe_node(destroyed_name)
        verify_without_caches(cluster, mount, files)
        start_nodes(cluster, lagging_name, destroyed_name)
        wait_until_consistent(cluster)


def test_destroying_any_two_stores_after_repair(cluster, mount):
    files = write_files(mount.path, 24)
    for names in itertools.combinations(cluster.list_nodes("store"), 2):
        wait_until_consistent(cluster)
        destroy_nodes(cluster, *names)
        verify_without_caches(cluster, mount, files)
        start_nodes(cluster, *names)
    wait_until_consistent(cluster)


def test_fsck_tells_unreachable_from_lost(cluster, mount):
    write_files(mount.path, 2)
    wait_until_consistent(cluster)
    # Every group has at least 3 of these.
    names = cluster.list_nodes("store")[:4]
    destroy_nodes(cluster, *names)
    report = cluster.try_json("fsck")
    assert (report["unreachable_object_count"], report["lost_object_count"]) == (report["object_count"], 0)
    start_nodes(cluster, *names)
    report = wait_until(lambda: (report := cluster.try_json("fsck")) and not report["problems"] and report,
                        "every store answers", TIMEOUT)
    assert report["lost_object_count"] == report["object_count"]
    assert report["affected_files"] == ["files:/file-0", "files:/file-1"]


def test_flipped_bits_in_data_and_parity_are_never_returned_and_are_repaired(create_cluster):
    cluster = create_cluster("--set", "store.scrub_interval=2s")
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files", *WAIT_FOREVER)
    files = write_files(mount.path, 64)
    stores = cluster.list_nodes("store")
    # A stream stays in one placement group, which leaves out one store. A new mount process starts in another group.
    for name in stores:
        directory = cluster.get_node_directory(name) / "data/objects/segments"
        while not any(path.read_bytes().strip(b"\0") for path in directory.glob("*")):
            mount.stop()
            mount.start()
            file_name = f"file-{len(files)}"
            files[file_name] = generate_data(file_name, 8 * MIB)
            (mount.path / file_name).write_bytes(files[file_name])
    # After the last round, most fragments are ones that a repair has rebuilt.
    for index in range(0, len(stores), 2):
        wait_until_consistent(cluster)
        for name in stores[index:index + 2]:
            flip_bits(cluster.get_node_directory(name) / "data/objects/segments", "*", 200)
        verify_without_caches(cluster, mount, files)
    wait_until_consistent(cluster)
    for fragment_index in range(6):
        assert count_log_lines(cluster, f"(fragment {fragment_index}): checksum mismatch", "store")


@pytest.mark.parametrize("is_wiped", [False, True], ids=["rolled_back", "wiped"])
def test_store_that_loses_its_writes_during_a_member_change(create_cluster, is_wiped):
    cluster = create_cluster("--set", "meta.store_replacement_timeout=1h")
    workload = start_workload(cluster)
    cluster.kill_nodes("store-1")
    roll_back = copy_disk(cluster, "store-1")
    cluster.start_node("store-1")
    workload.files = write_files(workload.mount.path, 48, seed="after the backup")
    wait_until_consistent(cluster)
    # Every changed group has all six remaining stores, so no change can finish while this one is paused.
    cluster.pause_node("store-3")
    drain = cluster.spawn("node", "drain", "store-0")
    wait_until(lambda: get_status(cluster)["changing_placement_group_count"], "the drain has begun", TIMEOUT)
    cluster.kill_nodes("store-1")
    assert get_status(cluster)["changing_placement_group_count"] > 0
    cluster.resume_node("store-3")
    cluster.wipe_node("store-1") if is_wiped else roll_back()
    cluster.start_node("store-1")
    assert drain.wait(TIMEOUT) == 0, drain.stderr.read()
    destroy_nodes(cluster, "store-0")
    wait_until_consistent(cluster)
    destroy_nodes(cluster, "store-2")
    workload.verify()


def test_replacement_rebuilds_a_destroyed_store(create_cluster):
    cluster = create_cluster("--set", "meta.store_replacement_timeout=4s")
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files", *WAIT_FOREVER)
    files = write_files(mount.path, 48)
    destroy_nodes(cluster, "store-0")
    wait_until_replaced(cluster, "store-0")
    wait_until_consistent(cluster)
    destroy_nodes(cluster, "store-1", "store-2")
    verify_without_caches(cluster, mount, files)
    # No coded group has a write quorum now, so this write falls back to copies.
    (mount.path / "late").write_bytes(content := os.urandom(MIB))
    verify_without_caches(cluster, mount, {"late": content})


def write_in_small_calls(path, content):
    with open(path, "wb", buffering=0) as file:
        for offset in range(0, len(content), 8192):
            file.write(content[offset:offset + 8192])


def wait_until_overhead(cluster, live_bytes, expected):
    wait_until(lambda: get_status(cluster)["used_bytes"] / live_bytes == pytest.approx(expected, rel=0.05),
               f"the stores have {expected} times {live_bytes} bytes", TIMEOUT)


def test_snapshot_of_small_writes_is_recoded_and_converted(cluster, mount):
    files = {"small": generate_data("small", 4 * MIB)}
    write_in_small_calls(mount.path / "small", files["small"])
    cluster.run("snapshot", "create", "files", "kept")
    (mount.path / "small").unlink()
    snapshot = cluster.mount("files@kept", *WAIT_FOREVER)
    for redundancy, expected_overhead, stores in [("auto", 1.5, ["store-0", "store-1"]),
                                                  ("copies", 3, ["store-2", "store-3"])]:
        cluster.run("volume", "set", "files", "--redundancy", redundancy)
        wait_until_overhead(cluster, 4 * MIB, expected_overhead)
        wait_until_consistent(cluster)
        destroy_nodes(cluster, *stores)
        verify_without_caches(cluster, snapshot, files)
        start_nodes(cluster, *stores)


def test_filling_the_stores_during_recoding(create_cluster):
    cluster = create_cluster("--set", "store.capacity=48M")
    cluster.run("volume", "create", "files", "--redundancy", "copies")
    mount = cluster.mount("files", *WAIT_FOREVER)
    files = write_files(mount.path, 48)
    cluster.run("volume", "set", "files", "--redundancy", "auto")
    collection = cluster.spawn("gc")
    with pytest.raises(OSError) as error:
        for index in itertools.count():
            (mount.path / f"filler-{index}").write_bytes(content := generate_data(index, MIB))
            files[f"filler-{index}"] = content
    assert error.value.errno == errno.ENOSPC
    collection.communicate(timeout=TIMEOUT)
    # No write is refused while recoding could still free space.
    assert get_status(cluster)["used_bytes"] < 1.7 * len(files) * MIB
    verify_without_caches(cluster, mount, files)
    # A full store cannot take the fragments that it has missed.
    for name in list(files)[-16:]:
        (mount.path / name).unlink()
        del files[name]
    wait_until_consistent(cluster)
    destroy_nodes(cluster, "store-0")
    verify_without_caches(cluster, mount, files)
