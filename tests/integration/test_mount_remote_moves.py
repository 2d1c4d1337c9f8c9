"""Paths stay usable after another host has renamed several of their components, or one of them repeatedly."""

import collections
import contextlib
import ctypes
import errno
import os
import random
import threading
import time

import pytest

from directory_support import rename_between_directories
from mount_support import requires_root
from system_call_support import repeat_in_process

AT_FDCWD = -100
RENAME_EXCHANGE = 2

pytestmark = requires_root


@pytest.fixture
def shots_cluster(create_cluster, fuse):
    cluster = create_cluster("--sites", 0, "--stores", 3, "--gateways", 2)
    cluster.run("volume", "create", "shots")
    return cluster


def test_directory_can_be_renamed_after_remote_move_and_return(mounts):
    local, remote = mounts
    for name in ("queued", "running", "done", "queued/job"):
        (local / name).mkdir()
    (local / "queued/job/status").write_text("new")
    (remote / "queued/job").rename(remote / "running/job")
    assert (local / "running/job/status").read_text() == "new"
    (remote / "running/job").rename(remote / "queued/job")
    (local / "queued/job").rename(local / "done/job")
    assert (remote / "done/job/status").read_text() == "new"


@pytest.mark.parametrize("subdirectory", ["", "frames"], ids=["child", "descendant"])
def test_hidden_caller_reads_renamed_file_in_renamed_directory(uninspecting_mounts, subdirectory):
    local, remote = uninspecting_mounts
    directory = remote / "job.tmp" / subdirectory
    directory.mkdir(parents=True)
    (directory / "frame.tmp").write_text("content")
    (local / "job.tmp" / subdirectory / "frame.tmp").stat()
    (directory / "frame.tmp").rename(directory / "frame")
    (remote / "job.tmp").rename(remote / "job")
    assert (local / "job" / subdirectory / "frame").read_text() == "content"


def test_hidden_caller_renames_between_two_renamed_directories(uninspecting_mounts):
    local, remote = uninspecting_mounts
    for name in ("source", "target"):
        (remote / f"{name}.tmp").mkdir()
        (remote / f"{name}.tmp/frame").touch()
        (local / f"{name}.tmp").stat()
        (remote / f"{name}.tmp").rename(remote / name)
    (local / "source/frame").rename(local / "target/frame")
    assert not os.listdir(remote / "source")


@pytest.mark.parametrize("exchanged_name", [
    pytest.param(None, id="rename"), pytest.param("other/file", id="exchange"),
    pytest.param("file", id="exchange beside directories", marks=pytest.mark.xfail(
        reason="operator4-9: the mount forgets every directory's parent", raises=OSError, strict=False))])
def test_moved_directory_stays_open_after_unrelated_rename(mounts, exchanged_name):
    local, remote = mounts
    for name in ("other", "outer/inner", "third"):
        (local / name).mkdir(parents=True)
    (local / "outer/scene").touch()
    inner = os.open(local / "outer/inner", os.O_RDONLY)
    (remote / "outer/inner").rename(remote / "inner")
    (remote / "outer").rename(remote / "inner/outer")
    outer = os.open("outer", os.O_RDONLY, dir_fd=inner)  # Below its former child, so the kernel gets an alias node.
    try:
        if exchanged_name:
            at_fdcwd, rename_exchange = -100, 2
            first, second = local / exchanged_name, local / "third/file"
            first.touch()
            second.touch()
            assert ctypes.CDLL(None).renameat2(at_fdcwd, bytes(first), at_fdcwd, bytes(second), rename_exchange) == 0
        else:
            (local / "other").rename(local / "renamed")
        os.stat("outer", dir_fd=inner)
        assert os.listdir(outer) == ["scene"]
    finally:
        os.close(outer)
        os.close(inner)


@pytest.mark.parametrize("is_taken_over", [False, True], ids=["own-rename", "takeover"])
def test_directory_that_is_moved_onto_a_cached_name_is_found_beside_unrelated_renames(shots_cluster, is_taken_over):
    """In both cases the mount has no record of the directory's parent in the kernel."""
    mount = shots_cluster.mount("shots")
    remote = shots_cluster.mount("shots").path
    shot_names = [f"shot-{index}" for index in range(20)]
    for shot in (mount.path / name for name in shot_names):
        for name in ("work/new", "review", "approved/latest"):
            (shot / name).mkdir(parents=True)
        (shot / "work/new/frame").write_text("new")
        (shot / "work/new").rename(shot / "review/new")
    if is_taken_over:
        mount.start()
    with rename_between_directories(mount.path):
        for name in shot_names:
            (remote / name / "approved/latest").rename(remote / name / "approved/old")
            (remote / name / "review/new").rename(remote / name / "approved/latest")
            assert (mount.path / name / "approved/latest/frame").stat().st_size == 3


def count_errors_beside_unrelated_renames(mounts, duration):
    """Moves and reads nested directories through both `mounts` for `duration` seconds. Returns a count by errno."""
    parents = dict.fromkeys(range(6))
    generator, error_counts = random.Random(1), collections.Counter()

    def get_path(index):
        return "" if index is None else os.path.join(get_path(parents[index]), f"d{index}")

    def rename_unrelated_directory():
        while time.monotonic() < deadline:
            os.rename(mounts[0] / "left/other", mounts[0] / "right/other")
            os.rename(mounts[0] / "right/other", mounts[0] / "left/other")

    for name in ("left", "right", "left/other", *map(get_path, parents)):
        (mounts[0] / name).mkdir()
        (mounts[0] / name / "file").write_text("content")
    descriptors = [os.open(mounts[0] / get_path(index), os.O_RDONLY) for index in parents]
    deadline = time.monotonic() + duration
    renamer = threading.Thread(target=rename_unrelated_directory)
    renamer.start()
    while time.monotonic() < deadline:
        root, index, parent = (generator.choice(values) for values in (mounts, [*parents], [None, *parents]))
        try:
            if generator.random() < 0.5 and parent != parents[index] and f"d{index}" not in get_path(parent):
                os.rename(root / get_path(index), root / get_path(parent) / f"d{index}")
                parents[index] = parent
            else:
                (root / get_path(index) / "file").read_text()
        except OSError as error:
            error_counts[errno.errorcode[error.errno]] += 1
    renamer.join()
    for descriptor in descriptors:
        os.close(descriptor)
    return error_counts


@requires_root
def test_nested_moved_directories_work_beside_unrelated_renames(mounts):
    assert not count_errors_beside_unrelated_renames(mounts, duration=8)


def test_moved_directory_stays_open_after_an_exchange_within_one_directory(mounts):
    local, remote = mounts
    for name in ("outer/inner", "left", "right"):
        (local / name).mkdir(parents=True)
    (local / "outer/scene").touch()
    inner = os.open(local / "outer/inner", os.O_RDONLY)
    (remote / "outer/inner").rename(remote / "inner")
    (remote / "outer").rename(remote / "inner/outer")
    outer = os.open("outer", os.O_RDONLY, dir_fd=inner)  # Below its former child, so the kernel gets an alias node.
    try:
        assert ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(local / "left"), AT_FDCWD, bytes(local / "right"),
                                           RENAME_EXCHANGE) == 0
        os.stat("outer", dir_fd=inner)
        assert os.listdir(outer) == ["scene"]
    finally:
        os.close(outer)
        os.close(inner)


@pytest.mark.parametrize("is_moved", [False, True], ids=["created", "moved"])
def test_working_directory_stays_usable_after_a_remote_rename_within_its_parent(mounts, monkeypatch, is_moved):
    local, remote = mounts
    (remote / "shots").mkdir()
    if is_moved:
        (local / "draft").mkdir()
        (remote / "draft").rename(remote / "shots/draft")
    else:
        (remote / "shots/draft").mkdir()
    with pytest.raises(FileExistsError):
        os.mkdir(local / "shots/draft")  # A LOOKUP without a GETATTR.
    (remote / "shots/draft").rename(remote / "shots/final")
    monkeypatch.chdir(local / "shots/final")
    time.sleep(2.5)  # After 2 s, a lookup would replace an alias.
    (local / "shots/final").stat()
    assert os.getcwd() == str(local / "shots/final")
    (remote / "shots/final").rename(remote / "final")
    (local / "shots").rename(local / "final/shots")
    assert os.listdir(".") == ["shots"]


@pytest.mark.parametrize("mounts_fixture", ["mounts", "uninspecting_mounts"])
def test_directory_stays_open_when_it_gets_a_second_alias(request, mounts_fixture):
    local, remote = request.getfixturevalue(mounts_fixture)
    names = ("first", "second")
    with contextlib.ExitStack() as stack:
        def open_directory(path, **options):
            descriptor = os.open(path, os.O_RDONLY, **options)
            stack.callback(os.close, descriptor)
            return descriptor

        for name in names:
            (local / "outer" / name).mkdir(parents=True)
        (local / "outer/scene").touch()
        children = [open_directory(local / "outer" / name) for name in names]
        for name in names:
            (remote / "outer" / name).rename(remote / name)
        path, aliases = remote / "outer", []
        for name, child in zip(names, children):
            path = path.rename(remote / name / "outer")
            aliases.append(open_directory("outer", dir_fd=child))  # Below a former child, so it gets an alias node.
        assert [os.listdir(alias) for alias in aliases] == [["scene"], ["scene"]]
        assert {os.fstat(alias).st_ino for alias in aliases} == {path.stat().st_ino}


@pytest.mark.xfail(reason="mark8-4: a later lookup replaces the entry of an alias", raises=AssertionError)
def test_working_directory_that_was_entered_as_an_alias_keeps_its_path(mounts, monkeypatch):
    local, remote = mounts
    (local / "outer/inner").mkdir(parents=True)
    monkeypatch.chdir(local / "outer/inner")
    (remote / "outer/inner").rename(remote / "inner")
    (remote / "outer").rename(remote / "inner/outer")
    os.chdir("outer")  # Below its former child, so the kernel gets an alias node.
    (local / "inner/outer").stat()
    assert os.readlink("/proc/self/cwd") == str(local / "inner/outer")


@pytest.mark.xfail(reason="check7-5: a lookup of the old name drops the entry", raises=AssertionError, strict=False)
def test_working_directory_that_is_renamed_beside_a_listing_keeps_its_path(mounts, monkeypatch):
    local, _ = mounts

    def list_old_parent():
        for entry in os.scandir(local / "incoming"):
            with contextlib.suppress(FileNotFoundError):
                entry.stat()

    for name in ("incoming", "done"):
        (local / name).mkdir()
    with repeat_in_process(list_old_parent):
        for index in range(500):
            (local / f"incoming/{index}").mkdir()
            monkeypatch.chdir(local / f"incoming/{index}")
            time.sleep(0.005)
            (local / f"incoming/{index}").rename(local / f"done/{index}")
            time.sleep(0.005)
            assert os.readlink("/proc/self/cwd") == str(local / f"done/{index}")


@pytest.mark.xfail(reason="history-6: the kernel does not repeat the lookup of mkdir", raises=AssertionError,
                   strict=True)
def test_mkdir_finds_moved_directory_beside_unrelated_renames(mounts):
    local, remote = mounts
    for name in ("review/shot", "approved"):
        (local / name).mkdir(parents=True)
    with rename_between_directories(local):
        # It is a race, and the first ESTALE ends the test.
        for source, target in [("review", "approved"), ("approved", "review")] * 500:
            (remote / source / "shot").rename(remote / target / "shot")
            with pytest.raises(OSError) as error:
                os.mkdir(local / target / "shot")
            assert errno.errorcode[error.value.errno] == "EEXIST"


def test_mkdir_of_a_hidden_caller_finds_renamed_directory(uninspecting_mounts):
    local, remote = uninspecting_mounts
    (remote / "draft").mkdir()
    (local / "draft").stat()
    (remote / "draft").rename(remote / "final")
    with pytest.raises(OSError) as error:
        os.mkdir(local / "final")
    assert errno.errorcode[error.value.errno] == "EEXIST"


def try_rename(source, target, **options):
    """Returns the name of the errno, or None."""
    try:
        os.rename(source, target, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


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
