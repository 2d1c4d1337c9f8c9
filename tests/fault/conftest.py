"""Fixtures of the fault tests, all of which mount volumes."""

import os
import shutil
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
