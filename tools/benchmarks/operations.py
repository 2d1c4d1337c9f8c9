"""Times the commands for space, grants, delegation and restoring a node, on a local cluster."""

import argparse
import shutil
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_rowan

REPEAT_COUNT = 5
MIB = 1 << 20


def run_concurrently(cluster: Cluster, commands: Iterable[Sequence[object]]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda command: cluster.run(*command), commands))


def report_duration(description: str, action: Callable[[], object], prepare: Callable[[], object] = object) -> None:
    durations = []
    for _ in range(REPEAT_COUNT):
        prepare()
        start_time = time.monotonic()
        action()
        durations.append(1000 * (time.monotonic() - start_time))
    print(f"{description}: {statistics.median(durations):.0f} ms ({min(durations):.0f} to {max(durations):.0f})",
          flush=True)


def measure_space(cluster: Cluster, scale: int) -> None:
    run_concurrently(cluster, (("volume", "create", f"show-{index}") for index in range(200 * scale)))
    report_duration(f"volume list, {200 * scale} volumes", lambda: cluster.run("volume", "list"))

    source = cluster.root / "source"
    source.mkdir()
    for index in range(10_000):
        (source / str(index)).touch()
    run_concurrently(cluster, (("import", source, f"show-0:/{index}") for index in range(5 * scale)))
    report_duration(f"volume usage, {50_000 * scale} files", lambda: cluster.run("volume", "usage", "show-0"))

    cluster.run("volume", "create", "full", "--quota", 20 * scale * MIB)
    path = cluster.mount("full").path / "file"

    def replace_file() -> None:
        path.unlink()
        path.write_bytes(b"1")

    report_duration(f"unlink and write at a full quota of {20 * scale} MiB", replace_file,
                    lambda: path.write_bytes(b"1" * (20 * scale * MIB)))


def measure_access(cluster: Cluster, scale: int) -> None:
    run_concurrently(cluster, (("access", "issue", f"host-{index}", cluster.root / f"host-{index}")
                               for index in range(200 * scale)))
    report_duration(f"access certificates, {200 * scale} clients", lambda: cluster.run("access", "certificates"))

    run_concurrently(cluster, (("access", "grant", "host-0", "--volume", f"show-{index}*", "--snapshot")
                               for index in range(20 * scale)))
    report_duration(f"access grant, {20 * scale} patterns",
                    lambda: cluster.run("access", "grant", "host-0", "--channel", "assets", "--publish"))
    config = cluster.root / "host-0/client.toml"
    report_duration(f"delegated snapshot, {50_000 * scale} files",
                    lambda: run_rowan("snapshot", "create", "show-0", config=config))
    volumes = [f"show-{index + 1}" for index in range(5 * scale)]
    report_duration(f"delegated publish, {len(volumes)} empty volumes",
                    lambda: run_rowan("release", "publish", "assets", *volumes, config=config))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=1, help="multiplies every count")
    scale = parser.parse_args().scale
    cluster = Cluster()
    try:
        cluster.start()
        measure_space(cluster, scale)
        measure_access(cluster, scale)
        cluster.kill_nodes("store-0")
        report_duration("node restore", lambda: cluster.run("node", "restore", "store-0"),
                        lambda: shutil.rmtree(cluster.get_node_directory("store-0")))
    finally:
        cluster.destroy()
