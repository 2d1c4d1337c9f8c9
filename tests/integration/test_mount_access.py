"""Who may mount and what they may do: /etc/fstab, mounts without root, root squash and quotas."""

import errno
import os
import shutil
import stat
import subprocess

import pytest

from harness import ROWAN_BINARY, wait_until
from mount_support import MIB, expect_errno, requires_root, run, run_as_user
from permission_support import NOBODY_ID, issue_grant


def run_in_mount_namespace(script, **options):
    command = ["unshare", "--mount", "sh", "-ec", script]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


@requires_root
def test_fstab_mounts_volumes_snapshots_and_channels(cluster, fuse):
    cluster.run("volume", "create", "shots")
    (cluster.mount("shots").path / "file").write_text("old\n")
    cluster.run("release", "publish", "shots")
    cluster.run("snapshot", "create", "shots", "monday")
    root = cluster.root
    entries = {"live": ("shots", "defaults,_netdev,gateway=gateway-1,io_timeout=30,x-systemd.a=b"),
               "shots": ("shots", "ro,nofail,no_leases"), "monday": ("shots@monday", "defaults"),
               "channel": ("shots", "release,ro,site=site-0"), "invalid": ("shots", "noauto,colour=red")}
    with open(root / "fstab", "w") as fstab:
        for name, (source, options) in entries.items():
            (root / name).mkdir()
            print(source, root / name, "rowan", f"config={cluster.config},{options}", 0, 0, file=fstab)
    (root / "sbin").mkdir()
    (root / "sbin/mount.rowan").symlink_to(ROWAN_BINARY.resolve())
    result = run_in_mount_namespace("""
        mount --bind sbin /sbin
        trap 'umount -q live shots monday channel' EXIT
        mount --fstab fstab --all >&2
        (cd /; mount --fstab "$OLDPWD/fstab" --all >&2)
        echo new > live/file
        cat shots/file monday/file channel/current/shots/file
        touch shots/other || echo read-only
        mount --fstab fstab "$PWD/invalid" || echo invalid""", cwd=root, env={**os.environ, "XDG_STATE_HOME": root})
    assert result.stdout.split() == ["new", "old", "old", "read-only", "invalid"], result.stderr
    assert "colour" in result.stderr


@requires_root
def test_user_mounts_through_fusermount(shots_cluster, mounts):
    os.chmod(mounts[0], 0o777)
    config, home = issue_grant(shots_cluster), shots_cluster.root / "host"
    (home / "mount").mkdir()
    shutil.copy(ROWAN_BINARY, home / "rowan")
    (home / "fuse.conf").write_text("user_allow_other\n")
    run("chown", "-R", "65534:65534", home)
    result = run_in_mount_namespace(f"""
        mount --bind fuse.conf /etc/fuse.conf
        # The mode that udev gives the device. A machine without udev has 600.
        mkdir devices && mount -t tmpfs none devices && mknod -m 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        as_owner="setpriv --reuid=65534 --regid=65534 --clear-groups"
        mount_shots="$as_owner ./rowan mount shots mount --config {config} --state-directory $PWD/state"
        trap 'umount -ql mount || true' EXIT
        $mount_shots >&2
        $as_owner dd if=rowan of=mount/copy bs=3M count=3 status=none
        $as_owner cmp -n 9M rowan mount/copy
        ls mount || echo private
        $as_owner fusermount3 -u mount
        $mount_shots --allow-other --pid-file pid >&2
        ls mount
        $mount_shots --allow-other --pid-file pid >&2
        kill -KILL $(cut -d ' ' -f 4 /proc/$(cat pid)/stat) $(cat pid)
        while stat mount >&2; do sleep 0.1; done
        $mount_shots >&2
        $as_owner ls mount""", cwd=home)
    assert (result.returncode, result.stdout.split()) == (0, ["private", "copy", "copy"]), result.stderr
    assert (mounts[1] / "copy").stat().st_uid == NOBODY_ID


@pytest.fixture
def protected_tree(mounts):
    root = mounts[0]
    for name, mode, user_id in (("secret", 0o600, 0), ("public", 0o644, 0), ("private", 0o600, 1000)):
        (root / name).write_text(name)
        os.chown(root / name, user_id, user_id)
        os.chmod(root / name, mode)
    for name, mode in (("vault", 0o700), ("tmp", 0o1777)):
        (root / name).mkdir()
        (root / name / "file").write_text("root's")
        os.chmod(root / name, mode)
    return root


@requires_root
def test_squashed_root_is_nobody(shots_cluster, protected_tree):
    root = shots_cluster.mount("shots", config=issue_grant(shots_cluster, "--root-squash")).path
    assert (root / "public").read_text() == "public"
    for call in ((root / "secret").read_text, (root / "private").read_text, (root / "vault/file").stat,
                 (root / "new").touch, (root / "public").unlink, lambda: os.listdir(root / "vault"),
                 lambda: open(root / "public", "a"), lambda: os.truncate(root / "private", 0),
                 lambda: os.setxattr(root / "public", "user.a", b"")):
        with expect_errno(errno.EACCES):
            call()
    (root / "tmp/own").write_text("own")
    os.chmod(root / "tmp/own", 0o4755)
    status = (protected_tree / "tmp/own").stat()
    assert (status.st_uid, status.st_gid) == (NOBODY_ID, NOBODY_ID)
    for call in ((root / "tmp/file").unlink, lambda: os.rename(root / "tmp/own", root / "tmp/file"),
                 lambda: os.chown(root / "tmp/own", 0, -1), lambda: os.chown(root / "tmp/own", -1, 0),
                 lambda: os.chmod(root / "private", 0o777), lambda: os.link(root / "secret", root / "tmp/link"),
                 lambda: os.mknod(root / "tmp/device", stat.S_IFCHR | 0o666, os.makedev(1, 3)),
                 lambda: os.setxattr(root / "tmp/own", "trusted.a", b"")):
        with expect_errno(errno.EPERM):
            call()
    (root / "tmp/own").unlink()
    assert run_as_user("cat private && echo >> private && mkdir tmp/directory", root)
    run("setfacl", "-m", "u:1000:rw", protected_tree / "secret")
    assert run_as_user("cat secret && echo >> secret", root)


@requires_root
def test_servers_squash_a_mount_that_does_not(shots_cluster, protected_tree):
    root = shots_cluster.mount("shots", "--no-leases", "--gateway", "gateway-0", config=issue_grant(shots_cluster)).path
    assert (root / "secret").read_text() == "secret"
    shots_cluster.run("access", "grant", "host", "--volume", "shots", "--write", "--root-squash")
    wait_until(lambda: subprocess.run(["cat", root / "secret"], capture_output=True).returncode != 0,
               "the gateway knows the new grant")
    for call in ((root / "secret").read_text, (root / "vault/file").stat, (root / "public").unlink,
                 lambda: os.listdir(root / "vault"), lambda: (root / "public").write_text("")):
        with expect_errno(errno.EACCES):
            call()
    with expect_errno(errno.EPERM):
        os.chmod(root / "secret", 0o644)
    (root / "tmp/own").touch()
    assert (protected_tree / "tmp/own").stat().st_uid == NOBODY_ID


def test_quota_limits_growth_and_shows_in_statfs(shots_cluster):
    shots_cluster.run("volume", "create", "small", "--quota", "4M")
    first, second = (shots_cluster.mount("small").path for _ in range(2))
    (first / "file").write_bytes(b"x" * 3 * MIB)
    usage = os.statvfs(second)
    assert (usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize, usage.f_namemax) == (4 * MIB, MIB, 255)
    with open(second / "file", "r+b", 0) as file, open(second / "copy", "wb", 0) as copy:
        assert os.pwrite(file.fileno(), b"y" * 3 * MIB, MIB) == 3 * MIB
        for call in (lambda: copy.write(b"z"), lambda: os.copy_file_range(file.fileno(), copy.fileno(), 1, 0, 0)):
            with expect_errno(errno.EDQUOT):
                call()
        assert (first / "file").read_bytes() == b"x" * MIB + b"y" * 3 * MIB
        file.truncate(MIB)
        assert copy.write(b"z" * 3 * MIB) == 3 * MIB
    (first / "copy").unlink()
    wait_until(lambda: os.statvfs(second).f_bavail * usage.f_frsize == 3 * MIB, "the unlinked file is reclaimed")
