"""Expected failures: a mount under a resource limit."""

import resource

import pytest

from test_client_limits import check_many_writes_under_limit


@pytest.mark.xfail(reason="stress-13: each request in progress takes 4 MiB of the request file", raises=AssertionError)
def test_mount_survives_many_writes_under_a_file_size_limit(create_cluster):
    check_many_writes_under_limit(create_cluster, resource.RLIMIT_FSIZE)
