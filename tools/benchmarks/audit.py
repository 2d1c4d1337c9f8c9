"""Times `rowan volume audit` on a local cluster, with 100,000 and with 1,000,000 records."""

import argparse
import os
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.operations import report_duration
from harness import ROWAN_BINARY, Cluster

MOUNT_COUNT = 4
WRITER_COUNT = 100


def add_records(directory: Path, record_count: int) -> None:
    directory.mkdir(parents=True)
    with (directory / "beauty.1001.exr").open("wb") as file:
        for index in range(record_count):
            os.fchmod(file.fileno(), 0o700 | index % 2)


def measure_listings(cluster: Cluster, record_count: int) -> None:
    volume = f"shots-{record_count}"
    cluster.run("volume", "create", volume)
    roots = [cluster.mount(volume).path for _ in range(MOUNT_COUNT)]
    directories = [roots[index % MOUNT_COUNT] / f"shot{index:03}/lighting/renders/v012"
                   for index in range(WRITER_COUNT)]
    with ProcessPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(add_records, directories, [record_count // WRITER_COUNT] * WRITER_COUNT))
    line_count = cluster.run("volume", "audit", volume).stdout.count("\n")
    if line_count != 1 + record_count:
        raise RuntimeError(f"the listing has {line_count} lines for {record_count} records")
    for options in ("", "--json", "--path shot007", "--since 1ms"):
        command = [str(ROWAN_BINARY), "--config", str(cluster.config), "volume", "audit", volume, *options.split()]
        report_duration(f"volume audit {options}, {record_count} records",
                        lambda: subprocess.run(command, stdout=subprocess.DEVNULL, check=True))


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 0)
        for record_count in (100_000, 1_000_000):
            measure_listings(cluster, record_count)
    finally:
        cluster.destroy()
