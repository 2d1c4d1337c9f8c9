"""Archives a volume to a local radosgw through a limited link, streams it from there, and recalls it.

Each rate is also printed as a share of the link's, which is the same in both directions. Every byte is checked.
"""

import argparse
import hashlib
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import Cluster, wait_until
from harness.s3_proxy import S3Proxy
from harness.s3_server import S3Server, write_credentials

MIB = 1 << 20
QUIET_SECONDS = 10  # Until then a short object waits for more data.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--files", type=int, default=1, help="the number of files (default: %(default)s)")
    parser.add_argument("--file-kib", type=int, default=1 << 20, help="the size of each (default: %(default)s)")
    parser.add_argument("--mbit", type=float, default=1000, help="the link's rate (default: %(default)s)")
    parser.add_argument("--round-trip-ms", type=float, default=40, help="(default: %(default)s)")
    return parser.parse_args()


def write_files(paths: list[Path], size: int) -> bytes:
    """Returns the digest of their content."""
    digest = hashlib.sha1()
    for path in paths:
        with path.open("wb") as file:
            for offset in range(0, size, MIB):
                digest.update(chunk := os.urandom(min(MIB, size - offset)))
                file.write(chunk)
    return digest.digest()


def compute_digest(paths: list[Path]) -> bytes:
    digest = hashlib.sha1()
    for path in paths:
        with path.open("rb", buffering=0) as file:
            while chunk := file.read(MIB):
                digest.update(chunk)
    return digest.digest()


@contextmanager
def measure_phase(name: str, byte_count: int, proxy: S3Proxy) -> Iterator[None]:
    start_time, start_bytes = time.monotonic(), proxy.downlink.byte_count
    yield
    rate = byte_count / (time.monotonic() - start_time)
    print(f"{name}: {rate / 1e6:.1f} MB/s, {rate / proxy.downlink.bytes_per_second:.0%} of the link; downloaded "
          f"{(proxy.downlink.byte_count - start_bytes) / byte_count:.2f} bytes per byte", flush=True)


def drop_caches(cluster: Cluster) -> None:
    cluster.stop()
    cluster.start()


def main() -> None:
    arguments = parse_arguments()
    byte_count = arguments.files * arguments.file_kib << 10
    names = [f"frame.{index:04}" for index in range(arguments.files)]
    with ExitStack() as cleanup:
        server, cluster = S3Server(), Cluster()
        cleanup.callback(server.destroy)
        cleanup.callback(cluster.destroy)
        server.start()
        proxy = S3Proxy(server.port)
        cleanup.callback(proxy.close)
        proxy.round_trip_seconds = arguments.round_trip_ms / 1000
        proxy.uplink.bytes_per_second = proxy.downlink.bytes_per_second = arguments.mbit * 1e6 / 8
        bucket = server.create_bucket()
        cluster.start("--sites", 0)
        cluster.run("storage-class", "add", "archive", "--s3", f"{proxy.url}/{bucket}",
                    "--credentials", write_credentials(cluster.root / "credentials"))
        cluster.run("volume", "create", "show")
        writer = cluster.mount("show")
        digest = write_files([writer.path / name for name in names], arguments.file_kib << 10)
        writer.stop()

        def check_files() -> None:
            assert compute_digest([reader.path / name for name in names]) == digest, "the files differ"

        time.sleep(QUIET_SECONDS)
        with measure_phase("archive", byte_count, proxy):
            cluster.run("volume", "set", "show", "--cold-class", "archive", "--cold-after", 0)
            wait_until(lambda: not cluster.run_json("volume", "show", "show")["class_bytes"]["default"],
                       "the volume is in the bucket", 3600)
        sizes = [size for key, size in server.list_objects(bucket).items() if not key.endswith("/owner")]
        print(f"{len(sizes)} objects of {sum(sizes) / len(sizes) / MIB:.1f} MiB on average")
        cluster.run("gc")
        drop_caches(cluster)
        reader = cluster.mount("show")
        with measure_phase("stream", byte_count, proxy):
            check_files()
        reader.stop()
        drop_caches(cluster)
        with measure_phase("recall", byte_count, proxy):
            cluster.run("volume", "recall", "show", timeout=3600)
        reader = cluster.mount("show")
        check_files()
