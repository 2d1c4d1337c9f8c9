"""Files whose extents exceed what one message holds."""

import os

from mount_support import skip_under_thread_sanitizer

FILE_SIZE = 4 << 20
EXTENT_COUNT = 1_500_000
COPY_SIZE = 4096


def read_in_one_call(path):
    with path.open("rb", buffering=0) as file:
        return file.read(FILE_SIZE)


def test_file_of_one_byte_extents_is_read_live_and_released(create_cluster, fuse):
    skip_under_thread_sanitizer("decoding a chunk of 262,144 extents exceeds the timeout of a validation")
    cluster = create_cluster("--sites", 1)
    cluster.run("volume", "create", "shots")
    path = cluster.mount("shots").path / "fragmented"
    with path.open("w+b", buffering=0) as file:
        file.write(b"x")
        # Every copied byte becomes an extent, because all refer to the same byte of one object.
        size = 1
        while size < EXTENT_COUNT:
            size += os.copy_file_range(file.fileno(), file.fileno(), min(size, COPY_SIZE), 0, size)
        file.truncate(FILE_SIZE)
    expected = (b"x" * size).ljust(FILE_SIZE, b"\0")

    assert read_in_one_call(cluster.mount("shots").path / "fragmented") == expected
    cluster.run("release", "publish", "nightly", "shots")
    assert (cluster.mount_release("nightly").path / "current/shots/fragmented").read_bytes() == expected
