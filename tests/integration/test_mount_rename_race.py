"""A rename that races with or follows a rename on another host has the same result as on a local file system."""

import errno
import os
import random
import time

import pytest

from mount_support import RENAME_EXCHANGE, expect_errno, rename_with_flags, requires_root, run_concurrently


@pytest.fixture(params=[[], ["--kernel-cache"]], ids=["default", "kernel-cache"])
def mounts(shots_cluster, request):
    return [shots_cluster.mount("shots", "--gateway", f"gateway-{index}", *request.param).path for index in range(2)]


@pytest.mark.parametrize("create_function", [os.mkdir, os.mknod])
def test_only_one_host_renames_a_name_to_the_same_target(mounts, create_function):
    def try_rename(mount):
        time.sleep(random.uniform(0, 0.003))
        try:
            os.rename(mount / "job", mount / "job.taken")
        except FileNotFoundError:
            return False
        return True

    for index in range(150):
        create_function(mounts[0] / "job")
        assert sum(run_concurrently(lambda: try_rename(mounts[0]), lambda: try_rename(mounts[1]))) == 1
        # The other host's kernel keeps its entry for the old target.
        os.rename(mounts[index % 2] / "job.taken", mounts[index % 2] / f"done-{index}")


def test_thread_follows_a_file_that_another_host_has_renamed(mounts):
    first, second = mounts
    names = ["a", "b", "a", "b", "c"]
    (first / names[0]).write_text("content")
    for old_name, new_name in zip(names, names[1:]):
        assert (second / old_name).read_text() == "content"
        (first / old_name).rename(first / new_name)
        assert (second / new_name).read_text() == "content"


@pytest.mark.parametrize("create_function", [os.mkdir, os.mknod, lambda path: os.symlink("target", path)])
def test_creating_a_name_that_another_host_has_just_renamed_to_reports_that_it_exists(mounts, create_function):
    first, second = mounts
    (first / "temporary").mkdir()
    (second / "temporary").stat()
    (first / "temporary").rename(first / "final")
    with pytest.raises(FileExistsError):
        create_function(second / "final")


@requires_root
def test_renaming_a_directory_that_another_host_has_moved(mounts):
    first, second = mounts
    for path in ("queued", "running", "done", "queued/job", "queued/job/frames"):
        (first / path).mkdir()
    inode = (first / "queued/job").stat().st_ino
    descriptor = os.open(first / "queued/job", os.O_RDONLY)
    try:
        for source, destination in (("queued", "queued"), ("queued", "done"), ("done", "queued")):
            os.rename(second / source / "job", second / "running/job")
            os.rename(first / "running/job", first / destination / "job")
        os.rename(second / "queued/job", second / "running/job")
        with expect_errno(errno.ENOTEMPTY):
            os.rename(first / "done", first / "running/job")
        rename_with_flags(first / "done", first / "running/job", RENAME_EXCHANGE)
        assert (first / "done").stat().st_ino == inode
        assert os.listdir(descriptor) == ["frames"]
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(first / "done")
    finally:
        os.close(descriptor)
