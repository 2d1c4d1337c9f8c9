"""A live mount grants exactly the accesses that the kernel grants on a local ext4 file system."""

import collections
import ctypes
import errno
import functools
import os
import random
import socket
import stat
import struct
from pathlib import Path

import pytest

from mount_support import (RENAME_EXCHANGE, RENAME_NOREPLACE, acquire_leases, expect_errno, rename_with_flags,
                           requires_root, run)
from permission_support import (ACCESS_ACL, ACL_GROUP, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER, ACL_USER_OBJ,
                                CLONE_NEWUSER, DEFAULT_ACL, LIBC, Identity, call_as)

pytestmark = requires_root
USER_IDS, GROUP_IDS = [0, 1001, 1002, 1003], [0, 2001, 2002, 2003]
CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID = range(5)
CAP_SETUID = 7
IN_CREATE = 0x100
DIRECTORIES = ["a", "b", "a/c", "a/empty", "b/empty"]
FILES = ["file", "a/file", "b/file", "a/c/file"]
SEED_COUNT = int(os.environ.get("ROWAN_PERMISSION_SEEDS", 25))
STEP_COUNT = 40


def draw_identity(generator):
    return Identity(generator.choice(USER_IDS), generator.choice(GROUP_IDS),
                    generator.sample(GROUP_IDS, generator.randrange(3)),
                    generator.sample(range(5), generator.choice([0, 0, 0, 1, 2, 4])))


def draw_permissions(generator, bit_count):
    """Sets three bits of four, so that most paths can be walked."""
    return generator.getrandbits(bit_count) | generator.getrandbits(bit_count)


def draw_mode(generator):
    return generator.getrandbits(3) << 9 | draw_permissions(generator, 9)


def draw_acl(generator):
    entries = [(ACL_USER_OBJ, -1), (ACL_USER, generator.choice(USER_IDS)), (ACL_GROUP_OBJ, -1),
               *((ACL_GROUP, group_id) for group_id in sorted(generator.sample(GROUP_IDS, 2))),
               (ACL_MASK, -1), (ACL_OTHER, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", tag, draw_permissions(generator, 3), entry_id)
                                          for tag, entry_id in entries)


def create_tree(root):
    root.mkdir()
    root.chmod(0o777)
    for name in DIRECTORIES + FILES:
        (root / name).mkdir() if name in DIRECTORIES else (root / name).write_text("content")


def set_random_permissions(root, generator):
    for name in DIRECTORIES + FILES:
        os.chown(root / name, generator.choice(USER_IDS), generator.choice(GROUP_IDS))
        os.chmod(root / name, draw_mode(generator))
        if generator.random() < 0.4:
            os.setxattr(root / name, ACCESS_ACL, draw_acl(generator))


def check_access(path, mode, effective_ids):
    if not os.access(path, mode, effective_ids=effective_ids):
        raise OSError(errno.EACCES, "access")


def draw_call(generator):
    """Returns the description of a random call, and a function that makes it."""
    path, other_path = (generator.choice(DIRECTORIES + FILES + ["a/new", "b/new"]) for _ in range(2))
    file, directory = generator.choice(FILES), generator.choice(DIRECTORIES)
    new_path, mode, acl = f"{directory}/new", draw_mode(generator), draw_acl(generator)
    user_id, group_id = generator.choice([-1, -1, *USER_IDS]), generator.choice(GROUP_IDS)
    flags = generator.randrange(3) | generator.choice([0, os.O_TRUNC, os.O_APPEND, os.O_CREAT])
    bits = generator.randrange(8)
    calls = {
        "stat": lambda: os.lstat(path),
        "open": lambda: os.open(file, flags),
        "write": lambda: os.write(os.open(file, os.O_WRONLY), b"x"),
        "allocate": lambda: os.posix_fallocate(os.open(file, os.O_WRONLY), os.stat(file).st_size, 1),
        "truncate": lambda: os.truncate(file, 1),
        "ftruncate": lambda: os.ftruncate(os.open(file, os.O_WRONLY), 2),
        "execute": lambda: os.execv(file, [file]),
        "list": lambda: os.listdir(directory),
        "chdir": lambda: os.chdir(directory),
        "access": lambda: check_access(path, bits, effective_ids=False),
        "effective access": lambda: check_access(path, bits, effective_ids=True),
        "create": lambda: os.open(new_path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode),
        "mkdir": lambda: os.mkdir(new_path, mode),
        "link": lambda: os.link(file, new_path),
        "remove": lambda: os.rmdir(path) if os.path.isdir(path) else os.unlink(path),
        "rename": lambda: os.rename(path, other_path if os.path.isdir(path) == os.path.isdir(other_path) else "moved"),
        "exchange": lambda: rename_with_flags(Path(path), Path(other_path), RENAME_EXCHANGE),
        "chmod": lambda: os.chmod(path, mode),
        "chown": lambda: os.chown(path, user_id, group_id),
        "touch": lambda: os.utime(path),
        "set times": lambda: os.utime(path, (1, 2)),
        "set xattr": lambda: os.setxattr(path, "user.note", b"x"),
        "get xattr": lambda: os.getxattr(path, "user.note"),
        "remove xattr": lambda: os.removexattr(path, "user.note"),
        "set ACL": lambda: os.setxattr(path, ACCESS_ACL, acl),
        "set default ACL": lambda: os.setxattr(f"{directory}/", DEFAULT_ACL, acl),
        "remove ACL": lambda: os.removexattr(path, ACCESS_ACL),
    }
    name = generator.choice(list(calls))
    arguments = f"{path=} {other_path=} {file=} {directory=} {mode=:o} {flags=:o} {user_id=} {group_id=} {bits=}"
    return f"{name}: {arguments}", calls[name]


def describe_tree(root):
    def describe_inode(path):
        status = path.lstat()
        xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path)}
        return oct(status.st_mode), status.st_uid, status.st_gid, xattrs

    return {str(path.relative_to(root)): describe_inode(path) for path in root.rglob("*")}


@pytest.fixture
def ext4_directory(tmp_path):
    if run("stat", "--file-system", "--format=%t", tmp_path, capture_output=True).stdout.strip() == b"ef53":
        yield tmp_path
        return
    (tmp_path / "mount").mkdir()
    run("mkfs.ext4", "-q", tmp_path / "image", "64M")
    run("mount", tmp_path / "image", tmp_path / "mount")
    yield tmp_path / "mount"
    run("umount", tmp_path / "mount")


@pytest.mark.parametrize("has_seen_other_permissions", [False, True])
def test_random_calls_have_the_same_outcome_as_on_ext4(mounts, ext4_directory, has_seen_other_permissions):
    """A mount that has seen other permissions of an inode repeats the kernel's checks."""
    outcome_counts = collections.Counter()
    for seed in range(SEED_COUNT):
        local_root, root, other_host_root = (parent / str(seed) for parent in (ext4_directory, *mounts))
        for tree_root in (local_root, other_host_root):
            create_tree(tree_root)
        if has_seen_other_permissions:
            describe_tree(root)
        for tree_root in (local_root, other_host_root):
            set_random_permissions(tree_root, random.Random(seed))
        generator = random.Random(f"calls {seed}")
        for step in range(STEP_COUNT):
            identity, (description, function) = draw_identity(generator), draw_call(generator)
            expected_errno = call_as(identity, local_root, function)
            assert call_as(identity, root, function) == expected_errno, f"{seed=} {step=} {identity} {description}"
            outcome_counts[expected_errno] += 1
        assert describe_tree(other_host_root) == describe_tree(local_root), f"{seed=}"
    assert min(outcome_counts[number] for number in (0, errno.EACCES, errno.EPERM)) > SEED_COUNT
    assert 255 not in outcome_counts


def test_default_mount_refuses_accesses_that_send_no_request(shots_cluster):
    def add_watch():
        if LIBC.inotify_add_watch(LIBC.inotify_init(), b"private", IN_CREATE) < 0:
            raise OSError(ctypes.get_errno(), "inotify_add_watch")

    root = shots_cluster.mount("shots").path
    (root / "private").mkdir()
    calls = [add_watch, lambda: os.stat("private/.."), lambda: os.stat("private/.")]
    for mode, expected_errnos in ((0o755, [0, 0, 0]), (0o711, [errno.EACCES, 0, 0]), (0o700, [errno.EACCES] * 3)):
        (root / "private").chmod(mode)
        assert [call_as(Identity(1001, 2001), root, call) for call in calls] == expected_errnos, oct(mode)


def test_directory_that_another_host_keeps_changing_has_fresh_permissions_and_times(mounts):
    directory, other_host_directory = (mount / "shared" for mount in mounts)
    other_host_directory.mkdir()
    changes = [(["chmod", "777"], 0), (["setfacl", "-m", "u:1001:rx"], errno.EACCES), (["setfacl", "-b"], 0),
               (["chmod", "775"], errno.EACCES), (["chgrp", "2001"], 0), (["chmod", "707"], errno.EACCES)]
    acquire_leases(lambda: os.path.exists(directory / "absent"))
    for index, (command, expected_errno) in enumerate(changes):
        for name in (f"{index}-a", f"{index}-b"):
            (other_host_directory / name).mkdir()
            # The kernel checks the directory for the last component, directly before the request of the stat itself.
            status, expected_status = os.stat(f"{directory}/."), other_host_directory.stat()
            assert (status.st_nlink, status.st_mtime_ns) == (expected_status.st_nlink, expected_status.st_mtime_ns)
        run(*command, other_host_directory)
        assert call_as(Identity(1001, 2001), mounts[0], lambda: os.mknod(f"shared/{index}")) == expected_errno, command


def test_path_walk_of_access_uses_the_real_credentials(mounts):
    def access_as_effective_user():
        os.seteuid(1001)
        check_access("private/file", os.R_OK, effective_ids=False)

    (mounts[0] / "private").mkdir(0o700)
    (mounts[0] / "private/file").touch()
    os.chown(mounts[0] / "private", 1002, 2002)
    assert call_as(Identity(0, 0, (), (CAP_DAC_OVERRIDE, CAP_SETUID)), mounts[0], access_as_effective_user) == 0
    for effective_ids, expected_errno in ((True, 0), (False, errno.EACCES)):
        assert call_as(Identity(1001, 2001, (), (CAP_DAC_OVERRIDE,)), mounts[0],
                       lambda: check_access("private/file", os.R_OK, effective_ids)) == expected_errno


def test_change_of_data_removes_privileges(mounts):
    changes = [lambda: os.write(os.open("file", os.O_WRONLY), b"x"), lambda: os.truncate("file", 1),
               lambda: os.open("file", os.O_WRONLY | os.O_TRUNC),
               lambda: os.copy_file_range(*[os.open("file", os.O_RDWR)] * 2, 1, 0, 1),
               lambda: run("fallocate", "--punch-hole", "--length", 1, "file")]
    expected_modes = {Identity(1001, 2001): 0o666, Identity(1001, 2001, (2002,)): 0o2666, Identity(0, 0): 0o666,
                      Identity(1001, 2001, (), (CAP_FSETID,)): 0o6666}
    path = mounts[1] / "file"
    for identity, expected_mode in expected_modes.items():
        # Executing a program would change the capabilities.
        for index, change in enumerate(changes if identity.user_id and not identity.capabilities else changes[:-1]):
            path.write_text("content")
            os.chown(path, 1002, 2002)
            os.setxattr(path, "security.capability", struct.pack("5I", 0x02000001, 1, 0, 0, 0))
            path.chmod(0o6666)
            assert call_as(identity, mounts[0], change) == 0
            assert (stat.S_IMODE(path.stat().st_mode), os.listxattr(path)) == (expected_mode, []), (identity, index)


def test_fifos_and_sockets_of_other_users_can_be_listed_and_removed_but_not_used(mounts):
    root, user = mounts[0], Identity(1001, 2001)
    root.chmod(0o777)
    os.mkfifo(root / "fifo", 0o600)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(root / "socket"))
        listener.listen()
        for mode, expected_errno in ((0o666, 0), (0o644, errno.EACCES)):
            for name in ("fifo", "socket"):
                os.chmod(root / name, mode)
            assert call_as(user, root, lambda: socket.socket(socket.AF_UNIX).connect("socket")) == expected_errno
            assert call_as(user, root, lambda: os.open("fifo", os.O_RDWR)) == expected_errno
    assert call_as(user, root, lambda: [(os.lstat(name), os.unlink(name)) for name in ("fifo", "socket")]) == 0


def test_capabilities_of_a_user_namespace_do_not_reach_other_users_files(mounts):
    def read_in_namespace():
        assert LIBC.unshare(CLONE_NEWUSER) == 0
        os.open("secret", os.O_RDONLY)

    (mounts[0] / "secret").touch(0o600)
    assert call_as(Identity(1001, 2001), mounts[0], read_in_namespace) == errno.EACCES


def test_refused_lookup_keeps_mounts_and_working_directories_of_others(shots_cluster, monkeypatch):
    """The kernel refuses other users before it sends a lookup, but only the mount can refuse a squashed root."""
    config = Path(shots_cluster.run_json("access", "issue", "host", shots_cluster.root / "host")["config"])
    shots_cluster.run("access", "grant", "host", "--volume", "shots", "--root-squash")
    root = shots_cluster.mount("shots", "--read-only", config=config).path
    other_host_root = shots_cluster.mount("shots").path
    private = root / "private"
    for name in ("scratch", "work", "idle"):
        (other_host_root / "private" / name).mkdir(parents=True)
    os.chown(other_host_root / "private", 1002, 2002)
    run("mount", "-t", "tmpfs", "none", private / "scratch")
    with monkeypatch.context() as patch:
        patch.chdir(private / "work")
        (other_host_root / "private").chmod(0o700)
        for name, expected_errno in (("scratch", errno.ENOMEM), ("work", errno.ENOMEM), ("idle", errno.EACCES)):
            assert call_as(Identity(1001, 2001), root, lambda: os.stat(f"private/{name}")) == errno.EACCES
            with expect_errno(expected_errno):
                (private / name).stat()
        assert Path.cwd() == private / "work"
    (other_host_root / "private").chmod(0o755)
    run("umount", private / "scratch")


@pytest.mark.old_kernel
def test_protection_settings_and_new_names_behave_as_on_ext4(mounts, ext4_directory):
    """The emulated machine has all fs.protected_* settings on, which a test must not change for this one."""
    def list_outcomes(root):
        root.chmod(0o1777)
        (root / "file").touch()
        (root / "shared").touch(0o600)
        os.mkfifo(root / "fifo")
        (root / "link").symlink_to("file")
        for name in ("link", "file", "fifo"):
            os.chmod(root / name, 0o666)
            os.lchown(root / name, 1002, 2002)
        run("setfacl", "-m", "u:1001:r", root / "shared")
        calls = [lambda: os.readlink("link"), lambda: os.link("shared", f"link-{os.getuid()}"),
                 *(functools.partial(os.open, name, flags) for name in ("file", "fifo", "link", "shared")
                   for flags in (os.O_NONBLOCK, os.O_RDWR | os.O_CREAT))]
        return [call_as(Identity(user_id, 2001), root, call) for user_id in (1001, 1002) for call in calls]

    assert list_outcomes(mounts[0]) == list_outcomes(ext4_directory)
    check_calls_find_new_targets(*mounts)


def check_calls_find_new_targets(root, other_host_root):
    """A create or rename meets a name that another host has just added."""
    def create_file(path, mode=0o666):
        path.write_text("old")
        path.chmod(mode)

    def open_file(name, flags=os.O_TRUNC):
        os.open(name, os.O_CREAT | os.O_WRONLY | flags)

    create_file(root / "linked")
    user = Identity(1001, 2001)
    cases = [(create_file, open_file, 0),
             (create_file, lambda name: open_file(name, os.O_EXCL), errno.EEXIST),
             (lambda path: create_file(path, 0o644), open_file, errno.EACCES),
             (os.mkdir, open_file, errno.EISDIR),
             (lambda path: path.symlink_to("../linked"), open_file, 0),
             (create_file, lambda name: os.rename("own", name), errno.EPERM),
             (create_file, lambda name: rename_with_flags(b"own", name.encode(), RENAME_NOREPLACE), errno.EEXIST),
             (lambda path: (create_file(path), path.parent.chmod(0o755)), open_file, 0)]
    for index, (create_target, call, expected_errno) in enumerate(cases):
        directory, target = root / str(index), other_host_root / f"{index}/target"
        directory.mkdir()
        directory.chmod(0o1777)
        assert call_as(user, directory, lambda: open_file("own")) == 0
        create_target(target)
        assert call_as(user, directory, lambda: call("target")) == expected_errno, index
        assert target.is_dir() or target.read_text() == ("old" if expected_errno else ""), index


def test_nfs4_acl_is_refused_because_it_would_not_be_enforced(mounts):
    (mounts[0] / "script").touch()
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(mounts[0] / "script", "system.nfs4_acl", bytes(4))
    assert not os.listxattr(mounts[1] / "script")
