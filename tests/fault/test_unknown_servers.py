"""A valid server certificate gives no access unless a node has its name."""

import shutil

import pytest

from harness import wait_until


def test_server_certificate_of_an_unknown_name_is_refused_without_the_catalog(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    config = cluster.run_json("access", "issue", "operator", cluster.root / "host", "--role", "admin")["config"]
    cluster.run("access", "issue", "stranger", cluster.root / "stranger", "--role", "server")
    path = cluster.mount("files", "--io-timeout", 10, "--no-leases", config=config).path / "frame"
    path.write_bytes(b"secret")
    wait_until((cluster.get_node_directory("gateway-0") / "data/volumes").exists, "the location is saved")
    cluster.kill_nodes("meta-0", "meta-1", "meta-2", "gateway-0")
    shutil.copytree(cluster.root / "stranger/tls", cluster.root / "host/tls", dirs_exist_ok=True)
    cluster.start_node("gateway-0")
    with pytest.raises(OSError):
        path.read_bytes()
