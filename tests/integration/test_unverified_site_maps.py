"""A release mount discards what it may have read from a site map that an earlier release has damaged."""

import mmap

from harness import wait_until
from mount_support import requires_root
from test_format_fixture import FRAME, start_archived_cluster
from test_mount_page_cache import count_resident_pages
from test_unconfirmed_upgrade import cache_frame, confirm_upgrade

pytestmark = requires_root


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
