"""A meta server with an old disk loses no write, and recovery needs no particular gateway (I15)."""

import pytest

from workload import copy_disk


def export_frame(cluster, *options):
    """Returns None if the export fails."""
    path = cluster.root / "exported"
    path.unlink(missing_ok=True)
    return None if cluster.run("export", "files:frame", path, *options, check=False).returncode else path.read_bytes()


@pytest.mark.parametrize("gateway_fault", ["down", "empty"])
def test_old_meta_disk_loses_no_write_without_the_gateway_of_its_commit(create_cluster, gateway_fault):
    cluster = create_cluster("--stores", 3, "--gateways", 2, "--cells", 2, "--set", "meta.shards_per_cell=1")
    cluster.run("volume", "create", "files")
    cluster.run("volume", "move", "files", "shard-3")
    path = cluster.mount("files", "--gateway", "gateway-0", "--no-failover").path / "frame"
    path.write_bytes(b"old")
    cluster.kill_nodes("meta-4", "meta-5")
    roll_back = copy_disk(cluster, "meta-4")
    cluster.start_node("meta-4")
    cluster.start_node("meta-5")
    cluster.wait_until_healthy()
    with open(path, "r+b", buffering=0) as file:
        # Without the catalog, no heartbeat spreads the position of the next commit.
        cluster.kill_nodes("meta-0", "meta-1", "meta-2", "meta-5")
        file.write(b"new")
    cluster.kill_nodes("gateway-0", "meta-3", "meta-4")
    roll_back()
    if gateway_fault == "empty":
        cluster.wipe_node("gateway-0")
        cluster.start_node("gateway-0")
    for name in ["meta-0", "meta-1", "meta-2", "meta-4", "meta-5"]:
        cluster.start_node(name)
    assert export_frame(cluster, "--gateway", "gateway-1", "--io-timeout", 8) is None
    assert "waiting for a member that has it" in cluster.run("status").stdout
    cluster.start_node("meta-3")
    assert export_frame(cluster, "--gateway", "gateway-1") == b"new"


def test_cell_recovers_without_a_meta_server_a_store_and_most_gateways(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 3)
    cluster.run("volume", "create", "files")
    path = cluster.mount("files", "--gateway", "gateway-0").path / "frame"
    cluster.kill_nodes("meta-2", "store-2", "gateway-1", "gateway-2")
    path.write_bytes(b"first")
    cluster.kill_nodes("meta-0", "meta-1", "store-0", "store-1")
    for name in ["meta-1", "meta-2", "store-0", "store-1"]:
        cluster.start_node(name)
    assert export_frame(cluster, "--gateway", "gateway-0") == b"first"
    path.write_bytes(b"second")
    assert export_frame(cluster, "--gateway", "gateway-0") == b"second"


def test_gateway_with_a_frozen_disk_acknowledges_writes(create_networked_cluster):
    names = [f"{role}-{index}" for role in ("meta", "store") for index in range(3)] + ["gateway-0"]
    cluster = create_networked_cluster({name: int(name[-1]) for name in names}, 4, ["gateway-0"])
    cluster.run("volume", "create", "files")
    path = cluster.mount("files").path / "frame"
    with cluster.disks["gateway-0"].freeze():
        path.write_bytes(b"saved")
    assert export_frame(cluster) == b"saved"
