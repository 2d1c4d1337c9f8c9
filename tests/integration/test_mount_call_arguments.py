"""Calls whose outcome depends on what the mount knows of their buffers, flags and other requests."""

import ctypes
import errno
import multiprocessing
import os
import random
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from mount_support import expect_errno, requires_root
from page_cache_support import RWF_NOAPPEND, append_bytes

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.read.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
LIBC.pread.argtypes = [*LIBC.read.argtypes, ctypes.c_long]
NOBODY_ID = 65534
CAPABILITY_NAME = "security.capability"
CAPABILITY_VALUE = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)
NOAPPEND_ERRORS = (errno.EOPNOTSUPP, errno.EINVAL)


def test_noappend_flag_holds_at_the_size_before_another_hosts_append(mounts):
    local, remote = (root / "file" for root in mounts)
    local.write_bytes(b"AAAA")
    with open(local, "ab", 0) as file:
        append_bytes(remote, b"BBBB")
        try:
            os.pwritev(file.fileno(), [b"xx"], 4, RWF_NOAPPEND)
        except OSError as error:
            if error.errno not in NOAPPEND_ERRORS:
                raise
            pytest.skip("the kernel lacks RWF_NOAPPEND")
    assert remote.read_bytes() == b"AAAAxxBB"


def rewrite_file(descriptor):
    os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, b"x" * random.randrange(1, 12000), 0)
    time.sleep(random.random() * 0.01)


def send_file(descriptor):
    with open(os.memfd_create("output"), "wb") as output:
        os.sendfile(output.fileno(), descriptor, 0, 20000)
    time.sleep(0.002)


def seek_to_end(descriptor):
    os.lseek(descriptor, 0, os.SEEK_END)
    time.sleep(0.003)


def repeat_call(function, path, flags, deadline):
    descriptor = os.open(path, flags)
    while time.monotonic() < deadline:
        try:
            function(descriptor)
        except OSError:
            if function is seek_to_end:
                raise


@requires_root
def test_seek_end_succeeds_beside_sendfile_while_another_host_rewrites_the_file(mounts):
    local, remote = mounts
    names = [str(index) for index in range(6)]
    for name in names:
        (local / name).write_bytes(b"x")
    deadline = time.monotonic() + 10
    calls = [(rewrite_file, remote, os.O_WRONLY), (send_file, local, os.O_RDONLY), (seek_to_end, local, os.O_RDWR)]
    processes = [multiprocessing.Process(target=repeat_call, args=(function, root / name, flags, deadline))
                 for name in names for function, root, flags in calls]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert {process.exitcode for process in processes} == {0}


@pytest.mark.xfail(reason="KB43: sendfile gets EINTR for a short page", raises=AssertionError, strict=False)
def test_sendfile_is_not_interrupted_while_another_host_rewrites_the_file(mounts):
    local, remote = mounts
    (local / "file").write_bytes(b"x")
    deadline = time.monotonic() + 5
    writer = multiprocessing.Process(target=repeat_call, args=(rewrite_file, remote / "file", os.O_WRONLY, deadline))
    writer.start()
    errors = set()
    with open(local / "file", "rb") as source, open(os.memfd_create("output"), "wb") as output:
        while time.monotonic() < deadline:
            # os.sendfile would repeat the call.
            if LIBC.sendfile(output.fileno(), source.fileno(), ctypes.byref(ctypes.c_long(0)), 20000) < 0:
                errors.add(ctypes.get_errno())
            time.sleep(0.002)
    writer.join()
    assert errno.EINTR not in errors


def count_read_calls(process_id):
    return int(Path(f"/proc/{process_id}/io").read_text().split("syscr: ")[1].split()[0])


@requires_root
def test_files_that_grow_together_share_the_search_for_their_readers(shots_cluster, request):
    client, remote_client = (shots_cluster.mount("shots") for _ in range(2))
    process_count, file_count = 500, 40
    readers, writers = [], []
    output = os.memfd_create("output")
    request.addfinalizer(lambda: [os.close(descriptor) for descriptor in (output, *readers, *writers)])
    for name in map(str, range(file_count)):
        (client.path / name).write_bytes(b"a" * 9000)
        readers.append(os.open(client.path / name, os.O_RDONLY))
        writers.append(os.open(remote_client.path / name, os.O_WRONLY))
        os.sendfile(output, readers[-1], 0, 20000)
    processes = [subprocess.Popen(["cat"], stdin=subprocess.PIPE) for _ in range(process_count)]

    def append_record(index):
        os.pwrite(writers[index], b"b" * 1000, 9000)
        assert os.fstat(readers[index]).st_size == 10000

    def measure_read_calls(indexes):
        """A search reads a file of /proc for each process, so this count is proportional to that of the searches."""
        start_count = count_read_calls(client.get_pid())
        with ThreadPoolExecutor(len(indexes)) as executor:
            list(executor.map(append_record, indexes))
        return count_read_calls(client.get_pid()) - start_count

    try:
        single_count = measure_read_calls([0])
        assert single_count >= process_count
        assert measure_read_calls(range(1, file_count)) < single_count * file_count / 2
    finally:
        for process in processes:
            process.communicate()


@requires_root
@pytest.mark.parametrize("call", ["open", "rename"])
def test_hidden_call_succeeds_with_two_names_that_another_host_has_renamed(uninspecting_mounts, call):
    local, remote = uninspecting_mounts
    (remote / "frame.tmp").write_text("content")
    (remote / "latest.tmp").symlink_to("frame")
    for name in ("frame", "latest"):
        (local / f"{name}.tmp").lstat()
    for name in ("frame", "latest"):
        (remote / f"{name}.tmp").rename(remote / name)
    if call == "rename":
        (local / "frame").rename(local / "latest")
    assert (local / "latest").read_text() == "content"


@pytest.fixture
def squashed_paths(shots_cluster):
    """One file, on an unrestricted host and on one with --root-squash."""
    config = Path(shots_cluster.run_json("access", "issue", "host", shots_cluster.root / "host")["config"])
    shots_cluster.run("access", "grant", "host", "--volume", "shots", "--write", "--root-squash")
    paths = [shots_cluster.mount("shots").path / "file", shots_cluster.mount("shots", config=config).path / "file"]
    paths[0].write_text("old")
    return paths


def set_privileges(path, owner_id, mode):
    os.chown(path, owner_id, owner_id)
    os.chmod(path, mode)
    os.setxattr(path, CAPABILITY_NAME, CAPABILITY_VALUE)


@requires_root
def test_squashed_root_removes_capabilities_only_with_a_permitted_call(squashed_paths):
    path, squashed_path = squashed_paths
    for owner_id, mode, function, arguments in [
            (NOBODY_ID, 0o555, os.truncate, [0]), (NOBODY_ID, 0o555, os.chown, [1000, -1]),
            (1000, 0o777, os.chown, [0, 0])]:
        set_privileges(path, owner_id, mode)
        with pytest.raises(PermissionError):
            function(squashed_path, *arguments)
        assert os.listxattr(path) == [CAPABILITY_NAME]
    for owner_id, function, arguments in [
            (1000, os.truncate, [1]), (NOBODY_ID, os.chown, [-1, NOBODY_ID]), (NOBODY_ID, os.chown, [-1, -1])]:
        set_privileges(path, owner_id, 0o777)
        function(squashed_path, *arguments)
        assert os.listxattr(path) == []


@requires_root
def test_squashed_root_cannot_link_another_users_privileged_file(squashed_paths):
    path, squashed_path = squashed_paths
    path.parent.chmod(0o777)
    os.chown(path, 1000, 1000)
    for mode in (0o4777, 0o2777):
        path.chmod(mode)
        with expect_errno(errno.EPERM):
            os.link(squashed_path, squashed_path.with_name("link"))
    path.chmod(0o777)
    os.link(squashed_path, squashed_path.with_name("link"))


@requires_root
@pytest.mark.xfail(reason="client4-10: a WRITE lacks the flags of its call", raises=AssertionError)
def test_noappend_flag_of_a_hidden_call_holds(uninspecting_mounts):
    test_noappend_flag_holds_at_the_size_before_another_hosts_append(uninspecting_mounts)


@requires_root
def test_refused_call_keeps_capabilities_on_a_mount_that_cannot_read_stacks(shots_cluster):
    path = shots_cluster.mount("shots").path / "file"
    config = Path(shots_cluster.run_json("access", "issue", "host", shots_cluster.root / "host")["config"])
    shots_cluster.run("access", "grant", "host", "--volume", "shots", "--write", "--root-squash")
    client = shots_cluster.mount("shots", config=config)
    client.command_prefix = ("setpriv", "--bounding-set", "-sys_ptrace")
    client.start()
    path.write_text("old")
    set_privileges(path, NOBODY_ID, 0o555)
    with pytest.raises(PermissionError):
        os.truncate(client.path / "file", 0)
    assert os.listxattr(path) == [CAPABILITY_NAME]
    with expect_errno(errno.EOPNOTSUPP):
        os.removexattr(client.path / "file", CAPABILITY_NAME)
    os.utime(client.path / "file")
    assert os.listxattr(path) == [CAPABILITY_NAME]
    test_squashed_root_removes_capabilities_only_with_a_permitted_call([path, client.path / "file"])
