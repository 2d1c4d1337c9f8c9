"""Runs the peak load on a local cluster for minutes, and compares the last fifth of the run with the first tenth.

The load is `rowan bench load`, which checks every answer. A row is printed for each interval as it ends, and the table
is repeated with the clients' latencies at the end. Exits with 1 if an operation failed or an answer was wrong.

Columns: CPU time and context switches are those of the servers, per operation. `log/B` is the bytes that the stores
append to their logs per byte written. `disk/B` is the same for all bytes that the kernel charges to the servers,
and `device/B` for all that the block device gets from any process. Both are 0 with --in-memory. `space` is the stores'
disk usage over the size of the volumes.
"""

import argparse
import collections
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from benchmarks import standard
from harness import Cluster

MIB = 2**20
BLOCK_BYTES = 4096
SECTOR_BYTES = 512
ROLES = ("gateway", "store", "meta")
KEPT_SNAPSHOT_COUNT = 2
SESSION_OPEN_SECONDS = 3
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# Counters that are summed over the nodes of a role, as ROLE.NAME, and the monotonic `time`.
Sample = dict[str, float]
Row = dict[str, str]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, description in [
        ("--duration", 600, "seconds of load, in ten intervals"),
        ("--rate", 0, "offered operations per second; 0 is a closed loop"),
        ("--depth", standard.LOAD_OPTIONS["--depth"], "operations in flight in a closed loop"),
        ("--reads-per-write", 10.0, "0 is only writes"),
        ("--volumes", 1, "number of volumes"),
        ("--size-mib", 2048, "size of all volumes together"),
        ("--capacity-ratio", 10.0, "capacity of all stores together over --size-mib"),
        ("--cache-ratio", 0.5, "cache of all gateways together over --size-mib"),
        ("--snapshot-interval", 60, "seconds between snapshots, of which two are kept; 0 takes none"),
        ("--gateways", standard.LOAD_GATEWAY_COUNT, "number of gateways"),
        ("--stores", standard.LOAD_STORE_COUNT, "number of stores"),
    ]:
        parser.add_argument(name, type=type(default), default=default, help=f"{description} (default: {default})")
    parser.add_argument("--in-memory", action="store_true", help="keep the cluster in /dev/shm instead of $TMPDIR")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node")
    parser.add_argument("--load-options", type=str.split, default=[], help="more options for `rowan bench load`")
    parser.add_argument("--metric", action="append", default=[], metavar="ROLE.NAME",
                        help="one more column, such as store.store_puts_total; a total is shown per second")
    parser.add_argument("--after", metavar="COMMAND", help="a shell command to run on the aged cluster ($ROWAN_CONFIG)")
    parser.add_argument("--output", type=Path, help="write all samples and the load's report to this JSON file")
    arguments = parser.parse_args()
    if arguments.duration <= 0 or arguments.duration % 10:
        parser.error(f"--duration {arguments.duration} is not a positive multiple of 10")
    return arguments


def limit_gateway_caches(cluster: Cluster, cache_mib: int) -> None:
    """Restarts the cluster, because `cluster up --set` would also limit the meta servers' caches."""
    cluster.stop()
    for name in cluster.list_nodes("gateway"):
        path = cluster.get_node_directory(name) / "node.toml"
        if "cache_size" not in (config_text := path.read_text()):
            path.write_text(config_text.replace("http_address", f'cache_size = "{cache_mib}M"\nhttp_address', 1))
    cluster.start()


def read_process_counters(pid: int) -> Sample:
    directory = Path(f"/proc/{pid}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    switch_count = 0
    for path in directory.glob("task/*/status"):
        with suppress(OSError):
            switch_count += sum(map(int, re.findall(r"ctxt_switches:\s+(\d+)", path.read_text())))
    return {"cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), "switches": switch_count,
            "device_bytes": int(re.findall(r"^write_bytes: (\d+)", (directory / "io").read_text(), re.MULTILINE)[0])}


def take_sample(cluster: Cluster, nodes: list[Any]) -> Sample:
    sample: Sample = collections.defaultdict(float, time=time.monotonic())
    for node in nodes:
        with HTTP_OPENER.open(f"http://{node['http_address']}/metrics", timeout=30) as response:
            metrics = re.findall(r"^rowan_(\w+)(?:\{.*\})? (\S+)$", response.read().decode(), re.MULTILINE)
        for name, value in [*metrics, *read_process_counters(cluster.get_pid(node["name"])).items()]:
            sample[f"{node['role']}.{name}"] += float(value)
    sample["store.disk_bytes"] = cluster.measure_disk_bytes("store")
    device = cluster.directory.stat().st_dev
    with suppress(FileNotFoundError):
        fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        sample["device.written_bytes"] = int(fields[6]) * SECTOR_BYTES
    return sample


def format_server_cells(arguments: argparse.Namespace, first: Sample, last: Sample) -> Row:
    def get_rate(key: str) -> float:
        return (last[key] - first[key]) / (last["time"] - first["time"])

    read_rate, write_rate = get_rate("gateway.gateway_reads_total"), get_rate("gateway.gateway_writes_total")
    operation_rate, byte_rate = max(1, read_rate + write_rate), max(1, write_rate) * BLOCK_BYTES
    cpu_microseconds = {role: 1e6 * get_rate(f"{role}.cpu_seconds") / operation_rate for role in ROLES}
    return {"reads/s": f"{read_rate:.0f}", "writes/s": f"{write_rate:.0f}",
            "CPU us": f"{sum(cpu_microseconds.values()):.1f}",
            **{role: f"{value:.1f}" for role, value in cpu_microseconds.items()},
            "switches": f"{sum(get_rate(f'{role}.switches') for role in ROLES) / operation_rate:.2f}",
            "log/B": f"{get_rate('store.object_log_written_bytes_total') / byte_rate:.1f}",
            "disk/B": f"{sum(get_rate(f'{role}.device_bytes') for role in ROLES) / byte_rate:.1f}",
            "device/B": f"{get_rate('device.written_bytes') / byte_rate:.1f}",
            "space": f"{last['store.disk_bytes'] / (arguments.size_mib * MIB):.1f}",
            **{key: f"{get_rate(key) if key.endswith('_total') else last[key]:.0f}" for key in arguments.metric}}


def format_client_cells(timeline: list[Any]) -> Row:
    """Rates count verified operations. A percentile is the median of that percentile over the seconds of `timeline`."""
    row = {}
    for kind in ("read", "write"):
        row[f"{kind}s/s"] = f"{statistics.mean(second[f'{kind}s'] for second in timeline):.0f}"
        p50, p99, maximum = ([second[f"{kind}_ms"][key] for second in timeline] for key in ("p50", "p99", "max"))
        row[f"{kind} p50/p99/max ms"] = f"{statistics.median(p50):.2f}/{statistics.median(p99):.1f}/{max(maximum):.0f}"
    return {**row, "failures": str(sum(second["failures"] for second in timeline))}


def print_row(row: Row, with_header: bool) -> None:
    for cells in (list(row), list(row.values()))[not with_header:]:
        print("  ".join(cell.rjust(len(name)) for name, cell in zip(row, cells)), flush=True)


def rotate_snapshots(cluster: Cluster, volume_count: int, snapshot_number: int) -> None:
    for index in range(volume_count):
        cluster.run("snapshot", "create", f"bench-load-{index}", f"s{snapshot_number}")
        if snapshot_number > KEPT_SNAPSHOT_COUNT:
            # Without --purge, a deleted snapshot keeps its space for a day.
            cluster.run("snapshot", "delete", "--purge", "--yes", f"bench-load-{index}",
                        f"s{snapshot_number - KEPT_SNAPSHOT_COUNT}")


def run_load(cluster: Cluster, arguments: argparse.Namespace) -> tuple[list[Sample], Any]:
    """Returns the samples at the 11 boundaries of the intervals, and the report of `rowan bench load`."""
    thread_count = max(1, arguments.gateways * 3 // 4)
    options = {"--warmup": 0, "--volumes": arguments.volumes, "--size": f"{arguments.size_mib // arguments.volumes}M",
               "--threads": thread_count, "--sessions": thread_count * arguments.gateways}
    command = ["--json", "bench", "load", *standard.merge_options(options, arguments.load_options)]
    cluster.run(*command, "--duration=0", timeout=standard.COMMAND_TIMEOUT)
    nodes = cluster.run_json("status")["nodes"]
    start_time = int(time.time()) + SESSION_OPEN_SECONDS
    load = cluster.spawn(*command, f"--duration={arguments.duration}", f"--start-at={start_time}",
                         f"--reads-per-write={arguments.reads_per_write}",
                         f"--rate={arguments.rate}" if arguments.rate else f"--depth={arguments.depth}")
    samples: list[Sample] = []
    rotations: list[Future[None]] = []
    with ThreadPoolExecutor(max_workers=1) as executor:
        for second in range(arguments.duration + 1):
            time.sleep(max(0, start_time + second - time.time()))
            if second % (arguments.duration // 10) == 0:
                samples.append(take_sample(cluster, nodes))
                if second > 0:
                    print_row({"until s": str(second), **format_server_cells(arguments, samples[-2], samples[-1])},
                              with_header=len(samples) == 2)
            if arguments.snapshot_interval and 0 < second < arguments.duration:
                snapshot_number, remainder = divmod(second, arguments.snapshot_interval)
                if remainder == 0:
                    rotations.append(executor.submit(rotate_snapshots, cluster, arguments.volumes, snapshot_number))
    for rotation in rotations:
        rotation.result()
    output, errors = load.communicate(timeout=standard.COMMAND_TIMEOUT)
    return samples, standard.parse_report("Sustained load", output.decode(), errors.decode())


def print_summary(arguments: argparse.Namespace, samples: list[Sample], report: Any) -> None:
    def format_row(first_index: int, last_index: int) -> Row:
        start, end = (index * arguments.duration // 10 for index in (first_index, last_index))
        return {"seconds": f"{start}-{end}",
                **format_server_cells(arguments, samples[first_index], samples[last_index]),
                **format_client_cells(report["timeline"][start:end])}

    print()
    for index in range(10):
        print_row(format_row(index, index + 1), with_header=index == 0)
    first, sustained = format_row(0, 1), format_row(8, 10)
    print("\nThe first tenth, and sustained:")
    print_row(first, with_header=True)
    print_row(sustained, with_header=False)
    first_rate, sustained_rate = (int(row["reads/s"]) + int(row["writes/s"]) for row in (first, sustained))
    print(f"Sustained: {sustained_rate / max(1, first_rate):.0%} of the first rate; {report['errors']} errors, "
          f"{report['wrong_answers']} wrong answers, {report['dropped_arrivals']} dropped arrivals, "
          f"{report['steal_cores']:.1f} cores stolen", *report["first_errors"][:2], *report["first_wrong_answers"][:2],
          sep="\n", flush=True)


def main() -> int:
    arguments = parse_arguments()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.in_memory:
        tempfile.tempdir = "/dev/shm"
    capacity_mib = round(arguments.capacity_ratio * arguments.size_mib / arguments.stores)
    settings = ["http_address=127.0.0.1:0", f"store.capacity={capacity_mib}M", *arguments.set]
    with standard.start_cluster(f"--gateways={arguments.gateways}", f"--stores={arguments.stores}", "--sites=0",
                                *(f"--set={setting}" for setting in settings)) as cluster:
        limit_gateway_caches(cluster, round(arguments.cache_ratio * arguments.size_mib / arguments.gateways))
        print(f"Cluster: {cluster.directory}", flush=True)
        samples, report = run_load(cluster, arguments)
        print_summary(arguments, samples, report)
        if arguments.output:
            arguments.output.write_text(json.dumps({"samples": samples, "report": report}))
        if arguments.after:
            environment = {**os.environ, "ROWAN_CONFIG": str(cluster.config)}
            subprocess.run(arguments.after, shell=True, check=True, env=environment)
    return 1 if report["errors"] or report["wrong_answers"] else 0
