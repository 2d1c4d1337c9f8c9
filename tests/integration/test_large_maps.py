"""Maps that fill several tables of RocksDB, read with a cold cache, through everything that scans them."""

import hashlib
import os
import resource
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

FILE_COUNT = 1400
XATTR_BYTES = 60_000


def get_xattr_value(index):
    return hashlib.shake_128(str(index).encode()).digest(XATTR_BYTES)


def write_files(directory, indexes):
    def write_file(index):
        path = directory / str(index)
        path.write_text(str(index))
        os.setxattr(path, "user.blob", get_xattr_value(index))

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(write_file, indexes))


def list_wrong_files(directory, indexes):
    def is_wrong(index):
        path = directory / str(index)
        return (path.read_text() != str(index) or os.listxattr(path) != ["user.blob"] or
                os.getxattr(path, "user.blob") != get_xattr_value(index))

    assert sorted(map(int, os.listdir(directory))) == list(indexes)
    with ThreadPoolExecutor(16) as executor:
        return [index for index, result in zip(indexes, executor.map(is_wrong, indexes)) if result]


def restart_meta_servers(cluster):
    for name in cluster.list_nodes("meta"):
        cluster.stop_node(name)
    cluster.start()


@pytest.mark.long_running
def test_move_release_and_raft_snapshot_of_a_large_map_are_whole(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    indexes = range(FILE_COUNT)
    mount = cluster.mount("assets").path
    write_files(mount, indexes)

    restart_meta_servers(cluster)
    cluster.run("release", "publish", "assets", timeout=300)
    assert list_wrong_files(cluster.mount_release("assets").path / "current/assets", indexes) == []

    source_shard = cluster.run_json("volume", "list")[0]["shard"]
    cluster.run("volume", "move", "assets", "shard-3" if source_shard == "shard-2" else "shard-2", timeout=300)
    assert list_wrong_files(mount, indexes) == []

    # In the end, every replica is a copy of a copy.
    for name in cluster.list_nodes("meta"):
        cluster.stop_node(name)
        cluster.wipe_node(name)
        cluster.start_node(name)
        cluster.wait_until_healthy(300)
    assert list_wrong_files(cluster.mount("assets").path, indexes) == []
    cluster.run("fsck")
    lines = [line for node_lines in cluster.read_logs().values() for line in node_lines]
    assert not [line for line in lines if "rebuilding the replicas" in line]
    assert [line for line in lines if "has installed the store's files" in line]


def test_site_stages_again_after_it_had_no_descriptors(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    mount = cluster.mount("assets").path
    write_files(mount, range(1))
    cluster.run("release", "publish", "assets")
    pid = cluster.get_pid("site-0")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    (mount / "directory").mkdir()
    publish = cluster.spawn("release", "publish", "assets")
    wait_until(lambda: any("maps" in line and "Too many open files" in line for line in cluster.read_logs()["site-0"]),
               "the site has failed to flush its maps")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert publish.wait(timeout=60) == 0
    assert (cluster.mount_release("assets").path / "current/assets/directory").is_dir()


def test_site_replaces_damaged_maps_that_no_host_reads(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 1)
    cluster.run("volume", "create", "assets")
    mount = cluster.mount("assets").path
    write_files(mount, range(20))
    cluster.run("release", "publish", "assets")
    table = max((cluster.get_node_directory("site-0") / "data/maps").glob("*.sst"), key=os.path.getsize)
    with table.open("r+b") as file:
        file.seek(table.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))
    # Each release flushes a table, and a compaction then meets the damage.
    for _ in range(16):
        os.utime(mount / "0")
        publish = cluster.spawn("release", "publish", "assets")
        assert publish.wait(timeout=60) == 0
    assert any("reopening the maps" in line for line in cluster.read_logs()["site-0"])
    assert list_wrong_files(cluster.mount_release("assets").path / "current/assets", range(20)) == []
