"""The totals and quotas of directories in a volume of the previous release, and on its hosts."""

import errno
import os

from mount_support import MIB, expect_errno, write_until_error
from upgrade_support import SMALL_CLUSTER, iterate_upgrade_phases


def test_old_volume_is_counted_and_old_host_obeys_a_quota(create_old_cluster):
    cluster = create_old_cluster(*SMALL_CLUSTER)
    cluster.run("volume", "create", "shots")
    root = cluster.mount("shots", "--write-back").path
    for name in ("shot", "removed"):
        (root / name).mkdir()
    (root / "shot/frame").write_bytes(bytes(MIB))
    os.link(root / "shot/frame", root / "removed/link")
    (root / "removed/link").unlink()
    (root / "removed").rmdir()
    for _ in iterate_upgrade_phases(cluster):
        assert cluster.run_json("tree", "usage", "shots:")["bytes"] == MIB

    assert cluster.run_json("tree", "quota", "shots:shot", "3M")["used_bytes"] == MIB
    assert write_until_error(root / "shot/large") == 2 * MIB
    with expect_errno(errno.EXDEV):
        os.rename(root / "shot/frame", root / "frame")
    usage = cluster.run_json("tree", "usage", "shots:")
    assert (usage["bytes"], usage["files"], usage["directories"]) == (3 * MIB, 2, 1)
    cluster.run("fsck")
