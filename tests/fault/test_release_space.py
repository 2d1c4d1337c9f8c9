"""The space that a release keeps.

Only the last statement of a test asserts, so that a failed setup does not count as the expected failure.
"""

import contextlib
import os

import pytest

from harness import wait_until
from workload import MIB, get_status, write_files


def becomes_true(predicate, timeout):
    with contextlib.suppress(TimeoutError):
        return bool(wait_until(predicate, timeout=timeout))
    return False


@pytest.mark.xfail(reason="store-4: a release keeps a file that was removed just before it", raises=AssertionError,
                   strict=False)
def test_release_does_not_keep_a_removed_file(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "files")
    mount = cluster.mount("files")
    write_files(mount.path, 1, 20 * MIB)
    wait_until(lambda: get_status(cluster)["used_bytes"] >= 3 * 20 * MIB, "the stores report the file")
    (mount.path / "file-0").unlink()
    cluster.run("release", "publish", "files")
    mount.stop()
    cluster.run("gc")
    assert becomes_true(lambda: get_status(cluster)["used_bytes"] < 20 * MIB, 3)


@pytest.mark.xfail(reason="KB37: a release keeps the garbage that compaction had not removed before the publish",
                   raises=AssertionError, strict=False)
def test_release_does_not_keep_garbage_if_compaction_was_delayed(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files").path
    names = write_files(directory, 20)
    # Compaction waits while every placement group has a store down. The shard must learn that in time, a race.
    cluster.kill_nodes("store-0")
    wait_until(lambda: any("store-0" in problem for problem in get_status(cluster)["problems"]), "store-0 is down")
    for name in names:
        os.truncate(directory / name, 64 << 10)
    cluster.run("release", "publish", "files")
    cluster.start_node("store-0")
    cluster.wait_until_healthy()
    cluster.run("gc")
    assert becomes_true(lambda: 0 < get_status(cluster)["used_bytes"] < 3 * 10 * MIB, 5)
