"""Measures publishing to many sites and reading releases on a host, on new local clusters, and prints a Markdown table.

Every release is read back and compared. `host` needs `ninja -C build/release path_benchmark`. The clusters are below
$TMPDIR, which needs about 15 GiB for the largest tree.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.standard import start_cluster
from harness import ROWAN_BINARY, Cluster, wait_until
from harness.network import count_tcp_bytes

FILES_PER_DIRECTORY = 100
CHANGED_FILE_COUNT = 100
CHANGED_FILE_BYTES = 256 * 1024
BLOCK_VOLUME_BYTES = 16 * 2**20
COMMAND_TIMEOUT = 3600

Samples = dict[str, list[float]]


def get_file_path(index: int) -> str:
    directory_index = index // FILES_PER_DIRECTORY
    return f"{directory_index // FILES_PER_DIRECTORY}/{directory_index}/{index}"


def import_tree(cluster: Cluster, file_count: int, file_bytes: int) -> Path:
    """Creates the volume "assets", and returns the local tree that it is a copy of."""
    tree = cluster.root / "local/releases/1/assets"

    def create_directory(first_index: int) -> None:
        (tree / get_file_path(first_index)).parent.mkdir(parents=True, exist_ok=True)
        for index in range(first_index, min(first_index + FILES_PER_DIRECTORY, file_count)):
            if file_bytes:
                (tree / get_file_path(index)).write_bytes(os.urandom(file_bytes))
            else:
                os.mknod(f"{tree}/{get_file_path(index)}")

    for first_index in range(0, file_count, FILES_PER_DIRECTORY):
        create_directory(first_index)
    cluster.run("volume", "create", "assets")
    cluster.run("import", tree, "assets", timeout=COMMAND_TIMEOUT)
    return tree


def change_files(source: Path, file_count: int) -> dict[str, bytes]:
    contents = {get_file_path(index): os.urandom(CHANGED_FILE_BYTES)
                for index in random.sample(range(file_count), CHANGED_FILE_COUNT)}
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(Path.write_bytes, [source / path for path in contents], contents.values()))
    return contents


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments, timeout=COMMAND_TIMEOUT)
    return time.monotonic() - start_time


def count_store_bytes(cluster: Cluster) -> int:
    return count_tcp_bytes("bytes_sent", *map(cluster.get_pid, cluster.list_nodes("store")))


def wait_until_staged(cluster: Cluster) -> None:
    wait_until(lambda: all(site["staged"] and site["live"]
                           for site in cluster.run_json("release", "status")[-1]["sites"]),
               "all sites are staged", COMMAND_TIMEOUT)


def check_contents(root: Path, contents: dict[str, bytes]) -> None:
    for path, content in contents.items():
        if (root / path).read_bytes() != content:
            sys.exit(f"wrong answer: {root / path} differs from what was published")


def measure_publish(samples: Samples, file_count: int, site_count: int, run_count: int, has_faults: bool) -> None:
    with start_cluster("--sites", str(site_count)) as cluster:
        import_tree(cluster, file_count, 0)
        start_time = time.monotonic()
        cluster.run("release", "publish", "assets", timeout=COMMAND_TIMEOUT)
        wait_until_staged(cluster)
        samples[f"First release of {file_count:,} files, s"].append(time.monotonic() - start_time)
        source = cluster.mount("assets").path
        host = cluster.mount_release("assets", "--site", f"site-{site_count - 1}").path / "current/assets"
        name = f"{CHANGED_FILE_COUNT} of {file_count:,} files"
        for number in range(2, run_count + 2):
            contents = change_files(source, file_count)
            store_bytes = count_store_bytes(cluster)
            samples[f"Publish {name}, s"].append(time_command(cluster, "release", "publish", "assets"))
            samples[f"Store bytes per changed byte, {name}"].append(
                (count_store_bytes(cluster) - store_bytes) / (CHANGED_FILE_COUNT * CHANGED_FILE_BYTES))
            check_contents(host, contents)
            samples[f"Diff {name}, s"].append(time_command(cluster, "release", "diff", "assets", number - 1, number))
        # site-0 is one of the two sites that read from the stores.
        for fault in ["killed", "paused"] * run_count * has_faults:
            contents = change_files(source, file_count)
            if fault == "killed":
                cluster.kill_nodes("site-0")
            else:
                cluster.pause_node("site-0")
            samples[f"Publish {name}, one site just {fault}, s"].append(
                time_command(cluster, "release", "publish", "assets"))
            check_contents(host, contents)
            (cluster.start_node if fault == "killed" else cluster.resume_node)("site-0")
            wait_until_staged(cluster)


def measure_block_volume(samples: Samples, run_count: int) -> None:
    """Each run overwrites every block about five times, in random order."""
    with start_cluster() as cluster:
        cluster.run("volume", "create", "disk", "--block", BLOCK_VOLUME_BYTES)
        server = cluster.serve_nbd("disk")
        for _ in range(run_count):
            subprocess.run(["fio", "--name=overwrite", "--ioengine=nbd", f"--uri={server.uri}", "--rw=randwrite",
                            "--bs=4k", "--iodepth=128", "--norandommap", "--randrepeat=0",
                            f"--size={BLOCK_VOLUME_BYTES}", f"--io_size={5 * BLOCK_VOLUME_BYTES}"],
                           check=True, stdout=subprocess.DEVNULL)
            # The stores' own counters would include the compactor's reads. These two sites read from the stores.
            pids = [cluster.get_pid(site) for site in ("site-0", "site-1")]
            initial_bytes = count_tcp_bytes("bytes_received", *pids)
            cluster.run("release", "publish", "disk")
            samples["Store bytes per changed byte, overwritten block volume"].append(
                (count_tcp_bytes("bytes_received", *pids) - initial_bytes) / BLOCK_VOLUME_BYTES)


def measure_host(samples: Samples, run_count: int) -> None:
    file_count = 2000
    with start_cluster() as cluster:
        tree = import_tree(cluster, file_count, 64 * 1024)
        cluster.run("release", "publish", "assets")
        client = cluster.mount_release("assets")
        current = client.path / "current/assets"
        program = ROWAN_BINARY.parent / "tests/path_benchmark"
        commands: dict[str, list[str | Path]] = {
            "local": [program, tree / "0/0"],
            "releases/N": [program, client.path / "releases/1/assets/0/0"],
            "current": [program, current / "0/0"]}
        for name, command in list(commands.items()) * run_count:
            for call, microseconds in json.loads(subprocess.check_output(command)).items():
                samples[f"Warm {call}, {name}, µs"].append(microseconds)

        def measure_received_bytes() -> int:
            initial_bytes = count_tcp_bytes("bytes_received", client.get_pid())
            subprocess.run(["diff", "-r", tree, f"{current.resolve()}/"], check=True)
            return count_tcp_bytes("bytes_received", client.get_pid()) - initial_bytes

        measure_received_bytes()
        for cache_size in ["0", "1G"] * run_count:
            cold_client = cluster.mount_release("assets", "--disk-cache-size", cache_size, "--site", "site-0")
            start_time = time.monotonic()
            subprocess.run(["diff", "-r", tree, cold_client.path / "releases/1/assets"], check=True)
            samples[f"Cold read of the whole tree, disk cache size {cache_size}, s"].append(
                time.monotonic() - start_time)
            cold_client.stop()
        source = cluster.mount("assets").path
        for _ in range(run_count):
            for path in change_files(source, file_count):
                shutil.copyfile(source / path, tree / path)
            cluster.run("release", "publish", "assets")
            samples["Host bytes per changed byte, reading the whole tree"].append(
                measure_received_bytes() / (CHANGED_FILE_COUNT * CHANGED_FILE_BYTES))
            client.stop()
            client.start()
            samples["Host MiB for the whole tree after a remount"].append(measure_received_bytes() / 2**20)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=["publish", "block", "host"], default=["publish", "block", "host"])
    parser.add_argument("--files", nargs="+", type=int, default=[10_000, 1_000_000], metavar="COUNT",
                        help="the sizes of the trees; sites fail only under the first (default: 10000 1000000)")
    parser.add_argument("--sites", type=int, default=40, metavar="COUNT", help="(default: 40)")
    parser.add_argument("--runs", type=int, default=3, metavar="COUNT", help="of each measurement (default: 3)")
    arguments = parser.parse_args()
    samples: Samples = defaultdict(list)
    if "publish" in arguments.only:
        for index, file_count in enumerate(arguments.files):
            measure_publish(samples, file_count, arguments.sites, arguments.runs, has_faults=index == 0)
    if "block" in arguments.only:
        measure_block_volume(samples, arguments.runs)
    if "host" in arguments.only:
        measure_host(samples, arguments.runs)
    print("| Measurement | Runs |\n|---|---|")
    for name, values in samples.items():
        print(f"| {name} | {', '.join(f'{value:.3g}' for value in values)} |")
    print(f"\nLoad average at the end: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores.")
