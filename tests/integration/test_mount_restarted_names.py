"""A mount's successor knows what the kernel has learned of names and inodes from its predecessor."""

import os
import stat

import pytest

from harness import wait_until
from harness.preloads import OLD_KERNEL_SOURCE
from mount_support import run

# Kills the serving process once it has read the request that follows a LOOKUP of "shot", if TRIGGER exists.
KILLER_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/fuse.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t capacity) {
  static int follows_lookup;
  const ssize_t size = ((typeof(read)*)dlsym(RTLD_NEXT, "read"))(descriptor, buffer, capacity);
  const struct fuse_in_header* header = buffer;
  if (size < (ssize_t)sizeof(*header) || header->len != size) return size;
  if (follows_lookup && unlink(TRIGGER) == 0) kill(getpid(), SIGKILL);
  follows_lookup = header->opcode == FUSE_LOOKUP && strcmp((const char*)(header + 1), "shot") == 0 &&
                   access(TRIGGER, F_OK) == 0;
  return size;
}
"""


@pytest.fixture
def cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    return cluster


@pytest.mark.parametrize("is_replaced, kernel_source", [
    pytest.param(False, "", id="rmdir"), pytest.param(True, "", id="rename"),
    pytest.param(False, OLD_KERNEL_SOURCE, id="5.13")])
def test_reverted_directory_has_its_files_after_a_restart_before_its_removal(cluster, tmp_path, monkeypatch,
                                                                             is_replaced, kernel_source):
    trigger = tmp_path / "trigger"
    run("gcc", "-shared", "-fPIC", f'-DTRIGGER="{trigger}"', "-o", tmp_path / "killer.so", "-xc", "-",
        input=KILLER_SOURCE + kernel_source, text=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "killer.so"))
        mount = cluster.mount("shots")
    shot, replacement = mount.path / "shot", mount.path / "new"
    for path in (shot, replacement):
        path.mkdir()
    (shot / "scene").touch()
    cluster.run("snapshot", "create", "shots", "before")
    descriptor = os.open(shot, os.O_PATH)
    try:
        (shot / "scene").unlink()
        trigger.touch()
        if is_replaced:
            replacement.rename(shot)
        else:
            shot.rmdir()
        assert not trigger.exists()
        cluster.run("volume", "revert", "shots", "before", "--yes")
        assert os.listdir(shot) == ["scene"]
    finally:
        os.close(descriptor)


def test_open_fifo_outlives_its_inode_and_a_restart(cluster):
    mount = cluster.mount("shots")
    os.mkfifo(mount.path / "pipe", 0o640)
    with open(mount.path / "pipe", "r+b", buffering=0) as pipe:
        inode_count = os.statvfs(mount.path).f_files
        (mount.path / "pipe").unlink()
        wait_until(lambda: os.statvfs(mount.path).f_files < inode_count, "the volume has reclaimed the inode")
        expected_status = os.fstat(pipe.fileno())
        assert (expected_status.st_mode, expected_status.st_nlink) == (stat.S_IFIFO | 0o640, 0)
        mount.kill_server()
        assert os.fstat(pipe.fileno()) == expected_status
