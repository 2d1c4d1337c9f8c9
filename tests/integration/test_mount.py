"""Two mounts of one live volume, on different gateways, behave as one local file system."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import shutil
import signal
import stat
import struct
import subprocess
import time

import pytest

from harness import stop_process, wait_until
from mount_support import (MIB, RENAME_EXCHANGE, RENAME_NOREPLACE, expect_errno, rename_with_flags, requires_root, run,
                           run_as_user, run_concurrently, start_python, try_lock)


@pytest.fixture
def cluster(shots_cluster):
    return shots_cluster


def test_copied_tree_is_identical_through_the_other_mount(mounts, tmp_path):
    generator = random.Random(1)
    for index in range(40):
        path = tmp_path / f"directory-{index % 5}" / f"file-{index}"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(generator.randbytes(generator.choice([0, 1, 4097, 300_000, 5 * MIB + 3])))
        os.utime(path, ns=(index, generator.randrange(-10**18, 10**18)))
    (tmp_path / "link").symlink_to("directory-0/file-0")
    (tmp_path / os.fsdecode(b"\xff\n" + b"n" * 253)).touch()
    os.link(tmp_path / "directory-1/file-1", tmp_path / "hard-link")
    run("cp", "-a", tmp_path, mounts[0] / "tree")
    run("diff", "-r", "--no-dereference", tmp_path, mounts[1] / "tree")
    for path in tmp_path.rglob("*"):
        expected, actual = path.lstat(), (mounts[1] / "tree" / path.relative_to(tmp_path)).lstat()
        assert (actual.st_mode, actual.st_mtime_ns) == (expected.st_mode, expected.st_mtime_ns)
    assert (mounts[1] / "tree/hard-link").stat().st_nlink == 2
    shutil.rmtree(mounts[1] / "tree")
    assert not os.listdir(mounts[0])


@pytest.mark.parametrize("engine", ["psync", "libaio", "mmap"])
def test_fio_verifies_through_the_other_mount(mounts, tmp_path, engine):
    job = ["fio", "--name=job", "--size=8m", "--rw=randwrite", "--bsrange=4k-256k", "--verify=crc32c", "--iodepth=8",
           f"--ioengine={engine}", "--verify_state_save=0"]
    name = "data.mdb" if engine == "mmap" else "file"
    run(*job, f"--filename={mounts[0] / name}", cwd=tmp_path)
    run(*job, f"--filename={mounts[1] / name}", "--verify_only", cwd=tmp_path)


def test_unaligned_mebibyte_calls_are_atomic(mounts):
    (mounts[0] / "file").write_bytes(bytes(MIB + 7))
    last_value = 40

    def write_versions():
        with open(mounts[0] / "file", "r+b", 0) as file:
            buffer = memoryview(mmap.mmap(-1, 2 * MIB))[2001:2001 + MIB]
            for value in range(1, last_value + 1):
                buffer[:] = bytes([value]) * MIB
                assert os.pwrite(file.fileno(), buffer, 7) == MIB

    def read_versions():
        with open(mounts[1] / "file", "rb", 0) as file:
            buffer, value = memoryview(mmap.mmap(-1, 2 * MIB))[2001:2001 + MIB], 0
            while value < last_value:
                assert os.preadv(file.fileno(), [buffer], 7) == MIB
                assert buffer[0] >= value
                value = buffer[0]
                assert bytes(buffer).count(value) == MIB

    run_concurrently(write_versions, read_versions, read_versions)


def test_nothing_stale_is_cached(mounts):
    first, second = mounts
    assert not (second / "directory").exists()
    (first / "directory").mkdir()
    for size in (10, 5000, 3):
        (first / "directory/file").unlink(missing_ok=True)
        (first / "directory/file").write_bytes(b"x" * size)
        assert (second / "directory/file").read_bytes() == b"x" * size
        assert os.listdir(second / "directory") == ["file"]
    with open(second / "directory/file", "rb", 0) as file:
        assert file.read() == b"xxx"
        (first / "directory/file").write_bytes(b"longer")
        assert (os.fstat(file.fileno()).st_size, file.read()) == (6, b"ger")


def test_racing_creates_and_appends_lose_nothing(mounts):
    def append_records(index):
        exclusive_count = 0
        for round_index in range(20):
            with open(mounts[index % 2] / f"log-{round_index}", "ab", 0) as file:
                file.write(b"%d" % index)
            with contextlib.suppress(FileExistsError):
                open(mounts[index % 2] / f"lock-{round_index}", "x").close()
                exclusive_count += 1
        return exclusive_count

    assert sum(run_concurrently(*[lambda index=index: append_records(index) for index in range(4)])) == 20
    assert all(sorted((mounts[0] / f"log-{index}").read_text()) == list("0123") for index in range(20))


def test_unlinked_file_stays_readable_while_open(mounts):
    (mounts[0] / "file").write_bytes(b"content")
    with open(mounts[1] / "file", "rb", 0) as file:
        (mounts[0] / "file").unlink()
        time.sleep(14)  # Two session renewals, after which an inode that nobody holds is reclaimed.
        assert (file.read(), os.fstat(file.fileno()).st_nlink) == (b"content", 0)


def test_rename_modes_special_files_and_xattrs(mounts):
    first, second = mounts
    (first / "a").write_text("a")
    (first / "b").write_text("b")
    with expect_errno(errno.EEXIST):
        rename_with_flags(first / "a", first / "b", RENAME_NOREPLACE)
    rename_with_flags(first / "a", first / "b", RENAME_EXCHANGE)
    assert (second / "a").read_text() == "b"
    os.mkfifo(first / "fifo")
    assert (second / "fifo").is_fifo()
    with expect_errno(errno.ENAMETOOLONG):
        (first / ("n" * 256)).touch()
    os.setxattr(first / "a", "user.shot", b"\0value")
    with expect_errno(errno.EEXIST):
        os.setxattr(second / "a", "user.shot", b"", os.XATTR_CREATE)
    assert (os.listxattr(second / "a"), os.getxattr(second / "a", "user.shot")) == (["user.shot"], b"\0value")
    os.removexattr(second / "a", "user.shot")
    with expect_errno(errno.ENODATA):
        os.getxattr(first / "a", "user.shot")


def test_sparse_files_and_shared_extents(mounts):
    with open(mounts[0] / "source", "w+b", 0) as source, open(mounts[0] / "copy", "wb", 0) as copy:
        os.pwrite(source.fileno(), b"x" * 3 * MIB, 1 << 40)
        source.truncate(2 << 40)
        assert os.copy_file_range(source.fileno(), copy.fileno(), MIB, 1 << 40, 5) == MIB
    run("fallocate", "--punch-hole", "--offset", (1 << 40) + MIB, "--length", MIB, mounts[0] / "source")
    assert (mounts[1] / "copy").read_bytes() == bytes(5) + b"x" * MIB
    with open(mounts[1] / "source", "rb", 0) as file:
        offsets = [file.seek(file.tell(), whence) - (1 << 40) for whence in [os.SEEK_DATA, os.SEEK_HOLE] * 2]
        assert offsets == [0, MIB, 2 * MIB, 3 * MIB]
        with expect_errno(errno.ENXIO):
            file.seek(file.tell(), os.SEEK_DATA)


def test_copy_file_range_continues_past_the_size_at_open(mounts):
    (mounts[0] / "source").write_bytes(b"old")
    with open(mounts[1] / "source", "rb") as source, open(mounts[1] / "target", "wb") as target:
        with open(mounts[0] / "source", "ab") as writer:
            writer.write(b" and new")
        while os.copy_file_range(source.fileno(), target.fileno(), MIB) > 0:
            pass
    assert (mounts[0] / "target").read_bytes() == b"old and new"


def test_listing_returns_each_old_name_once_while_the_directory_changes(mounts):
    names = [f"{index:0200}" for index in range(400)]
    for name in names:
        os.mknod(mounts[0] / name)
    listed = []
    for index, entry in enumerate(os.scandir(mounts[1])):
        listed.append(entry.name)
        if index % 20 == 0:
            os.mknod(mounts[0] / f"new-{index}")
            os.unlink(mounts[0] / entry.name)
    assert sorted(name for name in listed if not name.startswith("new-")) == names


def test_mmap_exec_and_sendfile_see_the_content_at_open(mounts, tmp_path):
    (mounts[0] / "file").write_bytes(bytes(8192))
    os.link(mounts[0] / "file", mounts[0] / "file-shm")
    for value in (b"a", b"b"):
        with open(mounts[0] / "file-shm", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[4000:4200] = value * 200
        with open(mounts[1] / "file", "rb") as file, open(tmp_path / "copy", "wb") as copy:
            assert os.sendfile(copy.fileno(), file.fileno(), 4000, 200) == 200
            with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
                assert mapping[4000:4200] == (tmp_path / "copy").read_bytes() == value * 200
    for program, exit_code in (("true", 0), ("false", 1)):
        shutil.copy(shutil.which(program), mounts[0] / "program")
        assert subprocess.run([mounts[1] / "program"]).returncode == exit_code


@requires_root
def test_permissions_follow_changes_on_the_other_mount(mounts):
    first, second = mounts
    (first / "file").write_text("secret")
    assert run_as_user("cat file", second) and not run_as_user("echo >> file", second)
    os.chown(first / "file", 0, 2000)
    os.chmod(first / "file", 0o640)
    assert not run_as_user("cat file", second) and run_as_user("cat file", second, "--groups=2000")
    run("setfacl", "-m", "u:1000:r", first / "file")
    assert run_as_user("cat file", second)
    run("setfacl", "-m", "u:1000:-", first / "file")
    assert not run_as_user("cat file", second)

    os.chown(first, 0, 2000)
    os.chmod(first, 0o3777)
    assert not run_as_user("rm -f file", second)
    assert run_as_user("umask 027; mkdir own", second)
    assert ((first / "own").stat().st_gid, stat.S_IMODE((first / "own").stat().st_mode)) == (2000, 0o2750)
    for change in ("echo >> file", ": > file", "truncate -s 9 file", "fallocate -l 99 file"):
        run("setfacl", "-b", first / "file")
        os.chmod(first / "file", 0o6777)
        assert run_as_user(change, second)
        assert stat.S_IMODE((first / "file").stat().st_mode) == 0o777, change


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_locks_exclude_block_and_end_at_close(mounts, lock_function):
    with open(mounts[0] / "file", "w+") as holder, open(mounts[1] / "file", "r+") as contender:
        lock_function(holder, fcntl.LOCK_SH)
        assert try_lock(lock_function, contender, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert not try_lock(lock_function, contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            acquisition = executor.submit(lock_function, contender, fcntl.LOCK_EX)
            assert not concurrent.futures.wait([acquisition], timeout=0.3).done
            holder.close()
            acquisition.result()


def test_signal_interrupts_a_blocked_lock(mounts):
    script = """import fcntl, signal, sys
signal.signal(signal.SIGALRM, lambda *_: sys.exit(7))
file = open(sys.argv[1], "r+")
signal.alarm(1)
fcntl.lockf(file, fcntl.LOCK_EX, 1, 5)"""
    with open(mounts[0] / "file", "w") as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX, 10)
        assert start_python(script, mounts[1] / "file").wait(60) == 7


def test_signals_never_repeat_a_stalled_append_and_kill_ends_it(cluster):
    directory = cluster.mount("shots", "--gateway", "gateway-0", "--no-failover", "--io-timeout", 0).path
    script = """import signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
file = open(sys.argv[1], "ab", 0)
print(flush=True)
while sys.stdin.readline():
    print(file.write(b"x"), flush=True)"""
    survivor, victim = (start_python(script, directory / name) for name in ("log", "other"))
    assert survivor.stdout.readline() and victim.stdout.readline()
    cluster.pause_node("gateway-0")
    for process in (survivor, victim):
        process.stdin.write("\n")
    time.sleep(3.5)  # Past the age at which a handled signal interrupts a query.
    victim.kill()
    assert victim.wait(60) == -signal.SIGKILL
    cluster.resume_node("gateway-0")
    assert survivor.communicate(timeout=60)[0] == "1\n"
    assert (directory / "log").read_bytes() == b"x"


def test_write_back_buffers_nothing_beyond_the_quota(cluster):
    cluster.run("volume", "create", "small", "--quota", "1M")
    descriptor = os.open(cluster.mount("small", "--write-back").path / "file", os.O_WRONLY | os.O_CREAT)
    with expect_errno(errno.EDQUOT):
        os.write(descriptor, bytes(2 * MIB))
    os.fsync(descriptor)
    assert os.fstat(descriptor).st_size == 0
    os.close(descriptor)


def test_snapshot_mount_is_frozen_and_read_only(cluster, mounts):
    (mounts[0] / "directory").mkdir()
    (mounts[0] / "directory/file").write_text("old")
    cluster.run("snapshot", "create", "shots", "monday")
    (mounts[0] / "directory/file").write_text("newer")
    snapshot = cluster.mount("shots@monday").path
    assert (os.listdir(snapshot / "directory"), (snapshot / "directory/file").read_text()) == (["file"], "old")
    with expect_errno(errno.EROFS):
        (snapshot / "directory/file").write_text("")


def test_umount_ends_the_process_and_sigterm_unmounts(cluster):
    client = cluster.mount("shots")
    (client.path / "file").write_text("saved")
    run("fusermount3", "-u", client.path)
    wait_until(lambda: not client.pid_file.exists(), "the mount process has exited")
    client.start()
    assert (client.path / "file").read_text() == "saved"
    os.kill(client.get_pid(), signal.SIGTERM)
    wait_until(lambda: str(client.path) not in open("/proc/mounts").read(), "the mount is gone")


@requires_root
def test_mount_of_a_killed_process_is_replaced(cluster):
    client = cluster.mount("shots")
    (client.path / "file").write_text("saved")
    stop_process(client.get_pid())
    client.start()
    assert (client.path / "file").read_text() == "saved"


def test_directory_offsets_stay_valid_across_changes_and_mounts(mounts):
    library = ctypes.CDLL(None)

    def list_from(directory, offset):
        """Returns each name with the offset of the entry after it."""
        descriptor, buffer, entries = os.open(directory, os.O_RDONLY), ctypes.create_string_buffer(1024), []
        os.lseek(descriptor, offset, os.SEEK_SET)
        while (size := library.getdents64(descriptor, buffer, len(buffer))) > 0:
            records = buffer.raw[:size]
            while records:
                _, next_offset, length = struct.unpack_from("QqH", records)
                entries.append((records[19:length].split(b"\0")[0].decode(), next_offset))
                records = records[length:]
        os.close(descriptor)
        return entries

    for index in range(100):
        os.mknod(mounts[0] / str(index))
    entries = list_from(mounts[0], 0)
    assert len(entries) == 102
    for name, _ in entries[30:60]:
        os.unlink(mounts[0] / name)
    assert list_from(mounts[1], entries[45][1]) == entries[60:]


@pytest.mark.parametrize("name, flags", [("file", mmap.MAP_PRIVATE), ("file-shm", mmap.MAP_SHARED)])
def test_write_back_mapping_survives_a_lookup(cluster, name, flags):
    client = cluster.mount("shots", "--write-back")
    script = """import mmap, os, sys
file = open(sys.argv[1], "w+b", 0)
file.truncate(8192)
mapping = mmap.mmap(file.fileno(), 8192, int(sys.argv[2]))
for _ in range(20):
    file.truncate(0)
    os.pwrite(file.fileno(), b"x" * 8192, 0)
    os.close(os.open(sys.argv[1], os.O_PATH))
    assert mapping[8191] == ord("x")"""
    assert start_python(script, client.path / name, flags).wait(120) == 0


def test_anonymous_file_gets_a_name_or_is_reclaimed(cluster, mounts):
    directory = os.open(mounts[0], os.O_RDONLY)
    kept, dropped = (os.open(mounts[0], os.O_TMPFILE | os.O_RDWR, 0o640) for _ in range(2))
    for descriptor in (kept, dropped):
        os.write(descriptor, b"x" * MIB)
    assert os.listdir(mounts[1]) == [] and os.fstat(kept).st_nlink == 0
    os.link(f"/proc/self/fd/{kept}", "frame", dst_dir_fd=directory)
    assert "frame" in cluster.run("volume", "unfinished", "shots", check=False).stdout
    for descriptor in (kept, dropped, directory):
        os.close(descriptor)
    wait_until(lambda: (usage := os.statvfs(mounts[1])).f_files - usage.f_ffree == 2, "one file is reclaimed")
    assert (mounts[1] / "frame").read_bytes() == b"x" * MIB
    assert "frame" not in cluster.run("volume", "unfinished", "shots").stdout


def test_size_of_a_busy_file_is_fresh_at_every_open(mounts):
    """A file that keeps changing has a lease on its name, but none on its size."""
    with open(mounts[1] / "log", "wb", 0) as writer:
        for size in [100, 200, 300] * 40:
            writer.truncate(size)
            descriptor = os.open(mounts[0] / "log", os.O_WRONLY | os.O_APPEND)
            os.write(descriptor, b"x")
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == size + 1
            os.close(descriptor)


@pytest.mark.parametrize("is_remote", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="KB43: an O_PATH descriptor of a file that another host has removed gives ESTALE", raises=AssertionError))])
def test_path_descriptor_outlives_removal(cluster, is_remote):
    path = cluster.mount("shots").path
    remover_path = cluster.mount("shots").path if is_remote else path
    (path / "scene").write_bytes(b"scene")
    descriptor = os.open(path / "scene", os.O_PATH)
    try:
        inode_count = os.statvfs(path).f_files
        (remover_path / "scene").unlink()
        wait_until(lambda: os.statvfs(path).f_files < inode_count, "the volume has reclaimed the inode")
        assert os.path.exists(f"/proc/self/fd/{descriptor}")
        assert (os.fstat(descriptor).st_nlink, os.fstat(descriptor).st_size) == (0, 5)
    finally:
        os.close(descriptor)
