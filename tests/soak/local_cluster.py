"""A cluster on this machine in which every node, and every host of clients, has a network namespace of its own."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from harness import Cluster, run_rowan, wait_until
from harness.network import Network
from soak.machine import HOST_COUNT, Machine

NODE_COUNTS = {"meta": 3, "store": 5, "gateway": 3, "site": 3}
SETTINGS = {"cache_size": "32M", "store.capacity": "1500M", "site.capacity": "128M"}
PORT = 7000
ADMINISTRATOR_HOST = "administrator"
CLIENT_HOSTS = [f"host-{index}" for index in range(HOST_COUNT)]
# A locally administered address that no interface has.
UNUSED_LINK_ADDRESS = "02:00:00:00:00:01"


class LocalCluster(Cluster):
    def __init__(self) -> None:
        super().__init__()
        self._node_counts = dict(NODE_COUNTS)
        names = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
        self.host_indexes = {name: index for index, name in enumerate([ADMINISTRATOR_HOST, *CLIENT_HOSTS, *names])}
        # A node that replaces another starts on the one spare host.
        self._spare_host_index = len(self.host_indexes)
        self.network = Network(len(self.host_indexes) + 1)
        self.command_prefix = self.get_command_prefix(ADMINISTRATOR_HOST)
        self.node_command_prefixes = {name: self.get_command_prefix(name) for name in names}

    def get_command_prefix(self, host: str) -> Sequence[str]:
        return self.network.hosts[self.host_indexes[host]].command_prefix

    def get_host_address(self, host: str) -> str:
        return self.network.get_address(self.host_indexes[host])

    def initialize(self) -> None:
        nodes = [f'{{ name = "{name}", role = "{get_role(name)}", address = "{self.get_host_address(name)}:{PORT}" }},'
                 for name in self.node_command_prefixes]
        settings = [f'{key} = "{value}"' for key, value in SETTINGS.items()]
        topology_path = self.root / "topology.toml"
        topology_path.write_text("\n".join(["nodes = [", *nodes, "]", "[settings]", *settings]))
        run_rowan("cluster", "init", topology_path, self.directory)
        self.start_stopped_nodes()
        self.wait_until_healthy()

    def create_machine(self, index: int, name: str) -> Machine:
        return Machine(index, self.config, self.root / name, self.list_nodes("gateway"), self.list_nodes("site"),
                       [self.get_command_prefix(host) for host in CLIENT_HOSTS], self.command_prefix)

    def get_data_directory(self, name: str) -> Path:
        return self.get_node_directory(name) / "data"

    def start_stopped_nodes(self) -> None:
        for name in self.list_nodes():
            if not self.find_pid(name):
                self.start_node(name)

    def add_node(self, role: str) -> None:
        name = f"{role}-{self._node_counts[role]}"
        self._node_counts[role] += 1
        self.host_indexes[name] = self._spare_host_index
        self.node_command_prefixes[name] = self.get_command_prefix(name)
        self.run("node", "add", role, name, "--address", f"{self.get_host_address(name)}:{PORT}",
                 "--failure-domain", name, *(f"--set={key}={value}" for key, value in SETTINGS.items()))
        self.start_node(name)

    def remove_node(self, name: str) -> None:
        self.run("node", "remove", name, timeout=300)
        shutil.rmtree(self.directory / "removed" / name / "data", ignore_errors=True)
        self._spare_host_index = self.host_indexes.pop(name)

    def isolate_hosts(self, hosts: Sequence[str]) -> None:
        self.network.partition([self.host_indexes[host] for host in hosts])

    def set_packet_loss(self, source: str, destination: str, is_lost: bool) -> None:
        """Drops the packets from `source` to `destination` without an error, or stops doing so."""
        neighbor = f"{self.get_host_address(destination)} dev eth0"
        self.network.hosts[self.host_indexes[source]].run_ip(
            f"neighbor replace {neighbor} lladdr {UNUSED_LINK_ADDRESS} nud permanent" if is_lost
            else f"neighbor delete {neighbor}")

    def wait_until_repaired(self) -> None:
        """Waits for what the runbooks require before the next disk may be lost."""
        def is_repaired() -> bool:
            report = self.try_json("fsck")
            if report.get("lost_object_count"):
                raise AssertionError(f"fsck reports lost objects: {report}")
            return bool(report) and not any(report[key] for key in (
                "unreachable_object_count", "under_replicated_object_count", "damaged_copy_count", "problems"))

        self.wait_until_healthy(300)
        wait_until(is_repaired, "fsck finds 3 intact copies of every object", 300)

    def destroy(self) -> None:
        super().destroy()
        self.network.destroy()


def get_role(node_name: str) -> str:
    return node_name.split("-")[0]
