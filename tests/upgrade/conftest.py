"""These tests run the previous release beside this build. `make test-upgrade` builds it, and runs them."""

import os
import sys
from pathlib import Path

import pytest

sys.path += [str(Path(__file__).parents[1] / name) for name in ("fault", "integration")]
pytest.register_assert_rewrite("workload", "upgrade_support")


@pytest.fixture
def old_release(fuse):
    """A command prefix that runs the previous release in place of this build."""
    if "ROWAN_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("ROWAN_PREVIOUS_BINARY is not set")
    return ["bash", "-c", 'exec -a "$0" "$ROWAN_PREVIOUS_BINARY" "$@"']


@pytest.fixture
def create_old_cluster(create_cluster, old_release):
    """As `create_cluster`. Its commands and new clients are the old release's too, until `command_prefix` changes."""
    clusters = []

    def create(*options):
        cluster = create_cluster(is_started=False)
        clusters.append(cluster)
        cluster.command_prefix = old_release
        cluster.run("cluster", "up", cluster.directory, "--set", "cache_size=128M", *options)
        return cluster

    yield create
    # The harness finds only the processes of this build by itself.
    for cluster in clusters:
        cluster.kill_nodes(*filter(cluster.find_pid, cluster.list_nodes()))
