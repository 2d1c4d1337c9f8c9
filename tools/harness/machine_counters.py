"""CPU and network counters of this machine, or of this network namespace where several share one machine."""

import contextlib
import os
import socket
import subprocess
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def list_namespace_pids(member_pid: int) -> list[int]:
    """Returns the processes in the network namespace of `member_pid`."""
    namespace = os.readlink(f"/proc/{member_pid}/ns/net")
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/ns/net") == namespace:
                pids.append(int(pid))
    return pids


def count_tcp_retransmissions() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("RetransSegs")])


def find_interface(address: str) -> str:
    command = ["ip", "-oneline", "address", "show", "to", socket.gethostbyname(address)]
    words = subprocess.check_output(command, text=True).split()
    return words[1] if words else "lo"


class MachineCounters:
    def __init__(self, address: str, is_namespace: bool) -> None:
        """If `is_namespace`, CPU time is that of the processes that are in this network namespace now."""
        self.interface = find_interface(address)
        self.ticks_by_pid = dict.fromkeys(list_namespace_pids(os.getpid()), 0) if is_namespace else {}

    def read_counters(self) -> dict[str, float]:
        """A message is a packet before segmentation offload: up to 64 KiB, or only a TCP acknowledgement."""
        user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        ticks = machine_ticks = user + nice + system + irq + soft_irq
        if self.ticks_by_pid:
            ticks = self.read_process_ticks()
        traffic = Path("/proc/net/dev").read_text().replace("\n", " ").partition(f" {self.interface}:")[2].split()
        return {"seconds": time.monotonic(), "received_bytes": int(traffic[0]), "sent_bytes": int(traffic[8]),
                "sent_messages": int(traffic[9]), "retransmissions": count_tcp_retransmissions(),
                "cpu_seconds": ticks / TICKS_PER_SECOND, "machine_cpu_seconds": machine_ticks / TICKS_PER_SECOND,
                "stolen_seconds": steal / TICKS_PER_SECOND}

    def read_process_ticks(self) -> int:
        for pid in self.ticks_by_pid:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self.ticks_by_pid[pid] = int(fields[11]) + int(fields[12])
        return sum(self.ticks_by_pid.values())
