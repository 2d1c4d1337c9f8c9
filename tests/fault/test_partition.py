"""Partitions between network namespaces."""

import errno
import time

import pytest

from harness import wait_until
from workload import (IS_LONG_RUN, TIMEOUT, WAIT_FOREVER, Workload, count_log_lines, create_volumes, start_clients,
                      wait_until_consistent)

PARTITION_SECONDS = 600 if IS_LONG_RUN else 30
# Host N runs meta-N, store-N and gateway-N. The last host has only a store and the administrator.
HOST_COUNT = 4
# Reads under a lease may succeed for this long after the partition.
LEASE_TERM_SECONDS = 0.8


def get_host_index(node_name):
    return int(node_name.split("-")[1])


@pytest.fixture
def cluster(create_networked_cluster):
    node_counts = {"meta": 3, "store": HOST_COUNT, "gateway": 3}
    host_indexes = {f"{role}-{index}": index for role, count in node_counts.items() for index in range(count)}
    cluster = create_networked_cluster(host_indexes, HOST_COUNT)
    create_volumes(cluster)
    return cluster


@pytest.fixture
def network(cluster):
    return cluster.network


def start_host_clients(cluster, network, host_index, *options):
    administrator_prefix, cluster.command_prefix = cluster.command_prefix, network.hosts[host_index].command_prefix
    clients = start_clients(cluster, f"gateway-{host_index}", *options)
    cluster.command_prefix = administrator_prefix
    return clients


def test_minority_refuses_and_recovers_while_majority_continues(cluster, network):
    minority_index = get_host_index(cluster.get_leader("files"))
    minority_clients = start_host_clients(cluster, network, minority_index, "--io-timeout", 8)
    waiting_clients = start_host_clients(cluster, network, minority_index, *WAIT_FOREVER)
    majority_clients = start_host_clients(cluster, network, (minority_index + 1) % 3, *WAIT_FOREVER)
    workload = Workload(cluster, majority_clients + minority_clients + waiting_clients)
    majority_path, minority_path = (clients[0].path / "texture" for clients in (majority_clients, minority_clients))
    majority_path.write_text("old")
    # A file that has been unmodified for this long is read under a lease.
    for _ in range(12):
        assert minority_path.read_text() == "old"
        time.sleep(0.5)

    network.partition([minority_index])
    partition_time = time.monotonic()
    majority_path.write_text("new")
    for access in (minority_path.read_text, minority_path.stat, lambda: minority_path.write_text("minority")):
        with pytest.raises(OSError) as error:
            access()
        assert error.value.errno == errno.EIO
    time.sleep(max(0, partition_time + PARTITION_SECONDS - time.monotonic()))
    wait_until(lambda: count_log_lines(cluster, "fencing silent node"), "the minority's gateway is fenced", TIMEOUT)
    workload.wait_for_progress(majority_clients)
    minority_calls = [call for call in workload.recorder.list_calls(partition_time + LEASE_TERM_SECONDS)
                      if call.client not in majority_clients]
    assert minority_calls and not any(call.is_successful for call in minority_calls)

    network.heal()
    workload.wait_for_progress()
    cluster.wait_until_healthy(TIMEOUT)
    assert minority_path.read_text() == "new"
    workload.verify(allows_errors=True)
    assert all(call.is_successful for call in workload.recorder.list_calls() if call.client not in minority_clients)
    wait_until_consistent(cluster)


def test_partition_that_follows_the_leader(cluster, network):
    clients = [start_host_clients(cluster, network, index, *WAIT_FOREVER) for index in range(3)]
    workload = Workload(cluster, sum(clients, []))
    for volume in ["files", "disk", None] * (10 if IS_LONG_RUN else 1):
        isolated_index = get_host_index(cluster.get_leader(volume))
        network.partition([isolated_index])
        workload.wait_for_progress(sum(clients[:isolated_index] + clients[isolated_index + 1:], []))
        network.heal()
        workload.wait_for_progress()
    workload.verify()
