"""Under `mount --all`, a name leads to its current volume or to an error, also if a server has missed its reuse."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from mount_support import expect_errno

CATALOG_NODES = ("meta-0", "meta-1", "meta-2")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--cells", 2, "--set", "meta.shards_per_cell=1")
    for volume in ("shots", "assets"):
        cluster.run("volume", "create", volume)
        cluster.run("volume", "move", volume, "shard-3")
    return cluster


def mount_all_volumes(cluster, io_timeout):
    return cluster.mount("--all", "--gateway", "gateway-0", "--no-failover", "--io-timeout", io_timeout).path


def is_read_successful(path):
    try:
        return path.read_text() == "old"
    except OSError:
        return False


@pytest.mark.parametrize("is_restored", [True, False])
def test_reused_name_does_not_lead_to_the_old_volume_without_a_catalog(cluster, is_restored):
    cluster.run("volume", "delete", "assets")
    cluster.run("volume", "restore", "assets", "textures")
    root = mount_all_volumes(cluster, 5)
    for volume in ("shots", "textures"):
        (root / volume / "frame").write_text("old")
    saved_names = cluster.get_node_directory("gateway-0") / "data/volumes"
    wait_until(lambda: saved_names.exists() and b"textures" in saved_names.read_bytes(), "the names are saved")
    cluster.kill_nodes("gateway-0")
    cluster.run("volume", "delete", "shots", "--force")
    if is_restored:
        cluster.run("volume", "restore", "shots", "archive")
    cluster.run("volume", "create", "shots")
    cluster.kill_nodes(*CATALOG_NODES)
    cluster.start_node("gateway-0")
    wait_until(lambda: is_read_successful(root / "textures/frame"), "a current name works without the catalog")
    with expect_errno(errno.EIO):
        (root / "shots/frame").read_text()


def test_call_whose_lookup_has_timed_out_does_not_reach_the_old_volume(cluster):
    root = mount_all_volumes(cluster, 4)
    (root / "shots/frame").write_text("old")
    cluster.kill_nodes("gateway-0")
    cluster.run("volume", "delete", "shots", "--force")
    cluster.run("volume", "restore", "shots", "archive")
    cluster.run("volume", "create", "shots")
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(os.stat, root / "shots/frame")
        # The lookup times out after 4 s, and a request that followed it would wait for 4 s more.
        wait([call], 5)
        cluster.start_node("gateway-0")
        assert isinstance(call.exception(), OSError)
