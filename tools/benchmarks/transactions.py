"""Times transactions, clones and partial releases on a new local cluster.

Writes alternate between the inside and the outside of a transaction, and reads between a source and its clones. Every
committed, cloned or published file that is read is compared.
"""

import argparse
import concurrent.futures
import os
import re
import shutil
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

from harness import Cluster

MIB = 1 << 20
# Replaces argv[2] files of argv[3] bytes in the directory argv[1], and prints the seconds that this took.
WRITER_SCRIPT = """
import os, sys, time
directory, count, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
block = os.urandom(min(size, 1 << 20))
start_time = time.monotonic()
for index in range(count):
    with open(f"{directory}/{index}.tmp", "wb", buffering=0) as file:
        for _ in range(size // len(block)):
            file.write(block)
    os.rename(f"{directory}/{index}.tmp", f"{directory}/{index}")
print(time.monotonic() - start_time)
"""


def time_command(cluster: Cluster, *arguments: object) -> tuple[float, str]:
    start_time = time.monotonic()
    output = cluster.run(*arguments).stdout.strip()
    return (time.monotonic() - start_time) * 1000, output


def time_writes(cluster: Cluster, directory: Path, mode: str, count: int, size: int) -> float:
    writer = [sys.executable, "-c", WRITER_SCRIPT]
    if mode == "run":
        return float(cluster.run("transaction", "run", directory, "--", *writer, directory, count, size).stdout)
    path = cluster.run("transaction", "begin", directory).stdout.strip() if mode == "begin" else str(directory)
    seconds = float(subprocess.check_output([*writer, path, str(count), str(size)]))
    if mode == "begin":
        cluster.run("transaction", "commit", path)
    return seconds


def measure_writes(cluster: Cluster, directory: Path, count: int, size: int, repeat_count: int) -> None:
    directory.mkdir()
    time_writes(cluster, directory, "outside", count, size)
    seconds: dict[str, list[float]] = {"outside": [], "run": [], "begin": []}
    for _ in range(repeat_count):
        for mode, values in seconds.items():
            values.append(time_writes(cluster, directory, mode, count, size))
    for mode, values in seconds.items():
        ratio = statistics.median(outside / value for outside, value in zip(seconds["outside"], values))
        print(f"{count} files of {size} bytes, {mode}: {' '.join(f'{value:.2f}' for value in values)} s; "
              f"{ratio:.2f} of the rate outside", flush=True)


def write_files(directory: Path, count: int, text: str) -> None:
    def replace_file(index: int) -> None:
        path = directory / str(index % 16) / str(index)
        path.with_suffix(".tmp").write_text(text)
        os.rename(path.with_suffix(".tmp"), path)

    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(replace_file, range(count)))


def measure_longest_write(path: Path, stop_event: threading.Event) -> float:
    longest_seconds = 0.0
    with open(path, "wb", buffering=0) as file:
        while not stop_event.wait(0.01):
            start_time = time.monotonic()
            os.pwrite(file.fileno(), b"x", 0)
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return longest_seconds * 1000


def measure_commands(cluster: Cluster, directory: Path, remote: Path, count: int, repeat_count: int) -> None:
    for index in range(16):
        (directory / str(index)).mkdir(parents=True)
    write_files(directory, count, "old")
    for repetition in range(repeat_count):
        start_milliseconds, _ = time_command(cluster, "--version")
        begin_milliseconds, view = time_command(cluster, "transaction", "begin", directory)
        write_files(Path(view), count, str(repetition))
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            longest_write = executor.submit(measure_longest_write, remote.parent / "other", stop_event)
            try:
                commit_milliseconds, _ = time_command(cluster, "transaction", "commit", view)
            finally:
                stop_event.set()
            assert list(executor.map(Path.read_text, remote.glob("*/*"))) == [str(repetition)] * count
        print(f"begin: {begin_milliseconds:.0f} ms; commit of {count} replaced files: {commit_milliseconds:.0f} ms; "
              f"start of the program, included in both: {start_milliseconds:.0f} ms; "
              f"longest write of another host: {longest_write.result():.0f} ms", flush=True)


def import_files(cluster: Cluster, location: str, count: int, content: bytes) -> None:
    """In directories of 10,000 files, which are imports of one local directory."""
    directory = cluster.root / "import"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for index in range(min(count, 10_000)):
        (directory / str(index)).write_bytes(content)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda index: cluster.run("import", "--ignore-times", directory, f"{location}/{index}"),
                          range(max(count // 10_000, 1))))


def time_export(cluster: Cluster, location: str, expected: dict[str, bytes]) -> float:
    directory = cluster.root / "export"
    milliseconds, _ = time_command(cluster, "export", location, directory)
    assert {path.name: path.read_bytes() for path in directory.iterdir()} == expected
    shutil.rmtree(directory)
    return milliseconds


def measure_clones(cluster: Cluster, root: Path, count: int, repeat_count: int) -> None:
    (root / "tree").mkdir()
    import_files(cluster, "assets:/tree", count, b"")
    assert cluster.run_json("volume", "show", "assets")["inode_count"] > count
    begin_milliseconds, view = time_command(cluster, "transaction", "begin", root / "tree")
    cluster.run("transaction", "abort", view)
    # Each repetition reads its own directory, so that no volume has its records in a cache.
    contents = [{str(index): os.urandom(4 * MIB if index < 8 else 4096) for index in range(2000)}
                for _ in range(repeat_count)]
    for repetition, content in enumerate(contents):
        (directory := cluster.root / f"set-{repetition}").mkdir()
        for name, data in content.items():
            (directory / name).write_bytes(data)
        cluster.run("import", directory, f"assets:/set-{repetition}")
    object_bytes = cluster.run_json("fsck", "--quick", "assets")["object_bytes"]
    names = ["assets", *(f"clone-{generation}" for generation in range(1, 11))]
    times = [time_command(cluster, "volume", "clone", source, name)[0] for source, name in zip(names, names[1:])]
    copied_bytes = cluster.run_json("fsck", "--quick", "assets", names[1])["object_bytes"] - object_bytes
    print(f"{count} files: begin {begin_milliseconds:.0f} ms; ten generations of clones: "
          f"{' '.join(f'{value:.0f}' for value in times)} ms; {copied_bytes} bytes copied", flush=True)
    for repetition, content in enumerate(contents):
        cluster.stop()
        cluster.start()
        # The first read fills the gateways' payload caches, which all generations share.
        times = [time_export(cluster, f"{names[index]}:/set-{repetition}", content) for index in (2, 0, 1, 8, 10)][1:]
        print(f"export of 2,000 files: {times[0]:.0f} ms from the source; generations 1, 8 and 10 have "
              f"{', '.join(f'{times[0] / value:.2f}' for value in times[1:])} of that rate", flush=True)


def measure_block_clone(cluster: Cluster) -> None:
    """Each write is in a chunk of its own. It needs the package python3-libnbd."""
    import nbd  # type: ignore[import]

    cluster.run("volume", "create", "disk", "--block", "1T")
    offsets = range(0, 1 << 40, 1 << 26)
    device = nbd.NBD()
    device.connect_uri(cluster.serve_nbd("disk").uri)
    for offset in offsets:
        device.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(offset.to_bytes(4096, "little"))), offset)
        while device.aio_in_flight() >= 64:
            device.poll(-1)
    while device.aio_in_flight() > 0:
        device.poll(-1)
    milliseconds, _ = time_command(cluster, "volume", "clone", "disk", "disk-clone")
    device = nbd.NBD()
    device.connect_uri(cluster.serve_nbd("disk-clone").uri)
    assert all(device.pread(4096, offset) == offset.to_bytes(4096, "little") for offset in offsets[::16])
    print(f"clone of 1 TiB with {len(offsets)} scattered blocks: {milliseconds:.0f} ms", flush=True)


def count_staged_bytes(cluster: Cluster) -> float:
    site = next(node for node in cluster.run_json("status")["nodes"] if node["name"] == "site-0")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{site['http_address']}/metrics", timeout=30) as response:
        values = re.findall(r"^rowan_site_staged_(?:store|peer)_bytes_total\S* (\S+)$", response.read().decode(), re.M)
    return sum(map(float, values))


def measure_partial_releases(cluster: Cluster, root: Path, count: int, repeat_count: int) -> None:
    (root / "others").mkdir()
    (root / "urgent").mkdir()
    import_files(cluster, "assets:/others", count, b"old")
    cluster.run("release", "publish", "assets")
    current = cluster.mount_release("assets").path / "current/assets"
    import_files(cluster, "assets:/others", count, b"new")
    for _ in range(repeat_count):
        content = os.urandom(MIB)
        for index in range(50):
            (root / "urgent" / str(index)).write_bytes(content)
        staged_bytes = count_staged_bytes(cluster)
        milliseconds, _ = time_command(cluster, "release", "publish", "assets", "--only", "assets:urgent")
        staged_bytes = count_staged_bytes(cluster) - staged_bytes
        assert [path.read_bytes() for path in current.glob("urgent/*")] == [content] * 50
        assert (current / "others/0/0").read_bytes() == b"old"
        print(f"publish --only of 50 files of 1 MiB while {count} others have changed: {milliseconds:.0f} ms; "
              f"a site staged {staged_bytes / MIB:.1f} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=["writes", "commit", "partial", "clones"],
                        default=["writes", "commit"])
    parser.add_argument("--files", type=int, default=1000,
                        help="the number of files that a commit replaces, a clone has, or a partial release omits")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--write-back", action="store_true", help="mount with that option")
    arguments = parser.parse_args()
    cluster = Cluster()
    try:
        cluster.start("--sites", 3 if "partial" in arguments.only else 0, "--set", "http_address=127.0.0.1:0")
        cluster.run("volume", "create", "assets")
        root = cluster.mount("assets", *["--write-back"] * arguments.write_back).path
        if "writes" in arguments.only:
            measure_writes(cluster, root / "small", 300, 4096, arguments.repeat)
            measure_writes(cluster, root / "large", 4, 16 * MIB, arguments.repeat)
        if "commit" in arguments.only:
            remote = cluster.mount("assets").path
            measure_commands(cluster, root / "set", remote / "set", arguments.files, arguments.repeat)
        if "partial" in arguments.only:
            measure_partial_releases(cluster, root, arguments.files, arguments.repeat)
        if "clones" in arguments.only:
            measure_block_clone(cluster)
            measure_clones(cluster, root, arguments.files, arguments.repeat)
    finally:
        cluster.destroy()
