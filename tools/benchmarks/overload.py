"""Measures a local cluster above its peak load, with thousands of connections, and with short calls beside streams.

Each line of the output is one measurement. The load is `rowan bench load`, which checks every answer.
"""

import argparse
import json
import os
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from benchmarks import standard
from harness import Cluster, CommandError, wait_until

CORES = sorted(os.sched_getaffinity(0))
LIGHT_HOST = ("--size=2G", "--threads=1", "--sessions=1", "--rate=200")


@contextmanager
def start_cluster(gateway_count: int) -> Iterator[Cluster]:
    """Raises CommandError at the end if a node has logged a crash, or has ended without one."""
    options = (f"--gateways={gateway_count}", "--stores=5", "--sites=0", "--set", "cache_size=128M")
    with standard.start_cluster(*options) as cluster:
        yield cluster
        for name in cluster.list_nodes():
            if not cluster.find_pid(name):
                raise CommandError("\n".join([f"{name} has ended after logging:", *cluster.read_logs()[name][-20:]]))


def run_load(cluster: Cluster, *options: object) -> Any:
    result = cluster.run("--json", "bench", "load", *options, check=False, timeout=600)
    if not result.stdout:
        raise RuntimeError(f"`rowan bench load` failed: {result.stderr}")
    return {**json.loads(result.stdout), "departure_count": result.stderr.count(" leaving ")}


def get_rate(report: Any) -> int:
    return int(report["reads_per_second"] + report["writes_per_second"])


def format_report(report: Any) -> str:
    return (f"{get_rate(report)}/s, read p50/p99 {report['read_ms']['p50']:.1f}/{report['read_ms']['p99']:.1f} ms, "
            f"{report['errors']} errors, {report['wrong_answers']} wrong")


def measure_sustained_rate(cluster: Cluster, seconds: int, *options: object) -> int:
    """Returns the rate in the last third of a closed loop. A new cluster is faster, until its compaction starts."""
    report = run_load(cluster, *options, "--warmup=0", f"--duration={seconds}")
    rates = [interval["reads"] + interval["writes"] for interval in report["timeline"]]
    rate = int(statistics.mean(rates[2 * seconds // 3:]))
    print(f"closed loop: {format_report(report)}; sustained {rate}/s; thousands/s in each 5 s:",
          *(round(statistics.mean(rates[index:index + 5]) / 1000) for index in range(0, len(rates), 5)), flush=True)
    return rate


def add_aging_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--aging", type=int, default=60,
                        help="seconds of the closed loop that finds the sustained rate (default: 60)")


def measure_overload(arguments: argparse.Namespace) -> Iterator[str]:
    thread_count = max(2, arguments.gateways)
    duration = f"--duration={arguments.duration}"
    heavy = ("--size=2G", f"--threads={thread_count}", f"--sessions={thread_count * arguments.gateways}")
    with start_cluster(arguments.gateways) as cluster, ThreadPoolExecutor() as executor:
        rate = measure_sustained_rate(cluster, arguments.aging, *heavy, f"--depth={512 * arguments.gateways}")
        yield f"light host, idle: {format_report(run_load(cluster, duration, *LIGHT_HOST))}"
        for factor in (2, 10):
            light = executor.submit(run_load, cluster, duration, *LIGHT_HOST)
            report = run_load(cluster, duration, *heavy, f"--rate={factor * rate}")
            yield (f"{factor}x: {get_rate(report) / rate:.0%} of the sustained rate, {format_report(report)}, "
                   f"{report['departure_count']} sessions left a slow gateway")
            yield f"light host, {factor}x: {format_report(light.result())}"


def measure_connections(arguments: argparse.Namespace) -> Iterator[str]:
    """All servers move to one core once the sessions are open."""
    count: int = arguments.connections
    with start_cluster(3) as cluster, ThreadPoolExecutor() as executor:
        run_load(cluster, "--size=256M", "--duration=0", "--warmup=0")
        load = executor.submit(run_load, cluster, "--size=256M", f"--sessions={count}", f"--depth={4 * count}",
                               "--connection-per-session", "--threads=4", f"--duration={4 * arguments.duration}")
        wait_until(lambda: int(cluster.run_json("volume", "show", "bench-load-0")["session_count"]) >= count)
        for name in cluster.list_nodes():
            for thread in Path(f"/proc/{cluster.get_pid(name)}/task").iterdir():
                os.sched_setaffinity(int(thread.name), CORES[-1:])
        report = load.result()
        yield f"{count} connections on one core: {format_report(report)}"
        yield f"reads in each second: {[interval['reads'] for interval in report['timeline']]}"


def measure_appends(path: Path, duration: float) -> str:
    latencies = []
    with path.open("ab", buffering=0) as log:
        end_time = time.monotonic() + duration
        while (start_time := time.monotonic()) < end_time:
            log.write(b"frame done\n")
            latencies.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.002)
    return f"p50/p99 {statistics.median(latencies):.2f}/{statistics.quantiles(latencies, n=100)[-1]:.2f} ms"


def measure_streams(arguments: argparse.Namespace) -> Iterator[str]:
    with start_cluster(1) as cluster:
        cluster.run("volume", "create", "shots")
        mount = cluster.mount("shots").path
        yield f"append, idle: {measure_appends(mount / 'log', 2)}"
        command = ["fio", "--name=stream", f"--directory={mount}", "--rw=write", "--bs=1M", "--size=32M", "--numjobs=8",
                   "--fallocate=none", "--time_based", f"--runtime={arguments.duration}", "--group_reporting",
                   "--output-format=json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as streams:
            time.sleep(1)
            latency = measure_appends(mount / "log", arguments.duration - 1)
            rate = json.loads(streams.communicate()[0])["jobs"][0]["write"]["bw"] / 1024
        yield f"append beside eight streams of {rate:.0f} MiB/s in total: {latency}"


def main() -> None:
    measurements = {"overload": measure_overload, "connections": measure_connections, "streams": measure_streams}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=measurements, default=list(measurements))
    parser.add_argument("--duration", type=int, default=4, help="seconds of each measurement (default: 4)")
    parser.add_argument("--gateways", type=int, default=max(1, len(CORES) // 5))
    add_aging_argument(parser)
    parser.add_argument("--connections", type=int, default=3000)
    arguments = parser.parse_args()
    for name in arguments.only:
        for line in measurements[name](arguments):
            print(line, flush=True)
