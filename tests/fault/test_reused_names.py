"""Under `mount --all`, a name leads to its current volume or to an error, also if a server has missed its reuse."""

import contextlib
import ctypes
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until

CATALOG_NODES = ("meta-0", "meta-1", "meta-2")
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_UID = 0x1000, 0x4000, 0x8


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
    with pytest.raises(OSError) as error:
        (root / "shots/frame").read_text()
    assert error.value.errno == errno.EIO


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


@pytest.mark.parametrize("is_reused", [True, False])
def test_descriptor_from_a_lookup_that_has_timed_out_does_not_reach_the_old_volume(cluster, request, is_reused):
    root = mount_all_volumes(cluster, 4)
    (root / "shots/frame").write_text("old")
    cluster.kill_nodes("gateway-0")
    if is_reused:
        cluster.run("volume", "delete", "shots", "--force")
        cluster.run("volume", "restore", "shots", "archive")
        cluster.run("volume", "create", "shots")
    time.sleep(1.25)  # The kernel caches the name for 1 s.
    # As `cp` opens its target: no request follows the lookup.
    directory = os.open(root / "shots", os.O_PATH | os.O_DIRECTORY)
    request.addfinalizer(lambda: os.close(directory))
    cluster.start_node("gateway-0")
    cluster.wait_until_healthy()

    def create_directory(name):
        with contextlib.suppress(OSError):
            os.mkdir(name, dir_fd=directory)
            return True
        return False

    if not is_reused:
        wait_until(lambda: create_directory("new"), "the descriptor works again")
        return
    assert not any(create_directory(f"first-{index}") for index in range(3))
    with ThreadPoolExecutor(1) as executor:
        assert not executor.submit(create_directory, "second").result()
        wait_until(lambda: executor.submit(is_read_successful, root / "archive/frame").result(), "the new name works")
    assert not create_directory("third")
    assert os.listdir(root / "archive") == ["frame"]
    assert os.listdir(root / "shots") == []


def lose_cell_and_delete_volume(cluster):
    cluster.kill_nodes("meta-3", "meta-4", "meta-5")
    cluster.run("volume", "delete", "shots", "--force", "--purge")


def test_new_volume_is_not_placed_in_a_lost_cell(cluster):
    for volume in ("shots", "assets"):
        cluster.run("volume", "move", volume, "shard-2")
    names = ("meta-3", "meta-4", "meta-5")
    cluster.kill_nodes(*names)

    def are_deaths_logged():
        log = "\n".join(line for lines in cluster.read_logs().values() for line in lines)
        return all(f"node {name} is not live" in log for name in names)

    wait_until(are_deaths_logged, "the catalog has noticed the loss")
    assert cluster.run_json("volume", "create", "textures")["shard"] == "shard-2"


def test_creation_in_a_cell_without_a_quorum_can_be_cancelled(cluster):
    for volume in ("shots", "assets"):
        cluster.run("volume", "move", volume, "shard-2")
    # With one empty disk more than it survives, the cell sends heartbeats but elects no leader.
    cluster.kill_nodes("meta-3", "meta-4")
    for name in ("meta-3", "meta-4"):
        cluster.wipe_node(name)
        cluster.start_node(name)

    def is_creation_stalled():
        result = cluster.run("volume", "create", "textures", check=False)
        if result.returncode == 0:
            cluster.run("volume", "delete", "textures", "--purge")
        return result.returncode != 0

    wait_until(is_creation_stalled, "the catalog has chosen the cell without a quorum")
    assert "Cancelled the creation" in cluster.run("volume", "delete", "textures").stdout
    cluster.run("volume", "delete", "assets")
    assert cluster.run_json("volume", "restore", "assets", "textures")["name"] == "textures"


def test_name_of_a_volume_in_a_lost_cell_can_be_reused(cluster):
    lose_cell_and_delete_volume(cluster)
    cluster.run("volume", "create", "shots")
    (mount_all_volumes(cluster, 30) / "shots/frame").write_text("new")


@pytest.mark.parametrize("is_removed", [True, False])
def test_name_is_refused_while_neither_its_shard_nor_a_gateway_knows_of_the_deletion(cluster, is_removed):
    cluster.kill_nodes("gateway-1")
    lose_cell_and_delete_volume(cluster)
    result = cluster.run("volume", "create", "shots", check=False)
    assert result.returncode != 0
    assert "shard 3" in result.stderr and "gateway-1" in result.stderr
    if is_removed:
        cluster.run("node", "remove", "gateway-1", "--force")
    else:
        cluster.start_node("gateway-1")
    wait_until(lambda: cluster.run("volume", "create", "shots", check=False).returncode == 0, "the name is free")


def test_name_is_refused_while_a_gateway_cannot_save_the_deletion(cluster):
    saved_topology = cluster.get_node_directory("gateway-1") / "data/topology"
    cluster.pause_node("gateway-1")
    saved_topology.unlink()
    saved_topology.mkdir()  # No file can replace it.
    cluster.resume_node("gateway-1")
    lose_cell_and_delete_volume(cluster)
    result = cluster.run("volume", "create", "shots", check=False)
    assert result.returncode != 0 and "gateway-1" in result.stderr
    saved_topology.rmdir()
    wait_until(lambda: cluster.run("volume", "create", "shots", check=False).returncode == 0, "the name is free")


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_descriptor_of_another_thread_does_not_reach_the_old_volume_after_its_new_name_was_used(
        cluster, request, is_restarted):
    root = mount_all_volumes(cluster, 4)
    (root / "shots/frame").write_text("old")
    cluster.kill_nodes("gateway-0")
    cluster.run("volume", "delete", "shots", "--force")
    cluster.run("volume", "restore", "shots", "archive")
    cluster.run("volume", "create", "shots")
    time.sleep(1.25)  # The kernel caches the name for 1 s.
    with ThreadPoolExecutor(1) as executor:
        directory = executor.submit(os.open, root / "shots", os.O_PATH | os.O_DIRECTORY).result()
    request.addfinalizer(lambda: os.close(directory))
    cluster.start_node("gateway-0")
    if is_restarted:
        cluster.wait_until_healthy()
        cluster.clients[0].kill_server()
        with pytest.raises(OSError):
            os.mkdir("early", dir_fd=directory)
    wait_until(lambda: is_read_successful(root / "archive/frame"), "the new name works")
    with pytest.raises(OSError):
        os.mkdir("new", dir_fd=directory)
    assert os.listdir(root / "archive") == ["frame"]


def read_cached_owner(descriptor):
    """Returns the owner by which the kernel checks `fchmod`, without a request to the mount."""
    status = (ctypes.c_uint32 * 64)()
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, status) == 0
    return status[5]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_open_root_follows_another_hosts_chown_after_its_former_name_was_reused(cluster, request):
    root = mount_all_volumes(cluster, 4)
    (root / "shots/frame").write_text("old")
    cluster.kill_nodes("gateway-0")
    cluster.run("volume", "delete", "shots", "--force")
    cluster.run("volume", "restore", "shots", "archive")
    cluster.run("volume", "create", "shots")
    time.sleep(1.25)  # The kernel caches the name for 1 s.
    os.close(os.open(root / "shots", os.O_PATH | os.O_DIRECTORY))
    cluster.start_node("gateway-0")
    wait_until(lambda: is_read_successful(root / "archive/frame"), "the new name works")
    remote_root = cluster.mount("archive").path
    directory = os.open(root / "archive", os.O_DIRECTORY)
    request.addfinalizer(lambda: os.close(directory))
    os.chown(remote_root, 1234, 1234)
    wait_until(lambda: read_cached_owner(directory) == 1234, "the kernel has the new owner", 30)
