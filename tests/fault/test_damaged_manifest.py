"""Damage to a file of RocksDB that a running meta server never reads."""

import time

import pytest

from harness.processes import is_true_within
from space_support import create_files
from workload import destroy_nodes, flip_bits


@pytest.mark.xfail(reason="shard-2: the leader keeps sending files that do not open, and never its records",
                   raises=AssertionError, strict=False)  # Another meta server may become the leader.
def test_wiped_meta_server_catches_up_although_the_manifest_of_the_leader_is_damaged(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=1")
    cluster.run("volume", "create", "files")
    create_files(cluster.mount("files").path, range(200))  # Records of at least 4 MiB are sent as files.
    time.sleep(8)  # A checkpoint, which is due every 5 s, writes them to tables.
    leader = cluster.get_leader("files")
    follower = next(name for name in cluster.list_nodes("meta") if name != leader)
    flip_bits(cluster.get_node_directory(leader) / "data/raft/2", "store-*/MANIFEST-*", 1)
    destroy_nodes(cluster, follower)
    cluster.start_node(follower)
    is_healthy = is_true_within(lambda: cluster.run("status", "--check", check=False).returncode == 0, 20)
    assert is_healthy, cluster.read_logs()[follower][-5:]
