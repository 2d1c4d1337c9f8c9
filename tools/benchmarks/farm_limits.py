"""Measures the costs that could grow with the number of hosts, with many real mounts of one local cluster.

Each scenario prints one row per size. Counts of requests are more reliable than times, because the mounts share the
machine. The cluster is below $TMPDIR, and $ROWAN_BINARY selects another build. tests/simulation asserts the counts.
"""

import argparse
import contextlib
import fcntl
import functools
import os
import re
import resource
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.idle import read_cpu_seconds
from benchmarks.standard import start_cluster
from harness import Client, Cluster

SETTLING_SECONDS = 2
REQUEST_PATTERN = re.compile(r'^rowan_rpc_requests_total\{method="(\w+)"\} (\d+)$', re.MULTILINE)
# Keeps the files in the directory argv[1] open until its input ends.
HOLDER_PROGRAM = """import os, sys
descriptors = [os.open(entry.path, os.O_RDONLY) for entry in os.scandir(sys.argv[1])]
print(flush=True)
sys.stdin.read()"""


class Farm:
    """A cluster with one shard, the volumes `show` and `other`, and a growing number of mounts of `show`."""

    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.hosts: list[Client] = []
        for volume in ("show", "other"):
            cluster.run("volume", "create", volume)
        self._http_addresses = [node["http_address"] for node in cluster.run_json("status")["nodes"]
                                if node["role"] == "gateway"]

    def mount(self, volume: str = "show", *options: str) -> Client:
        return self.cluster.mount(volume, "--no-polling", *options)

    def add_hosts(self, total_count: int) -> list[Client]:
        with ThreadPoolExecutor(16) as executor:
            hosts = list(executor.map(lambda _: self.mount(), range(total_count - len(self.hosts))))
        self.hosts += hosts
        return hosts

    def count_requests(self) -> Counter[str]:
        """Returns the requests that the gateways have received, by method."""
        counts: Counter[str] = Counter()
        for address in self._http_addresses:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"http://{address}/metrics", timeout=10) as response:
                for method, count in REQUEST_PATTERN.findall(response.read().decode()):
                    counts[method] += int(count)
        return counts

    def read_gateway_seconds(self) -> float:
        return sum(read_cpu_seconds(self.cluster.get_pid(name)) for name in self.cluster.list_nodes("gateway"))


def format_requests(counts: Counter[str], divisor: float) -> str:
    return ", ".join(f"{method} {count / divisor:.1f}" for method, count in counts.most_common(4)
                     if count / divisor >= 0.05) or "none"


def format_latencies(seconds: list[float]) -> str:
    seconds = sorted(seconds)
    return " / ".join(f"{1000 * seconds[int(share * (len(seconds) - 1))]:.1f}" for share in (0.5, 0.99, 1))


def print_header(*columns: str) -> None:
    print(f"| {' | '.join(columns)} |\n|{'---|' * len(columns)}")


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


@contextlib.contextmanager
def repeat_call(call: Callable[[], object], pause_seconds: float) -> Iterator[list[float]]:
    """Yields the list to which a thread appends the duration of each call."""
    latencies: list[float] = []
    is_stopped = threading.Event()

    def run_calls() -> None:
        while not is_stopped.wait(pause_seconds):
            start_time = time.monotonic()
            call()
            latencies.append(time.monotonic() - start_time)

    with ThreadPoolExecutor(1) as executor:
        calls = executor.submit(run_calls)
        try:
            yield latencies
        finally:
            is_stopped.set()
        calls.result()


def open_for_writing(path: Path, stack: contextlib.ExitStack, flags: int = os.O_WRONLY) -> int:
    descriptor = os.open(path, flags | os.O_CREAT)
    stack.callback(os.close, descriptor)
    return descriptor


def measure_appends(farm: Farm, stack: contextlib.ExitStack, pauses_hosts: bool = False) -> None:
    """One host appends to a log that all others have open, and another writes to another volume."""
    appender = farm.mount("show", *farm.arguments.writer_options)
    log = open_for_writing(appender.path / "log", stack, os.O_WRONLY | os.O_APPEND)
    frame = open_for_writing(farm.mount("other").path / "frame", stack)
    print_header("Watchers", "Append p50 / p99 / max, ms", "Time in appends over 0.3 s", "Gateway CPU per watcher, µs",
                 "Requests per append", "Other volume's write, ms")
    for size in farm.arguments.sizes:
        for host in farm.add_hosts(size):
            stack.enter_context((host.path / "log").open("rb"))
        time.sleep(SETTLING_SECONDS)
        requests, gateway_seconds = farm.count_requests(), farm.read_gateway_seconds()
        with (repeat_call(lambda: os.write(log, b"line\n"), 0) as appends,
              repeat_call(lambda: os.pwrite(frame, b"x", 0), 0.01) as writes):
            for second in range(farm.arguments.duration):
                if pauses_hosts:
                    pid = farm.hosts[second % size].get_pid()
                    os.kill(pid, signal.SIGSTOP)
                    threading.Timer(1.5, os.kill, (pid, signal.SIGCONT)).start()
                time.sleep(1)
        gateway_seconds = farm.read_gateway_seconds() - gateway_seconds
        stalled_share = sum(seconds for seconds in appends if seconds > 0.3) / sum(appends)
        print_row(size, format_latencies(appends), f"{stalled_share:.0%}",
                  f"{1e6 * gateway_seconds / len(appends) / size:.0f}",
                  format_requests(farm.count_requests() - requests, len(appends)), format_latencies(writes))


def measure_paused_watchers(farm: Farm, stack: contextlib.ExitStack) -> None:
    """As `appends`, and each second one watcher is paused for 1.5 s."""
    measure_appends(farm, stack, pauses_hosts=True)


def measure_settling(farm: Farm) -> tuple[float, int]:
    """Returns the seconds until the last query that 2 s without one follow, and the number of queries."""
    start_time = last_query_time = time.monotonic()
    initial_count = count = farm.count_requests()["Query"]
    while time.monotonic() < min(last_query_time + SETTLING_SECONDS, start_time + 30):
        time.sleep(0.1)
        if (new_count := farm.count_requests()["Query"]) != count:
            count, last_query_time = new_count, time.monotonic()
    return last_query_time - start_time, count - initial_count


def measure_open_files(farm: Farm, stack: contextlib.ExitStack) -> None:
    """Idle hosts keep the same files open through a change of a quota and of the leader."""
    cluster, file_count = farm.cluster, farm.arguments.files
    source = cluster.root / "source"
    source.mkdir()
    for index in range(file_count):
        (source / str(index)).write_text("x")
    cluster.run("import", source, "show")
    print_header("Hosts", "Event", "Settled after, s", "Queries per open file", "Then requests per host and second")
    for size in farm.arguments.sizes:
        holders = [stack.enter_context(subprocess.Popen([sys.executable, "-S", "-c", HOLDER_PROGRAM, host.path],
                                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE))
                   for host in farm.add_hosts(size)]
        if not all(holder.stdout and holder.stdout.readline() for holder in holders):
            sys.exit(f"a host could not open its {file_count} files")
        for event in ("quota", "leader stopped", "leader killed"):
            measure_settling(farm)
            leader = cluster.get_leader("show")
            with ThreadPoolExecutor(1) as executor:
                settling = executor.submit(measure_settling, farm)
                if event == "quota":
                    cluster.run("volume", "resize", "other", "--quota", f"{size}G")
                elif event == "leader stopped":
                    cluster.stop_node(leader)
                else:
                    cluster.kill_nodes(leader)
                seconds, query_count = settling.result()
            requests = farm.count_requests()
            time.sleep(SETTLING_SECONDS)
            print_row(size, event, f"{seconds:.1f}", f"{query_count / size / file_count:.1f}",
                      format_requests(farm.count_requests() - requests, size * SETTLING_SECONDS))
            if event != "quota":
                cluster.start_node(leader)
                cluster.wait_until_healthy()


def measure_lock_waiters(farm: Farm, stack: contextlib.ExitStack) -> None:
    """All hosts wait for one flock, and each releases it at once."""
    holder = open_for_writing(farm.mount().path / "lock", stack, os.O_RDWR)

    def acquire_and_release_lock(host: Client) -> None:
        with (host.path / "lock").open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    print_header("Waiters", "Requests per waiter and second", "Handover, ms", "Requests per handover")
    for size in farm.arguments.sizes:
        farm.add_hosts(size)
        fcntl.flock(holder, fcntl.LOCK_EX)
        with ThreadPoolExecutor(size) as executor:
            waits = executor.map(acquire_and_release_lock, farm.hosts)
            time.sleep(SETTLING_SECONDS)
            initial_requests = farm.count_requests()
            time.sleep(farm.arguments.duration)
            requests, start_time = farm.count_requests(), time.monotonic()
            fcntl.flock(holder, fcntl.LOCK_UN)
            list(waits)
        print_row(size, format_requests(requests - initial_requests, size * farm.arguments.duration),
                  f"{1000 * (time.monotonic() - start_time) / size:.1f}",
                  format_requests(farm.count_requests() - requests, size))


def measure_pauses(farm: Farm, stack: contextlib.ExitStack) -> None:
    """Each host writes five times per second, and all gateways are paused once for 0.3 s. It needs --gateways 2."""
    print_header("Hosts", "Probes and lists per host", "Write p50 / p99 / max, ms")
    for size in farm.arguments.sizes:
        farm.add_hosts(size)
        descriptors = [open_for_writing(host.path / f"frame-{index}", stack) for index, host in enumerate(farm.hosts)]
        requests = farm.count_requests()
        with contextlib.ExitStack() as writers:
            latencies = [writers.enter_context(repeat_call(functools.partial(os.pwrite, descriptor, b"x", 0), 0.2))
                         for descriptor in descriptors]
            time.sleep(SETTLING_SECONDS)
            for action in (farm.cluster.pause_node, farm.cluster.resume_node):
                for name in farm.cluster.list_nodes("gateway"):
                    action(name)
                time.sleep(0.3)
            time.sleep(farm.arguments.duration)
        print_row(size, f"{(farm.count_requests() - requests)['ListServers'] / size:.1f}",
                  format_latencies([seconds for host_latencies in latencies for seconds in host_latencies]))


SCENARIOS: dict[str, Callable[[Farm, contextlib.ExitStack], None]] = {
    "appends": measure_appends,
    "paused-watchers": measure_paused_watchers,
    "open-files": measure_open_files,
    "lock-waiters": measure_lock_waiters,
    "pauses": measure_pauses,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="\n".join(f"{name:18}{scenario.__doc__}" for name, scenario in SCENARIOS.items()))
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO", help="default: all")
    parser.add_argument("--sizes", type=int, nargs="+", default=[25, 100, 400], metavar="HOSTS",
                        help="default: 25 100 400")
    parser.add_argument("--gateways", type=int, default=1, metavar="COUNT", help="default: 1")
    parser.add_argument("--files", type=int, default=1000, metavar="COUNT", help="open per host (default: 1000)")
    parser.add_argument("--duration", type=int, default=8, metavar="SECONDS", help="per size (default: 8)")
    parser.add_argument("--writer-options", type=str.split, default=[], metavar="OPTIONS",
                        help="for the appender's mount, as in --writer-options=--write-back")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    arguments.sizes.sort()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    # Polling would count as work.
    settings = ["meta.shards_per_cell=1", "http_address=127.0.0.1:0", "polling=false"]
    for name in arguments.scenarios:
        print(f"\n{name}: {SCENARIOS[name].__doc__}\n")
        with (start_cluster("--stores", "3", "--gateways", str(arguments.gateways), "--sites", "0",
                            *(f"--set={setting}" for setting in settings)) as cluster, contextlib.ExitStack() as stack):
            SCENARIOS[name](Farm(cluster, arguments), stack)
