"""`rowan tree usage` and `rowan tree quota`, by paths in mounts and by VOLUME:PATH."""

import errno
import json
import os
import subprocess

from harness.processes import ROWAN_BINARY
from mount_support import MIB, expect_errno, requires_root, run_concurrently, write_until_error


def run_tree(*arguments, command_prefix=()):
    """Without a configuration."""
    command = [*command_prefix, ROWAN_BINARY, "--json", "tree", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, env={})


def summarize(usage):
    return usage["bytes"], usage["files"], {child["name"]: summarize(child) for child in usage["children"]}


def get_usage(path, *options, **keywords):
    result = run_tree("usage", path, *options, **keywords)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_usage_follows_changes_of_another_host(mounts):
    writer, reader = mounts
    (writer / "show/shot/renders").mkdir(parents=True)
    (writer / "show/shot/renders/frame").write_bytes(bytes(3000))
    (writer / "show/notes").write_bytes(bytes(20))
    assert summarize(get_usage(reader / "show")) == (3020, 2, {"shot": (3000, 1, {})})
    assert summarize(get_usage(reader / "show", "--depth", 0)) == (3020, 2, {})
    os.rename(writer / "show/shot/renders", writer / "archive")
    assert summarize(get_usage(reader, "--depth", 2)) == (
        3020, 2, {"archive": (3000, 1, {}), "show": (20, 1, {"shot": (0, 0, {})})})

    # Their names need several replies of the mount.
    names = {f"{index:0250}" for index in range(70)}
    for name in names:
        (writer / "archive" / name).mkdir()
    assert {child["name"] for child in get_usage(reader / "archive")["children"]} == names
    assert "Not a directory" in run_tree("usage", reader / "show/notes").stderr
    assert "not in a live volume" in run_tree("usage", reader / ".snapshots").stderr
    assert "not in a live volume" in run_tree("usage", "/proc").stderr


@requires_root
def test_commands_have_the_permissions_of_the_caller(mounts):
    root = mounts[0]
    (root / "private/inner").mkdir(parents=True)
    (root / "private").chmod(0o700)
    os.chown(root, 1000, 1000)
    with open(ROWAN_BINARY, "rb") as binary:
        def run_as_owner(*arguments):
            command = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", f"/proc/self/fd/{binary.fileno()}"]
            return subprocess.run([*command, "--json", "tree", *arguments], cwd=root, capture_output=True, text=True,
                                  timeout=60, pass_fds=[binary.fileno()])

        [child] = json.loads(run_as_owner("usage", ".", "--depth", "2").stdout)["children"]
        assert child["is_unreadable"] and child["children"] == []
        assert "Permission denied" in run_as_owner("usage", "private").stderr
        assert "only root" in run_as_owner("quota", ".", "1G").stderr


def test_buffering_hosts_fill_nested_quotas_exactly(shots_cluster):
    roots = [shots_cluster.mount("shots", "--write-back").path for _ in range(2)]
    (roots[0] / "show/shot").mkdir(parents=True)
    shots_cluster.run("tree", "quota", "shots:show", "12M")
    shots_cluster.run("tree", "quota", "shots:/show/shot", "8M")
    space = os.statvfs(roots[1] / "show/shot")
    assert space.f_blocks * space.f_frsize == space.f_bavail * space.f_frsize == 8 * MIB

    for directory, expected_bytes in (("show/shot", 8 * MIB), ("show", 4 * MIB)):
        paths = [roots[index % 2] / directory / str(index) for index in range(4)]
        assert sum(run_concurrently(*(lambda path=path: write_until_error(path) for path in paths))) == expected_bytes
    assert os.statvfs(roots[1] / "show").f_bavail == 0
    assert json.loads(run_tree("quota", roots[1] / "show").stdout)["used_bytes"] == 12 * MIB
    for change in (os.rename, os.link):
        with expect_errno(errno.EXDEV):
            change(roots[0] / "show/shot/0", roots[0] / "show/moved")

    shots_cluster.run("volume", "clone", "shots", "copy")
    shots_cluster.run("tree", "quota", "shots:show", "--remove")
    (roots[0] / "show/more").write_bytes(bytes(MIB))
    assert shots_cluster.run_json("tree", "usage", "shots:")["bytes"] == 13 * MIB
    # This waits for the count of the clone.
    assert shots_cluster.run_json("tree", "quota", "copy:show", "20M")["used_bytes"] == 12 * MIB
    assert shots_cluster.run_json("tree", "quota", "copy:show/shot")["quota_bytes"] == 8 * MIB
    shots_cluster.run("fsck")
    assert "either SIZE or --remove" in run_tree("quota", roots[0], "1G", "--remove").stderr
