#!/usr/bin/python3
"""Measures the bytes that a release mount fetches per distinct byte read, with textures of ten times its cache.

Tiles are drawn as in the render wave. The reader drops the kernel's pages, so the disk cache is the host's cache.
"""

import argparse
import os
import random
from collections import defaultdict
from pathlib import Path

from harness import Cluster
from harness.network import count_tcp_bytes

KIB, MIB = 1 << 10, 1 << 20
HEADER_BYTES = 4 * KIB
TILES_PER_TEXTURE = 8
ZIPF_EXPONENT = 0.99


def count_distinct_bytes(ranges: list[tuple[int, int]]) -> int:
    byte_count = covered_offset = 0
    for offset, length in sorted(ranges):
        byte_count += max(0, offset + length - max(offset, covered_offset))
        covered_offset = max(covered_offset, offset + length)
    return byte_count


def sample_textures(paths: list[Path], texture_bytes: int, sample_count: int) -> int:
    """Returns the number of distinct bytes read."""
    read_ranges = defaultdict(list)
    weights = [rank ** -ZIPF_EXPONENT for rank in range(1, len(paths) + 1)]
    for path in random.choices(random.sample(paths, len(paths)), weights, k=sample_count):
        lengths = [random.randint(2 * KIB, 48 * KIB) for _ in range(TILES_PER_TEXTURE)]
        tiles = [(random.randrange(texture_bytes - length), length) for length in lengths]
        with path.open("rb") as file:
            for offset, length in [(0, HEADER_BYTES), *tiles]:
                if os.pread(file.fileno(), length, offset) != bytes(length):
                    raise SystemExit(f"{path} has wrong bytes at offset {offset}")
                read_ranges[path].append((offset, length))
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return sum(map(count_distinct_bytes, read_ranges.values()))


def measure_texture_size(cluster: Cluster, texture_mib: int, arguments: argparse.Namespace) -> None:
    volume = f"textures-{texture_mib}"
    cluster.run("volume", "create", volume)
    source = cluster.mount(volume).path
    # Sparse files need no disk space, and a site sends their zeros as it does other bytes.
    for index in range(10 * arguments.cache // texture_mib):
        with (source / f"{index}.tx").open("wb") as file:
            file.truncate(texture_mib * MIB)
    cluster.run("release", "publish", volume)
    ratios = []
    for options in (list[str](), ["--no-prefetch"]):
        host = cluster.mount_release(volume, "--disk-cache-size", f"{arguments.cache}M", *options)
        paths = list((host.path / "releases/1" / volume).iterdir())
        distinct_bytes = sample_textures(paths, texture_mib * MIB, arguments.samples)
        ratios.append(count_tcp_bytes("bytes_received", host.get_pid()) / distinct_bytes)
        host.stop()
    print(f"| {texture_mib} MiB | {ratios[0]:.2f} | {ratios[1]:.2f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache", type=int, default=1024, metavar="MIB", help="the disk cache (default: 1024)")
    parser.add_argument("--samples", type=int, default=10_000, metavar="COUNT", help="of 8 tiles each (default: 10000)")
    arguments = parser.parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 1)
        print("| Texture size | Fetched per distinct byte | With `--no-prefetch` |\n|---|---|---|")
        for texture_mib in (2, 64):
            measure_texture_size(cluster, texture_mib, arguments)
    finally:
        cluster.destroy()


if __name__ == "__main__":
    main()
