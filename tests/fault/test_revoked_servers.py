"""A server that the catalog refuses cannot learn of revocations, so it serves no host (I16)."""

import os
import subprocess
import time

import pytest

from harness.processes import wait_until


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
