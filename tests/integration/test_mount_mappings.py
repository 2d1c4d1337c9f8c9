"""The write-back of a shared mapping stores only the bytes that its host has changed."""

import contextlib
import ctypes
import mmap
import os
import random
import sys

import pytest

from mount_support import MIB, run, run_concurrently, start_python

PAGE_SIZE = mmap.PAGESIZE
PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE

# Host `index` owns every byte whose offset is `index` modulo 3. It checks them in the file after each round.
STRIDED_WRITER_SCRIPT = """import mmap, os, sys
index, round_count = int(sys.argv[2]), int(sys.argv[3])
with open(sys.argv[1], "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
    for value in range(1, round_count + 1):
        expected = bytes([value]) * (len(mapping) // 3)
        mapping[index::3] = expected
        mapping.flush()
        file.seek(0)
        assert file.read()[index::3] == expected, value"""


@contextlib.contextmanager
def map_file(path):
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        yield file.fileno(), mapping


def write_at(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def test_hosts_change_different_bytes_of_one_page(mounts):
    (mounts[0] / "file").write_bytes(b"........")
    with map_file(mounts[0] / "file") as (_, first), map_file(mounts[1] / "file") as (_, second):
        first[0::2] = b"aaaa"
        second[1::2] = b"bbbb"
        first.flush()
        second.flush()
        # The first host's page still has the original bytes of the second. This restores one of its own.
        first[2:3] = b"."
        first.flush()
    assert (mounts[1] / "file").read_bytes() == b"ab.babab"


def test_write_back_keeps_the_write_of_another_host(mounts):
    (mounts[0] / "file").write_bytes(b"........")
    with map_file(mounts[0] / "file") as (_, mapping):
        mapping[0:1] = mapping[7:8] = b"m"
        write_at(mounts[1] / "file", 3, b"ww")
        mapping.flush()
        write_at(mounts[1] / "file", 0, b"W")
        mapping[6:7] = b"m"
    assert (mounts[1] / "file").read_bytes() == b"W..ww.mm"


def test_page_that_was_read_before_the_file_was_opened_for_writing(mounts):
    (mounts[0] / "file").write_bytes(b"....")
    with open(mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as reader:
        assert reader[:] == b"...."
        with map_file(mounts[0] / "file") as (_, mapping):
            mapping[0:1] = b"m"
            write_at(mounts[1] / "file", 1, b"w")
    assert (mounts[1] / "file").read_bytes() == b"mw.."


@pytest.mark.parametrize("call", ["msync", "write", "copy", "ftruncate", "fallocate"])
def test_write_back_keeps_bytes_that_were_appended_past_the_cached_size(mounts, call):
    (mounts[0] / "file").write_bytes(b"." * 3 * PAGE_SIZE)
    with map_file(mounts[0] / "file") as (descriptor, mapping):
        assert mapping[-1:] == b"."
        os.ftruncate(descriptor, 4)
        write_at(mounts[1] / "file", 4, b"tail")
        mapping[0:1] = b"m"
        if call == "msync":
            mapping.flush()
        elif call == "write":
            os.pwrite(descriptor, b"w", 2 * PAGE_SIZE)
        elif call == "ftruncate":
            os.ftruncate(descriptor, 2 * PAGE_SIZE)
        elif call == "fallocate":
            os.posix_fallocate(descriptor, 2 * PAGE_SIZE, 1)
        else:
            os.copy_file_range(descriptor, descriptor, 1, 0, 2 * PAGE_SIZE)
        write_at(mounts[1] / "file", 4, b"T")
        mapping[1:2] = b"m"
        os.fstat(descriptor)
    assert (mounts[1] / "file").read_bytes()[:8] == b"mm..Tail"


def test_mapping_restores_a_byte_after_a_hole_was_punched(mounts):
    (mounts[0] / "file").write_bytes(b"abcdef")
    with map_file(mounts[0] / "file") as (descriptor, mapping):
        assert mapping[:] == b"abcdef"
        assert ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_int64(1), ctypes.c_int64(3)) == 0
        mapping[1:2] = b"b"
        write_at(mounts[1] / "file", 2, b"w")
    assert (mounts[1] / "file").read_bytes() == b"abw\0ef"


def test_racing_mappings_and_writes_lose_no_byte(mounts):
    size, round_count = 3 * PAGE_SIZE, 40
    (mounts[0] / "file").write_bytes(bytes(size))
    writers = [start_python(STRIDED_WRITER_SCRIPT, mount / "file", index, round_count)
               for index, mount in enumerate(mounts)]
    expected = bytearray([round_count, round_count, 0]) * (size // 3)
    generator = random.Random(1)
    with open(mounts[1] / "file", "r+b", buffering=0) as file:
        while any(writer.poll() is None for writer in writers):
            offset = generator.randrange(2, size, 3)
            expected[offset] = generator.randrange(256)
            os.pwrite(file.fileno(), expected[offset:offset + 1], offset)
    assert [writer.returncode for writer in writers] == [0, 0]
    assert (mounts[0] / "file").read_bytes() == expected


def test_mappings_larger_than_the_mapping_memory_lose_no_byte(shots_cluster):
    clients = [shots_cluster.mount("shots", "--mapping-memory", "16M") for _ in range(2)]
    size = 24 * MIB
    with open(clients[0].path / "file", "wb") as file:
        file.truncate(size)
    run_concurrently(*[lambda index=index: run(sys.executable, "-c", STRIDED_WRITER_SCRIPT,
                                               clients[index].path / "file", index, 1) for index in range(2)])
    assert (clients[0].path / "file").read_bytes() == bytes([1, 1, 0]) * (size // 3)


def test_too_little_mapping_memory_is_refused(shots_cluster, tmp_path):
    result = shots_cluster.run("mount", "shots", tmp_path, "--mapping-memory", "1M", "--state-directory",
                               shots_cluster.root / "state", check=False)
    assert result.returncode != 0
    assert "1048576 bytes is below the minimum of 16 MiB" in result.stderr


@pytest.mark.parametrize("content", [b"", b"new", b"n" * 15002], ids=["empty", "short", "within the store"])
def test_earlier_store_does_not_extend_a_file_that_another_host_has_rewritten(mounts, content):
    mapped_path, rewritten_path = (root / "file" for root in mounts)
    rewritten_path.write_bytes(b"o" * 20000)
    with mapped_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[15000:15004] = b"AAAA"
        rewritten_path.write_bytes(content)
    assert mapped_path.stat().st_size == rewritten_path.stat().st_size == len(content)
