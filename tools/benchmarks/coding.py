"""Compares erasure coding with three copies on new local clusters, and prints one line per figure.

The clusters are below $TMPDIR, which needs about 30 GiB. The designs are "copies", "coded" (the default of a volume)
and "coded-later", in which gateways write three copies and the shards recode them within seconds.
"""

import argparse
import json
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from benchmarks.standard import HOST_COUNT, start_cluster
from harness import Cluster, run_rowan, wait_until
from harness.block_workloads import run_fio
from harness.network import count_tcp_bytes

KIB = 1 << 10
MIB = 1 << 20
REDUNDANCIES = {"copies": "copies", "coded": "auto"}
LATER_OPTIONS = ["--set", "gateway.min_coded_size=1G", "--set", "meta.recoding_age=1s"]


@contextmanager
def start_with_volumes(arguments: argparse.Namespace, *options: str, size: str = "") -> Iterator[Cluster]:
    """Yields a cluster with one volume for each of REDUNDANCIES, which are block volumes if `size` is set."""
    with start_cluster(*options, *arguments.cluster_options) as cluster:
        for name, redundancy in REDUNDANCIES.items():
            cluster.run("volume", "create", name, "--redundancy", redundancy, *(["--block", size] if size else []))
        yield cluster


def run_nbd_job(uri: str, size: str, options: str, seconds: float = 0) -> Any:
    return run_fio(["fio", "--ioengine=nbd", f"--uri={uri}"], size, options, seconds)


def write_file(path: Path, size: int, call_size: int) -> None:
    generator = random.Random(path.name)
    with path.open("wb", buffering=0) as file:
        for _ in range(size // call_size):
            file.write(generator.randbytes(call_size))


def verify_file(path: Path, size: int, call_size: int) -> None:
    generator = random.Random(path.name)
    with path.open("rb", buffering=MIB) as file:
        if any(file.read(call_size) != generator.randbytes(call_size) for _ in range(size // call_size)):
            raise SystemExit(f"{path} has wrong bytes")


def measure_space(arguments: argparse.Namespace) -> None:
    for store_count, call_size, size in [(7, 256 * KIB, 512 * MIB), (7, 8 * KIB, 64 * MIB), (11, 8 * KIB, 64 * MIB)]:
        with start_cluster("--stores", str(store_count), "--sites=0", "--gateways=1") as cluster:
            cluster.run("volume", "create", "files")
            path = cluster.mount("files").path / "frame"
            initial_bytes = cluster.measure_disk_bytes("store")
            write_file(path, size, call_size)
            cluster.run("snapshot", "create", "files", "kept")
            sent_bytes = count_tcp_bytes("bytes_sent", cluster.get_pid("gateway-0"))
            figures = [f"gateway sent {sent_bytes / size:.2f}x"]
            for seconds in [0] if call_size > 8 * KIB else [0, 80]:
                time.sleep(seconds)
                disk_bytes = cluster.measure_disk_bytes("store") - initial_bytes
                figures.append(f"disk {disk_bytes / size:.2f}x after {seconds} s")
            verify_file(path, size, call_size)
            print(f"{store_count} stores, {call_size // KIB} KiB calls: {', '.join(figures)}", flush=True)


def measure_streams(arguments: argparse.Namespace) -> None:
    with start_with_volumes(arguments, "--sites=0", size="16G") as cluster:
        uris = {name: cluster.serve_nbd(name).uri for name in REDUNDANCIES}
        for call_size in arguments.write_sizes:
            for depth in (1, 16):
                options = f"--rw=write --bs={call_size} --iodepth={depth}"
                rates = {name: run_nbd_job(uri, "16G", options, arguments.duration / 4)["write"]["bw_bytes"] / MIB
                         for name, uri in uris.items()}
                print(f"{call_size} writes at depth {depth}, MiB/s:",
                      ", ".join(f"{name} {rate:.0f}" for name, rate in rates.items()), flush=True)


def measure_wave(arguments: argparse.Namespace) -> None:
    for designs in (list(REDUNDANCIES), ["coded-later"]):
        with start_with_volumes(arguments, *(LATER_OPTIONS if "coded-later" in designs else [])) as cluster:
            asset_directories = publish_assets(cluster, arguments)
            for design in designs:
                print(f"Wave, {design}:",
                      run_wave(cluster, asset_directories, design.removesuffix("-later"), arguments), flush=True)


def publish_assets(cluster: Cluster, arguments: argparse.Namespace) -> list[Path]:
    cluster.run("volume", "create", "assets")
    run_rowan("bench", "assets", cluster.mount("assets").path, 1, *arguments.assets_options)
    cluster.run("release", "publish", "assets")
    return [cluster.mount_release("assets").path / "releases/1/assets" for _ in range(HOST_COUNT)]


def run_wave(cluster: Cluster, asset_directories: list[Path], volume: str, arguments: argparse.Namespace) -> str:
    gateways = cluster.list_nodes("gateway")
    mounts = [cluster.mount(volume, "--gateway", gateways[index % len(gateways)], *arguments.mount_options)
              for index in range(HOST_COUNT)]
    os.sync()
    report = json.loads(run_rowan(
        "bench", "render", "--json", "--duration", arguments.duration, "--cluster-directory", cluster.directory,
        *(f"--assets={path}" for path in asset_directories), *(f"--shots={mount.path}" for mount in mounts)).stdout)
    for mount in mounts:
        mount.stop()
    return (f"{report['tasks_per_second']:.0f} tasks/s, CPU {report['cpu_ms_per_task']['machine']:.0f} ms per task, "
            f"task p99 {report['task_ms']['p99']:.0f} ms")


def measure_reads(arguments: argparse.Namespace) -> None:
    """The gateway's cache is far smaller than the volume. The stores' page caches stay warm."""
    with start_with_volumes(arguments, "--sites=0", "--set", "cache_size=16M", size="512M") as cluster:
        uris = {name: cluster.serve_nbd(name).uri for name in REDUNDANCIES}
        for uri in uris.values():
            run_nbd_job(uri, "512M", "--rw=write --bs=256k")
        for condition in ("healthy", "a store down"):
            for name, uri in uris.items():
                job = run_nbd_job(uri, "512M", "--rw=randread --bs=32k --blockalign=4k", arguments.duration / 4)
                percentiles = job["read"]["lat_ns"]["percentile"]
                print(f"Cold 32 KiB read, {condition}, {name}: p50 {percentiles['50.000000'] / 1e6:.2f} ms, "
                      f"p99 {percentiles['99.000000'] / 1e6:.2f} ms", flush=True)
            with suppress(ProcessLookupError):
                cluster.kill_nodes("store-0")


def measure_stalls(arguments: argparse.Namespace) -> None:
    with start_with_volumes(arguments, "--sites=0", "--set", "cache_size=16M", size="512M") as cluster:
        uri = cluster.serve_nbd("coded").uri
        run_nbd_job(uri, "512M", "--rw=write --bs=1m --iodepth=16")
        for name, signal_number in [("no fault", 0), ("paused", signal.SIGSTOP), ("killed", signal.SIGKILL)]:
            cluster.resume_node("store-0")
            cluster.wait_until_healthy()
            threading.Timer(1, os.kill, (cluster.get_pid("store-0"), signal_number)).start()
            job = run_nbd_job(uri, "512M", "--rw=randrw --bs=256k --iodepth=8", 1 + arguments.duration / 2)
            stall = max(job[direction]["lat_ns"]["max"] for direction in ("read", "write"))
            print(f"Longest 256 KiB call, store {name}: {stall / 1e6:.0f} ms, {job['error']} errors", flush=True)


def list_stores(cluster: Cluster) -> list[Any]:
    return [node for node in cluster.try_json("status")["nodes"] if node["role"] == "store"]


def measure_repair(arguments: argparse.Namespace) -> None:
    for name in REDUNDANCIES:
        with start_with_volumes(arguments, "--sites=0", size="2G") as cluster:
            run_nbd_job(cluster.serve_nbd(name).uri, "2G", "--rw=write --bs=1m --iodepth=16")
            used_bytes = list_stores(cluster)[0]["used_bytes"]
            cluster.kill_nodes("store-0")
            cluster.wipe_node("store-0")
            start_time = time.monotonic()
            cluster.start_node("store-0")
            cluster.wait_until_healthy()
            print(f"Refill of a wiped store, {name}: {used_bytes // MIB} MiB at "
                  f"{used_bytes / MIB / (time.monotonic() - start_time):.0f} MiB/s", flush=True)


def add_servers(cluster: Cluster, disk_count: int) -> None:
    for index, capacity in enumerate(["4G", "8G", "16G"]):
        for server in range(12):
            # The first disks of three servers are the original stores.
            names = [f"store-{server}-{disk}" for disk in range(index, disk_count, 3) if disk or server >= 3]
            cluster.run("node", "add", "store", *names, f"--failure-domain=store-{server}",
                        "--set", f"store.capacity={capacity}", "--set", "cache_size=16M")


def print_fill_until_stable(cluster: Cluster, label: str) -> None:
    """Prints the range of the stores' fills after each change, and returns once they have been constant for 45 s."""
    start_time = change_time = time.monotonic()
    previous_fills: list[float] = []
    while time.monotonic() < change_time + 45:
        stores = list_stores(cluster)
        used_bytes = sum(node["used_bytes"] for node in stores)
        mean_fill = used_bytes / sum(node["capacity_bytes"] for node in stores)
        fills = [node["used_bytes"] / node["capacity_bytes"] / mean_fill for node in stores]
        if fills != previous_fills:
            previous_fills, change_time = fills, time.monotonic()
            print(f"Fill of {len(stores)} stores, {label}, after {change_time - start_time:.0f} s: "
                  f"{min(fills):.2f} to {max(fills):.2f} of even, {used_bytes // MIB} MiB used", flush=True)
        time.sleep(5)


def measure_growth(arguments: argparse.Namespace) -> None:
    """Grows 3 stores into 12 servers with disks of three sizes. All data is written before that."""
    size = 50 * MIB * arguments.disks
    for name in arguments.designs:
        with start_with_volumes(arguments, "--stores=3", "--sites=0", "--set", "store.capacity=4G",
                                "--set", "cache_size=16M") as cluster:
            path = cluster.mount(name).path / "old"
            write_file(path, size, 256 * KIB)
            add_servers(cluster, arguments.disks)
            wait_until(lambda: all(node.get("capacity_bytes") for node in list_stores(cluster)), "stores report", 300)
            print_fill_until_stable(cluster, name)
            verify_file(path, size, 256 * KIB)


def main() -> None:
    measurements = {"space": measure_space, "streams": measure_streams, "wave": measure_wave, "reads": measure_reads,
                    "stalls": measure_stalls, "repair": measure_repair, "growth": measure_growth}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=measurements, default=measurements, help="default: all")
    parser.add_argument("--duration", type=int, default=20, metavar="SECONDS",
                        help="of a wave; other timed workloads take a part of it (default: 20)")
    parser.add_argument("--disks", type=int, default=20, metavar="COUNT", help="per server after growth (default: 20)")
    parser.add_argument("--designs", nargs="+", choices=REDUNDANCIES, default=REDUNDANCIES, help="of the growth")
    parser.add_argument("--write-sizes", nargs="+", default=["256k", "1m"], metavar="SIZE", help="of the streams")
    for name, command in [("cluster", "cluster up"), ("assets", "bench assets"), ("mount", "mount")]:
        parser.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                            help=f"more options for `rowan {command}`, as in --{name}-options='--NAME VALUE'")
    arguments = parser.parse_args()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in arguments.only:
        measurements[name](arguments)
