"""Archives and recalls a volume between two classes of stores, alone and beside a render wave.

Both classes share the disk of $TMPDIR, which needs about ten times --size-mib. The disk's rate is that of one
sequential writer per store, each of which syncs every MiB.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from benchmarks.coding import MIB, publish_assets, verify_file, write_file
from benchmarks.standard import HOST_COUNT, start_cluster
from harness import Cluster, wait_until

STORE_COUNT = 7
OVERHEAD = 1.5  # Of 4+2.


def get_cold_bytes(cluster: Cluster) -> int:
    return sum(row["bytes"] for row in cluster.run_json("volume", "usage", "--classes", "show")[1:])


def measure_disk_rate(directory: Path, size: int) -> float:
    """Returns bytes per second."""
    os.sync()
    paths = [directory / f"raw-{index}" for index in range(STORE_COUNT)]
    block_count = int(size * OVERHEAD / STORE_COUNT / MIB)
    start_time = time.monotonic()
    writers = [subprocess.Popen(["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={block_count}",
                                 "oflag=direct,dsync", "status=none"]) for path in paths]
    if any([writer.wait() for writer in writers]):
        raise SystemExit(f"cannot write to {directory}")
    seconds = time.monotonic() - start_time
    for path in paths:
        path.unlink()
    return STORE_COUNT * block_count * MIB / seconds


def archive(cluster: Cluster, size: int) -> float:
    """Returns the bytes per second since the first bytes moved."""
    cluster.run("volume", "set", "show", "--cold-class", "hdd", "--cold-after", "0")
    first_bytes = wait_until(lambda: get_cold_bytes(cluster), "the first bytes have moved", 600)
    start_time = time.monotonic()
    wait_until(lambda: get_cold_bytes(cluster) == size, "all bytes have moved", 600)
    return (size - first_bytes) / (time.monotonic() - start_time)


def recall(cluster: Cluster) -> float:
    """Returns bytes per second."""
    start_time = time.monotonic()
    report = json.loads(cluster.run("--json", "volume", "recall", "show", timeout=600).stdout)
    return int(report["recalled_bytes"]) / (time.monotonic() - start_time)


def measure_rates(cluster: Cluster, size: int, arguments: argparse.Namespace) -> None:
    for _ in range(arguments.rounds):
        disk_rate = measure_disk_rate(cluster.root, size)
        figures = [f"{name} {rate / MIB:.0f} MiB/s ({rate * OVERHEAD / disk_rate:.0%} of the disk)"
                   for name, rate in (("archive", archive(cluster, size)), ("recall", recall(cluster)))]
        print(f"Disk {disk_rate / MIB:.0f} MiB/s, {', '.join(figures)}", flush=True)


def measure_waves(cluster: Cluster, size: int, arguments: argparse.Namespace) -> None:
    asset_directories = publish_assets(cluster, arguments)
    cluster.run("volume", "create", "shots")
    shot_directories = [cluster.mount("shots").path for _ in range(HOST_COUNT)]

    def run_wave(name: str, *command: str) -> None:
        os.sync()
        wave = cluster.spawn("bench", "render", "--json", "--duration", arguments.duration, *arguments.render_options,
                             *(f"--assets={path}" for path in asset_directories),
                             *(f"--shots={path}" for path in shot_directories))
        time.sleep(1)
        initial_bytes = get_cold_bytes(cluster)
        mover = cluster.spawn(*command) if command else None
        time.sleep(arguments.duration - 2)
        rate = abs(get_cold_bytes(cluster) - initial_bytes) / (arguments.duration - 2)
        print(f"Wave {name}: {summarize_wave(wave.communicate()[0])}; {rate / MIB:.0f} MiB/s moved", flush=True)
        if mover and mover.wait():
            raise SystemExit(f"{command} has failed")

    run_wave("for warm-up")
    for _ in range(arguments.rounds):
        run_wave("alone")
        run_wave("beside archiving", "volume", "set", "show", "--cold-class", "hdd", "--cold-after", "0")
        wait_until(lambda: get_cold_bytes(cluster) == size, "all bytes have moved", 600)
        time.sleep(arguments.pause)
        run_wave("alone")
        run_wave("beside a recall", "volume", "recall", "show")
        time.sleep(arguments.pause)


def summarize_wave(output: bytes) -> str:
    report = json.loads(output)
    return f"{report['tasks_per_second']:.0f} tasks/s, p99 {report['task_ms']['p99']:.0f} ms"


def main() -> None:
    measurements = {"rates": measure_rates, "waves": measure_waves}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=measurements, default=measurements, help="default: all")
    parser.add_argument("--size-mib", type=int, default=2048, metavar="SIZE", help="of the volume (default: 2048)")
    parser.add_argument("--rounds", type=int, default=3, metavar="COUNT", help="default: 3")
    parser.add_argument("--duration", type=int, default=10, metavar="SECONDS", help="of a wave (default: 10)")
    parser.add_argument("--pause", type=int, default=5, metavar="SECONDS",
                        help="for the deletion of the old copies, after a move (default: 5)")
    for name, command in [("cluster", "cluster up"), ("assets", "bench assets"), ("render", "bench render")]:
        parser.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                            help=f"more options for `rowan {command}`, as in --{name}-options='--NAME VALUE'")
    arguments = parser.parse_args()
    # Unwinds like Ctrl-C, so that the cluster is destroyed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    size = arguments.size_mib * MIB
    with start_cluster(f"--stores={STORE_COUNT}", *arguments.cluster_options) as cluster:
        cluster.run("node", "add", "store", *(f"hdd-{index}" for index in range(STORE_COUNT)), "--set",
                    "store.class=hdd")
        wait_until(lambda: "4+2" in str(cluster.run_json("status")["storage_classes"][1]), "the class is coded")
        cluster.run("volume", "create", "show")
        path = cluster.mount("show").path / "frames"
        write_file(path, size, MIB)
        for name in arguments.only:
            measurements[name](cluster, size, arguments)
        verify_file(cluster.mount("show").path / path.name, size, MIB)
