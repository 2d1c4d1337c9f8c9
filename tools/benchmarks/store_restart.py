"""Kills and restarts one of three stores with many objects under load, and prints the latencies of each 5 s.

The objects have one byte each, and come from `object_log_filler`, which `make test` builds. The stores share its files
through hard links, so 50 million objects take 5 GB of $TMPDIR. Those files leave the page cache before the restart.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from benchmarks import standard, sustained
from harness import Cluster

RESTARTED_STORE = "store-0"
INTERVAL_SECONDS = 5
KILL_SECOND, RESTART_SECOND, END_SECOND = 20, 25, 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--objects", type=int, default=50_000_000, help="objects per store (default: %(default)s)")
    parser.add_argument("--rate", type=int, default=22_000, help="operations per second (default: %(default)s)")
    parser.add_argument("--filler", type=Path, help="the path of object_log_filler",
                        default=Path(__file__).parents[2] / "build/release/tests/object_log_filler")
    return parser.parse_args()


def link_or_copy_file(source: str, destination: str) -> None:
    """A store never changes a table file, nor a segment whose objects all stay live."""
    if source.endswith((".sst", ".v1")):
        os.link(source, destination)
    else:
        shutil.copy(source, destination)


def fill_stores(cluster: Cluster, arguments: argparse.Namespace, directory: Path) -> None:
    cluster.run("volume", "create", "filler")
    volume_id = int(cluster.run_json("volume", "list")[0]["id"], 16)
    group_count = cluster.run_json("status")["placement_group_count"]
    cluster.stop()
    directory.mkdir()
    subprocess.run([arguments.filler, directory, str(arguments.objects), str(volume_id), str(group_count)], check=True)
    for name in cluster.list_nodes("store"):
        log_directory = cluster.get_node_directory(name) / "data/objects"
        shutil.rmtree(log_directory)
        shutil.copytree(directory / "objects", log_directory, copy_function=link_or_copy_file)
    cluster.start()
    cluster.wait_until_healthy()


def evict_cached_pages(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with standard.start_cluster("--gateways=2", "--stores=3", "--sites=0", "--set=cache_size=32M") as cluster:
        filler_directory = cluster.directory / "filler"
        fill_stores(cluster, arguments, filler_directory)
        command = ["--json", "bench", "load", "--warmup=0", "--size=256M", "--threads=1"]
        cluster.run(*command, "--duration=0")
        start_time = int(time.time()) + sustained.SESSION_OPEN_SECONDS
        load = cluster.spawn(*command, f"--duration={END_SECOND}", f"--start-at={start_time}",
                             f"--rate={arguments.rate}")
        time.sleep(max(0, start_time + KILL_SECOND - time.time()))
        cluster.kill_nodes(RESTARTED_STORE)
        evict_cached_pages(filler_directory)
        time.sleep(max(0, start_time + RESTART_SECOND - time.time()))
        cluster.start_node(RESTARTED_STORE)
        output, errors = load.communicate(timeout=standard.COMMAND_TIMEOUT)
        report = standard.parse_report("Store restart", output.decode(), errors.decode())
        for second in range(0, END_SECOND, INTERVAL_SECONDS):
            cells = sustained.format_client_cells(report["timeline"][second:second + INTERVAL_SECONDS])
            sustained.print_row({"from s": str(second), **cells}, with_header=second == 0)
        cpu_seconds = sustained.read_process_counters(cluster.get_pid(RESTARTED_STORE))["cpu_seconds"]
        print("Read p99 of each second, in ms:", *(f"{second['read_ms']['p99']:.1f}" for second in report["timeline"]))
        print(f"Killed at {KILL_SECOND} s and restarted at {RESTART_SECOND} s; {cpu_seconds:.1f} s of CPU since then; "
              f"{cluster.measure_disk_bytes('store') / 2**30:.1f} GiB on the stores; "
              f"{report['errors']} errors, {report['wrong_answers']} wrong answers")
    return 1 if report["errors"] or report["wrong_answers"] else 0
