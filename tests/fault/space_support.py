"""Small and full file systems for the tests of disk space."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from workload import MIB, generate_data

XATTR_NAME = "user.note"
XATTR_BYTES = 60_000


def fill_file_system(directory, write_bytes=MIB):
    with open(directory / "filler", "ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(write_bytes))
    assert error.value.errno == errno.ENOSPC


def create_file(directory, index):
    (directory / str(index)).touch()
    os.setxattr(directory / str(index), XATTR_NAME, generate_data(index, XATTR_BYTES))


def create_files(directory, indexes):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: create_file(directory, index), indexes))


def fill_store_disk(cluster):
    with open(cluster.get_node_directory("store-0") / "data" / ".." / "filler", "wb") as filler:
        def try_to_fill():
            space = os.fstatvfs(filler.fileno())
            try:
                os.posix_fallocate(filler.fileno(), 0, space.f_bavail * space.f_frsize - MIB)
            except OSError as error:
                # The store has taken some of that space meanwhile.
                assert error.errno == errno.ENOSPC
                return False
            return True

        wait_until(try_to_fill, "the filler is allocated")
    wait_until(lambda: "store-0: the store is more than 95% full" in cluster.run("status").stdout, "store-0 is full")
