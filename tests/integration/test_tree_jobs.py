"""`rowan tree remove`, `rowan tree copy` and `rowan volume changes`."""

import errno
import json
import os
import pty
import subprocess

import pytest

from format_archives import start_archived_cluster
from harness import ROWAN_BINARY, run_rowan, wait_until
from mount_support import acquire_leases, requires_root, wait_for_causes
from permission_support import issue_grant
from transaction_support import read_tree

USER_ID = 1234
SHOT = {"scene": "scene", "renders/1": "one", "renders/2": "two"}


def run_tree(*arguments, user_id=None, stdin=subprocess.DEVNULL, cwd="/"):
    """Without a configuration. The user may be unable to reach the program's path."""
    identity = {} if user_id is None else {"user": user_id, "group": user_id, "extra_groups": []}
    with open(ROWAN_BINARY, "rb") as binary:
        return subprocess.run([f"/proc/self/fd/{binary.fileno()}", "tree", *map(str, arguments)], stdin=stdin, cwd=cwd,
                              pass_fds=[binary.fileno()], capture_output=True, text=True, timeout=120, env={},
                              **identity)


def check_tree(*arguments, **keywords):
    result = run_tree(*arguments, **keywords)
    assert result.returncode == 0, result.stderr


def create_shot(directory):
    (directory / "renders").mkdir(parents=True)
    for name, text in SHOT.items():
        (directory / name).write_text(text)
    return directory


def answer_removal(path, answer):
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        return run_tree("remove", path, stdin=terminal)
    finally:
        os.close(controller)
        os.close(terminal)


def test_removal_asks_first_and_then_is_visible_everywhere(mounts):
    shot, remote = create_shot(mounts[0] / "shot"), mounts[1] / "shot"
    os.link(shot / "scene", mounts[0] / "link")
    (mounts[0] / "symlink").symlink_to("shot")
    for result in (run_tree("remove", shot), answer_removal(shot, b"n\n")):
        assert result.returncode == 1 and f'"{shot}"' in result.stderr and "2 files" in result.stderr
    assert "is not a directory" in run_tree("remove", mounts[0] / "symlink", "--yes").stderr
    assert "name of an entry" in run_tree("remove", ".", "--yes", cwd=shot).stderr
    assert run_tree("remove", mounts[0], "--yes").returncode == 1

    working_directory = os.open(remote / "renders", os.O_RDONLY)
    with open(remote / "renders/1") as open_file:
        acquire_leases(lambda: (read_tree(remote), os.stat("2", dir_fd=working_directory)))
        assert answer_removal(shot, b"y\n").returncode == 0
        assert not remote.exists() and not shot.exists()
        for call in (os.stat, os.mkdir):
            with pytest.raises(OSError) as error:
                call("2", dir_fd=working_directory)
            assert error.value.errno in (errno.ENOENT, errno.ESTALE)  # The second once the directory has been freed.
        os.close(working_directory)
        wait_until(lambda: (mounts[1] / "link").stat().st_nlink == 1, "the name in the tree is unlinked")
        assert open_file.read() == "one"
    assert (mounts[1] / "link").read_text() == "scene"


def test_copy_restores_a_shot_and_survives_its_source(shots_cluster):
    root = shots_cluster.mount("shots", "--write-back").path
    remote = shots_cluster.mount("shots", "--kernel-cache").path
    shot = create_shot(root / "show/shot")
    # The kernel reports a close after the call has returned, and the copy of an open file would block the publish.
    wait_for_causes(shots_cluster, {}, "shots")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (shot / "scene").write_text("changed")
    wait_for_causes(shots_cluster, {}, "shots")
    acquire_leases(lambda: (remote / "live").exists())
    check_tree("copy", "show/shot/", "live", cwd=root)
    check_tree("copy", root / "show/.snapshots/monday/shot", root / "mounted")
    check_tree("copy", shot / ".snapshots/monday/scene", root / "scene")
    assert shots_cluster.run_json("tree", "copy", "shots@monday:show/shot", "shots:restored")["inodes"] == 5
    assert "reserved" in run_tree("copy", shot, root / ".transaction-5").stderr
    assert "would hide the snapshots" in run_tree("copy", shot, root / ".snapshots").stderr
    assert "already exists" in run_tree("copy", shot, root / "live").stderr
    shots_cluster.run("volume", "create", "other")
    assert "only one volume" in shots_cluster.run("tree", "copy", "shots:live", "other:live", check=False).stderr

    shots_cluster.run("release", "publish", "shots")
    shots_cluster.run("tree", "remove", "shots:show", "--yes")
    shots_cluster.run("release", "publish", "shots", "--only", "shots:show")
    assert shots_cluster.run_json("release", "diff", "shots", 1, 2)[0] == {"change": "removed", "path": "shots/show/"}
    shots_cluster.run("snapshot", "delete", "shots", "monday")
    shots_cluster.run("gc")
    assert read_tree(remote / "live") == {**SHOT, "scene": "changed"}
    assert read_tree(remote / "mounted") == read_tree(remote / "restored") == SHOT
    assert (remote / "scene").read_text() == "scene"
    assert shots_cluster.run_json("fsck", "--repair-totals")["problems"] == []
    assert shots_cluster.run_json("volume", "audit", "shots")["records"][-1]["action"] == "remove-tree"


@requires_root
def test_commands_have_the_permissions_of_the_caller(mounts):
    home = mounts[0] / "home"
    shot = create_shot(home / "shot")
    os.chown(home, USER_ID, USER_ID)
    os.chown(shot, USER_ID, USER_ID)
    arguments = {"user_id": USER_ID, "cwd": home}
    assert '"renders" cannot be emptied by user 1234' in run_tree("remove", "shot", "--yes", **arguments).stderr
    (shot / "renders/2").chmod(0o600)
    assert '"renders/2" cannot be read by user 1234' in run_tree("copy", "shot", "copy", **arguments).stderr
    assert os.listdir(home) == ["shot"] and read_tree(shot) == SHOT
    (shot / "renders/2").chmod(0o644)
    check_tree("copy", "shot", "copy", **arguments)
    assert (home / "copy/renders/2").stat().st_uid == USER_ID
    check_tree("remove", "copy", "--yes", **arguments)
    assert os.listdir(home) == ["shot"]


@requires_root
def test_read_only_bind_mount_refuses_changes(mounts, tmp_path):
    shot = create_shot(mounts[0] / "shot")
    subprocess.run(["mount", "--bind", "-o", "ro", mounts[0], tmp_path], check=True)
    try:
        check_tree("usage", tmp_path / "shot")
        for arguments in (["remove", "shot", "--yes"], ["copy", "shot", "copy"], ["quota", "shot", "1G"]):
            assert "read-only" in run_tree(*arguments, cwd=tmp_path).stderr.lower()
    finally:
        subprocess.run(["umount", tmp_path], check=True)
    assert os.listdir(mounts[0]) == ["shot"] and read_tree(shot) == SHOT


@requires_root
def test_removal_refuses_a_mount_point_and_root_without_capabilities(mounts):
    shot = create_shot(mounts[0] / "shot")
    command = ["setpriv", "--bounding-set", "-all", ROWAN_BINARY, "tree", "remove", shot, "--yes"]
    assert "CAP_DAC_OVERRIDE" in subprocess.run(command, capture_output=True, text=True).stderr
    subprocess.run(["mount", "--bind", "-o", "ro", shot / "renders", shot / "renders"], check=True)
    try:
        assert "is a mount point" in run_tree("remove", shot, "--yes").stderr
    finally:
        subprocess.run(["umount", shot / "renders"], check=True)
    assert read_tree(shot) == SHOT


def test_feed_continues_from_a_cursor_under_a_grant(shots_cluster):
    config = issue_grant(shots_cluster)
    root = shots_cluster.mount("shots").path
    (root / "shot").mkdir()

    def list_changes(*options):
        output = run_rowan("--json", "volume", "changes", "shots", *options, config=config).stdout
        *events, position = map(json.loads, output.splitlines())
        return [(event["event"], event["path"]) for event in events], position["cursor"]

    events, cursor = list_changes()
    assert events == []
    follower = shots_cluster.spawn("volume", "changes", "shots", "--follow", "--since", cursor, "--path", "shot")
    (root / "other").mkdir()
    (root / "shot/frame.tmp").write_text("frame")
    wait_until(lambda: ("close", "/shot/frame.tmp") in list_changes()[0], "the close has been committed")
    events, cursor = list_changes("--since", cursor, "--path", "shot")
    assert events == [("create", "/shot/frame.tmp"), ("close", "/shot/frame.tmp")]
    shots_cluster.kill_nodes(shots_cluster.get_leader("shots"))
    os.rename(root / "shot/frame.tmp", root / "shot/frame")
    assert list_changes("--since", cursor)[0] == [("rename", "/shot/frame.tmp")]
    lines = [follower.stdout.readline().decode() for _ in range(4)]
    assert [line.split()[2] for line in lines if "position" not in line] == ["create", "close", "rename"]
    assert "not a cursor" in shots_cluster.run("volume", "changes", "shots", "--since", "2h", check=False).stderr
    shots_cluster.run("volume", "create", "other")
    assert run_rowan("volume", "changes", "other", config=config, check=False).returncode == 1


def test_imported_empty_file_has_a_close_event(shots_cluster):
    shots_cluster.run("volume", "changes", "shots")
    (shots_cluster.root / "delivery").mkdir()
    (shots_cluster.root / "delivery/done").touch()
    shots_cluster.run("import", shots_cluster.root / "delivery", "shots")
    *events, _ = map(json.loads, shots_cluster.run("--json", "volume", "changes", "shots").stdout.splitlines())
    assert [(event["event"], event["path"]) for event in events] == [("create", "/done"), ("close", "/done")]


def test_commands_wait_for_the_upgrade_and_then_work_on_old_data(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-4") as cluster:
        cluster.run("volume", "create", "files")
        shot = create_shot(cluster.mount("files").path / "shot")
        for result in (run_tree("copy", shot, shot.parent / "copy"), run_tree("remove", shot, "--yes")):
            assert result.returncode == 1 and "rowan cluster upgrade" in result.stderr
        cluster.run("cluster", "upgrade")
        wait_until(lambda: run_tree("copy", shot, shot.parent / "copy").returncode == 0, "the gateway has the upgrade")
        check_tree("remove", shot, "--yes")
        assert read_tree(shot.parent) == {f"copy/{name}": text for name, text in SHOT.items()}
        cluster.run("fsck", "files")
