"""Root squash, and running mounts whose grant or certificate changes."""

import errno
import fcntl
import os
import stat
import subprocess
import time
from pathlib import Path

import pytest

from harness import run_rowan, wait_until
from mount_support import requires_root, run, run_as_user, try_lock
from permission_support import CAPABILITY, CAPABILITY_NAME, NOBODY_ID, issue_grant

pytestmark = requires_root


def create_file(path, mode, user_id=0):
    path.write_text("old")
    os.chown(path, user_id, user_id)
    os.chmod(path, mode)


def get_errno(function):
    try:
        function()
    except OSError as error:
        return error.errno
    return 0


def set_grant(cluster, *options):
    cluster.run("access", "grant", "host", "--volume", "shots", *options)


@pytest.fixture
def admin_root(shots_cluster):
    """An unrestricted mount, with the file `private` that only user 1000 may read."""
    root = shots_cluster.mount("shots").path
    create_file(root / "private", 0o600, 1000)
    return root


@pytest.fixture
def squashed_root(shots_cluster):
    return shots_cluster.mount("shots", config=issue_grant(shots_cluster, "--root-squash")).path


def test_takeover_adopts_the_root_squash_of_the_grant(shots_cluster, admin_root):
    client = shots_cluster.mount("shots", config=issue_grant(shots_cluster))
    for options, expected_errno in ((["--root-squash"], errno.EACCES), ([], 0)):
        set_grant(shots_cluster, "--write", *options)
        client.start()
        assert get_errno((client.path / "private").read_text) == expected_errno
        client.kill_server()
        assert get_errno((client.path / "private").read_text) == expected_errno


def test_running_mount_has_adopted_a_root_squash_when_the_grant_returns(shots_cluster, admin_root):
    client = shots_cluster.mount("shots", config=issue_grant(shots_cluster))
    assert (client.path / "private").read_text() == "old"
    set_grant(shots_cluster, "--write", "--root-squash")
    assert get_errno((client.path / "private").read_text) == errno.EACCES
    client.kill_server()
    assert get_errno((client.path / "private").read_text) == errno.EACCES


@pytest.mark.parametrize("name", ["private", "directory/public"])
def test_new_root_squash_applies_below_an_open_snapshot_list(shots_cluster, admin_root, name):
    (admin_root / "directory").mkdir(0o700)
    (admin_root / "directory/public").touch(0o644)
    os.chown(admin_root / "directory", 1000, 1000)
    shots_cluster.run("snapshot", "create", "shots", "daily")
    root = shots_cluster.mount("shots", config=issue_grant(shots_cluster)).path
    descriptor = os.open(root / ".snapshots", os.O_RDONLY)
    try:
        # It keeps the names cached.
        with open(root / ".snapshots/daily" / name):
            set_grant(shots_cluster, "--write", "--root-squash")
            wait_until(lambda: get_errno((root / "private").read_text) == errno.EACCES, "root is squashed", 30)
            path = f"daily/{name}"
            assert get_errno(lambda: os.close(os.open(path, os.O_RDONLY, dir_fd=descriptor))) == errno.EACCES
    finally:
        os.close(descriptor)


def test_new_root_squash_applies_to_a_snapshot_of_an_idle_volume(shots_cluster, admin_root):
    shots_cluster.run("snapshot", "create", "shots", "daily")
    root = shots_cluster.mount("--all", "--idle-timeout", "2s", config=issue_grant(shots_cluster)).path
    descriptor = os.open(root / "shots/.snapshots/daily", os.O_PATH)
    try:
        os.stat("private", dir_fd=descriptor)
        time.sleep(8)  # Any call that could observe the detachment would end it.
        set_grant(shots_cluster, "--write", "--root-squash")
        time.sleep(6)  # A mount has 5 s to learn of a grant.
        assert get_errno(lambda: os.close(os.open("private", os.O_RDONLY, dir_fd=descriptor))) == errno.EACCES
    finally:
        os.close(descriptor)


def test_mount_needs_a_renewed_certificate_after_the_expiry(shots_cluster):
    set_grant(shots_cluster, "--write")
    issue_arguments = ("access", "issue", "host", shots_cluster.root / "host")
    config = shots_cluster.run_json(*issue_arguments, "--validity", "20s")["config"]
    root = shots_cluster.mount("shots", "--io-timeout", 3, config=config).path
    (root / "frame").touch()
    wait_until(lambda: get_errno((root / "frame").touch) != 0, "the mount is refused", 40)
    shots_cluster.run(*issue_arguments)
    wait_until(lambda: get_errno((root / "frame").touch) == 0, "the mount uses the renewed certificate")


def test_takeover_under_another_client_name_is_refused(shots_cluster, admin_root):
    client = shots_cluster.mount("shots", config=issue_grant(shots_cluster))
    other_config = Path(shots_cluster.run_json("access", "issue", "other", shots_cluster.root / "other")["config"])
    shots_cluster.run("access", "grant", "other", "--volume", "shots", "--write")
    with open(client.path / "lock", "wb", buffering=0) as file, open(admin_root / "lock", "rb") as competitor:
        fcntl.flock(file, fcntl.LOCK_EX)
        result = run_rowan(*client.arguments, "--state-directory", client.state_directory, config=other_config,
                           check=False)
        assert result.returncode != 0 and 'belong to client "host"' in result.stderr
        issue_grant(shots_cluster)  # A renewal keeps the name.
        client.start()
        file.write(b"saved")
        assert not try_lock(fcntl.flock, competitor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_mount_of_all_volumes_follows_a_narrowed_grant(shots_cluster, admin_root):
    root = shots_cluster.mount("--all", config=issue_grant(shots_cluster)).path / "shots"
    (admin_root / "tmp").mkdir()
    (admin_root / "tmp").chmod(0o777)
    assert (root / "private").read_text() == "old"
    set_grant(shots_cluster, "--write", "--root-squash")
    assert get_errno((root / "refused").mkdir) == errno.EACCES
    wait_until(lambda: get_errno((root / "private").read_text) == errno.EACCES, "root is squashed", 15)
    set_grant(shots_cluster)
    wait_until(lambda: get_errno((root / "tmp/refused").mkdir) == errno.EROFS, "the volume is read-only", 15)


def test_squashed_host_searches_a_snapshot_directory_that_it_cannot_list(shots_cluster, admin_root, squashed_root):
    (admin_root / "home").mkdir(0o711)
    create_file(admin_root / "home/scene", 0o600, 1000)
    shots_cluster.run("snapshot", "create", "shots", "monday")
    assert run_as_user("cat .snapshots/monday/home/scene && test ! -e .snapshots/monday/home/absent", squashed_root)
    assert not run_as_user("ls .snapshots/monday/home", squashed_root)


def test_writers_on_a_squashed_host_remove_privileges(admin_root, squashed_root):
    for name, mode, user_id in (("own", 0o755, 1000), ("protected", 0o755, 0)):
        create_file(admin_root / name, mode, user_id)
        os.setxattr(admin_root / name, CAPABILITY_NAME, CAPABILITY)
    create_file(admin_root / "setgid", 0o2666)
    create_file(admin_root / "setuid", 0o4666)
    assert run_as_user("echo new > own && echo new >> setgid && fallocate -l 1M setuid", squashed_root)
    assert os.listxattr(admin_root / "own") == []
    assert [stat.S_IMODE((admin_root / name).stat().st_mode) for name in ("setgid", "setuid")] == [0o666] * 2
    assert get_errno(lambda: os.removexattr(squashed_root / "protected", CAPABILITY_NAME)) == errno.EPERM


def test_squashed_root_has_the_acl_entries_of_nobody(admin_root, squashed_root):
    for name, user_id in (("granted", NOBODY_ID), ("foreign", 1000)):
        (admin_root / name).mkdir(0o755)
        run("setfacl", "-m", f"u:{user_id}:rwx", admin_root / name)
    (squashed_root / "granted/file").write_text("new")
    (squashed_root / "granted/file").unlink()
    assert get_errno((squashed_root / "foreign/file").touch) == errno.EACCES


def test_squashed_root_removes_capabilities_only_if_the_acl_lets_nobody_write(admin_root, squashed_root):
    # The ACL entries, and whether they let nobody write.
    cases = {"u:1001:rwx": False, f"u:{NOBODY_ID}:r,o::rw": False, f"g:{NOBODY_ID}:r,o::rw": False,
             f"u:{NOBODY_ID}:rw,m::r": False, f"u:{NOBODY_ID}:rw": True, f"g:{NOBODY_ID}:rw": True,
             "u:1001:r,o::rw": True}
    calls = {"truncate": lambda path: os.truncate(path, 0),
             "removexattr": lambda path: os.removexattr(path, CAPABILITY_NAME)}
    for index, (entries, is_writable) in enumerate(cases.items()):
        for call_name, call in calls.items():
            path = admin_root / f"{call_name}-{index}"
            create_file(path, 0o774, 1000)
            run("setfacl", "-m", entries, path)
            os.setxattr(path, CAPABILITY_NAME, CAPABILITY)
            has_succeeded = get_errno(lambda: call(squashed_root / path.name)) == 0
            is_removed = CAPABILITY_NAME not in os.listxattr(path)
            assert (has_succeeded, is_removed) == (is_writable, is_writable), f"{call_name} with {entries}"


def test_squashed_root_allocates_in_a_new_read_only_file(admin_root, squashed_root):
    admin_root.chmod(0o777)
    with open(os.open(squashed_root / "sparse", os.O_WRONLY | os.O_CREAT, 0o444), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 8192)
    assert (admin_root / "sparse").stat().st_size == 8192
    assert subprocess.run(["fallocate", "-l", "1M", squashed_root / "private"], capture_output=True).returncode != 0
