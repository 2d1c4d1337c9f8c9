"""Kills, pauses or starves one node of a local cluster at 70% of its sustained rate.

Latency counts from an operation's scheduled arrival, so it includes any backlog. A stall is the longest latency.
"""

import argparse
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from benchmarks.overload import add_aging_argument, measure_sustained_rate, run_load, start_cluster
from harness import Cluster, wait_until

LOAD_OPTIONS = ("--threads=6", "--sessions=48", "--size=2G")
LOAD_FRACTION = 0.7
ROLES = ["meta", "follower", "gateway", "store"]
FAULTS = ["kill", "pause", "starve"]
# In seconds since the start of the measurement.
FAULT_TIME = 2
RECOVERY_TIME = FAULT_TIME + 5
END_TIME = RECOVERY_TIME + 2


def inject_fault(cluster: Cluster, name: str, fault: str, load: "Future[Any]") -> None:
    """Returns after `load` has ended, with the node running again."""
    if fault == "kill":
        cluster.kill_nodes(name)
        load.result()
        cluster.start_node(name)
        return
    while not load.done():
        cluster.pause_node(name)
        load.result() if fault == "pause" else time.sleep(0.4)
        cluster.resume_node(name)
        time.sleep(0.02)


def get_worst_p99(intervals: list[Any]) -> float:
    return float(max(interval[kind]["p99"] for interval in intervals for kind in ("read_ms", "write_ms")))


def measure_fault(cluster: Cluster, name: str, fault: str, rate: int) -> str:
    start_time = int(time.time() + 2.5)
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load, cluster, *LOAD_OPTIONS, f"--rate={rate}", "--warmup=1",
                               f"--duration={END_TIME}", f"--start-at={start_time}")
        time.sleep(start_time + 1 + FAULT_TIME - time.time())
        inject_fault(cluster, name, fault, load)
    report = load.result()
    timeline = report["timeline"]
    return (f"{fault} {name}: stall {max(report['read_ms']['max'], report['write_ms']['max']):.0f} ms, "
            f"p99 before {get_worst_p99(timeline[:FAULT_TIME]):.0f} ms, "
            f"after 5 s {get_worst_p99(timeline[RECOVERY_TIME:]):.0f} ms, "
            f"{report['errors']} errors, {report['wrong_answers']} wrong")


def is_leadership_balanced(cluster: Cluster) -> bool:
    groups = cluster.try_json("status").get("groups", [])
    return {group["leader"] for group in groups if group["name"] != "catalog"} == set(cluster.list_nodes("meta"))


def choose_node(cluster: Cluster, role: str) -> str:
    """The role "meta" is the leader of the loaded shard, and "follower" another of its members."""
    leader = cluster.get_leader("bench-load-0")
    return {"meta": leader, "follower": max(set(cluster.list_nodes("meta")) - {leader})}.get(role, f"{role}-0")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--rate", type=int, help="operations per second (default: 70%% of the sustained rate)")
    add_aging_argument(parser)
    arguments = parser.parse_args()
    with start_cluster(arguments.gateways) as cluster:
        sustained_rate = measure_sustained_rate(cluster, arguments.aging, *LOAD_OPTIONS, "--depth=4096")
        rate = arguments.rate or int(LOAD_FRACTION * sustained_rate)
        for role in arguments.roles:
            for fault in arguments.faults:
                cluster.wait_until_healthy()
                wait_until(lambda: is_leadership_balanced(cluster), "each meta server leads a shard")
                print(f"{role}: {measure_fault(cluster, choose_node(cluster, role), fault, rate)}", flush=True)
