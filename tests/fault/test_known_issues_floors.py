"""Expected failures: a client accepts a restored cluster that lacks something that the client has seen."""

import pytest

from test_restored_cluster import (back_up_cluster, kill_nbd_server_before_it_saves_its_floor,
                                   refuses_restored_cluster, restore_cluster)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--stores", 3, "--gateways", 1)


@pytest.mark.xfail(reason="connector-3: the floor is flushed at most once per second", raises=AssertionError,
                   strict=False)
def test_nbd_server_refuses_a_backup_of_the_last_second_before_a_reboot(cluster):
    server, memory_paths = kill_nbd_server_before_it_saves_its_floor(cluster)
    for path in memory_paths:
        path.unlink()
    restore_cluster(cluster)
    assert refuses_restored_cluster(server)


@pytest.mark.long_running
@pytest.mark.xfail(reason="connector-4: a volume keeps only its last 256 gaps of versions", raises=AssertionError)
def test_client_refuses_a_restored_cluster_after_many_changes_of_leader(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1, "--set", "meta.shards_per_cell=2")
    cluster.run("volume", "create", "disk", "--block", "1M")
    back_up_cluster(cluster)
    server = cluster.serve_nbd("disk", "--io-timeout", 5)
    server.stop()
    restore_cluster(cluster)
    # A move changes the volume's leader much faster than an election, and the next change adds a gap.
    for index in range(258):
        cluster.run("volume", "move", "disk", f"shard-{2 + index % 2}")
        cluster.run("snapshot", "create", "disk", f"s{index}")
    assert refuses_restored_cluster(server)
