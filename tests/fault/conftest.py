"""Fixtures of the fault tests, all of which mount volumes and need no site."""

import pytest

pytest.register_assert_rewrite("workload")


@pytest.fixture
def create_cluster(create_cluster, fuse):
    return lambda *options, **keywords: create_cluster("--sites", 0, *options, **keywords)
