"""I16: an address that leads to the wrong node, and a node whose certificate is revoked or is another's."""

import os
import shutil
import tomllib

import pytest

from harness.port_forward import forward_port
from harness.processes import run_rowan, wait_until


@pytest.fixture
def small_cluster(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("volume", "create", "shots")
    return cluster


def write_file(path, content):
    with path.open("wb", buffering=0) as file:
        file.write(content)


def test_one_store_behind_two_addresses_is_one_copy(small_cluster, fuse):
    cluster = small_cluster
    mount = cluster.mount("shots", "--io-timeout", "4s").path
    write_file(mount / "before", b"two copies")
    cluster.kill_nodes("store-1", "store-2")
    with forward_port(cluster.get_address("store-1"), cluster.get_address("store-0")):
        with pytest.raises(OSError):
            write_file(mount / "after", b"one copy")
        wait_until(lambda: "of store-1 leads to store-0" in cluster.run("status", check=False).stdout,
                   "status names the misrouted address")


def test_revoked_store_gets_no_more_data(small_cluster, fuse):
    cluster = small_cluster
    mount = cluster.mount("shots").path

    def has_content(store, content):
        paths = (cluster.get_node_directory(store) / "data/objects/segments").iterdir()
        return any(content in path.read_bytes() for path in paths)

    old_content, new_content = os.urandom(1000), os.urandom(1000)
    write_file(mount / "before", old_content)
    wait_until(lambda: has_content("store-0", old_content), "store-0 has its copy")
    directory = cluster.get_node_directory("store-0")
    certificate = tomllib.loads((directory / "node.toml").read_text())["tls"]["certificate"]
    cluster.run("access", "revoke", "--certificate", directory / certificate)
    write_file(mount / "after", new_content)
    cluster.stop_node("store-0")
    assert [has_content(store, new_content) for store in cluster.list_nodes("store")] == [False, True, True]


def test_node_does_not_start_with_the_certificate_of_another(small_cluster):
    cluster = small_cluster
    cluster.stop_node("store-1")
    directory = cluster.get_node_directory("store-1")
    shutil.copytree(cluster.get_node_directory("store-0") / "tls", directory / "tls", dirs_exist_ok=True)
    result = run_rowan("serve", directory / "node.toml", check=False, timeout=20)
    assert result.returncode != 0
    assert 'is that of the server "store-0"' in result.stderr
