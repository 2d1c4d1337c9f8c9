"""Times streams and small files through NFS-Ganesha, and on the mount that it exports. It needs root.

The client has no cache and one request in flight per thread. Every byte that is read is compared.
"""

import argparse
import concurrent.futures
import contextlib
import ctypes
import os
import time
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, wait_until
from harness.failover import FailoverService, configure_ganesha
from harness.network import Namespace, Network
from harness.nfs_session import NfsSession

MIB = 1 << 20
ADDRESS = "192.0.2.50"
CLONE_NEWNET = 0x40000000


class MountClient:
    def __init__(self, root: Path) -> None:
        self.root = root

    def write_file(self, name: str, blocks: list[bytes]) -> None:
        with open(self.root / name, "wb", buffering=0) as file:
            for block in blocks:
                file.write(block)

    def check_file(self, name: str, blocks: list[bytes]) -> None:
        with open(self.root / name, "rb", buffering=0) as file:
            assert all(file.read(len(block)) == block for block in blocks)


class NfsClient:
    """It moves the calling thread into `host`."""

    def __init__(self, host: Namespace, directory_name: str) -> None:
        with open(f"/proc/{host.pid}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        self._session = NfsSession(ADDRESS)
        self._directory = self._session.look_up_path("shots", directory_name)

    def write_file(self, name: str, blocks: list[bytes]) -> None:
        file = self._session.open_file(self._directory, name, creates=True)
        for index, block in enumerate(blocks):
            self._session.write_range(file, index * len(block), block)
        self._session.close_file(file)

    def check_file(self, name: str, blocks: list[bytes]) -> None:
        file = self._session.open_file(self._directory, name, creates=False)
        for index, block in enumerate(blocks):
            assert self._session.read_range(file, index * len(block), len(block)) == block
        self._session.close_file(file)


def measure_rates(label: str, connect: Callable[[str], MountClient | NfsClient], root: Path, thread_count: int,
                  count: int) -> None:
    prefixes = [f"{label}-{thread_count}-{index}" for index in range(thread_count)]
    for prefix in prefixes:
        (root / prefix).mkdir()
        (root / prefix).chmod(0o777)
    stream = [os.urandom(MIB) for _ in range(count)]
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        clients = list(executor.map(connect, prefixes))

        def measure_rate(method: str, names: list[str], blocks: list[bytes]) -> float:
            def run_client(client: MountClient | NfsClient) -> None:
                for name in names:
                    getattr(client, method)(name, blocks)

            start_time = time.monotonic()
            list(executor.map(run_client, clients))
            return thread_count * count / (time.monotonic() - start_time)

        for unit, names, blocks in (("MiB/s", ["stream"], stream),
                                    ("files of 4 KiB/s", list(map(str, range(count))), [stream[0][:4096]])):
            write_rate, read_rate = (measure_rate(method, names, blocks) for method in ("write_file", "check_file"))
            print(f"{label}, {thread_count} threads: writes {write_rate:.0f}, reads {read_rate:.0f} {unit}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=500, help="of each thread's files and MiB")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 8])
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster, network = Cluster(), Network(2, mtu=9000)
        stack.callback(network.destroy)
        stack.callback(cluster.destroy)
        cluster.start("--sites", 0)
        cluster.run("volume", "create", "shots")
        root = cluster.mount("shots", "--io-timeout", 0).path
        service = FailoverService(network.hosts[0], ADDRESS, [root],
                                  configure_ganesha(cluster.root, ADDRESS, "shots", root), cluster.root)
        stack.callback(service.destroy)
        wait_until(service.is_listening, "the server listens")
        for thread_count in arguments.threads:
            measure_rates("mount", lambda name: MountClient(root / name), root, thread_count, arguments.count)
            measure_rates("nfs", lambda name: NfsClient(network.hosts[1], name), root, thread_count, arguments.count)
