"""Drives a local cluster of real processes through the `rowan` command, for the demo, the benchmarks and the tests."""

import os

from harness.cluster import Client, Cluster
from harness.processes import ROWAN_BINARY, CommandError, run_rowan, stop_process, wait_until
from harness.recorder import Recorder

__all__ = ["ROWAN_BINARY", "Client", "Cluster", "CommandError", "Recorder", "run_rowan", "stop_process", "wait_until"]

# The harness's users publish plain writes once they are complete. tests/integration/test_default_release.py removes it.
os.environ.setdefault("ROWAN_ALLOW_UNCOMMITTED", "1")
