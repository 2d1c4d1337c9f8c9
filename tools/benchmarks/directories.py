"""Times `tree usage` and `tree quota` on a large volume, and the count of its clone beside another volume's requests.

Every total is checked. The volume gets `--sequences` imports of 100 shots with 100 small files each.
"""

import argparse
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmarks.standard import start_cluster
from harness import Cluster

SHOT_COUNT, FILES_PER_SHOT = 100, 100
FILE_BYTES = 10


def time_command(cluster: Cluster, *arguments: object) -> Any:
    """Prints the range of 9 runs, and returns the last result."""
    milliseconds = []
    for _ in range(9):
        start_time = time.monotonic()
        result = cluster.run_json(*arguments)
        milliseconds.append(1000 * (time.monotonic() - start_time))
    print(f"{' '.join(map(str, arguments))}: median {statistics.median(milliseconds):.0f} ms "
          f"({min(milliseconds):.0f} to {max(milliseconds):.0f})")
    return result


def format_latencies(seconds: list[float]) -> str:
    percentiles = statistics.quantiles(seconds, n=100)
    return f"p50 {1000 * percentiles[49]:.1f} ms, p99 {1000 * percentiles[98]:.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sequences", type=int, default=100)
    sequence_count = parser.parse_args().sequences
    file_count = sequence_count * SHOT_COUNT * FILES_PER_SHOT
    with start_cluster("--stores", "3", "--gateways", "1", "--sites", "0") as cluster:
        source = cluster.root / "sequence"
        for shot_index in range(SHOT_COUNT):
            (source / f"shot-{shot_index}").mkdir(parents=True)
            for file_index in range(FILES_PER_SHOT):
                (source / f"shot-{shot_index}" / str(file_index)).write_bytes(bytes(FILE_BYTES))
        cluster.run("volume", "create", "shots")
        # A clone is in the shard of its source.
        cluster.run("volume", "clone", "shots", "neighbor")
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda index: cluster.run("import", source, f"shots:sequence-{index}"),
                              range(sequence_count)))
        for path in ("shots:", cluster.mount("shots").path):
            usage = time_command(cluster, "tree", "usage", path)
            assert (usage["files"], usage["bytes"]) == (file_count, file_count * FILE_BYTES)
        assert len(time_command(cluster, "tree", "usage", "shots:", "--depth", 2)["children"]) == sequence_count
        time_command(cluster, "tree", "quota", "shots:", "1T")

        neighbor = cluster.mount("neighbor").path

        def time_request() -> float:
            start_time = time.monotonic()
            os.statvfs(neighbor)
            return time.monotonic() - start_time

        def wait_for_count() -> float:
            start_time = time.monotonic()
            cluster.run("volume", "clone", "shots", "clone")
            while (clone_usage := cluster.run_json("tree", "usage", "clone:"))["is_counting"]:
                pass
            assert clone_usage["files"] == file_count
            return time.monotonic() - start_time

        print(f"statfs of another volume of the shard: {format_latencies([time_request() for _ in range(2000)])}")
        with ThreadPoolExecutor(1) as executor:
            count_seconds = executor.submit(wait_for_count)
            latencies = [time_request(), time_request()]
            while not count_seconds.done():
                latencies.append(time_request())
        print(f"count of a clone of {file_count} files: {count_seconds.result():.1f} s; "
              f"meanwhile {format_latencies(latencies)}")
