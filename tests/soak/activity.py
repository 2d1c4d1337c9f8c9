"""Totals of the nodes' counters, which show whether a run has used the paths that only some conditions select."""

import re
import subprocess
import sys
from collections import Counter

from soak.local_cluster import HTTP_PORT, LocalCluster

METRIC_PATTERN = re.compile(r'^rowan_(rpc_requests_total\{.*"ReadRelease".*\}|shard_relocated_bytes_total|'
                            r"shard_compaction_behind) (\d+)$", re.MULTILINE)
FETCH_SCRIPT = """import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1], timeout=10)
connection.request("GET", "/metrics")
sys.stdout.buffer.write(connection.getresponse().read())"""


class ActivityMonitor:
    """Each total is a lower bound, because a node's counters restart with it."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.totals: Counter[str] = Counter()
        self._cluster = cluster
        self._last_values: Counter[tuple[int, str]] = Counter()

    def sample_nodes(self) -> None:
        for name in self._cluster.list_nodes("meta") + self._cluster.list_nodes("gateway"):
            command = [*self._cluster.get_command_prefix(name), sys.executable, "-c", FETCH_SCRIPT,
                       f"127.0.0.1:{HTTP_PORT}"]
            for metric, value in METRIC_PATTERN.findall(subprocess.run(command, capture_output=True, text=True).stdout):
                key = (self._cluster.get_pid(name), metric)
                self.totals[metric] += max(int(value) - self._last_values[key], 0)
                self._last_values[key] = int(value)
