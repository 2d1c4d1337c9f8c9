"""Hosts in network namespaces, which can be partitioned. Nothing connects them to the machine's own network."""

import contextlib
import re
import subprocess
from collections.abc import Iterator, Sequence

UNUSED_MAC = "02:00:00:00:00:00"
MAX_HOST_COUNT = 254


def supports_namespaces() -> bool:
    return subprocess.run(["unshare", "--net", "true"], stderr=subprocess.DEVNULL).returncode == 0


def count_tcp_bytes(counter: str, *pids: int, command_prefix: Sequence[str] = ()) -> int:
    """Sums the kernel's "bytes_sent" or "bytes_received" over the open connections of the processes."""
    output = subprocess.run([*command_prefix, "ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"],
                            capture_output=True, text=True, check=True).stdout
    matches = re.findall(rf"pid=(\d+),.* {counter}:(\d+)", output)
    return sum(int(byte_count) for pid, byte_count in matches if int(pid) in pids)


class Namespace:
    """It exists while `cat` runs, which ends with this process at the latest."""

    def __init__(self) -> None:
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, start_new_session=True)
        assert self._holder.stdout is not None
        if not self._holder.stdout.readline():
            raise PermissionError("`unshare --net` failed: network namespaces need root")
        self.pid = self._holder.pid
        # Unlike `ip netns exec`, this keeps the mount namespace, so that mounts are visible to the test.
        self.command_prefix = ("nsenter", f"--net=/proc/{self.pid}/ns/net")

    def run_ip(self, *commands: str) -> None:
        subprocess.run([*self.command_prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def limit_egress(self, megabytes_per_second: float) -> None:
        """The queue is long enough that TCP's own limit per socket bounds it, as on a real interface."""
        discipline = f"tbf rate {megabytes_per_second * 8:f}mbit burst 256k limit 64m"
        subprocess.run([*self.command_prefix, *f"tc qdisc replace dev eth0 root {discipline}".split()], check=True)

    def destroy(self) -> None:
        self._holder.kill()
        self._holder.communicate()


class Network:
    """Every host is on one of two bridges. Packets between the bridges are lost without an error."""

    def __init__(self, host_count: int, mtu: int = 1500) -> None:
        if host_count > MAX_HOST_COUNT:
            raise ValueError(f"host_count {host_count} is above {MAX_HOST_COUNT}")
        self._switch = Namespace()
        self._switch.run_ip("link add main up type bridge", "link add isolated up type bridge")
        self.hosts = [Namespace() for _ in range(host_count)]
        for index, host in enumerate(self.hosts):
            self._switch.run_ip(f"link add port{index} up mtu {mtu} master main "
                                f"type veth peer name eth0 mtu {mtu} netns {host.pid}")
            host.run_ip("link set lo up", f"address add {self.get_address(index)}/24 dev eth0", "link set eth0 up")

    @staticmethod
    def get_address(host_index: int) -> str:
        return f"192.0.2.{host_index + 1}"

    def partition(self, isolated_indexes: Sequence[int]) -> None:
        """Separates the named hosts from the others, and replaces any earlier partition."""
        self._switch.run_ip(*(f"link set port{index} master {'isolated' if index in isolated_indexes else 'main'}"
                              for index in range(len(self.hosts))))

    @contextlib.contextmanager
    def cut_links(self, links: Sequence[tuple[int, int]]) -> Iterator[None]:
        """Until the context ends, packets between each pair of host indexes are lost without an error."""
        directions = [*links, *((second, first) for first, second in links)]
        for source, target in directions:
            self.hosts[source].run_ip(f"neighbour replace {self.get_address(target)} lladdr {UNUSED_MAC} dev eth0")
        try:
            yield
        finally:
            for source, target in directions:
                self.hosts[source].run_ip(f"neighbour delete {self.get_address(target)} dev eth0")

    def limit_link_rate(self, host_index: int, megabits_per_second: int) -> None:
        """Limits each direction of the host's link, behind a queue of 100 ms. It replaces any earlier limit."""
        for namespace, device in ((self.hosts[host_index], "eth0"), (self._switch, f"port{host_index}")):
            subprocess.run([*namespace.command_prefix, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate",
                            f"{megabits_per_second}mbit", "burst", "32k", "latency", "100ms"], check=True)

    def heal(self) -> None:
        self.partition([])

    def destroy(self) -> None:
        for namespace in (self._switch, *self.hosts):
            namespace.destroy()
