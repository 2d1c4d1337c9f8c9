"""Open bugs of calls that reach a file through an overlay, a hole or the descriptor of a moved directory."""

import errno
import fcntl
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from directory_support import rename_between_directories
from lock_support import pause_mount
from mount_support import MIB, requires_root, run
from page_cache_support import PAGE, map_new_file, read_to_address, submit_waiting_call

pytestmark = requires_root


def try_rename(source, target, **options):
    """Returns the name of the errno, or None."""
    try:
        os.rename(source, target, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@pytest.mark.usefixtures("deadlock_watchdog")
@pytest.mark.xfail(reason="read10-5: the overlay's file has the inode number of its upper layer",
                   raises=AssertionError, strict=False)
def test_read_of_a_metadata_copy_into_a_mapping_is_saved(shots_cluster, mounts):
    content = b"x" * (4 * PAGE)
    source_mount = shots_cluster.mount("shots")
    lower = source_mount.path / "image"
    upper, work, merged = (shots_cluster.root / name for name in ("upper", "work", "merged"))
    for path in (lower, upper, work, merged):
        path.mkdir()
    (lower / "file").write_bytes(content)
    os.link(lower / "file", lower / "link")
    options = f"lowerdir={lower},upperdir={upper},workdir={work},metacopy=on"
    if subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", merged]).returncode != 0:
        pytest.skip("the temporary directory cannot be the upper layer of an overlay with metacopy=on")
    try:
        (merged / "file").chmod(0o600)
        with open(merged / "file", "rb", 0) as source, ThreadPoolExecutor(1) as executor, \
                map_new_file(mounts[0] / "target", len(content)) as (target, mapping, address):
            mapping[:] = bytes(len(content))
            with pause_mount(source_mount):
                read = submit_waiting_call(executor, read_to_address, source.fileno(), address, len(content), 0)
                fcntl.flock(target, fcntl.LOCK_SH)
            assert read.result() == len(content)
            mapping.flush()
    finally:
        run("umount", "--lazy", merged)
    assert (mounts[1] / "target").read_bytes().count(b"x") == len(content)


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
