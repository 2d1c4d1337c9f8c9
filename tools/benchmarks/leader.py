"""Measures one volume's leader under the queries and commits of many gateways, without payload.

It needs `ninja -C build/release leader_benchmark`. Every answer is checked, also for freshness. The cluster is below
$TMPDIR. For each phase it prints the rates, the latencies, and the CPU time of the leader's and a follower's threads.
"""

import argparse
import json
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from benchmarks.standard import start_cluster
from harness import Cluster
from harness.processes import ROWAN_BINARY
from wait_report import format_waits, read_waits

# The farm's peak: queries per second, mutations per second, and the cycle of mutations (see leader_benchmark.cc).
PHASES = {
    "mix": (1_500_000, 250_000, "cfcfw"),
    "queries": (1_500_000, 0, ""),
    "mutations": (0, 250_000, "cfcfw"),
    "overwrites": (0, 150_000, "w"),
    "creates": (0, 100_000, "c"),
    "shared-directory": (0, 100_000, "c"),
}


def read_thread_seconds(pid: int) -> dict[str, float]:
    """Returns the CPU time of the process's threads, summed by name without a final number."""
    seconds: dict[str, float] = defaultdict(float)
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"-?\d+$", "", (thread / "comm").read_text().strip())
            seconds[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue
    return seconds


def describe_threads(before: dict[str, float], after: dict[str, float], seconds: float, operation_count: int) -> str:
    used = {name: total - before.get(name, 0) for name, total in sorted(after.items())}
    return ", ".join(f"{name} {value / seconds:.2f} cores ({1e6 * value / operation_count:.2f} us/op)"
                     for name, value in used.items() if value / seconds >= 0.01)


def run_phase(driver: "subprocess.Popen[str]", pids: dict[str, int], http_address: str | None, name: str,
              phase: dict[str, Any]) -> None:
    """With the leader's `http_address`, it also prints where the requests have waited."""
    assert driver.stdin and driver.stdout
    initial_waits = read_waits(http_address) if http_address else Counter()
    initial_seconds = {role: read_thread_seconds(pid) for role, pid in pids.items()}
    start_time = time.monotonic()
    print(json.dumps(phase), file=driver.stdin, flush=True)
    line = driver.stdout.readline()
    if not line:
        sys.exit(f"leader_benchmark failed in the phase {name}")
    seconds = time.monotonic() - start_time
    results = json.loads(line)
    query_latencies, commit_latencies = ("/".join(f"{value:.1f}" for value in results[f"{kind}_milliseconds"])
                                         for kind in ("query", "commit"))
    print(f"{name}: {results['query_count'] / seconds:.0f} queries/s, {results['mutation_count'] / seconds:.0f} "
          f"mutations/s, {results['lease_count'] / seconds:.0f} leases/s; p50/p99/max of validations "
          f"{query_latencies} ms, of commits {commit_latencies} ms")
    operation_count = max(1, results["query_count"] + results["mutation_count"])
    for role, pid in pids.items():
        threads = describe_threads(initial_seconds[role], read_thread_seconds(pid), seconds, operation_count)
        print(f"  {role}: {threads}", flush=True)
    if http_address:
        print(format_waits(read_waits(http_address) - initial_waits, seconds), flush=True)


def get_term(cluster: Cluster, shard: str) -> int:
    return int(next(group["term"] for group in cluster.try_json("status")["groups"] if group["name"] == shard))


def run_phases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    volume = cluster.run_json("volume", "create", "show", "--redundancy", "copies")
    shard = cluster.run_json("volume", "list")[0]["shard"]
    leader = cluster.get_leader("show")
    follower = next(name for name in cluster.list_nodes("meta") if name != leader)
    pids = {"leader": cluster.get_pid(leader), "follower": cluster.get_pid(follower)}
    addresses = {node["name"]: node.get("http_address") for node in cluster.try_json("status")["nodes"]}
    initial_term = get_term(cluster, shard)
    command = [arguments.program, cluster.config, shard.removeprefix("shard-"), volume["id"], arguments.threads,
               arguments.gateways, arguments.files]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        for index, name in enumerate(["fill", *arguments.phases]):
            if arguments.kill_leader and index == len(arguments.phases):
                del pids["leader"]
                threading.Timer(arguments.duration / 2, cluster.kill_nodes, [leader]).start()
            query_rate, mutation_rate, mutations = PHASES.get(name, (0, 0, ""))
            http_address = addresses[leader] if arguments.waits and "leader" in pids else None
            run_phase(driver, pids, http_address, name, {
                "seconds": arguments.duration, "query_rate": query_rate * arguments.load,
                "mutation_rate": mutation_rate * arguments.load, "query_batch": arguments.query_batch,
                "commit_batch": arguments.commit_batch, "mutations": mutations, "skew": arguments.skew,
                "shares_directory": name == "shared-directory", "holds_leases": arguments.leases})
            if arguments.snapshots:
                cluster.run("snapshot", "create", "show", f"after-{name}-{time.monotonic_ns()}")
    if election_count := get_term(cluster, shard) - initial_term:
        print(f"{election_count} elections: the leader and the follower may have changed roles")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="*", default=["queries", "mutations", "mix"], help=", ".join(PHASES))
    parser.add_argument("--load", type=float, default=1, help="the offered rates, as a fraction of the farm's peak")
    parser.add_argument("--duration", type=float, default=10, help="seconds per phase")
    parser.add_argument("--files", type=int, default=200_000, help="files that are queried and overwritten")
    parser.add_argument("--skew", type=float, default=3, help="1 is uniform; with 3, 1%% of the files get 22%%")
    parser.add_argument("--gateways", type=int, default=120)
    parser.add_argument("--threads", type=int, default=4, help="threads that simulate the gateways")
    parser.add_argument("--query-batch", type=int, default=128)
    parser.add_argument("--commit-batch", type=int, default=32)
    parser.add_argument("--leases", action="store_true", help="the gateways hold leases, but still send every query")
    parser.add_argument("--snapshots", action="store_true", help="take a snapshot after each phase")
    parser.add_argument("--kill-leader", action="store_true",
                        help="in the middle of the last phase, whose longest latencies are then the stall")
    parser.add_argument("--waits", action="store_true", help="print where the requests wait at the leader")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the nodes")
    parser.add_argument("--program", default=Path(ROWAN_BINARY).parent / "tests/leader_benchmark")
    arguments = parser.parse_args()
    if unknown_phases := set(arguments.phases) - set(PHASES):
        parser.error(f"unknown phases: {', '.join(sorted(unknown_phases))}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Polling would count as work. The objects do not exist, so they cannot be recoded.
    # `max_workers` is the default of a meta server that has 16 cores to itself.
    settings = {"cache_size": "8G", "polling": "false", "meta.recoding_age": "10h", "max_workers": "8",
                "http_address": "127.0.0.1:0"}
    settings.update(setting.split("=", 1) for setting in arguments.set)
    options = [f"--set={key}={value}" for key, value in settings.items()]
    with start_cluster("--stores", "3", "--gateways", "1", "--sites", "0", *options) as cluster:
        run_phases(cluster, arguments)
