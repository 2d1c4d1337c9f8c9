"""A buffered change is saved, or its failure is reported.

Starting a command closes copies of this process's descriptors, which flushes their files. So no test starts one while
it has buffered changes.
"""

import contextlib
import ctypes
import errno
import os
import signal
import struct
import time

from harness import wait_until
from mount_support import MIB, expect_errno, run

# A preloaded mock of a kernel with FUSE_HAS_SYNCFS. It delivers each FSYNCDIR as SYNCFS, if the mount has accepted the
# flag. It creates DIRECTORY/offered if the real kernel has offered the flag too.
MOCK_KERNEL_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((typeof(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
#define HAS_SYNCFS (1u << (44 - 32))

static int is_device(int descriptor) {
  struct stat status;
  return fstat(descriptor, &status) == 0 && S_ISCHR(status.st_mode);
}

ssize_t read(int descriptor, void* buffer, size_t capacity) {
  const ssize_t size = CALL_NEXT(read, descriptor, buffer, capacity);
  struct fuse_in_header* header = buffer;
  if (size < (ssize_t)sizeof(*header) || header->len != size || !is_device(descriptor)) return size;
  if (header->opcode == FUSE_INIT) {
    struct fuse_init_in* offer = (void*)(header + 1);
    if (offer->flags2 & HAS_SYNCFS) mkdir(DIRECTORY "/offered", 0700);
    offer->flags2 |= HAS_SYNCFS;
  }
  if (header->opcode == FUSE_FSYNCDIR && access(DIRECTORY "/accepted", F_OK) == 0) header->opcode = FUSE_SYNCFS;
  return size;
}

ssize_t writev(int descriptor, const struct iovec* parts, int part_count) {
  size_t size = 0;
  for (int index = 0; index < part_count; ++index) size += parts[index].iov_len;
  if (size == sizeof(struct fuse_out_header) + sizeof(struct fuse_init_out) && is_device(descriptor)) {
    const struct fuse_init_out* end = parts[part_count - 1].iov_base + parts[part_count - 1].iov_len;
    if (end[-1].major == FUSE_KERNEL_VERSION && (end[-1].flags2 & HAS_SYNCFS)) mkdir(DIRECTORY "/accepted", 0700);
  }
  return CALL_NEXT(writev, descriptor, parts, part_count);
}
"""


@contextlib.contextmanager
def pause_stores(cluster):
    stores = cluster.list_nodes("store")
    for store in stores:
        cluster.pause_node(store)
    try:
        yield
    finally:
        for store in stores:
            cluster.resume_node(store)


def test_changes_of_a_paused_holder_are_saved_before_another_host_can_rename_the_file(shots_cluster):
    holder, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots").path
    with open(holder.path / "file", "wb", buffering=0) as file, open(holder.path / "shared", "wb") as shared_file:
        os.fchmod(shared_file.fileno(), 0o666)
        os.fchmod(file.fileno(), 0o600)
        file.write(b"private")
        os.utime(file.fileno(), (1000, 1000))
        os.kill(holder.get_pid(), signal.SIGSTOP)
        try:
            os.setxattr(other / "file", "user.tag", b"1")
            acl_entries = (struct.pack("<HHi", tag, permissions, -1) for tag, permissions in ((1, 6), (4, 4), (32, 0)))
            os.setxattr(other / "shared", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(acl_entries))
            for give_name in (os.rename, os.link):
                with expect_errno(errno.EIO):
                    give_name(other / "file", other / "final")
        finally:
            os.kill(holder.get_pid(), signal.SIGCONT)
        os.fsync(file)
        os.rename(other / "file", other / "final")
    status = (other / "final").stat()
    assert (status.st_mode & 0o777, status.st_mtime, (other / "final").read_bytes()) == (0o600, 1000, b"private")
    assert (other / "shared").stat().st_mode & 0o777 == 0o640


def test_descriptors_that_were_open_at_a_loss_never_read_the_older_data(shots_cluster):
    holder, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots").path
    path = holder.path / "file"
    writer, reader = os.open(path, os.O_RDWR | os.O_CREAT), os.open(path, os.O_RDONLY)
    copy = os.open(holder.path / "copy", os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"old")
    os.fsync(writer)
    with pause_stores(shots_cluster):
        os.pwrite(writer, b"newer", 0)
        assert os.pread(reader, 5, 0) == b"newer"
        holder.kill_server()
        with expect_errno(errno.EIO):
            os.fsync(writer)
    for root in (other, holder.path):
        for give_name in (os.rename, os.link):
            with expect_errno(errno.EIO):
                give_name(root / "file", root / "final")
    with expect_errno(errno.EIO):
        os.close(writer)
    holder.start()
    for use_reader in (lambda: os.pread(reader, 5, 0), lambda: os.sendfile(copy, reader, 0, 5),
                       lambda: os.copy_file_range(reader, copy, 5), lambda: os.lseek(reader, 0, os.SEEK_END),
                       lambda: os.lseek(reader, 0, os.SEEK_HOLE), lambda: os.fsync(reader)):
        with expect_errno(errno.EIO):
            use_reader()
    assert path.read_bytes() == b"old"
    path.write_bytes(b"again")
    assert os.pread(reader, 5, 0) == b"again"
    os.rename(other / "file", other / "final")
    os.close(reader)
    os.close(copy)


def test_file_that_the_timer_has_saved_survives_a_kill(shots_cluster):
    holder, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots").path

    def count_used_blocks():
        usage = os.statvfs(other)
        return usage.f_blocks - usage.f_bfree

    with open(holder.path / "file", "w+b", buffering=0) as file:
        block_count = count_used_blocks()
        file.write(b"x" * 65536)
        wait_until(lambda: count_used_blocks() > block_count, "the write has committed")
        holder.kill_server()
        file.write(b"end")
        assert os.pread(file.fileno(), 10, 65535) == b"xend"
    os.rename(other / "file", other / "final")
    wait_until(lambda: shots_cluster.try_json("volume", "unfinished", "shots") == [], "the file is finished")


def test_kill_during_a_commit_fails_the_file_only_if_data_is_missing(shots_cluster):
    holder, other = shots_cluster.mount("shots", "--write-back"), shots_cluster.mount("shots").path
    content = os.urandom(MIB)  # A whole piece, which is sent at once.
    for index in range(8):
        descriptor = os.open(holder.path / str(index), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, content)
        time.sleep(2 ** index / 10000)
        holder.kill_server()
        try:
            os.close(descriptor)
        except OSError as error:
            assert (error.errno, (other / str(index)).stat().st_size) == (errno.EIO, 0)
        else:
            assert (other / str(index)).read_bytes() == content


def test_syncfs_saves_the_files_of_every_volume_and_reports_a_loss(shots_cluster, tmp_path, monkeypatch):
    run("gcc", "-shared", "-fPIC", f'-DDIRECTORY="{tmp_path}"', "-o", tmp_path / "kernel.so", "-xc", "-",
        input=MOCK_KERNEL_SOURCE, text=True)
    shots_cluster.run("volume", "create", "plates")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "kernel.so"))
        holder = shots_cluster.mount("--all", "--write-back")
    root = os.open(holder.path, os.O_RDONLY)

    def sync_file_system():
        if not (tmp_path / "offered").exists():
            os.fsync(root)
        elif ctypes.CDLL(None, use_errno=True).syncfs(root) != 0:
            raise OSError(ctypes.get_errno(), "syncfs failed")

    paths = [holder.path / volume / "file" for volume in ("shots", "plates")]
    saved, lost = (os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths)
    for descriptor in (saved, lost):
        os.write(descriptor, b"data")
    sync_file_system()
    with pause_stores(shots_cluster):
        os.write(lost, b"more")
        holder.kill_server()
        with expect_errno(errno.EIO):
            sync_file_system()
    assert [path.read_bytes() for path in paths] == [b"data", b"data"]
    os.close(saved)
    os.close(root)
    with expect_errno(errno.EIO):
        os.close(lost)
