"""Measures what applications see when one node fails under load, and how soon the cluster repairs and frees space.

The load is `rowan bench record` through two mounts and two NBD servers, and `rowan bench load` beside it. The stall is
the longest single call that began in the observation period. The history is checked at the end.
"""

import argparse
import json
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Recorder, wait_until

MIB = 1 << 20
SETTLE_SECONDS = 1.0


class StallBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        cluster.run("volume", "create", "files")
        cluster.run("volume", "create", "disk", "--block", "64M")
        self.clients = [start(volume, "--gateway", f"gateway-{index}") for index in range(2)
                        for start, volume in ((cluster.mount, "files"), (cluster.serve_nbd, "disk"))]
        self.recorder = Recorder(cluster, self.clients, "--size=64M", "--interval=20ms")
        cluster.run("bench", "load", "--size=256M", "--duration=0", "--warmup=0")

    def measure_fault(self, find_node: Callable[[], str], signal_number: int | None) -> dict[str, float]:
        """Sends `signal_number`, if any, to the node, and restores the cluster after the observation period."""
        cluster, period = self.cluster, self.arguments.period
        # A restart returns each client to its first-choice gateway.
        for client in self.clients:
            client.stop()
            client.start()
        self.recorder.start()
        load = cluster.spawn("--json", "bench", "load", "--size=256M", f"--rate={self.arguments.rate}", "--warmup=0",
                             f"--duration={period + 2 * SETTLE_SECONDS}")
        start_time = time.monotonic()
        time.sleep(2 * SETTLE_SECONDS)
        node = find_node()
        if signal_number is not None:
            os.kill(cluster.get_pid(node), signal_number)
        time.sleep(period)
        load_report = json.loads(load.communicate()[0])
        if signal_number == signal.SIGKILL:
            cluster.start_node(node)
        cluster.resume_node(node)
        # The node's return is observed too: a meta server takes its leaderships back after 5 s.
        cluster.wait_until_healthy()
        time.sleep(period)
        self.recorder.stop()
        calls = self.recorder.list_calls(start_time)
        return {"stall_ms": 1000 * max(call.end_time - call.start_time for call in calls),
                "load_stall_ms": load_report["longest_stall_ms"],
                "errors": sum(not call.is_successful for call in calls) + load_report["errors"],
                "wrong_answers": load_report["wrong_answers"]}

    def list_faults(self) -> dict[str, tuple[Callable[[], str], int | None]]:
        nodes: dict[str, Callable[[], str]] = {
            "store": lambda: "store-0",
            "gateway": lambda: "gateway-0",
            "meta leader": lambda: self.cluster.get_leader("files"),
            "meta follower": lambda: max(set(self.cluster.list_nodes("meta")) - {self.cluster.get_leader("files")}),
        }
        faults: dict[str, tuple[Callable[[], str], int | None]] = {"no fault": (nodes["store"], None)}
        for name, find_node in nodes.items():
            faults[f"{name} killed"] = (find_node, signal.SIGKILL)
            faults[f"{name} paused"] = (find_node, signal.SIGSTOP)
        return faults


def measure_stalls(cluster: Cluster, arguments: argparse.Namespace) -> None:
    benchmark = StallBenchmark(cluster, arguments)
    print("| Fault | Longest FUSE or NBD call, ms | Longest `bench load` operation, ms | Errors | Wrong answers |")
    print("|---|---|---|---|---|")
    for name, fault in benchmark.list_faults().items():
        if arguments.faults not in name:
            continue
        runs = [benchmark.measure_fault(*fault) for _ in range(arguments.runs)]
        stalls = [", ".join(f"{run[key]:.0f}" for run in runs) for key in ("stall_ms", "load_stall_ms")]
        counts = [str(sum(run[key] for run in runs)) for key in ("errors", "wrong_answers")]
        print(f"| {' | '.join([name, *stalls, *counts])} |", flush=True)
    if violations := benchmark.recorder.find_violations():
        raise SystemExit("\n".join(["the history has violations:", *violations]))


def write_files(cluster: Cluster, mebibyte_count: int) -> list[Path]:
    cluster.run("volume", "create", "files")
    directory = cluster.mount("files").path
    paths = [directory / f"file-{index}" for index in range(mebibyte_count)]
    for path in paths:
        path.write_bytes(os.urandom(MIB))
    return paths


def measure_repair(cluster: Cluster, arguments: argparse.Namespace) -> None:
    write_files(cluster, arguments.size)
    cluster.kill_nodes("store-0")
    start_time = time.monotonic()

    def count_groups_of_dead_store() -> int:
        nodes = cluster.run_json("status")["nodes"]
        return int(next(node["placement_group_count"] for node in nodes if node["name"] == "store-0"))

    def is_repaired() -> bool:
        return not count_groups_of_dead_store() and not cluster.run_json("status")["changing_placement_group_count"]

    initial_count = count_groups_of_dead_store()
    wait_until(lambda: count_groups_of_dead_store() < initial_count, "repair starts", 600)
    print(f"Repair started {time.monotonic() - start_time:.1f} s after the store's loss", end="", flush=True)
    wait_until(is_repaired, "repair ends", 600)
    print(f", and ended after {time.monotonic() - start_time:.1f} s, with {arguments.size} MiB of live data.")


def measure_space(cluster: Cluster, arguments: argparse.Namespace) -> None:
    paths = write_files(cluster, arguments.size)
    kept_paths = paths[::4]
    for path in set(paths) - set(kept_paths):
        path.unlink()
    start_time = time.monotonic()
    ratios = []
    for seconds in (0, 15, 30, 45, 60, 90):
        time.sleep(max(0.0, start_time + seconds - time.monotonic()))
        ratio = cluster.measure_disk_bytes("store") / (len(kept_paths) * MIB)
        ratios.append(f"{ratio:.2f}x after {seconds} s")
    print(f"Disk use per live byte, after deleting 3 of every 4 files: {', '.join(ratios)}.")


def main() -> None:
    measurements = {"stalls": measure_stalls, "repair": measure_repair, "space": measure_space}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=measurements, help="run one measurement instead of all")
    parser.add_argument("--faults", default="", help="inject only the faults whose name contains this text")
    parser.add_argument("--runs", type=int, default=3, help="repetitions of each fault (default: 3)")
    parser.add_argument("--period", type=float, default=7,
                        help="seconds observed after the fault, and again after the node's return (default: 7)")
    parser.add_argument("--rate", type=int, default=10000,
                        help="operations per second of `rowan bench load` (default: 10000)")
    parser.add_argument("--size", type=int, default=1024, help="MiB written for repair and space (default: 1024)")
    arguments = parser.parse_args()
    for name, measure in measurements.items():
        if arguments.only not in (None, name):
            continue
        cluster = Cluster()
        try:
            # Small caches make reads depend on the stores, and one shard makes all volumes depend on one leader.
            cluster.start("--sites=0", "--set", "cache_size=64M", "--set", "meta.shards_per_cell=1")
            measure(cluster, arguments)
        finally:
            cluster.destroy()
