"""Times mirrors and failback over a long link, reverts and scheduled snapshots on two new local clusters.

Both clusters are compared with the imported tree. It needs root, for network namespaces.
All data is below $TMPDIR.
"""

import argparse
import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.standard import print_row
from benchmarks.transfer import COMMAND_TIMEOUT, create_tree
from harness import Cluster, run_rowan
from harness.long_link import ADDRESSES, create_long_link
from harness.network import Namespace

NODE_COUNTS = {"meta": 3, "store": 7, "gateway": 3}
STEPS = ["First mirror, s", "Unchanged, s", "1% replaced, s", "Promote, s", "Resync of 1%, s",
         "Resync's bytes, % of the first mirror's", "Revert of 1%, s", "Revert of all, s", "Scheduled snapshot, s"]


@contextlib.contextmanager
def start_cluster_in(namespace: Namespace, address: str) -> Iterator[Cluster]:
    cluster = Cluster()
    try:
        cluster.command_prefix = namespace.command_prefix
        nodes = [(f"{role}-{index}", role) for role, count in NODE_COUNTS.items() for index in range(count)]
        (cluster.root / "topology.toml").write_text("".join(
            f'[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "{address}:{port}"\nfailure_domain = "{name}"\n'
            for port, (name, role) in enumerate(nodes, 7100)))
        run_rowan("cluster", "init", cluster.root / "topology.toml", cluster.directory)
        for name in cluster.list_nodes():
            cluster.node_command_prefixes[name] = namespace.command_prefix
            cluster.start_node(name)
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.destroy()


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments, timeout=COMMAND_TIMEOUT)
    return time.monotonic() - start_time


def time_scheduled_snapshot(cluster: Cluster) -> float:
    start_time = time.monotonic()
    cluster.run("snapshot", "schedule", "assets", "--every", "1h", "--keep", 1)
    while "auto-" not in cluster.run("snapshot", "list", "assets").stdout:
        pass
    return time.monotonic() - start_time


def count_link_bytes(cluster: Cluster) -> int:
    """Returns the sum of both directions, with all headers."""
    counters = Path(f"/proc/{cluster.get_pid('meta-0')}/net/dev").read_text().split("link0:")[1].split()
    return int(counters[0]) + int(counters[8])


def compare_volume(cluster: Cluster, tree: Path) -> None:
    time_command(cluster, "export", "assets", cluster.root / "export", "--delete")
    subprocess.run(["diff", "-r", tree, cluster.root / "export"], check=True)


def time_steps(source: Cluster, target: Cluster, file_count: int, file_bytes: int) -> Iterator[float]:
    tree, change = source.root / "tree", source.root / "change"
    create_tree(tree, file_count, file_bytes)
    create_tree(change, max(file_count // 100, 1), file_bytes)
    source.run("volume", "create", "assets")
    source.run("snapshot", "create", "assets", "empty")
    time_command(source, "import", tree, "assets")
    mirror_arguments = ("mirror", "assets", "--to", target.config)
    yield time_command(source, *mirror_arguments)
    full_copy_bytes = count_link_bytes(source)
    yield time_command(source, *mirror_arguments)
    source.run("snapshot", "create", "assets", "full")
    time_command(source, "import", change, "assets")
    yield time_command(source, *mirror_arguments)
    yield time_command(target, "volume", "promote", "assets")
    shutil.copytree(change, tree, dirs_exist_ok=True)
    compare_volume(target, tree)

    # Both sides replace 1% of the files. The source's changes are never sent.
    for cluster in (source, target):
        shutil.rmtree(change)
        create_tree(change, max(file_count // 100, 1), file_bytes)
        time_command(cluster, "import", change, "assets")
    initial_bytes = count_link_bytes(source)
    yield time_command(target, "mirror", "assets", "--to", source.config, "--resync")
    yield 100 * (count_link_bytes(source) - initial_bytes) / full_copy_bytes
    shutil.copytree(change, tree, dirs_exist_ok=True)
    compare_volume(source, tree)

    yield time_command(target, "volume", "revert", "assets", "full")
    time_command(target, "volume", "revert", "assets", "empty")
    time_command(target, "gc")
    yield time_command(target, "volume", "revert", "assets", "full")
    yield time_scheduled_snapshot(target)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trees", nargs="*", default=["10000x1000", "100000x1000", "100x1048576", "100x10485760"],
                        metavar="COUNTxBYTES")
    parser.add_argument("--round-trip", type=float, default=40, metavar="MILLISECONDS")
    parser.add_argument("--bandwidth", type=float, default=1000, metavar="MBIT_PER_SECOND")
    parser.add_argument("--runs", type=int, default=1)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print_row(["Files x bytes", *STEPS])
    print("|---" * (1 + len(STEPS)) + "|")
    for tree in arguments.trees * arguments.runs:
        with (create_long_link(arguments.round_trip / 1e3, arguments.bandwidth * 1e6 / 8) as namespaces,
              start_cluster_in(namespaces[0], ADDRESSES[0]) as source,
              start_cluster_in(namespaces[1], ADDRESSES[1]) as target):
            print_row([tree, *(f"{value:.2f}" for value in time_steps(source, target, *map(int, tree.split("x"))))])
