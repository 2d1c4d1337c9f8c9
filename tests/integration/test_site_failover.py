"""Hosts read `current` while releases roll out slowly and sites fail."""

import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

FILE_COUNT = 16
FILE_BYTES = 128 * 1024


def make_content(release_number, index):
    return f"{release_number:08}{index:08}".encode() * (FILE_BYTES // 16)


def publish_release(cluster, root, release_number):
    for index in range(FILE_COUNT):
        (root / str(index)).write_bytes(make_content(release_number, index))
    assert cluster.run_json("release", "publish", "assets")["release"] == release_number


def read_current_release(mount_point):
    """Checks every byte of the current release, and returns its number."""
    target = os.readlink(mount_point / "current")
    release_number = int(os.path.basename(target))
    for index in range(FILE_COUNT):
        assert (mount_point / target / "assets" / str(index)).read_bytes() == make_content(release_number, index)
    return release_number


def test_no_host_goes_backwards_or_gets_an_error_while_sites_fail(create_cluster, fuse):
    cluster = create_cluster("--sites", 4, "--set", "site.staging_rate=1M")
    cluster.run("volume", "create", "assets")
    root = cluster.mount("assets").path
    publish_release(cluster, root, 1)
    mounts = [cluster.mount_release("assets", "--site", site) for site in cluster.list_nodes("site")]
    published_numbers = [1]
    stop_event = threading.Event()

    def run_reader(mount_point):
        seen_numbers = [1]
        while not stop_event.wait(0.01):
            floor = max(published_numbers[-1], seen_numbers[-1])
            seen_numbers.append(read_current_release(mount_point))
            assert seen_numbers[-1] >= floor
        return seen_numbers

    def publish_next_release():
        publish_release(cluster, root, published_numbers[-1] + 1)
        published_numbers.append(published_numbers[-1] + 1)

    def is_staging():
        sites = cluster.run_json("release", "status", "assets")[-1]["sites"]
        return any(site["staged_bytes"] > 0 for site in sites)

    with ThreadPoolExecutor(len(mounts) + 1) as executor:
        readers = [executor.submit(run_reader, mount.path) for mount in mounts]
        try:
            # site-0 is the source of site-2.
            publish = executor.submit(publish_next_release)
            wait_until(lambda: publish.done() or is_staging(), "staging has begun")
            cluster.kill_nodes("site-0", cluster.get_leader())
            publish.result()

            shutil.rmtree(cluster.get_node_directory("site-0") / "data")
            cluster.start()
            cluster.pause_node("site-1")
            publish_next_release()
            cluster.resume_node("site-1")
            publish_next_release()
        finally:
            stop_event.set()
        assert all(len(set(reader.result())) > 1 for reader in readers)

    for site in cluster.list_nodes("site"):
        assert read_current_release(cluster.mount_release("assets", "--site", site, "--no-failover").path) == 4
