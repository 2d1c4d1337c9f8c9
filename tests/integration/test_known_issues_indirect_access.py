"""Open bugs of calls that reach a file through a hole or the descriptor of a moved directory."""

import errno
import os
import subprocess

import pytest

from directory_support import rename_between_directories
from mount_support import MIB, requires_root
from page_cache_support import PAGE

pytestmark = requires_root


def try_rename(source, target, **options):
    """Returns the name of the errno, or None."""
    try:
        os.rename(source, target, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@pytest.mark.xfail(reason="read10-6: the kernel refuses a write that starts beyond `ulimit -f` without a request",
                   raises=AssertionError)
def test_sparse_copy_beyond_the_file_size_limit_marks_the_file(shots_cluster):
    source = shots_cluster.root / "sparse"
    source.write_bytes(b"x" * PAGE + bytes(2 * MIB) + b"y" * PAGE)
    command = ["prlimit", f"--fsize={MIB}", "dd", f"if={source}", "of=image", f"bs={PAGE}", "conv=sparse"]
    if subprocess.run(command, cwd=shots_cluster.mount("shots").path, restore_signals=False).returncode != 1:
        pytest.fail("the copy has not failed with an error")
    assert shots_cluster.run("release", "publish", "shots", check=False).returncode != 0


@pytest.mark.xfail(reason="read10-8: the rename gets ESTALE", raises=AssertionError, strict=False)
def test_rename_below_two_moved_directories_succeeds_beside_unrelated_renames(mounts):
    with rename_between_directories(mounts[0]):
        for index in range(8):
            local, remote = (root / str(index) for root in mounts)
            for name in ("queue/frames", "queue/job", "shot"):
                (local / name).mkdir(parents=True)
            (remote / "queue/frames").rename(remote / "shot/draft")
            (local / "queue/job").rename(local / "job")
            (local / "shot/draft").rename(local / "shot/frames")
            job = os.open(local / "job", os.O_DIRECTORY)
            try:
                (remote / "shot").rename(remote / "job/shot")
                (remote / "job").rename(remote / "queue/job")
                assert try_rename(local / "queue/job/shot/frames", "shot/frames", dst_dir_fd=job) is None
            finally:
                os.close(job)


@pytest.mark.xfail(reason="moved-descriptor-rename: the kernel still has the directory below its former parent",
                   raises=AssertionError)
def test_former_parent_can_be_renamed_into_a_moved_directory(mounts):
    local, remote = mounts
    (local / "outer/inner").mkdir(parents=True)
    inner = os.open(local / "outer/inner", os.O_DIRECTORY)
    try:
        (remote / "outer/inner").rename(remote / "inner")
        assert try_rename(local / "outer", "outer", dst_dir_fd=inner) is None
    finally:
        os.close(inner)
