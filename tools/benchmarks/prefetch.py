"""Measures the bytes that a release mount fetches per distinct byte read, with textures of ten times its cache.

Tiles are drawn as in the render wave. The reader drops the kernel's pages, so the disk cache is the host's cache.
"""

import argparse
import os
import random
from collections import defaultdict
from pathlib import Path

from benchmarks.standard import start_cluster
from harness import Cluster
from harness.network import count_tcp_bytes

KIB, MIB = 1 << 10, 1 << 20
HEADER_BYTES = 4 * KIB
TILES_PER_TEXTURE = 8
ZIPF_EXPONENT = 0.99
# Texture N is one random byte string from N times this offset on, so another file's or offset's bytes do not match.
TEXTURE_STRIDE = 4099


def count_distinct_bytes(ranges: list[tuple[int, int]]) -> int:
    byte_count = covered_offset = 0
    for offset, length in sorted(ranges):
        byte_count += max(0, offset + length - max(offset, covered_offset))
        covered_offset = max(covered_offset, offset + length)
    return byte_count


def get_expected_bytes(content: bytes, path: Path, offset: int, length: int) -> bytes:
    start = int(path.stem) * TEXTURE_STRIDE + offset
    return content[start:start + length]


def sample_textures(paths: list[Path], content: bytes, texture_bytes: int, sample_count: int) -> int:
    """Returns the number of distinct bytes read."""
    read_ranges = defaultdict(list)
    weights = [rank ** -ZIPF_EXPONENT for rank in range(1, len(paths) + 1)]
    for path in random.choices(random.sample(paths, len(paths)), weights, k=sample_count):
        lengths = [random.randint(2 * KIB, 48 * KIB) for _ in range(TILES_PER_TEXTURE)]
        tiles = [(random.randrange(texture_bytes - length), length) for length in lengths]
        with path.open("rb") as file:
            for offset, length in [(0, HEADER_BYTES), *tiles]:
                if os.pread(file.fileno(), length, offset) != get_expected_bytes(content, path, offset, length):
                    raise SystemExit(f"{path} has wrong bytes at offset {offset}")
                read_ranges[path].append((offset, length))
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return sum(map(count_distinct_bytes, read_ranges.values()))


def measure_texture_size(cluster: Cluster, texture_mib: int, arguments: argparse.Namespace) -> None:
    volume = f"textures-{texture_mib}"
    cluster.run("volume", "create", volume)
    source = cluster.mount(volume).path
    texture_count = 10 * arguments.cache // texture_mib
    content = os.urandom(texture_mib * MIB + texture_count * TEXTURE_STRIDE)
    for index in range(texture_count):
        path = source / f"{index}.tx"
        path.write_bytes(get_expected_bytes(content, path, 0, texture_mib * MIB))
    cluster.run("release", "publish", volume)
    ratios = []
    for options in (list[str](), ["--no-prefetch"]):
        host = cluster.mount_release(volume, "--disk-cache-size", f"{arguments.cache}M", *options)
        paths = list((host.path / "releases/1" / volume).iterdir())
        distinct_bytes = sample_textures(paths, content, texture_mib * MIB, arguments.samples)
        ratios.append(count_tcp_bytes("bytes_received", host.get_pid()) / distinct_bytes)
        host.stop()
    print(f"| {texture_mib} MiB | {ratios[0]:.2f} | {ratios[1]:.2f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache", type=int, default=256, metavar="MIB",
                        help="the disk cache; $TMPDIR needs 90 times as much (default: 256)")
    parser.add_argument("--samples", type=int, default=2500, metavar="COUNT", help="of 8 tiles each (default: 2500)")
    arguments = parser.parse_args()
    with start_cluster("--sites=1") as cluster:
        print("| Texture size | Fetched per distinct byte | With `--no-prefetch` |\n|---|---|---|")
        for texture_mib in (2, 64):
            measure_texture_size(cluster, texture_mib, arguments)
