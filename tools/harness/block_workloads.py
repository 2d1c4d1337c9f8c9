"""fio workloads on a block device, in an order in which the writes fragment it. fio does not check the data."""

import json
import subprocess
from collections.abc import Iterator
from typing import Any

VOLUME_MIB = 2048
FILL_WORKLOAD = "1 MiB fill, depth 16"
WORKLOADS = {
    FILL_WORKLOAD: "--rw=write --bs=1m --iodepth=16",
    "4 KiB read, depth 1": "--rw=randread --bs=4k",
    "4 KiB read, 8 x 32": "--rw=randread --bs=4k --numjobs=8 --iodepth=32",
    "1 MiB read, depth 16": "--rw=read --bs=1m --iodepth=16",
    "4 KiB write, depth 1": "--rw=randwrite --bs=4k",
    "4 KiB write, 8 x 32": "--rw=randwrite --bs=4k --numjobs=8 --iodepth=32",
    "16 KiB, 91% reads, Zipf, 8 x 16":
        "--rw=randrw --rwmixread=91 --bs=16k --random_distribution=zipf:0.99 --numjobs=8 --iodepth=16",
    "1 MiB write, depth 16": "--rw=write --bs=1m --iodepth=16",
    "1 MiB write, depth 1": "--rw=write --bs=1m",
}


def run_fio(fio_command: list[str], size: str, options: str, duration: float) -> Any:
    """Returns the report of the job, which runs for `duration` seconds, or once over `size` if that is 0."""
    time_options = ["--time_based", f"--runtime={round(duration * 1000)}ms"] if duration else []
    # Options before --name are global, and the engine's own must follow --ioengine.
    output = subprocess.run([*fio_command, "--name=job", "--output-format=json", "--group_reporting", "--thread",
                             f"--size={size}", "--lat_percentiles=1", "--norandommap", "--randrepeat=0",
                             "--refill_buffers", *time_options, *options.split()],
                            check=True, stdout=subprocess.PIPE, text=True).stdout
    # The engine prints lines of its own around the report.
    return json.JSONDecoder().raw_decode(output[output.index("{"):])[0]["jobs"][0]


def run_block_workloads(fio_command: list[str], size: str, duration: float) -> Iterator[dict[str, Any]]:
    """The latencies of a mixed workload are those of its reads."""
    for name, options in WORKLOADS.items():
        job = run_fio(fio_command, size, options, 0 if name == FILL_WORKLOAD else duration)
        percentiles = job["read" if job["read"]["total_ios"] else "write"]["lat_ns"]["percentile"]
        yield {"workload": name, "operations_per_second": job["read"]["iops"] + job["write"]["iops"],
               "latency_ms": {"p50": percentiles["50.000000"] / 1e6, "p99": percentiles["99.000000"] / 1e6},
               "errors": job["error"]}
