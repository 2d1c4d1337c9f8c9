"""A server that the catalog refuses cannot learn of revocations, so it serves no host (I16)."""

import os
import subprocess
import time

import pytest

from harness.processes import wait_until
from workload import write_files


@pytest.mark.parametrize("server", ["site-0", "gateway-0"])
def test_revoked_server_stops_serving_hosts(create_cluster, fuse, server):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    cluster.run("node", "add", "site")
    cluster.run("volume", "create", "assets")
    source = cluster.mount("assets")
    for index in range(120):
        (source.path / f"texture-{index}").write_bytes(os.urandom(4096))
    cluster.run("snapshot", "create", "assets", "monday")
    cluster.run("release", "publish", "assets")
    for path in cluster.mount("assets@monday").path.iterdir():
        path.read_bytes()
    for client in cluster.clients:
        client.stop()
    cluster.run("access", "issue", "farm", cluster.root / "farm")
    config = cluster.root / "farm/client.toml"
    if server == "site-0":
        cluster.run("access", "grant", "farm", "--channel", "assets")
        root = cluster.mount_release("assets", "--io-timeout", 1, "--no-prefetch", config=config).path
        root /= "releases/1/assets"
    else:
        cluster.run("access", "grant", "farm", "--volume", "assets")
        root = cluster.mount("assets@monday", "--io-timeout", 1, config=config).path

    paths = list(root.iterdir())
    for path in paths:
        path.stat()

    def is_served():
        """Reads a file that the server has cached, and the host has not."""
        time.sleep(0.3)
        return subprocess.run(["cat", paths.pop()], stdout=subprocess.DEVNULL, timeout=60).returncode == 0

    assert is_served()
    # A running server may receive its own revocation, and pass it on to the host.
    cluster.pause_node(server)
    cluster.run("access", "revoke", "--certificate", cluster.get_node_directory(server) / "tls/certificate.pem")
    cluster.resume_node(server)
    cluster.run("access", "revoke", "--certificate", cluster.root / "farm/tls/certificate.pem")
    wait_until(lambda: not is_served(), f"{server} refuses the revoked host", 30)


@pytest.mark.xfail(reason="KB29: a server that cannot reach the catalog does not learn of revocations",
                   raises=pytest.fail.Exception)
def test_revoked_site_in_a_partition_stops_serving_a_revoked_host(create_networked_cluster, tmp_path):
    site_host_index = 3
    host_indexes = {f"{role}-{index}": index for role in ("meta", "store") for index in range(3)}
    cluster = create_networked_cluster({**host_indexes, "gateway-0": 0, "site-0": site_host_index}, 5)
    names = list(write_files(tmp_path, 11, 4096))
    cluster.run("volume", "create", "assets")
    cluster.run("import", tmp_path, "assets:textures")
    cluster.run("release", "publish", "assets")
    cluster.run("access", "issue", "farm", cluster.root / "farm")
    cluster.run("access", "grant", "farm", "--channel", "assets")
    administrator_prefix = cluster.command_prefix
    cluster.command_prefix = cluster.network.hosts[site_host_index].command_prefix
    mount = cluster.mount_release("assets", "--io-timeout", 60, "--no-prefetch",
                                  config=cluster.root / "farm/client.toml")
    cluster.command_prefix = administrator_prefix
    paths = [mount.path / "releases/1/assets/textures" / name for name in names]
    paths.pop().read_bytes()
    cluster.network.partition([site_host_index])
    for directory in (cluster.get_node_directory("site-0"), cluster.root / "farm"):
        cluster.run("access", "revoke", "--certificate", directory / "tls/certificate.pem")
    with pytest.raises(OSError):
        for uncached_path in paths:
            time.sleep(0.5)
            uncached_path.read_bytes()
