"""Fixtures of the fault tests, all of which mount volumes."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.disk_image import DiskImage
from harness.network import Network, supports_namespaces

pytest.register_assert_rewrite("workload")


@pytest.fixture
def create_cluster(create_cluster, fuse):
    return lambda *options, **keywords: create_cluster("--sites", 0, *options, **keywords)


@pytest.fixture
def create_networked_cluster(request, create_cluster):
    """A function that takes the host index of each node, by name, and returns a running cluster in network namespaces.

    The administrator is on the last of `host_count` hosts. `cluster.network` is the network, and `cluster.disks` has a
    file system for each node of `disk_names`.
    """
    if not supports_namespaces():
        pytest.skip("creating a network namespace needs CAP_SYS_ADMIN")

    def create(host_indexes, host_count, disk_names=()):
        if disk_names and not os.access("/dev/loop-control", os.W_OK):
            pytest.skip("mounting a disk image needs /dev/loop-control")
        network = Network(host_count)
        request.addfinalizer(network.destroy)
        cluster = create_cluster(is_started=False)
        cluster.network = network
        cluster.command_prefix = network.hosts[-1].command_prefix
        cluster.create_nodes({name: (network.get_address(index), network.hosts[index].command_prefix)
                              for name, index in host_indexes.items()})
        cluster.disks = {name: move_to_disk_image(request, cluster, name) for name in disk_names}
        for name in cluster.list_nodes():
            cluster.start_node(name)
        cluster.wait_until_healthy()
        return cluster

    return create


def move_to_disk_image(request, cluster, name):
    mount_point = Path(tempfile.mkdtemp(prefix="rowan-disk-")) / "disk"
    request.addfinalizer(lambda: shutil.rmtree(mount_point.parent))
    image = DiskImage(mount_point)
    request.addfinalizer(image.unmount)
    data_directory = cluster.get_node_directory(name) / "data"
    data_directory.mkdir(exist_ok=True)
    shutil.move(data_directory, mount_point)
    data_directory.symlink_to(mount_point / "data")
    return image


@pytest.fixture
def create_limited_cluster(request, tmp_path, create_cluster):
    """A function that returns a cluster, the path of a mount, and a tmpfs for each meta server."""
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")

    def create(disk_bytes):
        cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=1")
        cluster.stop()
        disks = {name: tmp_path / name for name in cluster.list_nodes("meta")}
        for name, disk in disks.items():
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_bytes}", "tmpfs", disk], check=True)
            request.addfinalizer(lambda disk=disk: subprocess.run(["umount", "--lazy", disk], check=True))
            data_directory = cluster.get_node_directory(name) / "data"
            shutil.move(data_directory, disk)
            data_directory.symlink_to(disk / "data")
        cluster.start()
        cluster.run("volume", "create", "files")
        return cluster, cluster.mount("files").path, disks

    return create


@pytest.fixture
def create_mounted_cluster(create_cluster):
    """A function that returns a cluster with the volume "files", and the path of its mount."""
    def create(store_count, capacity, *options, prepare=lambda cluster: None):
        cluster = create_cluster("--stores", store_count, "--gateways", 1, "--set", f"store.capacity={capacity}",
                                 *options)
        prepare(cluster)
        cluster.run("volume", "create", "files")
        return cluster, cluster.mount("files").path

    return create


@pytest.fixture
def move_store_to_tmpfs(request):
    """A function that gives store-0 a file system of its own."""
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")

    def move(cluster):
        data_directory = cluster.get_node_directory("store-0") / "data"
        mount_point = request.getfixturevalue("tmp_path")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", mount_point], check=True)
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
        cluster.stop_node("store-0")
        shutil.move(data_directory, mount_point)
        data_directory.symlink_to(mount_point / "data")
        cluster.start()

    return move
