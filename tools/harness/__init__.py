"""Drives a local cluster of real processes through the `rowan` command, for the demo and the tests."""

from harness.cluster import Client, Cluster
from harness.processes import ROWAN_BINARY, CommandError, run_rowan, stop_process, wait_until

__all__ = ["ROWAN_BINARY", "Client", "Cluster", "CommandError", "run_rowan", "stop_process", "wait_until"]
