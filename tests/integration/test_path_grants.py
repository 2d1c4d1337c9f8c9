"""Mounts and commands under a grant for one directory."""

import errno
import os
from pathlib import Path

from harness import run_rowan
from mirror_support import get_error, list_grants
from mount_support import expect_errno


def grant_directory(cluster, target, *options):
    config = cluster.run_json("access", "issue", "vendor", cluster.root / "vendor")["config"]
    cluster.run("access", "grant", "vendor", "--volume", target, *options)
    return Path(config)


def test_mount_reaches_only_the_granted_directory(shots_cluster):
    studio = shots_cluster.mount("shots").path
    (studio / "show/shot/cache").mkdir(parents=True)
    (studio / "show/shot/cache/particles").write_text("old")
    (studio / "contract").write_text("secret")
    for target, cause in (("shots:/", "below the root"), ("shots:/contract", "not a directory"), ("sh*:/a", "sh*")):
        assert cause in get_error(shots_cluster, "access", "grant", "vendor", "--volume", target)
    config = grant_directory(shots_cluster, "shots:show//shot/", "--write")
    assert list_grants(shots_cluster)[0]["path"] == "/show/shot"
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (studio / "show").rename(studio / "renamed")

    vendor = shots_cluster.mount("shots", "--write-back", config=config).path
    data = os.urandom(8 << 20)
    (vendor / "frame").write_bytes(data)
    assert (studio / "renamed/shot/frame").read_bytes() == data
    assert os.listdir(vendor / ".snapshots/monday") == ["cache"]
    assert os.statvfs(vendor).f_bavail > 0
    cache = shots_cluster.mount("shots:/show/shot/cache", config=config).path
    assert (cache / "particles").read_text() == "old"
    result = run_rowan("mount", "shots:/show", vendor / "cache", config=config, check=False)
    assert "outside" in result.stderr

    with open(vendor / "cache/particles", "r+b", buffering=0) as file:
        (studio / "renamed/shot/cache").rename(studio / "cache")
        with expect_errno(errno.ESTALE):
            file.read()
    assert os.listdir(vendor) == ["frame"]
    shots_cluster.run("access", "revoke", "vendor", "--volume", "shots")
    assert list_grants(shots_cluster) == []
