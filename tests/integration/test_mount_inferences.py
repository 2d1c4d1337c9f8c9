"""A live mount answers no request from an earlier call or from outdated permissions, and a refused call changes
nothing (I19)."""

import contextlib
import ctypes
import errno
import os
import shutil
import stat
import struct
import subprocess

import pytest

from directory_support import mount_without_ptrace
from harness import wait_until
from mount_support import acquire_leases, expect_errno, requires_root, run, run_as_user, run_concurrently, start_python
from permission_support import ACCESS_ACL, ACL_GROUP_OBJ, ACL_OTHER, ACL_USER_OBJ, LIBC, Identity, call_as

pytestmark = requires_root

USER = Identity(1001, 2001)
TRUNCATION_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
PUBLIC_ACL = struct.pack("I", 2) + b"".join(struct.pack("HHi", tag, 7, -1)
                                            for tag in (ACL_USER_OBJ, ACL_GROUP_OBJ, ACL_OTHER))


@contextlib.contextmanager
def run_in_background(script, *arguments):
    """Enters the block once `script` has printed a line."""
    process = start_python(script, *arguments)
    try:
        assert process.stdout.readline()
        yield process
    finally:
        process.kill()
        process.communicate()


def append_in_background(path):
    """The kernel discards the attributes of each reply that a write overtakes."""
    return run_in_background("import sys\n"
                             "file = open(sys.argv[1], 'ab', 0)\n"
                             "print(file.write(b'x'), flush=True)\n"
                             "while True: file.write(b'x')", path)


@pytest.fixture
def uninspecting_mount(shots_cluster):
    return mount_without_ptrace(shots_cluster)


def test_refused_open_does_not_truncate(mounts):
    root, other_host_root = mounts
    root.chmod(0o777)
    shutil.copy("/bin/sleep", root / "program")
    (root / "program").chmod(0o777)
    acquire_leases(lambda: ((other_host_root / "name").touch(), (other_host_root / "name").unlink(), os.listdir(root)))
    process = subprocess.Popen(["sleep", "600"], executable=root / "program")
    try:
        os.rename(other_host_root / "program", other_host_root / "renamed")
        for flags in (TRUNCATION_FLAGS, os.O_RDONLY | os.O_TRUNC):
            with expect_errno(errno.ETXTBSY):
                os.open(root / "renamed", flags)
    finally:
        process.kill()
        process.wait()
    os.rename(other_host_root / "renamed", other_host_root / "file")
    assert call_as(USER, root, lambda: os.open("file", TRUNCATION_FLAGS | os.O_NOATIME)) == errno.EPERM
    assert (other_host_root / "file").stat().st_size == os.path.getsize("/bin/sleep")


def test_create_that_races_with_the_link_of_a_running_program_does_not_truncate_it(mounts):
    root, other_host_root = mounts
    shutil.copy("/bin/sleep", root / "program")
    process = subprocess.Popen(["sleep", "600"], executable=root / "program")

    def create_file(name):
        try:
            os.close(os.open(root / name, TRUNCATION_FLAGS))
        except OSError as error:
            assert error.errno == errno.ETXTBSY

    def link_program(name):
        with contextlib.suppress(FileExistsError):
            os.link(other_host_root / "program", other_host_root / name)

    try:
        for name in map(str, range(200)):
            run_concurrently(lambda: link_program(name), lambda: create_file(name))
    finally:
        process.kill()
        process.wait()
    assert (other_host_root / "program").stat().st_size == os.path.getsize("/bin/sleep")


def test_create_that_races_with_a_link_returns_an_empty_file(mounts):
    root, other_host_root = mounts

    def create_file(name):
        with open(root / name, "wb"):
            assert (other_host_root / name).read_bytes() == b""

    def link_file(name):
        with contextlib.suppress(FileExistsError):
            os.link(other_host_root / f"source-{name}", other_host_root / name)

    for name in map(str, range(100)):
        (other_host_root / f"source-{name}").write_text("old")
        run_concurrently(lambda: link_file(name), lambda: create_file(name))


def test_stat_and_open_through_a_bind_mount_are_fresh_after_a_lookup_of_the_same_name(mounts, tmp_path):
    path, other_host_path, alias = (directory / "a.json" for directory in (*mounts, tmp_path))
    other_host_path.write_text("old")
    alias.touch()
    acquire_leases(path.stat)
    run("mount", "--bind", path, alias)
    try:
        LIBC.realpath(bytes(path), ctypes.create_string_buffer(4096))
        other_host_path.write_text("new content")
        assert alias.stat().st_size == len("new content")
        assert alias.read_text() == "new content"
    finally:
        run("umount", alias)


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_chmod_holds_on_a_host_that_is_writing_the_file(shots_cluster, options):
    root, other_host_root = (shots_cluster.mount("shots", *options).path for _ in range(2))
    calls = [lambda: os.open("file", os.O_RDONLY), lambda: os.open("file", TRUNCATION_FLAGS),
             lambda: os.truncate("file", 0), lambda: os.getxattr("file", "user.note"),
             lambda: os.setxattr("file", "user.note", b"x"), lambda: os.utime("file")]
    for index, call in enumerate(calls):
        (other_host_root / "file").write_text("private")
        (other_host_root / "file").chmod(0o666)
        with append_in_background(root / "file"):
            (other_host_root / "file").chmod(0o600)
            assert [call_as(USER, root, call) for _ in range(3)] == [errno.EACCES] * 3, index
        assert (other_host_root / "file").read_text().startswith("private")
        (other_host_root / "file").unlink()


@pytest.mark.parametrize("is_caller_visible", [True, False])
def test_former_owner_cannot_change_an_inode_through_a_descriptor(shots_cluster, request, is_caller_visible):
    root = shots_cluster.mount("shots").path if is_caller_visible else request.getfixturevalue("uninspecting_mount")
    other_host_root = shots_cluster.mount("shots").path
    calls = [lambda: os.fchmod(descriptor, 0o4777), lambda: os.fchown(descriptor, -1, USER.group_id),
             lambda: os.fchown(descriptor, USER.user_id, -1), lambda: os.utime(descriptor, (1, 2)),
             lambda: os.utime(descriptor), lambda: os.setxattr(descriptor, ACCESS_ACL, PUBLIC_ACL),
             lambda: os.removexattr(descriptor, ACCESS_ACL)]
    for create_inode in (os.mknod, os.mkdir):
        for index, call in enumerate(calls):
            path = other_host_root / f"{create_inode.__name__}-{index}"
            create_inode(path, 0o700)
            os.chown(path, USER.user_id, 0)
            descriptor = os.open(root / path.name, os.O_RDONLY)
            os.chown(path, 0, 0)
            expected_status = path.stat()
            error_number = call_as(USER, root, call)
            os.close(descriptor)
            assert error_number in (errno.EPERM, errno.EACCES), path.name
            assert (path.stat(), path.stat().st_ctime_ns) == (expected_status, expected_status.st_ctime_ns)


def test_former_owner_that_is_writing_cannot_set_the_same_mode(mounts):
    with open(mounts[0] / "file", "x") as file:
        os.fchmod(file.fileno(), 0o644)
        os.fchown(file.fileno(), USER.user_id, 0)
        os.chown(mounts[1] / "file", 0, 0)
        assert call_as(USER, mounts[0], lambda: os.fchmod(file.fileno(), 0o644)) == errno.EPERM


def test_fchmod_that_races_with_a_chown_does_not_apply_after_it(mounts):
    script = ("import os, sys\n"
              "descriptor = os.open(sys.argv[1], os.O_RDONLY)\n"
              "os.setuid(1001)\n"
              "print(flush=True)\n"
              "try:\n"
              "    for count in range(10**6): os.fchmod(descriptor, count % 0o777)\n"
              "except PermissionError: print(flush=True)")
    for name in map(str, range(15)):
        with open(mounts[1] / name, "x") as file:
            os.fchown(file.fileno(), USER.user_id, 0)
            with run_in_background(script, mounts[0] / name) as process:
                os.fchown(file.fileno(), 0, 0)
                # The kernel's copy is that of the reply to the chown.
                expected_mode = run("stat", "--cached=always", "--format=%a", "-", stdin=file, capture_output=True)
                assert process.stdout.readline()
            assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == int(expected_mode.stdout, 8)


def test_setfacl_of_an_invisible_caller_clears_setgid_only_outside_the_group(uninspecting_mount):
    directory = uninspecting_mount / "project"
    run("install", "-d", "-o", 1000, "-g", 3001, "-m", 2775, directory)
    run("setfacl", "-m", "g:3002:rwx", directory)
    assert directory.stat().st_mode & stat.S_ISGID
    assert run_as_user("setfacl -m g:3003:rwx project", uninspecting_mount, "--groups=3001")
    assert directory.stat().st_mode & stat.S_ISGID
    assert run_as_user("setfacl -m g:3004:rwx project", uninspecting_mount)
    assert not directory.stat().st_mode & stat.S_ISGID


def test_invisible_caller_keeps_its_groups_and_obeys_a_chmod(shots_cluster, uninspecting_mount):
    path = shots_cluster.mount("shots").path / "file"
    path.write_text("private")
    assert run_as_user(": < file", uninspecting_mount)
    os.chown(path, 0, 3001)
    path.chmod(0o640)
    assert run_as_user(": < file", uninspecting_mount, "--groups=3001")
    with append_in_background(uninspecting_mount / "file"):
        assert run_as_user(": < file", uninspecting_mount, "--groups=3001")
        path.chmod(0o600)
        assert not run_as_user(": < file", uninspecting_mount, "--groups=3001")
        for mode in (0o666, 0o660):
            path.chmod(mode)
            assert run_as_user(": < file", uninspecting_mount, "--groups=3001")


def test_invisible_caller_truncates_a_file_that_another_host_keeps_creating(shots_cluster, uninspecting_mount):
    script = ("import contextlib, os, pathlib, sys\n"
              "os.chdir(sys.argv[1])\n"
              "print(flush=True)\n"
              "while True:\n"
              "    pathlib.Path(sys.argv[2]).write_text('old')\n"
              "    with contextlib.suppress(FileExistsError): os.link(sys.argv[2], 'file')\n"
              "    with contextlib.suppress(FileNotFoundError): os.unlink('file')\n"
              "    os.unlink(sys.argv[2])")
    with run_in_background(script, shots_cluster.mount("shots").path, "source"):
        for _ in range(300):
            with open(uninspecting_mount / "file", "w+b") as file:
                assert os.fstat(file.fileno()).st_size == 0
            (uninspecting_mount / "file").unlink(missing_ok=True)


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) < 0:
        raise OSError(ctypes.get_errno(), name)


@pytest.mark.parametrize("options", [[], ["--write-back"]])
@pytest.mark.parametrize("writer_count", [1, 2])
def test_checks_without_a_later_request_use_the_current_mode_during_writes(shots_cluster, options, writer_count):
    roots = [shots_cluster.mount("shots", *options).path for _ in range(2)]
    calls = [lambda: call_libc("access", b"file", os.R_OK), lambda: os.open("file", os.O_RDONLY),
             lambda: call_libc("inotify_add_watch", LIBC.inotify_init(), b"file", 1)]
    with contextlib.ExitStack() as writers:
        for root in roots[:writer_count]:
            writers.enter_context(append_in_background(root / "file"))
        for call in calls * 3:
            for mode, expected_error in ((0o600, errno.EACCES), (0o644, 0)):
                (roots[1] / "file").chmod(mode)
                assert call_as(USER, roots[0], call) == expected_error
        for user_id, expected_error in ((USER.user_id, 0), (0, errno.EPERM)) * 3:
            os.chown(roots[1] / "file", user_id, 0)
            assert call_as(USER, roots[0], lambda: os.chmod("file", 0o640)) == expected_error


@pytest.mark.parametrize("options", [[], ["--kernel-cache"]])
def test_acl_through_a_descriptor_is_current(shots_cluster, options):
    root, other_host_root = (shots_cluster.mount("shots", *options).path for _ in range(2))
    for create_inode in (os.mknod, os.mkdir):
        path = other_host_root / create_inode.__name__
        create_inode(path)
        descriptor = os.open(root / path.name, os.O_RDONLY)
        acquire_leases(lambda: os.fstat(descriptor))
        with expect_errno(errno.ENODATA):
            os.getxattr(descriptor, ACCESS_ACL)
        for user_id in range(1001, 1004):
            run("setfacl", "-m", f"u:{user_id}:r", path)
            assert os.getxattr(descriptor, ACCESS_ACL) == os.getxattr(path, ACCESS_ACL)
        os.close(descriptor)


def test_new_owner_needs_no_stat_to_use_a_descriptor(mounts):
    for create_inode in (os.mknod, os.mkdir):
        path = mounts[1] / create_inode.__name__
        create_inode(path)
        descriptor = os.open(mounts[0] / path.name, os.O_RDONLY)
        os.chown(path, USER.user_id, 0)
        # The kernel sends no request for an fchmod that it refuses.
        wait_until(lambda: call_as(USER, "/", lambda: os.fchmod(descriptor, 0o750)) == 0, "fchmod succeeds")
        os.close(descriptor)
        assert stat.S_IMODE(path.stat().st_mode) == 0o750


@pytest.mark.parametrize("options", [[], ["--write-back"]])
def test_only_a_successful_write_removes_capabilities(shots_cluster, options):
    root, other_host_root = (shots_cluster.mount("shots", *options).path for _ in range(2))
    shots_cluster.run("volume", "resize", "shots", "--quota", 4096)
    (root / "file").write_text("program")
    os.setxattr(root / "file", "security.capability", struct.pack("5I", 0x02000001, 1, 0, 0, 0))
    with open(root / "file", "ab", 0) as file:
        with expect_errno(errno.EDQUOT):
            file.write(b"x" * 8192)
        acquire_leases(lambda: os.listxattr(other_host_root / "file"))
        assert os.listxattr(other_host_root / "file") == ["security.capability"]
        file.write(b"x")
        assert os.listxattr(other_host_root / "file") == os.listxattr(root / "file") == []
