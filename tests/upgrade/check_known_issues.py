"""Expected failures across an upgrade."""

import contextlib
import os
import shutil

import pytest

import check_rolling_upgrade
from harness import wait_until
from space_support import XATTR_NAME, create_files

old_cluster = check_rolling_upgrade.old_cluster


@pytest.mark.xfail(reason="import-upgrade: a mark from before the upgrade names no source", raises=AssertionError)
def test_import_that_is_repeated_after_the_upgrade_ends_its_mark(create_cluster, old_release):
    cluster = create_cluster(is_started=False)
    cluster.command_prefix = old_release
    cluster.run("cluster", "up", cluster.directory, "--stores", 3, "--gateways", 1, "--sites", 0, "--set",
                "cache_size=128M", "--set", "meta.session_timeout=600s")
    cluster.command_prefix = ()
    cluster.stop()
    cluster.start()
    cluster.run("volume", "create", "assets")
    source = cluster.root / "source"
    source.mkdir()
    for index in range(5000):
        (source / str(index)).write_text("texture")
    killed_import = cluster.spawn("import", source, "assets")
    wait_until(lambda: cluster.run_json("volume", "show", "assets")["inode_count"] > 1, "the import has begun")
    killed_import.kill()
    if killed_import.wait() == 0 or not cluster.run_json("volume", "unfinished", "assets"):
        pytest.skip("the import has finished before the signal")
    cluster.run("cluster", "upgrade")
    cluster.run("import", source, "assets")
    assert cluster.run_json("volume", "unfinished", "assets") == []


@pytest.mark.xfail(reason="meta10-3: a leader that lacks records replaces the map of a lagging follower",
                   raises=AssertionError, strict=False)
def test_damaged_replica_does_not_replace_the_last_whole_map(old_cluster):
    cluster = old_cluster
    cluster.command_prefix = ()
    directory = cluster.mount("assets").path
    leader = cluster.get_leader("assets")
    damaged_name, lagging_name = sorted(set(cluster.list_nodes("meta")) - {leader})
    create_files(directory, range(2500))
    # 700 files exceed the leader's log, and a snapshot from the previous release drops records.
    cluster.stop_node(damaged_name)
    create_files(directory, range(2500, 3200))
    cluster.start_node(damaged_name)
    cluster.wait_until_healthy(60)
    wait_until(lambda: "lacks records" in cluster.run("status").stdout, f"{damaged_name} reports its damage")
    cluster.stop()
    cluster.start()
    cluster.stop_node(lagging_name)
    create_files(directory, range(3200, 3900))
    cluster.kill_nodes(leader)
    shutil.rmtree(cluster.get_node_directory(leader) / "data")
    cluster.start()
    root, found_count = cluster.mount("assets").path, 0
    for index in range(2500):
        with contextlib.suppress(OSError):
            found_count += bool(os.getxattr(root / str(index), XATTR_NAME))
    assert found_count == 2500
