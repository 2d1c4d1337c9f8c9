"""Nodes whose standard error is a pipe that nobody reads, as under a stalled journald."""

import contextlib
import os

import pytest


def fill_standard_error(process):
    # A description of its own, so that O_NONBLOCK does not apply to the writes of `process`.
    descriptor = os.open(f"/proc/self/fd/{process.stderr.fileno()}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")
    os.close(descriptor)


@pytest.mark.xfail(reason="spec-8: `serve` writes its log without a timeout", raises=AssertionError)
def test_meta_servers_work_while_their_logs_are_stalled(create_cluster):
    cluster = create_cluster("--stores", 3, "--gateways", 1)
    names = cluster.list_nodes("meta")
    cluster.kill_nodes(*names)
    servers = [cluster.spawn("serve", cluster.get_node_directory(name) / "node.toml") for name in names]
    cluster.wait_until_healthy()
    for server in servers:
        fill_standard_error(server)
    # The catalog's leader logs each administrative action.
    for volume in ("first", "second", "third"):
        result = cluster.run("volume", "create", volume, check=False)
        assert result.returncode == 0, result.stderr
