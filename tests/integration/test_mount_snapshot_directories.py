"""The unlisted `.snapshots` of every directory of a live mount."""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import wait_until
from mount_support import MIB, expect_errno, requires_root, run, run_as_user, try_lock


@pytest.mark.old_kernel
def test_old_file_is_restored_with_ordinary_tools(shots_cluster):
    root = shots_cluster.mount("shots").path
    shots_cluster.run("snapshot", "create", "shots", "sunday")
    (root / "a/b").mkdir(parents=True)
    live, old = root / "a/b/file", root / "a/b/.snapshots/monday/file"
    live.write_text("old")
    os.setxattr(live, "user.take", b"1")
    (root / "a/link").symlink_to("b/file")
    assert os.listdir(root / "a/.snapshots") == [] and not old.exists()
    shots_cluster.run("snapshot", "create", "shots", "monday")
    live.write_text("new")
    os.utime(live, ns=(0, old.stat().st_mtime_ns))

    assert os.listdir(root) == ["a"] and os.listdir(root / "a/b") == ["file"]
    assert sorted(os.listdir(root / ".snapshots")) == ["monday", "sunday"]
    assert os.listdir(root / "a/.snapshots") == ["monday"] and not (root / "a/.snapshots/sunday").exists()
    assert (root / ".snapshots/monday/a/link").read_text() == "old" and os.getxattr(old, "user.take") == b"1"
    # The same directory of the snapshot has two paths, and the use of one must not move the other.
    script = f"ls -l {old.parent} {old.parent.parent} && df . && cat ../link && /bin/pwd"
    output = run("sh", "-c", script, cwd=root / ".snapshots/monday/a/b", capture_output=True, text=True).stdout
    assert output.endswith(f"old{root}/.snapshots/monday/a/b\n")
    assert subprocess.run(["diff", old, live], capture_output=True).returncode == 1
    run("cp", "-a", old, live)
    assert live.read_text() == "old"
    shutil.rmtree(root / "a")
    run("cp", "-a", root / ".snapshots/monday/a", root)
    assert (root / "a/link").read_text() == "old"


def test_snapshot_is_read_only_and_leaves_live_files_their_locks(shots_cluster, mounts):
    root = mounts[0]
    (root / "file").write_text("old")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    old = root / ".snapshots/monday/file"
    for call in (old.unlink, old.with_name("new").touch, (root / ".snapshots/new").mkdir, old.parent.rmdir,
                 lambda: open(old, "r+"), lambda: os.open(old, os.O_TRUNC), lambda: old.chmod(0o777),
                 lambda: os.setxattr(old, "user.a", b""), lambda: old.rename(old.with_name("new")),
                 lambda: old.with_name("new").symlink_to("file")):
        with expect_errno(errno.EROFS):
            call()
    for call in (lambda: old.rename(root / "new"), lambda: os.link(old, root / "new"),
                 lambda: (root / "file").rename(old)):
        with expect_errno(errno.EXDEV):
            call()
    with open(old) as file:
        os.fsync(file.fileno())
        for lock in (fcntl.flock, fcntl.lockf):
            lock(file, fcntl.LOCK_SH)
    with open(root / "file", "r+") as file, open(mounts[1] / "file", "r+") as other_file:
        for lock in (fcntl.flock, fcntl.lockf):
            lock(file, fcntl.LOCK_EX)
            assert not try_lock(lock, other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_stored_entry_hides_the_snapshots(shots_cluster, mounts):
    shots_cluster.run("snapshot", "create", "shots", "monday")
    assert [os.listdir(root / ".snapshots") for root in mounts] == [["monday"]] * 2
    (mounts[0] / "stored/file").mkdir(parents=True)
    run("mv", "-T", mounts[0] / "stored", mounts[0] / ".snapshots")
    assert [os.listdir(root) + os.listdir(root / ".snapshots") for root in mounts] == [[".snapshots", "file"]] * 2
    shutil.rmtree(mounts[1] / ".snapshots")
    assert [os.listdir(root / ".snapshots") for root in mounts] == [["monday"]] * 2


def test_snapshots_of_releases_are_not_shown(cluster, fuse):
    cluster.run("volume", "create", "shots")
    cluster.run("release", "publish", "shots")
    assert os.listdir(cluster.mount("shots").path / ".snapshots") == []


def test_open_file_survives_restarts_and_never_shows_another_snapshot(shots_cluster):
    client = shots_cluster.mount("shots", "--gateway", "gateway-0")
    live, old = client.path / "file", client.path / ".snapshots/monday/file"
    offsets = range(0, 4096 * MIB, 16 * MIB)

    def fill_file(byte):
        with open(live, "wb") as file:
            for offset in offsets:
                os.pwrite(file.fileno(), byte, offset)
        shots_cluster.run("snapshot", "create", "shots", "monday")

    fill_file(b"a")
    unread_offsets = iter(offsets)
    with open(old, "rb") as file:
        def is_stale():
            try:
                assert os.pread(file.fileno(), 1, next(unread_offsets)) == b"a"
            except OSError as error:
                assert error.errno in (errno.ESTALE, errno.EIO)
                return True
            return False

        for fault in (client.kill_server, client.start, lambda: shots_cluster.kill_nodes("gateway-0")):
            fault()
            assert not is_stale() and old.stat().st_ino == os.fstat(file.fileno()).st_ino
        shots_cluster.run("snapshot", "delete", "shots", "monday")
        assert not old.exists() and os.listdir(client.path / ".snapshots") == []
        shots_cluster.run("snapshot", "purge", "shots", "monday")
        fill_file(b"b")
        with open(old, "rb") as new_file:
            assert new_file.read(1) == b"b"
        shots_cluster.run("gc")
        for fault in (lambda: None, client.kill_server):
            fault()
            assert not any(is_stale() for _ in range(50))


def test_open_file_of_a_snapshot_that_is_gone_gives_estale(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--set", "meta.session_timeout=10s")
    cluster.run("volume", "create", "shots")
    reader, writer = cluster.mount("shots"), cluster.mount("shots")

    def create_snapshot(byte):
        (writer.path / "file").write_bytes(byte * 32 * MIB)
        cluster.run("snapshot", "create", "shots", "monday")

    def count_expiries():
        return sum("silent sessions" in line for lines in cluster.read_logs().values() for line in lines)

    create_snapshot(b"a")
    old = reader.path / ".snapshots/monday/file"
    # Another process holds the file, or each command would block in closing its copy while the mount is stopped.
    script = "import os, sys; descriptor = os.open(sys.argv[1], 0); input('open\\n'); os.pread(descriptor, 1, 31 << 20)"
    with subprocess.Popen([sys.executable, "-c", script, old], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == "open\n"
        server_pid = reader.get_pid()
        os.kill(server_pid, signal.SIGSTOP)
        try:
            wait_until(count_expiries, "the reader's session expires", 60)
            cluster.run("snapshot", "delete", "shots", "monday", "--purge")
            create_snapshot(b"b")
            cluster.run("gc")
        finally:
            os.kill(server_pid, signal.SIGCONT)
        assert old.read_bytes() == b"b" * 32 * MIB
        assert os.strerror(errno.ESTALE) in holder.communicate("\n")[1]


@pytest.mark.parametrize("is_all", [False, True], ids=["one volume", "all volumes"])
def test_open_file_keeps_its_snapshot_until_it_is_closed(shots_cluster, is_all):
    cluster = shots_cluster
    client = cluster.mount("--all", "--idle-timeout", "0.1") if is_all else cluster.mount("shots")
    root = client.path / "shots" if is_all else client.path
    content = os.urandom(32 * MIB)
    (root / "scene").write_bytes(content)
    cluster.run("snapshot", "create", "shots", "monday")
    (root / "scene").unlink()
    with open(root / ".snapshots/monday/scene", "rb") as file:
        directory = os.open(root / ".snapshots/monday", os.O_RDONLY)
        client.kill_server()
        time.sleep(2)  # Exceeds the idle times of the attachment and of the pin.
        cluster.run("snapshot", "delete", "shots", "monday")
        cluster.run("snapshot", "purge", "shots", "monday")
        cluster.run("gc")
        assert file.read() == content

    def is_snapshot_gone():
        try:
            os.fstatvfs(directory)
        except OSError as error:
            return error.errno == errno.ESTALE
        return False

    wait_until(is_snapshot_gone, "the pin has ended")
    os.close(directory)


@requires_root
def test_permissions_are_those_of_the_snapshot(shots_cluster):
    root = shots_cluster.mount("shots").path
    (root / "home").mkdir(0o700)
    for name, mode in (("secret", 0o600), ("shared", 0o600), ("private", 0o600), ("public", 0o644), ("home/a", 0o644)):
        (root / name).touch(mode)
    for name in ("private", "home"):
        os.chown(root / name, 1000, 1000)
    run("setfacl", "-m", "u:1000:r", root / "shared")
    shots_cluster.run("snapshot", "create", "shots", "monday")
    (root / "secret").chmod(0o644)
    config = Path(shots_cluster.run_json("access", "issue", "host", shots_cluster.root / "host")["config"])
    shots_cluster.run("access", "grant", "host", "--volume", "shots", "--write", "--root-squash")
    squashed_root = shots_cluster.mount("shots", config=config).path
    for directory in (root, squashed_root):
        assert run_as_user("cd .snapshots/monday && cat shared private public home/a", directory)
        assert not run_as_user("cat .snapshots/monday/secret", directory)
    snapshot = squashed_root / ".snapshots/monday"
    assert (snapshot / "public").read_text() == ""
    for call in ((snapshot / "private").read_text, (snapshot / "home/a").stat, lambda: os.listdir(snapshot / "home")):
        with expect_errno(errno.EACCES):
            call()


def test_times_change_exactly_when_the_listing_does(shots_cluster):
    path = shots_cluster.mount("shots").path / ".snapshots"
    descriptor = os.open(path, os.O_RDONLY)
    try:
        for command in ("create", "delete"):
            previous = os.fstat(descriptor)
            assert path.stat().st_mtime_ns == previous.st_mtime_ns
            shots_cluster.run("snapshot", command, "shots", "monday")
            current = os.fstat(descriptor)
            assert current.st_mtime_ns > previous.st_mtime_ns and current.st_ctime_ns > previous.st_ctime_ns
    finally:
        os.close(descriptor)
