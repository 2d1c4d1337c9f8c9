"""A short run of the soak test, with one fault for each of the five promises, and one for the supervisor."""

import math

import pytest

from harness.network import supports_namespaces
from soak.local_run import RunOptions, run_locally


def test_promises_hold_through_a_short_series_of_faults(fuse, tmp_path):
    if not supports_namespaces():
        pytest.skip("network namespaces need root")
    schedule = ["kill_node_of_each_role", "isolate_minority", "fence_gateway", "pause_node", "wipe_disks",
                "kill_mount_server"]
    assert run_locally(tmp_path, RunOptions(schedule, duration=math.inf, seed=1))
