#!/usr/bin/env python3
"""Prints where requests wait, summed over nodes (docs/monitoring.md#where-requests-wait)."""

import argparse
import math
import re
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

# By stage and the upper bound of a cumulative bucket, in seconds. The bound SUM has the sum of the waits.
Waits = Counter[tuple[str, float]]
SUM = -1.0
SAMPLE = re.compile(r'^rowan_wait_seconds_(?:bucket|sum)\{stage="(\w+)"(?:,le="([^"]+)")?\} (\S+)', re.MULTILINE)


def read_waits(address: str) -> Waits:
    """Returns the histograms of the node with the HTTP address `address`. Sums are in microseconds."""
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as response:
        samples = SAMPLE.findall(response.read().decode())
    return Counter({(stage, float(bound or SUM)): round(float(value) * (1 if bound else 1e6))
                    for stage, bound, value in samples})


def format_waits(waits: Waits, seconds: float | None) -> str:
    """A percentile is the upper bound of its bucket, so it is up to twice the real value."""
    lines = [f"{'stage':<24}{'count' if seconds is None else 'per second':>11}{'mean ms':>9}{'p50 <':>9}{'p90 <':>9}"
             f"{'p99 <':>9}"]
    for stage in sorted({stage for stage, _ in waits if waits[stage, math.inf] > 0}):
        count = waits[stage, math.inf]
        bounds = [min(bound for (name, bound), value in waits.items()
                      if name == stage and bound != SUM and value >= share * count) for share in (0.5, 0.9, 0.99)]
        lines.append(f"{stage:<24}{count / (seconds or 1):>11.0f}{waits[stage, SUM] / count / 1e3:>9.2f}"
                     + "".join(f"{1e3 * bound:>9.1f}" for bound in bounds))
    return "\n".join(lines)


def read_nodes(addresses: list[str]) -> dict[str, Waits]:
    """Leaves out, and reports, the nodes that do not answer."""
    def try_read(address: str) -> Waits | None:
        try:
            return read_waits(address)
        except OSError as error:
            print(f"{address} is left out: {error}", file=sys.stderr)
            return None

    with ThreadPoolExecutor(32) as pool:
        results = zip(addresses, pool.map(try_read, addresses))
        return {address: waits for address, waits in results if waits is not None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="the `http_address` of a node")
    parser.add_argument("--duration", type=float, help="seconds to measure; by default, the time since each start")
    arguments = parser.parse_args()
    nodes = read_nodes(arguments.addresses)
    if arguments.duration is not None:
        time.sleep(arguments.duration)
        nodes = {address: waits - nodes[address] for address, waits in read_nodes(list(nodes)).items()}
    print(format_waits(sum(nodes.values(), Counter()), arguments.duration))


if __name__ == "__main__":
    main()
