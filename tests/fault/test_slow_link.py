"""A workstation behind a VPN of 2 Mbit/s and 150 ms, whose queue drops packets."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.long_link import ADDRESSES, create_long_link
from harness.network import supports_namespaces

MEBIBYTE = 1 << 20
NODE_COUNTS = {"meta": 3, "store": 4, "gateway": 2}


@pytest.fixture
def namespaces():
    if not supports_namespaces() or not os.access("/dev/net/tun", os.W_OK):
        pytest.skip("the link needs CAP_SYS_ADMIN and /dev/net/tun")
    with create_long_link(0.15, 2e6 / 8, mtu=1400, queue_seconds=0.2) as created_namespaces:
        yield created_namespaces


@pytest.fixture
def cluster(namespaces, create_cluster):
    cluster = create_cluster(is_started=False)
    names = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
    cluster.create_nodes({name: (ADDRESSES[0], namespaces[0].command_prefix) for name in names})
    cluster.command_prefix = namespaces[0].command_prefix
    for name in names:
        cluster.start_node(name)
    cluster.wait_until_healthy()
    cluster.run("volume", "create", "shots")
    return cluster


def mount_in(cluster, namespace, *options):
    cluster.command_prefix = namespace.command_prefix
    return cluster.mount("shots", *options).path


def test_another_host_sees_every_buffered_write(cluster, namespaces):
    other, workstation = mount_in(cluster, namespaces[0]), mount_in(cluster, namespaces[1], "--write-back")
    content = os.urandom(3 * MEBIBYTE)
    with open(workstation / "frame", "wb", buffering=0) as file:
        for offset in range(0, len(content), MEBIBYTE // 8):
            file.write(content[offset:offset + MEBIBYTE // 8])
        assert (other / "frame").stat().st_size == len(content)
    assert (other / "frame").read_bytes() == content


def test_four_readers_get_no_error(cluster, namespaces):
    other, workstation = mount_in(cluster, namespaces[0]), mount_in(cluster, namespaces[1], "--io-timeout", 10)
    contents = {f"texture-{index}": os.urandom(MEBIBYTE) for index in range(4)}
    for name, content in contents.items():
        (other / name).write_bytes(content)
    with ThreadPoolExecutor(len(contents)) as executor:
        assert list(executor.map(lambda name: (workstation / name).read_bytes(), contents)) == list(contents.values())
