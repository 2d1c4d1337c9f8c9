"""A cluster on this machine in which every node, and every host of clients, has a network namespace of its own."""

import contextlib
import json
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness import Cluster, port_forward, run_rowan, wait_until
from harness.network import Network
from harness.disk_image import DiskImage
from soak.machine import HOST_COUNT, Machine

NODE_COUNTS = {"meta": 3, "store": 7, "gateway": 3, "site": 3}
HTTP_PORT = 7001
# With the default recoding age and worker count, this load would neither recode nor start a second worker.
SETTINGS = {"cache_size": "32M", "store.capacity": "1100M", "site.capacity": "128M", "meta.recoding_age": "10s",
            "min_workers": 2, "http_address": f"127.0.0.1:{HTTP_PORT}"}
PORT = 7000
MAX_CLOCK_OFFSET = 1_000_000
ADMINISTRATOR_HOST = "administrator"
CLIENT_HOSTS = [f"host-{index}" for index in range(HOST_COUNT)]
# A locally administered address that no interface has.
UNUSED_LINK_ADDRESS = "02:00:00:00:00:01"
# Forwards until its input ends.
FORWARD_SCRIPT = f"""import runpy, sys
with runpy.run_path(sys.argv[1])["forward_port"]((sys.argv[2], {PORT}), (sys.argv[3], {PORT})):
    sys.stdin.read()"""


class LocalCluster(Cluster):
    def __init__(self, has_disk_image: bool) -> None:
        super().__init__()
        self.disk_image = DiskImage(self.root / "disk") if has_disk_image else None
        self.directory = self.root / "disk/cluster"
        self.directory.parent.mkdir(exist_ok=True)
        self.config = self.directory / "admin.toml"
        self._random = random.Random(0)
        self._has_clocks = subprocess.run(["unshare", "--time", "true"], stderr=subprocess.DEVNULL).returncode == 0
        self._node_counts = dict(NODE_COUNTS)
        names = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
        self.host_indexes = {name: index for index, name in enumerate([ADMINISTRATOR_HOST, *CLIENT_HOSTS, *names])}
        # A node that replaces another starts on the one spare host.
        self._spare_host_index = len(self.host_indexes)
        self.network = Network(len(self.host_indexes) + 1)
        self.command_prefix = self.get_command_prefix(ADMINISTRATOR_HOST)

    def get_command_prefix(self, host: str) -> Sequence[str]:
        return self.network.hosts[self.host_indexes[host]].command_prefix

    def get_host_address(self, host: str) -> str:
        return self.network.get_address(self.host_indexes[host])

    def initialize(self) -> None:
        nodes = [f'{{ name = "{name}", role = "{get_role(name)}", address = "{self.get_host_address(name)}:{PORT}" }},'
                 for name in self.host_indexes if get_role(name) in NODE_COUNTS]
        settings = [f"{key} = {json.dumps(value)}" for key, value in SETTINGS.items()]
        topology_path = self.root / "topology.toml"
        topology_path.write_text("\n".join(["nodes = [", *nodes, "]", "[settings]", *settings]))
        run_rowan("cluster", "init", topology_path, self.directory)
        self.flush_disk()
        self.start_stopped_nodes()
        self.wait_until_healthy()

    def create_machine(self, index: int, name: str) -> Machine:
        """It gets a copy of the configuration, because the disk image is not always mounted."""
        directory = self.root / name
        shutil.copytree(self.directory / "tls", directory / "tls")
        config = Path(shutil.copy(self.config, directory))
        return Machine(index, config, directory, self.list_nodes("gateway"), self.list_nodes("site"),
                       [self.get_command_prefix(host) for host in CLIENT_HOSTS], self.command_prefix)

    def flush_disk(self) -> None:
        """Makes the files durable that an administrator has installed."""
        if self.disk_image:
            self.disk_image.flush()

    def get_data_directory(self, name: str) -> Path:
        return self.get_node_directory(name) / "data"

    def start_node(self, name: str) -> None:
        """Each start has another clock, as after a reboot, and no two nodes' clocks agree."""
        offset = self._random.randrange(MAX_CLOCK_OFFSET)
        clock_prefix = ["unshare", "--time", f"--boottime={offset}", f"--monotonic={offset}"]
        self.node_command_prefixes[name] = [*self.get_command_prefix(name), *(clock_prefix if self._has_clocks else [])]
        super().start_node(name)

    def start_stopped_nodes(self) -> None:
        for name in self.list_nodes():
            if not self.find_pid(name):
                self.start_node(name)

    def add_node(self, role: str) -> None:
        name = f"{role}-{self._node_counts[role]}"
        self._node_counts[role] += 1
        self.host_indexes[name] = self._spare_host_index
        self.run("node", "add", role, name, "--address", f"{self.get_host_address(name)}:{PORT}",
                 "--failure-domain", name, *(f"--set={key}={value}" for key, value in SETTINGS.items()))
        self.flush_disk()
        self.start_node(name)

    def remove_node(self, name: str) -> None:
        self.run("node", "remove", name, timeout=300)
        shutil.rmtree(self.directory / "removed" / name / "data", ignore_errors=True)
        self._spare_host_index = self.host_indexes.pop(name)
        self.flush_disk()

    def isolate_hosts(self, hosts: Sequence[str]) -> None:
        self.network.partition([self.host_indexes[host] for host in hosts])

    def set_packet_loss(self, source: str, destination: str, is_lost: bool) -> None:
        """Drops the packets from `source` to `destination` without an error, or stops doing so."""
        neighbor = f"{self.get_host_address(destination)} dev eth0"
        self.network.hosts[self.host_indexes[source]].run_ip(
            f"neighbor replace {neighbor} lladdr {UNUSED_LINK_ADDRESS} nud permanent" if is_lost
            else f"neighbor delete {neighbor}")

    @contextlib.contextmanager
    def limit_bandwidth(self, host: str, megabits_per_second: int) -> Iterator[None]:
        command = [*self.get_command_prefix(host), "tc", "qdisc"]
        subprocess.run([*command, "add", "dev", "eth0", "root", "tbf", "rate", f"{megabits_per_second}mbit",
                        "burst", "128k", "latency", "500ms"], check=True)
        yield
        subprocess.run([*command, "delete", "dev", "eth0", "root"], check=True)

    @contextlib.contextmanager
    def forward_address(self, name: str, target: str) -> Iterator[None]:
        """Connects the address of the stopped node `name` to the node `target`."""
        command = [*self.get_command_prefix(name), sys.executable, "-c", FORWARD_SCRIPT, port_forward.__file__,
                   self.get_host_address(name), self.get_host_address(target)]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
            yield
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)

    def is_repaired(self) -> bool:
        report = self.try_json("fsck")
        if report.get("lost_object_count"):
            raise AssertionError(f"fsck reports lost objects: {report}")
        return bool(report) and not any(report[key] for key in (
            "unreachable_object_count", "under_replicated_object_count", "damaged_copy_count", "problems"))

    def wait_until_repaired(self) -> None:
        """Waits for what the runbooks require before the next disk may be lost."""
        self.wait_until_healthy(300)
        wait_until(self.is_repaired, "fsck finds every copy and fragment intact", 300)

    def destroy(self) -> None:
        if self.disk_image:
            self.kill_nodes(*filter(self.find_pid, self.list_nodes()))
            self.disk_image.unmount()
        super().destroy()
        self.network.destroy()


def get_role(node_name: str) -> str:
    return node_name.split("-")[0]
