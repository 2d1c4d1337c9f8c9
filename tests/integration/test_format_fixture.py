"""A stopped and a crashed cluster of each release must open in every later version. format_archives.py writes them."""

import errno
import fcntl
import os
from pathlib import Path

import pytest

from format_archives import FRAME, LEASED_NAMES, PATCHES, TEXTURE, get_unfinished_causes, start_archived_cluster
from mount_support import expect_errno, requires_root


def check_content(cluster):
    copy = cluster.root / "copy"
    cluster.run("export", "assets", copy)
    assert (copy / "link").read_bytes() == TEXTURE
    assert os.getxattr(copy / "textures/wood", "user.color") == b"brown"
    cluster.run("export", "assets@old:version", copy / "old")
    assert [(copy / name).read_text() for name in ("old", "version")] == ["old", "new"]
    cluster.run("export", "disk", copy / "disk")
    assert (copy / "disk").read_bytes() == TEXTURE.ljust(1 << 20, b"\0")
    assert [grant["client"] for grant in cluster.run_json("access", "list")["grants"]] == ["render"]
    releases = cluster.mount_release("assets").path
    assert (releases / "releases/1/assets/version").read_text() == "old"
    cluster.run("import", copy / "old", "assets:added")
    cluster.run("release", "publish", "assets")
    assert (releases / "current").readlink() == Path("releases/3")
    assert (releases / "current/assets/added").read_text() == "old"
    for command in ("delete", "purge"):
        cluster.run("snapshot", command, "assets", "new")
    assert cluster.run_json("snapshot", "list", "assets", "--deleted") == []
    cluster.run("fsck")


@requires_root
def test_cluster_of_format_version_1_opens(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-1") as cluster:
        check_content(cluster)


@requires_root
def test_log_entries_and_client_state_of_format_version_1_keep_their_meaning(create_cluster, fuse):
    expected = TEXTURE[:10] + b"one" + TEXTURE[13:20] + b"two" + TEXTURE[23:]
    with start_archived_cluster(create_cluster, "format-1-crashed") as cluster:
        mount, releases = cluster.mount("assets").path, cluster.mount_release("assets").path
        assert sorted(os.listdir(mount)) == ["only-in-the-log", "open"]
        # The lock is free at once only if the mount has found its predecessor's session in the state directory.
        with (mount / "open").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": 4, "feature_version": 6}
        assert "open" in cluster.run("volume", "unfinished", "assets").stdout
        for directory in (mount, releases / "current/assets"):
            assert (directory / "only-in-the-log").read_bytes() == expected
        cluster.run("fsck")


def check_format_2_content(cluster, mount):
    assert (mount / "coded").read_bytes() == FRAME
    first_snapshot = min(snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "frames"))
    assert first_snapshot.startswith("auto-")
    assert (mount / ".snapshots" / first_snapshot / "coded").read_bytes() == FRAME
    schedule = cluster.run_json("snapshot", "schedule", "frames")
    assert (schedule["interval_seconds"], schedule["keep_count"]) == (86400, 7)
    assert (cluster.mount_release("frames").path / "current/frames/coded").read_bytes() == FRAME
    assert (cluster.mount("mirrored@approved").path / "texture").read_bytes() == TEXTURE
    assert cluster.run_json("volume", "show", "mirrored")["mirror"]["source_version"] > 0
    assert get_unfinished_causes(cluster, "limited") == {"failed": "write-failed"}
    cluster.run("fsck")


def get_patched_texture(*names):
    content = bytearray(TEXTURE)
    for name in names:
        content[PATCHES[name]:PATCHES[name] + len(name)] = name.encode()
    return content


def check_format_3_content(cluster, mount):
    assert (mount / "texture").read_bytes() == get_patched_texture("first", "second")
    assert (mount / ".snapshots/first/texture").read_bytes() == get_patched_texture("first")
    # The records expire 30 days after the archive was written.
    audit = cluster.run_json("volume", "audit", "shots")
    expected_paths = [] if audit["dropped_until"] else ["/texture", "/texture", "/removed"]
    assert [record["path"] for record in audit["records"]] == expected_paths
    assert (cluster.mount("demoted").path / "texture").read_bytes() == TEXTURE


def check_format_4_content(cluster, mount):
    assert {path.name: path.read_bytes() for path in mount.iterdir()} == {"second": TEXTURE, "withdrawn": TEXTURE}
    releases = cluster.mount_release("linked").path
    assert (releases / "current").readlink() == Path("releases/3")
    assert os.listdir(releases / "current/linked") == ["second"]
    assert (cluster.mount("restored").path / "texture").read_bytes() == TEXTURE


def check_format_5_content(cluster, mount):
    def read_textures(root):
        return {path.name: (path / "texture").read_bytes() for path in root.iterdir()}

    expected = dict.fromkeys(("chair", "table", "stool"), TEXTURE)
    releases = cluster.mount_release("library").path
    assert (releases / "current").readlink() == Path("releases/2")
    assert read_textures(releases / "current/library") == {"chair": TEXTURE, "table": b"old"}
    for root in (mount, releases / "releases/3/library", cluster.mount("variant").path):
        assert read_textures(root) == expected


@requires_root
@pytest.mark.parametrize("is_crashed", [False, True], ids=["stopped", "crashed"])
@pytest.mark.parametrize("version", [2, 3, 4, 5])
def test_cluster_of_a_later_format_version_opens_and_upgrades(create_cluster, fuse, version, is_crashed):
    with start_archived_cluster(create_cluster, f"format-{version}" + "-crashed" * is_crashed) as cluster:
        # In the order of the archive's state directories.
        mounts = {name: cluster.mount(name, *["--write-back"] * (name == "frames")).path
                  for name in ("frames", "limited", "shots", "linked", "library")[:version]}

        def check_all_content():
            check_format_2_content(cluster, mounts["frames"])
            if version >= 3:
                check_format_3_content(cluster, mounts["shots"])
            if version >= 4:
                check_format_4_content(cluster, mounts["linked"])
            if version >= 5:
                check_format_5_content(cluster, mounts["library"])

        if is_crashed:
            assert [(mounts["frames"] / name).read_bytes() for name in LEASED_NAMES] == [TEXTURE, TEXTURE]
            assert get_unfinished_causes(cluster, "frames") == dict.fromkeys(LEASED_NAMES, "session-ended")
            with (mounts["frames"] / "saved").open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        check_all_content()
        assert cluster.run_json("cluster", "upgrade") == {"previous_feature_version": max(version, 4),
                                                          "feature_version": 6}
        check_all_content()

        with expect_errno(errno.EDQUOT):
            (mounts["limited"] / "large").write_bytes(FRAME)
        assert "access grant render" in cluster.run("volume", "promote", "mirrored").stdout
        (cluster.mount("mirrored").path / "added").write_bytes(TEXTURE)
        if version >= 5:
            with expect_errno(errno.EDQUOT):
                (mounts["library"] / "stool/large").write_bytes(FRAME)
        if version >= 3:
            with expect_errno(errno.EDQUOT), (mounts["shots"] / "texture").open("ab", buffering=0) as file:
                file.write(FRAME)
            cluster.run("volume", "promote", "demoted")
            (cluster.mount("demoted").path / "added").write_bytes(TEXTURE)
