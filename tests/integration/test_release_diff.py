"""`rowan release diff` and `rowan snapshot diff`."""

import os
import subprocess


def get_changes(cluster, *arguments):
    return [(entry["change"], entry["path"]) for entry in cluster.run_json(*arguments)]


def test_diff_lists_added_removed_and_modified_paths(cluster, fuse):
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets").path
    (root / "textures").mkdir()
    for name in ["unchanged", "rewritten", "replaced", "removed", "retyped"]:
        (root / "textures" / name).write_text("old")
    cluster.run("snapshot", "create", "assets", "before")
    cluster.run("release", "publish", "assets")

    (root / "textures/rewritten").write_text("new")
    (root / "temporary").write_text("new")
    (root / "temporary").rename(root / "textures/replaced")
    (root / "textures/removed").unlink()
    (root / "textures/retyped").unlink()
    (root / "textures/retyped").mkdir()
    (root / "textures/retyped/two\nlines").write_text("new")
    expected_changes = [
        ("removed", "assets/textures/removed"),
        ("modified", "assets/textures/replaced"),
        ("removed", "assets/textures/retyped"),
        ("added", "assets/textures/retyped/"),
        ("added", "assets/textures/retyped/two\nlines"),
        ("modified", "assets/textures/rewritten"),
    ]
    assert get_changes(cluster, "snapshot", "diff", "assets", "before") == expected_changes
    cluster.run("snapshot", "create", "assets", "after")
    cluster.run("release", "publish", "assets")
    assert get_changes(cluster, "snapshot", "diff", "assets", "before", "after") == expected_changes
    assert get_changes(cluster, "release", "diff", "assets", 1, 2) == expected_changes
    assert get_changes(cluster, "release", "diff", "assets", 2, 2) == []
    assert len(cluster.run("release", "diff", "assets", 1, 2).stdout.splitlines()) == len(expected_changes)


def test_diff_lists_directory_whose_acl_or_xattr_changed(cluster, fuse):
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets").path
    for name in ("acl", "added-to", "untagged"):
        (root / "sets" / name).mkdir(parents=True)
        os.setxattr(root / "sets" / name, "user.take", b"1")
    cluster.run("release", "publish", "assets")
    subprocess.run(["setfacl", "-m", "user:1234:---", root / "sets/acl", root], check=True)
    (root / "sets/added-to/file").touch()
    os.removexattr(root / "sets/untagged", "user.take")
    cluster.run("release", "publish", "assets")
    assert get_changes(cluster, "release", "diff", "assets", 1, 2) == [
        ("modified", "assets/"), ("modified", "assets/sets/acl/"), ("added", "assets/sets/added-to/file"),
        ("modified", "assets/sets/untagged/")]


def test_diff_finds_deep_changes_hard_links_and_moved_directories(cluster, fuse):
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets").path
    for directory in ("a/b/c", "d/e", "f"):
        (root / directory).mkdir(parents=True)
        (root / directory / "file").write_text("old")
    snapshot_names = []

    def expect_changes(*expected_changes):
        snapshot_names.append(f"step-{len(snapshot_names)}")
        cluster.run("snapshot", "create", "assets", snapshot_names[-1])
        if expected_changes:
            changes = get_changes(cluster, "snapshot", "diff", "assets", *snapshot_names[-2:])
            assert [f"{change} {path.removeprefix('assets/')}" for change, path in changes] == list(expected_changes)

    expect_changes()
    (root / "a/b/c/file").write_text("new")
    expect_changes("modified a/b/c/file")
    (root / "d/e").chmod(0o700)
    expect_changes("modified d/e/")
    (root / "f/link").hardlink_to(root / "a/b/c/file")
    expect_changes("modified a/b/c/file", "added f/link")
    (root / "f/link").unlink()
    expect_changes("modified a/b/c/file", "removed f/link")
    (root / "d/e").rename(root / "a/b/e")
    expect_changes("added a/b/e/", "added a/b/e/file", "removed d/e/", "removed d/e/file")


def test_diff_lists_volumes_that_join_or_leave_a_channel(cluster):
    cluster.run("volume", "create", "props")
    cluster.run("volume", "create", "cache", "--block", "1M")
    cluster.run("release", "publish", "show", "props")
    cluster.run("release", "publish", "show", "cache", "--drop", "props")
    assert get_changes(cluster, "release", "diff", "show", 1, 2) == [("added", "cache"), ("removed", "props/")]

    for arguments, expected_message in [(("release", "diff", "show", 1, 9), "has no release 9"),
                                        (("snapshot", "diff", "props", "absent"), 'has no snapshot "absent"')]:
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0
        assert expected_message in result.stderr
