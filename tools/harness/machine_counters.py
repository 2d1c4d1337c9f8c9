"""CPU and network counters of this machine, or of this network namespace where several share one machine."""

import contextlib
import os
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


def read_tcp_counters() -> dict[str, int]:
    lines = [line.split()[1:] for name in ("snmp", "netstat")
             for line in Path("/proc/net", name).read_text().splitlines() if line.startswith("Tcp")]
    return {name: int(value) for names, values in zip(lines[::2], lines[1::2]) for name, value in zip(names, values)}


class MachineCounters:
    def __init__(self, is_namespace: bool) -> None:
        """If `is_namespace`, CPU time is that of the processes that are in this network namespace now."""
        self.ticks_by_pid = dict.fromkeys(list_namespace_pids(os.getpid()), 0) if is_namespace else {}

    def read_counters(self) -> dict[str, float]:
        """A message is a TCP segment with new data, so it has at most the MTU's size. Bytes leave out loopback."""
        user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        ticks = machine_ticks = user + nice + system + irq + soft_irq
        if self.ticks_by_pid:
            ticks = self.read_process_ticks()
        interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        # A tunnel or a bond repeats the bytes of the interfaces below it, so the busiest interface counts.
        received_bytes, sent_bytes = (max((int(fields[index]) for fields in interfaces if fields[0] != "lo"), default=0)
                                      for index in (1, 9))
        tcp_counters = read_tcp_counters()
        return {"seconds": time.monotonic(), "received_bytes": received_bytes, "sent_bytes": sent_bytes,
                "sent_messages": tcp_counters["TCPOrigDataSent"], "retransmissions": tcp_counters["RetransSegs"],
                "cpu_seconds": ticks / TICKS_PER_SECOND, "machine_cpu_seconds": machine_ticks / TICKS_PER_SECOND,
                "stolen_seconds": steal / TICKS_PER_SECOND}

    def read_process_ticks(self) -> int:
        for pid in self.ticks_by_pid:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self.ticks_by_pid[pid] = int(fields[11]) + int(fields[12])
        return sum(self.ticks_by_pid.values())
