"""Times `mount --all`, `.snapshots`, subdirectory mounts or a Samba re-export on a new local cluster.

Every file that is read is compared with what was written. All data is below $TMPDIR.
"""

import argparse
import concurrent.futures
import contextlib
import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import Client, Cluster
from harness.samba import share_directory

MIB = 1 << 20
STAT_COUNT = 10_000


@contextlib.contextmanager
def print_duration(description: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{description}: {(time.monotonic() - start_time) * 1000:.1f} ms", flush=True)


def print_memory(description: str, client: Client) -> None:
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in (client.get_pid(), client.find_supervisor_pid())]
    kibibytes = sum(int(value) for text in texts for value in re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", text))
    print(f"Memory {description}: {kibibytes / 1024:.1f} MiB")


def run_for_each(function: Callable[[str], object], names: list[str]) -> None:
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(function, names))


def time_listing(directory: Path, expected_count: int) -> None:
    with print_duration("ls"):
        assert len(os.listdir(directory)) == expected_count
    with print_duration("ls -l"):
        assert subprocess.check_output(["ls", "-l", directory]).count(b"\nd") == expected_count


def time_stats(description: str, path: Path) -> None:
    with print_duration(f"{STAT_COUNT} stat calls {description}"):
        for _ in range(STAT_COUNT):
            os.stat(path)


def measure_volumes(cluster: Cluster, count: int) -> None:
    names = [f"show-{index}" for index in range(count)]
    run_for_each(lambda name: cluster.run("volume", "create", name), names)
    client = cluster.mount("--all")
    time_listing(client.path, count + 1)
    print_memory("after the listing", client)
    with print_duration("Attach each in turn and write a file"):
        for name in names:
            (client.path / name / "file").write_text(name)
    print_memory("with all attached", client)
    restarts: dict[str, Callable[[], None]] = {"SIGKILL": client.kill_server, "Takeover": client.start}
    for description, restart in restarts.items():
        with print_duration(f"{description} until the next read"):
            restart()
            assert (client.path / names[0] / "file").read_text() == names[0]
    with print_duration("Read a file of each"):
        assert all((client.path / name / "file").read_text() == name for name in names)
    time_stats("with --all", client.path / names[0] / "file")
    time_stats("on a mount of one volume", cluster.mount(names[0]).path / "file")


def measure_snapshots(cluster: Cluster, count: int) -> None:
    root = cluster.mount("shots").path
    (root / "file").write_text("old")
    run_for_each(lambda name: cluster.run("snapshot", "create", "shots", name), [f"s{index}" for index in range(count)])
    (root / "file").write_text("new")
    with print_duration("Read an old file"):
        assert (root / ".snapshots/s0/file").read_text() == "old"
    time_listing(root / ".snapshots", count)


def measure_subdirectory(cluster: Cluster, count: int) -> None:
    root, path = cluster.mount("shots").path, "directory/" * count
    (root / path).mkdir(parents=True)
    for directory in (root, root / path):
        (directory / "file").touch()
    with print_duration("Mount"):
        subdirectory = cluster.mount(f"shots:/{path}").path
    time_stats("on the subdirectory mount", subdirectory / "file")
    time_stats("on a mount of the root", root / "file")


def measure_samba(cluster: Cluster, count: int) -> None:
    data = os.urandom(count * MIB)
    with share_directory(cluster, cluster.mount("shots").path) as client:
        with print_duration(f"Write {count} MiB"):
            client.write_file("large", data)
        with print_duration(f"Read {count} MiB"):
            assert client.read_file("large") == data
        (client.directory / "small").write_bytes(data[:4096])
        with print_duration(f"Write {count} files of 4 KiB"):
            client.run(";".join(f"put small {index}" for index in range(count)))
        assert client.read_file(str(count - 1)) == data[:4096]


def main() -> None:
    subjects = {"volumes": measure_volumes, "snapshots": measure_snapshots, "subdirectory": measure_subdirectory,
                "samba": measure_samba}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=subjects)
    parser.add_argument("count", type=int, help="volumes, snapshots, path components, or both files and MiB")
    arguments = parser.parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 0)
        cluster.run("volume", "create", "shots")
        subjects[arguments.subject](cluster, arguments.count)
    finally:
        cluster.destroy()
