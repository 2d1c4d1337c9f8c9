"""`volume clone`."""

import os
import shutil

import nbd
import pytest

from harness import CommandError, run_rowan, wait_until
from mirror_support import export_file, get_error, import_file, run_mirror
from mount_support import MIB


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 2)
    cluster.run("volume", "create", "assets", "--quota", 20 * MIB)
    return cluster


def read_tree(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}


def count_object_bytes(cluster):
    cluster.run("gc")
    return cluster.run_json("fsck", "--quick")["object_bytes"]


def test_clone_shares_payload_is_independent_and_outlives_its_source(cluster):
    mount = cluster.mount("assets", "--write-back")
    source = mount.path
    (source / "set").mkdir()
    for name in ("set/kept", "set/changed", "removed"):
        (source / name).write_bytes(os.urandom(2 * MIB))
    cluster.run("snapshot", "create", "assets", "monday")
    monday = read_tree(source)
    with open(source / "buffered", "wb", buffering=0) as file:
        file.write(b"acknowledged")
        cluster.run("volume", "clone", "assets", "trial")
    cluster.run("volume", "clone", "assets@monday", "old")
    assert count_object_bytes(cluster) < 7 * MIB
    clone = cluster.mount("trial").path
    expected = read_tree(source)
    assert read_tree(clone) == expected and expected["buffered"] == b"acknowledged"
    assert "/buffered" in get_error(cluster, "release", "publish", "trial")
    cluster.run("volume", "unfinished", "trial", "--accept", "buffered")

    (source / "later").write_bytes(os.urandom(8 * MIB))
    shutil.rmtree(source / "set")
    with open(clone / "set/changed", "r+b") as file:
        file.write(b"own")
    (clone / "removed").unlink()
    expected["set/changed"] = b"own" + expected["set/changed"][3:]
    del expected["removed"]
    assert sorted(read_tree(source)) == ["buffered", "later", "removed"]
    shown = cluster.run_json("volume", "show", "trial")
    assert (shown["quota_bytes"], shown["used_bytes"]) == (20 * MIB, sum(map(len, expected.values())))
    other_shard = next(group["name"] for group in cluster.run_json("status")["groups"]
                       if group["name"] not in ("catalog", shown["shard"]))
    for name in ("assets", "trial"):
        assert "must stay on the shard" in get_error(cluster, "volume", "move", name, other_shard)

    mount.stop()
    cluster.run("volume", "delete", "assets", "--purge", "--yes", "--force")
    wait_until(lambda: count_object_bytes(cluster) < 7 * MIB, "what only the source had is freed", 120)
    cluster.kill_nodes(*cluster.list_nodes("meta"), "gateway-0")
    for name in [*cluster.list_nodes("meta"), "gateway-0"]:
        cluster.start_node(name)
    assert read_tree(clone) == expected
    assert read_tree(cluster.mount("old").path) == monday
    assert cluster.run_json("volume", "show", "trial")["clone_of"] == {"name": "assets", "deleted": True}
    assert [volume["name"] for volume in cluster.run_json("fsck", "trial")["volumes"]] == ["trial", "assets (deleted)"]


def test_clone_has_its_own_snapshots_transactions_releases_mirrors_and_grants(cluster, create_cluster):
    content = os.urandom(MIB)
    for name in ("kept", "changed"):
        import_file(cluster, f"assets:/{name}", content)
    cluster.run("release", "publish", "assets")
    import_file(cluster, "assets:/later", b"secret")
    cluster.run("volume", "clone", "assets", "trial", "--release", "assets:1")
    cluster.run("release", "delete", "assets", "--yes", "--force")
    clone = cluster.mount("trial").path
    cluster.run("snapshot", "create", "trial", "start")
    cluster.run("transaction", "run", clone, "--", "sh", "-c", f"echo new > {clone}/changed")
    expected = {"kept": content, "changed": b"new\n"}
    cluster.run("release", "publish", "trial")
    assert read_tree(cluster.mount_release("trial").path / "current/trial") == expected

    target = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    run_mirror(cluster, target, "trial")
    assert {name: export_file(target, f"trial:/{name}") for name in expected} == expected
    cluster.run("volume", "revert", "trial", "start", "--yes")
    assert read_tree(clone) == {"kept": content, "changed": content}

    config = cluster.run_json("access", "issue", "vendor", cluster.root / "vendor")["config"]
    cluster.run("access", "grant", "vendor", "--volume", "trial")
    assert read_tree(cluster.mount("trial", "--read-only", config=config).path) == read_tree(clone)
    for arguments in (("export", "assets:/later", cluster.root / "leak"), ("volume", "clone", "assets", "leak")):
        with pytest.raises(CommandError, match="grant|administrator"):
            run_rowan(*arguments, config=config)

    for arguments, message in {"assets@never new": 'snapshot "never" does not exist', "missing new": "does not exist",
                               "assets trial": "already exists", "assets new --release trial": "does not have volume",
                               "trial new --release trial:2": "does not exist", "trial new --release trial:x": "NUMBER",
                               "trial@start new --release trial": "not both"}.items():
        assert message in get_error(cluster, "volume", "clone", *arguments.split())
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["assets", "trial"]
    cluster.run("fsck")


def test_generations_of_a_block_volume_keep_each_ancestors_writes(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--sites", 0)
    cluster.run("volume", "create", "disk-0", "--block", "1T")
    expected = bytearray(MIB)
    for generation in range(12):
        server = cluster.serve_nbd(f"disk-{generation}")
        device = nbd.NBD()
        device.connect_uri(server.uri)
        assert (device.get_size(), device.pread(MIB, 0)) == (1 << 40, expected)
        offset = generation * 70_000
        expected[offset:offset + 100_000] = block = os.urandom(100_000)
        device.pwrite(block, offset)
        cluster.run("volume", "clone", f"disk-{generation}", f"disk-{generation + 1}")
        device.pwrite(bytes(MIB), 0)
        device.shutdown()
        server.stop()
        cluster.run("volume", "delete", f"disk-{generation}", "--purge", "--yes", "--force")
        cluster.run("gc")
    assert cluster.run_json("fsck")["lost_object_count"] == 0


def test_clone_counts_no_file_that_was_removed_before_it(cluster):
    root = cluster.mount("assets").path
    with open(root / "file", "wb"):
        (root / "file").unlink()
        cluster.run("volume", "clone", "assets", "copy")
    wait_until(lambda: cluster.run_json("volume", "show", "copy")["inode_count"] == 1)
