"""A rename that races with the same rename on another host has one winner, as on a local file system."""

import os
import random
import time

import pytest

from mount_support import run_concurrently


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
