"""A stopped and a crashed cluster of release 0.3 must open in every later version.

To write the archives, set ROWAN_BINARY to version 0.3.0, and run:
PYTHONPATH=tools /usr/bin/python3 tests/integration/test_format_3_fixture.py
"""

import errno
import os

import pytest

from harness import Cluster, wait_until
from mount_support import expect_errno, requires_root
from test_format_fixture import (FRAME, LEASED_NAMES, TEXTURE, check_format_2_content, crash_with_write_leases,
                                 get_unfinished_causes, pack_archive, populate_format_2, start_archived_cluster)

ARTIST_ID = 1234
# Each round overwrites a part, so the versions of one chunk share the rest.
PATCHES = {"first": 100, "second": 5000}


def get_patched_texture(*names):
    content = bytearray(TEXTURE)
    for name in names:
        content[PATCHES[name]:PATCHES[name] + len(name)] = name.encode()
    return content


def populate_format_3(cluster):
    """Adds a user quota, audit records, snapshots that share references, and a demoted volume."""
    cluster.run("volume", "create", "shots")
    cluster.run("volume", "quota", "shots", "--user", ARTIST_ID, "64K")
    mount = cluster.mount("shots").path
    (mount / "texture").write_bytes(TEXTURE)
    os.chown(mount / "texture", ARTIST_ID, ARTIST_ID)
    for name, offset in PATCHES.items():
        with (mount / "texture").open("r+b") as file:
            os.pwrite(file.fileno(), name.encode(), offset)
        cluster.run("snapshot", "create", "shots", name)
    (mount / "removed").touch()
    (mount / "removed").unlink()
    cluster.run("volume", "create", "demoted")
    cluster.run("import", cluster.root / "texture", "demoted:texture")
    cluster.run("volume", "demote", "demoted")


def write_format_3(is_crashed):
    cluster, other_cluster = Cluster(), Cluster()
    try:
        cluster.start("--stores", 5, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        other_cluster.start("--stores", 3, "--gateways", 1, "--sites", 1, "--set", "cache_size=32M")
        mount = populate_format_2(cluster, other_cluster)
        populate_format_3(cluster)
        if is_crashed:
            crash_with_write_leases(cluster, mount)
        else:
            for client in cluster.clients:
                client.stop()
            cluster.stop()
        pack_archive(cluster, "format-3-crashed" if is_crashed else "format-3")
    finally:
        cluster.destroy()
        other_cluster.destroy()


def check_format_3_content(cluster, mount):
    assert (mount / "texture").read_bytes() == get_patched_texture("first", "second")
    assert (mount / ".snapshots/first/texture").read_bytes() == get_patched_texture("first")
    # The records expire 30 days after the archive was written.
    audit = cluster.run_json("volume", "audit", "shots")
    expected_paths = [] if audit["dropped_until"] else ["/texture", "/texture", "/removed"]
    assert [record["path"] for record in audit["records"]] == expected_paths
    assert (cluster.mount("demoted").path / "texture").read_bytes() == TEXTURE


@requires_root
@pytest.mark.parametrize("name", ["format-3", "format-3-crashed"])
def test_cluster_of_format_version_3_opens_and_upgrades(create_cluster, fuse, name):
    with start_archived_cluster(create_cluster, name) as cluster:
        frames = cluster.mount("frames", "--write-back").path
        cluster.mount("limited")  # In the order of the archive's state directories.
        shots = cluster.mount("shots").path
        if name == "format-3-crashed":
            assert [(frames / leased_name).read_bytes() for leased_name in LEASED_NAMES] == [TEXTURE, TEXTURE]
            assert get_unfinished_causes(cluster, "frames") == dict.fromkeys(LEASED_NAMES, "session-ended")
        check_format_2_content(cluster, frames)
        check_format_3_content(cluster, shots)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 3, "feature_version": 4}
        wait_until(lambda: any("staged maps with the shards" in line for line in cluster.read_logs()["site-0"]),
                   "the site has compared its maps")
        check_format_2_content(cluster, frames)
        check_format_3_content(cluster, shots)

        with expect_errno(errno.EDQUOT), (shots / "texture").open("ab", buffering=0) as file:
            file.write(FRAME)
        cluster.run("volume", "promote", "demoted")
        (cluster.mount("demoted").path / "added").write_bytes(TEXTURE)


@requires_root
def test_gc_risks_no_deleted_snapshot_before_the_upgrade(create_cluster):
    with start_archived_cluster(create_cluster, "format-3") as cluster:
        cluster.run("snapshot", "delete", "shots", "first")
        assert "may purge its deleted snapshots" in cluster.run("gc", check=False).stderr
        cluster.run("cluster", "upgrade")
        cluster.run("gc")
        cluster.run("snapshot", "restore", "shots", "first")


if __name__ == "__main__":
    write_format_3(is_crashed=False)
    write_format_3(is_crashed=True)
