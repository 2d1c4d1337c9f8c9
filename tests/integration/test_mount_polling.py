"""A mount that cannot watch its open files keeps their pages after its own commits, and only after those."""

import contextlib
import ctypes
import mmap
import os
import time

import pytest

from harness import wait_until
from mount_support import MIB
from page_cache_support import PAGE, count_resident_pages

LIBC = ctypes.CDLL(None, use_errno=True)
READ_BYTES = 16 * PAGE


@pytest.fixture
def polling_directory(shots_cluster):
    return shots_cluster.mount("shots", "--no-leases").path


@pytest.fixture
def remote_directory(shots_cluster):
    return shots_cluster.mount("shots").path


@contextlib.contextmanager
def map_file(path):
    with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        yield file, mapping


def count_failed_reads(directory, after_flush=lambda: None):
    """Reads into a mapping for about ten polls. Unlike Python's own functions, LIBC.pread does not repeat on EINTR."""
    expected = os.urandom(4 * MIB)
    # A sparse file leaves no garbage, whose compaction would be another commit.
    (directory / "target").touch()
    os.truncate(directory / "target", len(expected))
    (directory / "source").write_bytes(expected)
    failure_count, deadline = 0, time.monotonic() + 4
    with open(directory / "source", "rb", 0) as source, map_file(directory / "target") as (_, mapping):
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        while time.monotonic() < deadline:
            for offset in range(0, len(expected), READ_BYTES):
                failure_count += READ_BYTES != LIBC.pread(source.fileno(), ctypes.c_void_p(address + offset),
                                                          ctypes.c_size_t(READ_BYTES), ctypes.c_long(offset))
                if offset % MIB == 0:
                    mapping.flush()
                    after_flush()
    assert failure_count > 0 or (directory / "target").read_bytes() == expected
    return failure_count


def get_volume_version(cluster, snapshot_name):
    return cluster.run_json("snapshot", "create", "shots", snapshot_name)["version"]


def test_read_into_a_mapping_is_not_interrupted_by_own_commits(polling_directory):
    assert count_failed_reads(polling_directory) == 0


def test_read_into_a_mapping_is_not_interrupted_by_commits_to_another_file(polling_directory, remote_directory):
    assert count_failed_reads(polling_directory, (remote_directory / "other").touch) == 0


def test_own_write_and_stat_keep_the_pages_of_an_existing_file(polling_directory, remote_directory):
    (remote_directory / "file").write_bytes(bytes(64 * PAGE))
    (remote_directory / "other").mkdir()
    with map_file(polling_directory / "file") as (file, mapping):
        for value in range(1, 4):
            mapping[:] = bytes([value]) * len(mapping)
            mapping.flush()
            os.fstat(file.fileno())
            assert count_resident_pages(mapping) == 64


def test_remote_write_between_own_commits_reaches_the_mapping(polling_directory, remote_directory):
    (remote_directory / "file").write_bytes(bytes(2 * PAGE))
    with map_file(polling_directory / "file") as (_, mapping), open(remote_directory / "file", "r+b", 0) as remote:
        for value in range(1, 6):
            mapping[0] = value
            mapping.flush()
            assert mapping[PAGE] == value - 1
            os.pwrite(remote.fileno(), bytes([value]), PAGE)
            mapping[1] = value
            mapping.flush()
            wait_until(lambda: mapping[PAGE] == value, "the mapping has the remote write")


def test_stat_after_a_remote_change_saves_dirty_pages_in_few_commits(shots_cluster, remote_directory):
    page_count = 256
    (remote_directory / "file").write_bytes(bytes(page_count * PAGE))
    path = shots_cluster.mount("shots").path / "file"
    with map_file(path) as (_, mapping):
        first_version = get_volume_version(shots_cluster, "before")
        mapping[:] = b"a" * len(mapping)
        os.utime(remote_directory / "file")
        path.stat()
        assert get_volume_version(shots_cluster, "after") - first_version < page_count // 4
