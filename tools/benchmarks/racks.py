"""As root: restarts nodes, and fails racks, under an open-loop load on one volume, and prints the longest stalls.

A rack is a network namespace with two stores and two gateways, and three racks have a meta server. A rack that is
lost or cut off drops packets without an error. Latency counts from an operation's scheduled arrival. After each
fault, the volume is checked for lost writes. The cluster is below $TMPDIR.
"""

import argparse
import json
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.failover import choose_node, is_leadership_balanced
from benchmarks.overload import add_aging_argument, measure_sustained_rate
from harness import Cluster, CommandError, wait_until
from harness.network import Network

RACK_COUNT = 5
META_COUNT = 3
NODES_PER_RACK = 2
LOAD_FRACTION = 0.7
# In seconds since the start of the measurement. The load continues for as long after the fault as the fault lasts.
FAULT_TIME = 2

# It is in effect during the context.
Fault = Callable[[], AbstractContextManager[None]]


class RackCluster:
    def __init__(self, cleanup: ExitStack) -> None:
        self.network = Network(RACK_COUNT + 1)
        cleanup.callback(self.network.destroy)
        self.cluster = Cluster()
        cleanup.callback(self.cluster.destroy)
        self.racks = {f"meta-{index}": index for index in range(META_COUNT)}
        self.racks |= {f"{role}-{index}": index % RACK_COUNT for role in ("store", "gateway")
                       for index in range(NODES_PER_RACK * RACK_COUNT)}
        self.cluster.create_nodes({name: (Network.get_address(rack), self.network.hosts[rack].command_prefix)
                                   for name, rack in self.racks.items()})
        self.cluster.command_prefix = self.network.hosts[RACK_COUNT].command_prefix
        self.start_nodes(list(self.racks))

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            self.cluster.start_node(name)

    def find_rack(self, role: str) -> tuple[int, list[str]]:
        """Returns the index and the nodes of the rack of `choose_node`."""
        index = self.racks[choose_node(self.cluster, role)]
        return index, [name for name, rack in self.racks.items() if rack == index]

    @contextmanager
    def restart_node(self, role: str) -> Iterator[None]:
        self.cluster.stop_node(name := choose_node(self.cluster, role))
        self.cluster.start_node(name)
        yield

    @contextmanager
    def pause_node(self, role: str) -> Iterator[None]:
        self.cluster.pause_node(name := choose_node(self.cluster, role))
        yield
        self.cluster.resume_node(name)

    @contextmanager
    def cut_off_rack(self, role: str, other_indexes: Sequence[int] = ()) -> Iterator[None]:
        self.network.partition([self.find_rack(role)[0], *other_indexes])
        yield
        self.network.heal()

    @contextmanager
    def kill_rack(self, role: str) -> Iterator[None]:
        self.cluster.kill_nodes(*(names := self.find_rack(role)[1]))
        yield
        self.start_nodes(names)

    @contextmanager
    def maintain_rack(self, role: str) -> Iterator[None]:
        index, names = self.find_rack(role)
        self.cluster.run("maintenance", "begin", "--failure-domain", Network.get_address(index))
        self.network.partition([index])
        self.cluster.kill_nodes(*names)
        yield
        self.network.heal()
        self.start_nodes(names)
        self.cluster.run("maintenance", "end", "--failure-domain", Network.get_address(index))

    @contextmanager
    def kill_all_but_restart_without_rack(self, role: str) -> Iterator[None]:
        index, names = self.find_rack(role)
        self.network.partition([index])
        self.cluster.kill_nodes(*self.racks)
        self.start_nodes([name for name in self.racks if name not in names])
        yield
        self.network.heal()
        self.start_nodes(names)


FAULT_KINDS: list[tuple[str, Callable[..., AbstractContextManager[None]], list[str]]] = [
    ("restart", RackCluster.restart_node, ["meta", "follower", "gateway", "store"]),
    ("pause", RackCluster.pause_node, ["meta", "gateway"]),
    ("maintain-rack", RackCluster.maintain_rack, ["meta"]),
    ("kill-rack", RackCluster.kill_rack, ["meta"]),
    ("cut-rack", RackCluster.cut_off_rack, ["meta", "follower"]),
    ("cut-two-racks", partial(RackCluster.cut_off_rack, other_indexes=[META_COUNT]), ["meta", "follower"]),
    ("kill-all", RackCluster.kill_all_but_restart_without_rack, ["meta"])]
FAULTS = {f"{name}-{role}": (function, role) for name, function, roles in FAULT_KINDS for role in roles}


def measure_fault(cluster: Cluster, fault: Fault, seconds: int, load_options: list[str]) -> str:
    start_time = int(time.time() + 2.5)
    log_path = cluster.root / "write-log"
    load = cluster.spawn("--json", "bench", "load", *load_options, "--warmup=1", f"--start-at={start_time}",
                         f"--duration={FAULT_TIME + 2 * seconds}", "--write-log", log_path)
    time.sleep(start_time + 1 + FAULT_TIME - time.time())
    with fault():
        time.sleep(max(0, start_time + 1 + FAULT_TIME + seconds - time.time()))
    output, error_output = load.communicate()
    with (cluster.root / "load.log").open("ab") as log:
        log.write(error_output)
    if not output:
        raise CommandError(f"`rowan bench load` failed: {error_output.decode()}")
    report, check = json.loads(output), cluster.run_json("bench", "verify", log_path)
    series = [f"{(second['reads'] + second['writes']) / 1000:.0f}k/"
              f"{max(second['read_ms']['max'], second['write_ms']['max']):.0f}" for second in report["timeline"]]
    return (f"stall {report['longest_stall_ms']:.0f} ms, {report['errors']} errors, {report['wrong_answers']} wrong, "
            f"{check['acknowledged_writes']} writes verified; at {time.strftime('%T', time.gmtime(start_time + 1))}, "
            f"operations/longest ms by second: {' '.join(series)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS),
                        help="`meta` is the volume's leader, or its rack (default: all)")
    parser.add_argument("--rate", type=int, help="operations per second (default: 70%% of the sustained rate)")
    parser.add_argument("--size", default="1G", help="of the volume (default: 1G)")
    parser.add_argument("--threads", type=int, default=6, help="of the load (default: 6)")
    parser.add_argument("--seconds", type=int, default=5, help="how long each fault lasts (default: 5)")
    parser.add_argument("--log-directory", type=Path, help="keep all logs here")
    add_aging_argument(parser)
    arguments = parser.parse_args()
    options = [f"--threads={arguments.threads}", "--sessions=48", f"--size={arguments.size}", "--balance"]
    with ExitStack() as cleanup:
        racks = RackCluster(cleanup)
        cluster = racks.cluster
        cluster.wait_until_healthy()
        cluster.run("bench", "load", *options, "--warmup=0", "--duration=0")
        rate = arguments.rate or int(LOAD_FRACTION * measure_sustained_rate(cluster, arguments.aging, *options,
                                                                            "--depth=4096"))
        for name in arguments.faults:
            cluster.wait_until_healthy()
            wait_until(lambda: is_leadership_balanced(cluster), "each meta server leads a shard")
            function, role = FAULTS[name]
            result = measure_fault(cluster, partial(function, racks, role), arguments.seconds,
                                   [*options, f"--rate={rate}"])
            print(f"{name}: {result}", flush=True)
            if arguments.log_directory:
                arguments.log_directory.mkdir(parents=True, exist_ok=True)
                shutil.copy(cluster.root / "load.log", arguments.log_directory)
                for node, lines in cluster.read_logs().items():
                    (arguments.log_directory / f"{node}.log").write_text("\n".join([*lines, ""]))
        if crashes := cluster.find_crashes():
            raise CommandError("\n".join(crashes))
