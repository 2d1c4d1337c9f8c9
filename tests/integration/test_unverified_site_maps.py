"""A release mount discards what it may have read from a site map that an earlier release has damaged."""

import ctypes
import errno
import mmap
import os
import struct

from harness import wait_until
from mount_support import requires_root
from page_cache_support import count_resident_pages
from test_format_fixture import FRAME, start_archived_cluster
from test_unconfirmed_upgrade import cache_frame, confirm_upgrade

pytestmark = requires_root

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_OPENAT2 = 437
RESOLVE_CACHED = 0x20


def count_discards(host):
    return (host.state_directory / "log").read_text().count("discarded what was cached from unverified site maps")


def test_running_mount_discards_its_disk_cache_and_pages(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-3") as cluster:
        host = cluster.mount_release("frames", "--no-prefetch")
        paths = cache_frame(host)
        with open(host.path / "current/frames/coded", "rb") as file, \
                mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
            assert mapping[:] == FRAME and count_resident_pages(mapping) > 0
            confirm_upgrade(cluster)
            wait_until(lambda: count_discards(host) > 0, "the mount has discarded its caches", 60)
            assert not any(path.exists() for path in paths)
            assert count_resident_pages(mapping) == 0
            assert mapping[:] == FRAME


def test_running_mount_discards_its_names_and_keeps_working_directories(create_cluster, fuse):
    with start_archived_cluster(create_cluster, "format-3") as cluster:
        host = cluster.mount_release("frames", "--no-prefetch")
        directory = (host.path / "current/frames").resolve()
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            def has_cached_answer(name):
                """Asks the kernel alone: RESOLVE_CACHED gives EAGAIN where the mount would get a request."""
                how = struct.pack("QQQ", os.O_PATH, 0, RESOLVE_CACHED)
                result = LIBC.syscall(SYS_OPENAT2, descriptor, name.encode(), how, ctypes.c_size_t(len(how)))
                if result >= 0:
                    os.close(result)
                return result >= 0 or ctypes.get_errno() != errno.EAGAIN

            assert [(directory / name).exists() for name in ("coded", "absent")] == [True, False]
            wait_until(lambda: has_cached_answer("coded") and has_cached_answer("absent"), "the names are cached")
            confirm_upgrade(cluster)
            wait_until(lambda: count_discards(host) > 0, "the mount has discarded its caches", 60)
            assert not has_cached_answer("coded") and not has_cached_answer("absent")
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directory)
            assert "coded" in os.listdir(descriptor)
            assert os.statvfs(directory).f_flag & os.ST_RDONLY
        finally:
            os.close(descriptor)


def test_mount_discards_a_cache_that_was_filled_before_the_site_was_known_to_be_verified(create_cluster, fuse):
    """That is the state of a mount that has started after the confirmation, and ended before the comparison."""
    with start_archived_cluster(create_cluster, "format-3") as cluster:
        confirm_upgrade(cluster)
        host = cluster.mount_release("frames", "--no-prefetch")
        paths = cache_frame(host)
        host.stop()
        for path in host.state_directory.glob("verified-cache*"):
            path.unlink()
        host.start()
        wait_until(lambda: not any(path.exists() for path in paths), "the mount has discarded its disk cache", 20)
