"""Programs that skip holes copy unaligned data correctly, from NBD exports and from every kind of mount."""

import os
import random
import subprocess

import nbd
import pytest

from mount_support import MIB, requires_root, run
from page_cache_support import PAGE

SIZE = 6 * MIB
# (offset, length): inside a sector, across sectors, blocks and chunks, twice in one block, and at the end.
WRITES = [(MIB + 100, 100), (MIB + 9000, 1), (2 * MIB - 3, 7), (3 * MIB + 4095, 1), (3 * MIB + 20_000, 30_000),
          (4 * MIB + 10, 5), (4 * MIB + 3000, 5), (SIZE - 1, 1)]
BLOCK_BYTES = 4096
FILE_COPY_COMMANDS = [
    'cp --sparse=auto --reflink=never "$1" "$2"',
    'cp --sparse=always "$1" "$2"',
    'tar -cSf "$2.tar" -C "$(dirname "$1")" "$(basename "$1")" && tar -xOf "$2.tar" > "$2"',
    'tar -cSf "$2.tar" --format=posix -C "$(dirname "$1")" "$(basename "$1")" && tar -xOf "$2.tar" > "$2"',
    'rsync --sparse "$1" "$2"',
    'qemu-img convert -T none -f raw -O raw "$1" "$2"',
]
IMAGE_COPY_COMMANDS = [
    'qemu-img convert -f raw -O raw "$1" "$2"',
    'qemu-img convert -f raw -O qcow2 "$1" "$2.qcow2" && qemu-img convert -O raw "$2.qcow2" "$2"',
    'nbdcopy "$1" "$2"',
]


def write_ranges(write_function):
    """Calls `write_function(data, offset)` for each of WRITES, and returns the expected content."""
    generator, content = random.Random(1), bytearray(SIZE)
    for offset, length in WRITES:
        content[offset:offset + length] = data = bytes(generator.randrange(1, 256) for _ in range(length))
        write_function(data, offset)
    return content


def write_sparse_file(file):
    file.truncate(SIZE)
    return write_ranges(lambda data, offset: os.pwrite(file.fileno(), data, offset))


def list_wrong_copies(commands, source, expected, directory):
    wrong_commands = []
    for command in commands:
        run("sh", "-c", command, "sh", source, directory / "copy")
        if (directory / "copy").read_bytes() != expected:
            wrong_commands.append(command)
        (directory / "copy").unlink()
    return wrong_commands


def test_copies_from_nbd_are_complete(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "disk", "--block", SIZE)
    server, handle = cluster.serve_nbd("disk"), nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(server.uri)
    expected = write_ranges(handle.pwrite)
    handle.trim(10_000, 3 * MIB + 25_001)
    expected[3 * MIB + 25_001:3 * MIB + 35_001] = bytes(10_000)
    cluster.run("snapshot", "create", "disk", "monday")
    for uri in (server.uri, cluster.serve_nbd("disk@monday").uri):
        assert list_wrong_copies(IMAGE_COPY_COMMANDS, uri, expected, tmp_path) == []

    # A request that starts after the only data of its first block gets the same boundary as any other.
    extents = []
    handle.block_status(5000, MIB + 1000, lambda context, offset, entries, error: extents.extend(entries))
    assert extents == [BLOCK_BYTES - 1000, 0, 6000 - BLOCK_BYTES, nbd.STATE_HOLE | nbd.STATE_ZERO]


@pytest.mark.usefixtures("fuse")
def test_copies_from_every_kind_of_mount_are_complete(cluster, tmp_path):
    commands = FILE_COPY_COMMANDS + IMAGE_COPY_COMMANDS
    cluster.run("volume", "create", "shots")
    live_path = cluster.mount("shots").path / "sparse"
    with open(live_path, "wb", 0) as file:
        expected = write_sparse_file(file)
    cluster.run("release", "publish", "shots")
    cluster.run("snapshot", "create", "shots", "monday")
    for path in (live_path, cluster.mount("shots", "--kernel-cache").path / "sparse",
                 cluster.mount("shots@monday").path / "sparse",
                 cluster.mount_release("shots").path / "current/shots/sparse"):
        assert list_wrong_copies(commands, path, expected, tmp_path) == [], path
        with open(path, "rb", 0) as file:
            assert [file.seek(0, os.SEEK_DATA), file.seek(MIB + 300, os.SEEK_DATA),
                    file.seek(MIB + 1, os.SEEK_HOLE)] == [MIB, MIB + 300, MIB + BLOCK_BYTES]

    buffered_path = cluster.mount("shots", "--write-back").path / "buffered"
    with open(buffered_path, "wb", 0) as file:
        write_sparse_file(file)
        assert list_wrong_copies(commands, buffered_path, expected, tmp_path) == []


@requires_root
@pytest.mark.xfail(reason="read10-6: the kernel refuses a write that starts beyond `ulimit -f` without a request",
                   raises=AssertionError)
def test_sparse_copy_beyond_the_file_size_limit_marks_the_file(shots_cluster):
    source = shots_cluster.root / "sparse"
    source.write_bytes(b"x" * PAGE + bytes(2 * MIB) + b"y" * PAGE)
    command = ["prlimit", f"--fsize={MIB}", "dd", f"if={source}", "of=image", f"bs={PAGE}", "conv=sparse"]
    if subprocess.run(command, cwd=shots_cluster.mount("shots").path, restore_signals=False).returncode != 1:
        pytest.fail("the copy has not failed with an error")
    assert shots_cluster.run("release", "publish", "shots", check=False).returncode != 0
