"""Paused and fenced gateways."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import wait_until
from workload import (TIMEOUT, WAIT_FOREVER, Workload, count_log_lines, create_volumes, get_status,
                      start_clients, start_workload, wait_until_consistent)

PAUSE_SECONDS = 30
# Lets a write advance to the paused node. If it is slower than this, the test covers an earlier stage instead.
STAGE_SECONDS = 0.15
# The nodes whose pause holds a write at each stage, from the last stage to the first.
STAGES = {"commit": "meta", "put": "store", "socket": "gateway-0"}
APPENDED_DATA = b"x" * 65536


def pause_gateway_during_appends(cluster, mount, executor):
    """Pauses gateway-0 until it is fenced, with one append at each stage. Returns their futures by stage."""
    files = {stage: os.open(mount.path / stage, os.O_CREAT | os.O_WRONLY | os.O_APPEND) for stage in STAGES}
    appends = {}
    for stage, role in STAGES.items():
        for name in cluster.list_nodes(role):
            cluster.pause_node(name)
        appends[stage] = executor.submit(os.write, files[stage], APPENDED_DATA)
        time.sleep(STAGE_SECONDS)
    for name in cluster.list_nodes("meta") + cluster.list_nodes("store"):
        cluster.resume_node(name)
    time.sleep(PAUSE_SECONDS)
    wait_until(lambda: count_log_lines(cluster, "fencing silent node") >= 2, "both shards fence the gateway", TIMEOUT)
    return files.values(), appends


@pytest.fixture
def executor():
    """Does not wait for its threads, which a failed test may leave blocked until the cluster is destroyed."""
    executor = ThreadPoolExecutor(len(STAGES))
    yield executor
    executor.shutdown(wait=False)


def test_paused_gateway_without_failover_fails_uncommitted_writes(cluster, executor):
    create_volumes(cluster)
    bound_clients = start_clients(cluster, "gateway-0", "--no-failover", *WAIT_FOREVER)
    other_clients = start_clients(cluster, "gateway-1", *WAIT_FOREVER)
    workload = Workload(cluster, bound_clients + other_clients, "--definite-errors", "--threads=4")
    descriptors, appends = pause_gateway_during_appends(cluster, bound_clients[0], executor)
    workload.wait_for_progress(other_clients)
    cluster.resume_node("gateway-0")

    errors = {stage: append.exception(TIMEOUT) for stage, append in appends.items()}
    assert errors["socket"].errno == errors["put"].errno == errno.EIO
    for descriptor in descriptors:
        os.close(descriptor)
    workload.verify(allows_errors=True)
    for stage, error in errors.items():
        assert (other_clients[0].path / stage).read_bytes() == (b"" if error else APPENDED_DATA)
    failed_calls = [call for call in workload.recorder.list_calls() if not call.is_successful]
    assert all(call.kind == "write" and call.client in bound_clients for call in failed_calls)

    def has_no_orphans():
        cluster.run("gc")
        objects = cluster.run_json("fsck", "--quick")
        # Checksums add 0.2% to a copy or fragment, and its header at most 64 bytes.
        expected_bytes = 1.002 * objects["stored_bytes"] + 64 * objects["stored_count"]
        return get_status(cluster)["used_bytes"] <= expected_bytes

    wait_until(has_no_orphans, "the objects of the failed writes are collected", TIMEOUT)


def test_paused_gateway_with_failover_applies_each_write_once(cluster, executor):
    workload = start_workload(cluster)
    descriptors, appends = pause_gateway_during_appends(cluster, workload.mount, executor)
    assert all(append.result(TIMEOUT) == len(APPENDED_DATA) for append in appends.values())
    workload.wait_for_progress()
    cluster.resume_node("gateway-0")
    wait_until(lambda: count_log_lines(cluster, "is fenced", "gateway-0"), "the gateway learns of its fence", TIMEOUT)
    for descriptor in descriptors:
        os.close(descriptor)
    workload.verify()
    for stage in STAGES:
        assert (workload.mount.path / stage).read_bytes() == APPENDED_DATA


def test_short_pause_does_not_replay_a_write_over_a_later_one(cluster):
    workload = start_workload(cluster)
    observer = cluster.mount("files", "--gateway", "gateway-0", "--no-failover", *WAIT_FOREVER)
    for index in range(4):
        # A new client starts on gateway-0 again. The later write comes from it or from another client in turn.
        writer = cluster.mount("files", "--gateway", "gateway-0", *WAIT_FOREVER)
        name = f"replay-{index}"
        (writer.path / name).write_bytes(b"initial")
        later_writer = writer if index % 2 else workload.clients[2]
        with ExitStack() as stack:
            files = [stack.enter_context(open(client.path / name, "r+b", buffering=0))
                     for client in (writer, later_writer)]
            cluster.pause_node("gateway-0")
            files[0].write(b"earlier")
            files[1].write(b"current")
            cluster.resume_node("gateway-0")
            # This write follows the stale one through the gateway.
            (observer.path / "barrier").write_bytes(b"x")
            assert (observer.path / name).read_bytes() == b"current"
    workload.verify()
    assert [(workload.mount.path / f"replay-{index}").read_bytes() for index in range(4)] == [b"current"] * 4


def test_fenced_gateway_commits_nothing_until_unfenced(cluster):
    create_volumes(cluster)
    bound_clients = start_clients(cluster, "gateway-0", "--no-failover", *WAIT_FOREVER)
    other_clients = start_clients(cluster, "gateway-0", *WAIT_FOREVER)
    workload = Workload(cluster, bound_clients + other_clients, "--definite-errors")
    cluster.run("gateway", "fence", "gateway-0")
    fence_time = time.monotonic()

    def list_bound_writes():
        return [call for call in workload.recorder.list_calls(fence_time)
                if call.kind == "write" and call.client in bound_clients]

    wait_until(lambda: len({call.client.path for call in list_bound_writes()}) == 2, "both clients write", TIMEOUT)
    # The fence outlasts the gateway's process and the shard's leader.
    names = ["gateway-0", cluster.get_leader("files")]
    cluster.kill_nodes(*names)
    workload.wait_for_progress(other_clients)
    for name in names:
        cluster.start_node(name)
    write_count = len(list_bound_writes())
    wait_until(lambda: len(list_bound_writes()) >= write_count + 10, "more writes are refused", TIMEOUT)
    assert not any(call.is_successful for call in list_bound_writes())

    cluster.run("gateway", "unfence", "gateway-0")
    workload.verify(allows_errors=True)
    assert all(call.is_successful for call in workload.recorder.list_calls() if call.client in other_clients)
    wait_until_consistent(cluster)
